package registry_test

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

func newSourceLog(t *testing.T, seed uint64, rulesVersion uint32, stepCount int) *registrytest.RandomLog {
	source := registrytest.NewRandomLog(t, seed, rulesVersion, useSmallCache)
	source.ApplySteps(stepCount)
	return source
}

func followLog(t *testing.T, source *registrytest.RandomLog, edits ...func(*registry.Config)) *registrytest.Registry {
	receiver := registrytest.New(t, append(edits, registrytest.FundRandomWallets, useSmallCache)...)
	receiver.RulesVersion = source.RulesVersion
	receiver.ReplayEntries(source.Log)
	return receiver
}

func writeSnapshotFor(t *testing.T, source, receiver *registrytest.Registry) []byte {
	var snapshot bytes.Buffer
	require.NoError(t, source.Store.WriteSnapshotFrom(&snapshot, receiver.Store.DescribeBase()))
	return snapshot.Bytes()
}

func TestSnapshotOmitsTheClaimsOfItsReceiver(t *testing.T) {
	for _, rulesVersion := range []uint32{4, statemachine.RulesVersion} {
		t.Run(fmt.Sprint(rulesVersion), func(t *testing.T) {
			t.Parallel()
			source := newSourceLog(t, 1, rulesVersion, 1500)
			// The extents of a state from a snapshot differ from those of a replay.
			replayed, restored := followLog(t, source), registrytest.New(t, registrytest.FundRandomWallets, useSmallCache)
			require.NoError(t, restored.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, source.Registry))))
			for _, stepCount := range []int{0, 100, 1} {
				source.ApplySteps(stepCount)
				for _, receiver := range []*registrytest.Registry{replayed, restored} {
					for _, sender := range []*registrytest.Registry{source.Registry, replayed} {
						snapshot := writeSnapshotFor(t, sender, receiver)
						require.Less(t, len(snapshot), len(writeSnapshot(t, sender))*3/4)
						require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(snapshot)))
						require.Equal(t, hashState(t, source.Registry), hashState(t, receiver))
					}
				}
			}
			appliedCount := len(source.Log)
			source.ApplySteps(200)
			replayed.ReplayEntries(source.Log[appliedCount:])
			replayed.Restart(func() {})
			require.Equal(t, hashState(t, source.Registry), hashState(t, replayed))
			require.Equal(t, source.DigestReads(source.Registry), source.DigestReads(replayed))
		})
	}
}

// A change that the source overlooked would fail RestoreSnapshot.
func TestSnapshotHasEveryChangeAfterItsBase(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			source := applyBatchedLog(t, seed, 100)
			receiver := registrytest.New(t, registrytest.FundRandomWallets, useSmallCache)
			for round := range 80 {
				source.ApplySteps(1 + round%5)
				require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, receiver))))
			}
			require.Equal(t, hashState(t, source.Registry), hashState(t, receiver))
		})
	}
}

// flushCounter is a writer that buffers, as that of a snapshot in transit does.
type flushCounter struct {
	bytes.Buffer
	flushCount int
}

func (w *flushCounter) Flush() error {
	w.flushCount++
	return nil
}

func TestSnapshotWithABaseGrowsOnlyWithWhatItsReceiverMissed(t *testing.T) {
	source, receiver, claimNumber := newRegistry(t), registrytest.New(t), 0
	settleClaims := func(claimCount int) {
		source.ReplayEntries(source.BuildSealEntries(source.NewClaim(0, 20), claimCount, func(statement *claim.Claim) {
			claimNumber++
			statement.Subject, statement.MemberCount = new(registrytest.DeriveWallet(claimNumber/2)), 1 // Only the second claim of a wallet has keys.
		}))
		source.AdvanceClock(windowMs)
	}
	var snapshot flushCounter
	for _, historyCount := range []int{100, 24_000} {
		settleClaims(historyCount)
		baseBytes := len(writeSnapshot(t, source))
		require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source, receiver))))
		settleClaims(100)
		require.NoError(t, source.Store.WriteSnapshotFrom(&snapshot, receiver.Store.DescribeBase()))
		require.Less(t, snapshot.Len(), (len(writeSnapshot(t, source))-baseBytes)*5/4)
		require.NoError(t, receiver.Store.RestoreSnapshot(&snapshot))
		require.Equal(t, hashState(t, source), hashState(t, receiver))
	}
	require.Positive(t, snapshot.flushCount)
}

func TestSnapshotIsWholeAfterItsBaseProvedToBeAFork(t *testing.T) {
	source, receiver := newRegistry(t), newRegistry(t)
	for amount, state := range []*registrytest.Registry{source, receiver} {
		sealEmptyClaims(state, 3)
		state.MustApply(encodeTransfer(state, watcher, uint64(1+amount)))
	}
	expected := hashState(t, receiver)
	require.ErrorContains(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source, receiver))), "not those that the snapshot omits")
	require.Equal(t, expected, hashState(t, receiver))
	require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source, receiver))))
	require.Equal(t, hashState(t, source), hashState(t, receiver))
}

