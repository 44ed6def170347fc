package node_test

import (
	"context"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// failReads makes the files whose path contains pathPart unreadable while isFailing returns true.
func failReads(disk vfs.FS, pathPart string, isFailing func() bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if isRead && isFailing() && strings.Contains(operation.Path, pathPart) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func (c *memoryCluster) isServing(index int) bool {
	_, err := c.newDirectClient(index).GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
	return err == nil
}

func TestUnreadableStateIsReplacedOnlyWhileAMajorityHasRecovered(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		runConcurrently(len(c.urls), func(index int) { c.stopReplica[index]() })
		for index := range c.urls {
			c.failsStateReads[index].Store(true)
			c.startReplica[index]()
		}
		time.Sleep(20 * time.Second)
		require.False(t, c.isServing(0), "the states were discarded, and rebuilt from the log")

		for index := 2; index < len(c.urls); index++ {
			c.failsStateReads[index].Store(false)
		}
		time.Sleep(20 * time.Second)
		require.False(t, c.isServing(3), "the states were discarded beside three that may be old copies")

		c.failsStateReads[1].Store(false)
		time.Sleep(20 * time.Second)
		for index := range c.urls {
			require.True(t, c.isServing(index), "replica %d", index+1)
		}
	})
}

func TestUnreadableLogIsReplacedOnlyWhileAMajorityHasRecovered(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		runWithUnreadableLog := func() error {
			config := c.configs[0]
			config.FS = failReads(config.FS, "/raft/", func() bool { return true })
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return node.Run(ctx, config)
		}
		runConcurrently(len(c.urls), func(index int) { c.stopReplica[index]() })
		for index := 2; index < len(c.urls); index++ { // These three cannot tell that their disks are current.
			c.startReplica[index]()
		}
		time.Sleep(5 * time.Second)
		require.ErrorIs(t, runWithUnreadableLog(), syscall.EIO)

		c.startReplica[1]()
		time.Sleep(10 * time.Second)
		require.NoError(t, runWithUnreadableLog())
	})
}
