package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoredClusterStartsAsFastAsANewOne(t *testing.T) {
	c := startCluster(t, 5)
	newClusterDuration := c.now
	require.NoError(t, c.hosts[0].process.store.BeginEpoch(7, false))
	restored := disk{log: newDisk().log, state: c.hosts[0].disk.copySynced().state}
	c.ignoresInvariants = true // The history of the first epoch ends at the backup.
	startTime := c.now
	for _, replaced := range c.hosts {
		replaced.restartWithDisk(restored)
	}
	c.waitUntilReady(c.hosts...)
	require.LessOrEqual(t, c.now-startTime, newClusterDuration)
}