func TestSnapshotForAnotherHistoryIsWhole(t *testing.T) {
	source := newSourceLog(t, 1, statemachine.RulesVersion, 300)
	forked, ahead := newSourceLog(t, 1, statemachine.RulesVersion, 100), newSourceLog(t, 1, statemachine.RulesVersion, 400)
	forked.Tick(0)
	forked.ApplySteps(100)
	for _, receiver := range []*registrytest.RandomLog{forked, ahead, newSourceLog(t, 2, statemachine.RulesVersion, 100)} {
		require.Equal(t, writeSnapshot(t, source.Registry), writeSnapshotFor(t, source.Registry, receiver.Registry))
	}
}

func TestSnapshotIsRefusedByAnotherStateThanItsBase(t *testing.T) {
	source := newSourceLog(t, 1, statemachine.RulesVersion, 100)
	base := followLog(t, source)
	source.ApplySteps(50)
	snapshot := writeSnapshotFor(t, source.Registry, base)
	for _, receiver := range []*registrytest.Registry{followLog(t, source), registrytest.New(t)} {
		expected := hashState(t, receiver)
		require.ErrorContains(t, receiver.Store.RestoreSnapshot(bytes.NewReader(snapshot)), "not its base")
		require.Equal(t, expected, hashState(t, receiver))
	}
}

func TestSnapshotIsWholeAfterItsBaseProvedDamaged(t *testing.T) {
	source := newSourceLog(t, 1, statemachine.RulesVersion, 100)
	receiver := followLog(t, source)
	require.NoError(t, receiver.Store.Sync())
	require.NoError(t, receiver.Config.FS.Remove(path.Join(receiver.Config.Directory, "generation-1-format-5", "claims.values.0")))
	source.ApplySteps(50)
	require.Error(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, receiver))))
	require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, receiver))))
	require.Equal(t, hashState(t, source.Registry), hashState(t, receiver))
}

func TestPowerLossDuringASnapshotWithABaseLeavesEitherState(t *testing.T) {
	source, fs := newSourceLog(t, 1, statemachine.RulesVersion, 600), vfs.NewCrashableMem()
	receiver := followLog(t, source, func(config *registry.Config) { config.FS = fs })
	var stopRecording func() []vfs.FS
	receiver.Restart(func() { receiver.Config.FS, stopRecording = recordPowerLosses(fs, 1, 1) })
	oldHash := hashState(t, receiver)
	source.ApplySteps(100)
	require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, receiver))))
	lastCrash, newHash := fs.CrashClone(vfs.CrashCloneCfg{}), hashState(t, source.Registry)
	for _, crashed := range stopRecording() {
		receiver.Restart(func() { receiver.Config.FS = crashed })
		require.Contains(t, []common.Hash{oldHash, newHash}, hashState(t, receiver))
	}
	receiver.Restart(func() { receiver.Config.FS = lastCrash })
	require.Equal(t, source.DigestReads(source.Registry), source.DigestReads(receiver))
	requireIndexedClaims(t, receiver.View())
}

func TestSnapshotOfALaterEpochReplacesAnOldDisk(t *testing.T) {
	source := newSourceLog(t, 1, statemachine.RulesVersion, 200)
	// The second receiver has continued after the position of the restore.
	receivers := []*registrytest.RandomLog{newSourceLog(t, 1, statemachine.RulesVersion, 100), newSourceLog(t, 1, statemachine.RulesVersion, 220)}
	require.NoError(t, source.Store.BeginEpoch(source.Store.GetEpoch()+1, false))
	for _, receiver := range receivers {
		require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, receiver.Registry))))
		receiver.Restart(func() {}) // A running store refuses reads below the commit index that it once had.
		require.Equal(t, hashState(t, source.Registry), hashState(t, receiver.Registry))
		require.Equal(t, source.DigestReads(source.Registry), source.DigestReads(receiver.Registry))
	}
}

func TestSnapshotAdoptsNoDamageThatChangesARead(t *testing.T) {
	source := newSourceLog(t, 1, statemachine.RulesVersion, 100)
	receivers := map[string]*registrytest.Registry{}
	for _, name := range []string{"claims.values.0", "claims.offsets.0", "positions.values.0", "wallet-nodes.values.0"} {
		receivers[name] = followLog(t, source)
	}
	source.ApplySteps(50)
	for name, receiver := range receivers {
		require.NoError(t, receiver.Store.Sync())
		snapshot := writeSnapshotFor(t, source.Registry, receiver)
		file, err := receiver.Config.FS.OpenReadWrite(path.Join(receiver.Config.Directory, "generation-1-format-5", name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damaged"), 40)
		require.NoError(t, errors.Join(err, file.Close()))
		if receiver.Store.RestoreSnapshot(bytes.NewReader(snapshot)) != nil {
			require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source.Registry, receiver))), name)
		}
		var state bytes.Buffer
		if err := receiver.Store.WriteSnapshot(&state); err != nil {
			require.ErrorContains(t, err, "corrupt", name)
		} else {
			require.Equal(t, writeSnapshot(t, source.Registry), state.Bytes(), name)
		}
	}
}
