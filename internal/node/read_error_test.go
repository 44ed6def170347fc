package node_test

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newUnreliableDisk returns a disk in memory. While isFailing is set, the files of its first state are unreadable.
func newUnreliableDisk(isFailing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
		if isRead && isFailing.Load() && strings.Contains(operation.Path, "generation-1-") {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

func (c *memoryCluster) isServing(index int) bool {
	_, err := c.newDirectClient(index).GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
	return err == nil
}

func TestUnreadableStateIsReplacedOnlyWhileAMajorityIsIntact(t *testing.T) {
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
		for index := range c.urls {
			require.True(t, c.isServing(index), "replica %d", index+1)
		}
	})
}
