package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// damageOlderRecord flips a bit in a frame of the segment before the last of a stopped replica's log.
func (h *host) damageOlderRecord() {
	names, err := h.disk.log.List("/log")
	require.NoError(h.cluster.t, err)
	slices.Sort(names)
	h.damageRecord(names[len(names)-2], bytes.LastIndex)
	log, _ := h.openLog()
	require.False(h.cluster.t, log.Complete)
}

func TestLogsWithDamagedOlderRecordsAreRefilledFromAnIntactOne(t *testing.T) {
	for _, uptime := range []time.Duration{3 * time.Second, 15 * time.Second} { // The second log is compacted.
		for _, losesStates := range []bool{false, true} {
			c := startCluster(t, 5)
			c.runFor(uptime)
			for range 10 {
				c.requireWrite(c.hosts[0])
			}
			c.runFor(200 * time.Millisecond)
			leader, followers := c.getRoles()
			damaged := []*host{leader, followers[0], followers[1]}
			c.partitionNetwork(damaged...)
			index := c.requireWrite(leader) // Only the damaged logs have this entry.
			for _, stopped := range c.hosts {
				stopped.cutPower()
			}
			c.healNetwork()
			for _, target := range damaged {
				if target.damageOlderRecord(); losesStates {
					target.disk.state = newDisk().state
				}
			}
			for range 2 { // The later starts find the records of an empty log after the damaged ones.
				for _, target := range damaged {
					target.restartWithDisk(target.disk)
				}
				c.runFor(time.Second)
			}
			c.startHosts()
			require.Greater(t, c.requireWrite(followers[2]), index)
		}
	}
}
