package registry_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// The two generations share full segments through hard links, and the receiver has unsynced entries. So each survivor must also
// continue, by the log or by another snapshot of changes.
func TestStateContinuesAfterAPowerLossDuringASnapshotOfChanges(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			source := applyEvictingLog(t, seed, 8)
			open := func(fs vfs.FS) *registrytest.Registry {
				return registrytest.New(t, registrytest.FundRandomWallets, useSmallCache, useSmallSegments, useFS(fs))
			}
			disk, syncedCount, appliedCount := vfs.NewCrashableMem(), len(source.Log)*2/3, len(source.Log)*3/4
			receiver := open(disk)
			replayLog(t, receiver, source.Log[:syncedCount])
			var stopRecording func() []vfs.FS
			receiver.Restart(func() { receiver.Config.FS, stopRecording = recordPowerLosses(disk, seed, 4) })
			finalHash := hashState(t, source.Registry)
			validHashes := []common.Hash{hashState(t, receiver), finalHash}
			replayLog(t, receiver, source.Log[syncedCount:appliedCount])
			validHashes = append(validHashes, hashState(t, receiver))
			snapshot := writeSnapshotFor(t, source.Registry, receiver)
			require.Less(t, len(snapshot), len(writeSnapshot(t, source.Registry))*3/4)
			require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(snapshot)))

			survivorCounts := map[bool]int{}
			for index, crashed := range append(stopRecording(), disk.CrashClone(vfs.CrashCloneCfg{})) {
				recovered := open(crashed)
				requireNoQuarantine(t, crashed)
				require.Contains(t, validHashes, hashState(t, recovered))
				if survivorCounts[hashState(t, recovered) == finalHash]++; index%2 == 0 {
					replayLog(t, recovered, source.Log)
				} else {
					require.NoError(t, recovered.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, recovered))))
				}
				require.Equal(t, finalHash, hashState(t, recovered))
			}
			require.Greater(t, survivorCounts[false], 10)
			require.Positive(t, survivorCounts[true])
		})
	}
}
