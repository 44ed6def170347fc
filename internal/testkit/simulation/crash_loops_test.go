package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each admitted run raises the term, so three loops with intervals of their own would leave a campaign across zones too little time.
func TestCrashLoopsOfAMinorityDoNotPreventAnElection(t *testing.T) {
	// The witnesses admit a run every four election timeouts, but not at the same time, so one such interval may be lost.
	const period, pause, admissionInterval = 500 * time.Millisecond, time.Second, 4 * electionTimeout
	seeds := []uint64{56} // It exceeds the limit if fences lengthen the backoff.
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/3; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 7)
			c.getLatency = getWANLatency
			c.startHosts()
			c.runFor(3*time.Second + c.drawDuration(time.Second))
			leader, followers := c.getRoles()
			for _, looping := range followers[1:4] {
				c.runFor(c.drawDuration(period))
				c.repeatEvent(func() time.Duration { return period }, func() bool {
					looping.killProcess()
					looping.startProcess()
					return true
				})
			}
			c.runFor(2 * time.Second)
			leader.pausedUntil = c.now + pause
			longest, _ := c.measureWriteGap(followers[0], 3*time.Second)
			t.Log("longest write gap:", longest)
			require.Less(t, longest, pause+2*admissionInterval)
		})
	}
}
