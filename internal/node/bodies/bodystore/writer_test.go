package bodystore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedWritesUseNoSegmentNumbers(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{
		"stat": errorfs.OpStat, "create": errorfs.OpCreate, "write": errorfs.OpFileWrite, "fsync": errorfs.OpFileSyncData,
	} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			disk := vfs.NewCrashableMem()
			store := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == kind && strings.HasSuffix(operation.Path, ".bodies") {
					return syscall.EIO
				}
				return nil
			})))
			store.putRange(0, recordsPerSegment, 1)
			isFailing.Store(true)
			for range 20 {
				require.ErrorIs(t, store.Put(t.Context(), makeClaimID(100), makeBody(100), 1), syscall.EIO)
			}
			isFailing.Store(false)
			store.putRange(recordsPerSegment, recordsPerSegment+3, 1)
			segments, err := store.listSegments()
			require.NoError(t, err)
			require.Equal(t, []segmentNumber{1, 2}, segments)

			store.deleteOrphansFrom(recordsPerSegment, 2) // It must skip segment 2, which is mutable.
			store.requireRange(0, recordsPerSegment+3)
			store.reopenFiles(disk.CrashClone(vfs.CrashCloneCfg{}))
			store.requireRange(0, recordsPerSegment+3)
			store.requireError(100, ErrNotFound)
		})
	}
}
