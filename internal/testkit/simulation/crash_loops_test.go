package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each admitted run raises the term, so three loops with intervals of their own would leave a campaign across zones too little time.
func TestCrashLoopsOfAMinorityDoNotPreventAnElection(t *testing.T) {
	const period = 500 * time.Millisecond
	for seed := *firstSeed; seed <= *firstSeed+*seedCount/3; seed++ {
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
			leader.pausedUntil = c.now + time.Second
			longest, _ := c.measureWriteGap(followers[0], 3*time.Second)
			t.Log("longest write gap:", longest)
			require.Less(t, longest, livenessTimeout)
		})
	}
}
