package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The invariants of the cluster fail the test if an applied entry is lost.
func TestMinorityOfDamagedLogsRecoversAfterPartitionsAndAPowerLoss(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, []int{3, 5, 5, 7}[seed%4])
			c.startHosts()
			c.startRandomLoad(c.now + 3*time.Second)
			drawMinority := func() []*host {
				shuffled := slices.Clone(c.hosts)
				c.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
				return shuffled[:len(shuffled)/2]
			}
			for range 3 {
				c.healNetwork()
				c.partitionNetwork(drawMinority()...)
				c.runFor(c.drawDuration(time.Second))
			}
			for _, stopped := range c.hosts {
				stopped.cutPower()
			}
			c.healNetwork()
			damaged := drawMinority()
			for _, target := range c.hosts {
				if slices.Contains(damaged, target) {
					target.damageRecentRecord(c.random.IntN(6))
				} else if c.drawChance(0.5) {
					target.appendTornRecord()
				}
			}
			c.startHosts()
			c.runFor(3 * time.Second)
			c.requireWrite(damaged[0])
		})
	}
}

// damageRecentRecord damages the record that skipCount others follow in the last segment, or else that segment's header.
func (h *host) damageRecentRecord(skipCount int) {
	names, err := h.disk.log.List("/log")
	require.NoError(h.cluster.t, err)
	h.damageRecord(slices.Max(names), func(data, marker []byte) int {
		offset := bytes.LastIndex(data, marker)
		for ; skipCount > 0 && offset > bytes.Index(data, marker); skipCount-- {
			offset = bytes.LastIndex(data[:offset], marker)
		}
		return offset
	})
}
