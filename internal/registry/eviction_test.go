package registry_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// The positions of a large claim take at least minPositionBytes, and about a fifth of a segment.
const segmentBytes, largeMemberCount, minPositionBytes = 4 << 10, 1500, 750

func useSmallSegments(config *registry.Config) { config.SegmentBytes = segmentBytes }

// newLargeRegistry has largeMemberCount events at height 0.
func newLargeRegistry(t *testing.T, edits ...func(*registry.Config)) *registrytest.Registry {
	state := registrytest.New(t, append(edits, useSmallSegments)...)
	state.AddBlocks(1, slices.Repeat([]ledger.Event{ledgertest.NewEvent(registrytest.Liquidation, borrower)}, largeMemberCount)...)
	return state
}

func settleLargeClaims(state *registrytest.Registry, count int) {
	for range count {
		state.Seal(state.NewClaim(0, 0))
	}
	state.AdvanceClock(windowMs)
}

func listPositionSegments(t *testing.T, state *registrytest.Registry) (paths []string) {
	fs := state.Config.FS
	generations, err := fs.List(state.Config.Directory)
	require.NoError(t, err)
	for _, generation := range generations {
		names, _ := fs.List(path.Join(state.Config.Directory, generation)) // The markers are no directories.
		for _, name := range names {
			if strings.HasPrefix(name, "positions.values.") {
				paths = append(paths, path.Join(state.Config.Directory, generation, name))
			}
		}
	}
	slices.Sort(paths)
	return paths
}

func hasPositions(t *testing.T, state *registrytest.Registry, sequence registry.Sequence) bool {
	positions, err := state.View().FindPositions(sequence)
	require.NoError(t, err)
	return positions != nil
}

func TestOnlySettledClaimsOfVerifiedPacksAreEvicted(t *testing.T) {
	state := newLargeRegistry(t)
	settleLargeClaims(state, 10)
	require.Zero(t, state.View().GetEvictedThrough())
	state.VerifyPacks(3)
	require.EqualValues(t, 7, state.View().GetEvictedThrough())

	long, omitted := state.NewClaim(0, 0), ledger.Position{LogIndex: 1}
	long.WindowMs *= 100
	open := state.Seal(long, omitted)
	settleLargeClaims(state, 30)
	state.VerifyPacks(0)
	require.EqualValues(t, 10, state.View().GetEvictedThrough())
	require.NoError(t, state.Store.Sync())
	state.DropEvictedPositions()
	requireRefusal(t, apierror.EventIsMember, state.Refute(open, ledger.Position{}))
	require.Nil(t, state.Refute(open, omitted).Err)
	state.Tick(0)
	require.EqualValues(t, 41, state.View().GetEvictedThrough())
}

func TestEvictionEndsWithItsPermission(t *testing.T) {
	for name, endEviction := range map[string]func(*registrytest.Registry){
		"set-archive": func(state *registrytest.Registry) {
			state.MustApply(registry.EncodeSetArchive(registrytest.ArchiveURL, false))
		},
		"restore": func(state *registrytest.Registry) { require.NoError(t, state.Store.BeginEpoch(2, false)) },
	} {
		state := newLargeRegistry(t)
		settleLargeClaims(state, 30)
		state.Seal(state.NewClaim(0, 0))
		state.VerifyPacks(0)
		endEviction(state)
		state.AdvanceClock(windowMs)
		require.NoError(t, state.Store.Sync())
		require.EqualValues(t, 32, state.View().OldestOpenSequence(), name)
		require.EqualValues(t, 30, state.View().GetEvictedThrough(), name)
		require.True(t, hasPositions(t, state, 1), name)
	}
}

func TestEvictedPositionsStayWithinTheCacheAndOutOfSnapshots(t *testing.T) {
	const cachedSegmentCount = 3
	state := newLargeRegistry(t, func(config *registry.Config) { config.PositionCacheBytes = cachedSegmentCount * segmentBytes })
	for range 5 {
		settleLargeClaims(state, 40)
		sizeBefore := len(writeSnapshot(t, state))
		state.VerifyPacks(0)
		require.Less(t, len(writeSnapshot(t, state)), sizeBefore-40*minPositionBytes)
		require.NoError(t, state.Store.Sync())
		require.InDelta(t, cachedSegmentCount+1.5, len(listPositionSegments(t, state)), 0.5)
		state.Restart(func() {})
		require.False(t, hasPositions(t, state, state.View().LastSequence()-39))
		require.True(t, hasPositions(t, state, state.View().LastSequence()-10))
	}
	requireNoQuarantine(t, state.Config.FS)
}

func TestStateSizeOmitsTheCachedPositions(t *testing.T) {
	state := newLargeRegistry(t, func(config *registry.Config) { config.PositionCacheBytes = 1 << 30 })
	settleLargeClaims(state, 100)
	require.NoError(t, state.Store.Sync())
	maxSize := state.Store.GetSizeBytes() - 90*minPositionBytes
	state.VerifyPacks(0)
	require.NoError(t, state.Store.Sync())
	require.Less(t, state.Store.GetSizeBytes(), maxSize)
	state.Restart(func() {})
	require.Less(t, state.Store.GetSizeBytes(), maxSize)
	require.True(t, hasPositions(t, state, 1))
}

func TestViewKeepsThePositionsThatAreEvictedAfterIt(t *testing.T) {
	state := newLargeRegistry(t)
	settleLargeClaims(state, 40)
	expected, view := writeSnapshot(t, state), state.View()
	view.Retain()
	state.VerifyPacks(0)
	require.NoError(t, state.Store.Sync())
	var snapshot bytes.Buffer
	require.NoError(t, view.WriteSnapshot(&snapshot))
	require.Equal(t, expected, snapshot.Bytes())
	view.Release()
	require.NoError(t, state.Store.Sync())
	require.LessOrEqual(t, len(listPositionSegments(t, state)), 2)
}

func TestMissingSegmentOfPositionsThatAreNotEvictedIsDamage(t *testing.T) {
	state := newLargeRegistry(t)
	settleLargeClaims(state, 40)
	state.VerifyPacks(20)
	require.NoError(t, state.Store.Sync())
	state.Restart(func() {
		for _, segment := range listPositionSegments(t, state)[:2] {
			require.NoError(t, state.Config.FS.Remove(segment))
		}
	})
	require.Zero(t, state.View().LastSequence())
}

func TestEvidenceAgainstAnEvictedClaimRecordsItsEventAndDisprovesOnlyOnceVerified(t *testing.T) {
	state := newRegistry(t)
	seal := state.Seal(state.NewClaim(0, 20), secondEvent)
	state.AdvanceClock(windowMs)
	state.VerifyPacks(0)
	proof := state.Chain.ProveEvent(secondEvent, seal.Checkpoint.Height)
	requireUnchanged := func(command []byte, needsPositions bool) {
		result, changesState, err := state.View().SimulateCommand(command)
		require.NoError(t, err)
		require.Nil(t, result.Err)
		require.False(t, changesState)
		require.Equal(t, needsPositions, result.NeedsPositions)
	}
	forged := *proof
	forged.Event.TxIndex++
	requireRefusal(t, apierror.InvalidProof, state.Apply(registry.EncodeEvidence(seal.ID, &forged)))
	requireRefusal(t, apierror.InvalidProof, state.Apply(registry.EncodeVerifiedEvidence(seal.ID, &forged)))

	require.True(t, state.SubmitEvidence(seal, secondEvent).NeedsPositions, "although this replica still has them")
	events, err := state.View().ListProvenEvents(borrower, registry.NewEventQuery(seal.Claim.Filter), secondEvent, 20, 10, func() error { return nil })
	require.NoError(t, err)
	require.Len(t, events, 1)
	require.False(t, state.GetClaim(seal.ID).GetHasLateEvidence())
	requireUnchanged(registry.EncodeEvidence(seal.ID, proof), true)

	state.MustApply(registry.EncodeVerifiedEvidence(seal.ID, proof))
	require.True(t, state.GetClaim(seal.ID).GetHasLateEvidence())
	requireUnchanged(registry.EncodeEvidence(seal.ID, proof), false)
	requireUnchanged(registry.EncodeVerifiedEvidence(seal.ID, proof), false)
}

// applyEvictingLog verifies all but the newest packs after every few steps.
func applyEvictingLog(t *testing.T, seed uint64, roundCount int, edits ...func(*registry.Config)) *registrytest.RandomLog {
	log := registrytest.NewRandomLog(t, seed, 4, edits...)
	log.ApplySteps(50)
	log.RulesVersion, log.MaxBatchSize = statemachine.RulesVersion, 10
	log.AddBlocks(6, slices.Repeat([]ledger.Event{ledgertest.NewEvent(registrytest.Liquidation, registrytest.DeriveWallet(0))}, 180)...)
	for round := range roundCount {
		log.ApplySteps(15)
		log.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{}))
		log.AdvanceClock(windowMs * uint64(round%3) * 5)
		log.VerifyPacks(registry.PackNumber(round % 4))
	}
	require.Greater(t, log.View().GetEvictedThrough(), log.View().LastSequence()/2)
	return log
}

func TestStateDoesNotDependOnTheEvictedPositionsThatAReplicaHas(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log, random := applyEvictingLog(t, seed, 20), rand.New(rand.NewPCG(seed, 1))
			newReplica := func() *registrytest.Registry {
				return registrytest.New(t, registrytest.FundRandomWallets, useSmallCache, useSmallSegments)
			}
			replica, returning := newReplica(), newReplica()
			for remaining := log.Log; len(remaining) > 0; {
				count := min(1+random.IntN(30), len(remaining))
				replayLog(t, replica, remaining[:count])
				switch remaining = remaining[count:]; random.IntN(8) {
				case 0:
					replica.Restart(func() {})
				case 1:
					replica.DropEvictedPositions()
				case 2, 3:
					require.NoError(t, returning.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, replica, returning))))
					replica, returning = returning, replica
				default:
					require.NoError(t, replica.Store.Sync())
				}
			}
			require.Equal(t, hashState(t, log.Registry), hashState(t, replica))
			require.Equal(t, log.DigestReads(log.Registry), log.DigestReads(replica))
			require.False(t, hasPositions(t, replica, 1))
		})
	}
}

func TestSnapshotIsWholeForAReceiverThatHasEvictedMore(t *testing.T) {
	source, receiver := newLargeRegistry(t), newLargeRegistry(t)
	settleLargeClaims(source, 40)
	settleLargeClaims(receiver, 40)
	receiver.VerifyPacks(0)
	require.NoError(t, receiver.Store.Sync())
	source.AdvanceClock(1)
	require.NoError(t, receiver.Store.RestoreSnapshot(bytes.NewReader(writeSnapshotFor(t, source, receiver))))
	require.Equal(t, hashState(t, source), hashState(t, receiver))
}

func TestPowerLossDuringEvictionLeavesAnExactEarlierState(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log := applyEvictingLog(t, seed, 8)
			open := func(fs vfs.FS) *registrytest.Registry {
				return registrytest.New(t, registrytest.FundRandomWallets, useSmallCache, useSmallSegments, useFS(fs))
			}
			fs, stopRecording := recordPowerLosses(vfs.NewCrashableMem(), seed, 40)
			state, reference := open(fs), registrytest.New(t, registrytest.FundRandomWallets)
			hashesByIndex := map[registry.CommitIndex]common.Hash{0: hashState(t, reference)}
			for i, batch := range slices.Collect(slices.Chunk(log.Log, 12)) {
				replayLog(t, reference, batch)
				hashesByIndex[reference.View().CommitIndex()] = hashState(t, reference)
				if replayLog(t, state, batch); i%3 == 2 {
					require.NoError(t, state.Store.Sync())
				}
			}
			evictedCount := 0
			for _, crashed := range stopRecording() {
				recovered := open(crashed)
				requireNoQuarantine(t, crashed)
				if segments := listPositionSegments(t, recovered); len(segments) > 0 && !strings.HasSuffix(segments[0], ".0") {
					evictedCount++
				}
				require.Equal(t, hashesByIndex[recovered.View().CommitIndex()], hashState(t, recovered))
				replayLog(t, recovered, log.Log)
				require.Equal(t, hashState(t, log.Registry), hashState(t, recovered))
			}
			require.Greater(t, evictedCount, 3)
		})
	}
}

func TestPowerLossBeforeEachWriteOfADeletionKeepsTheState(t *testing.T) {
	fs := vfs.NewCrashableMem()
	state := newLargeRegistry(t, useFS(fs))
	settleLargeClaims(state, 30)
	var stopRecording func() []vfs.FS
	state.Restart(func() { state.Config.FS, stopRecording = recordPowerLosses(fs, 1, 1) })
	hashes := []common.Hash{hashState(t, state)}
	state.VerifyPacks(5)
	hashes = append(hashes, hashState(t, state))
	require.NoError(t, state.Store.Sync())
	require.False(t, hasPositions(t, state, 15))
	for _, crashed := range stopRecording() {
		state.Restart(func() { state.Config.FS = crashed })
		require.Contains(t, hashes, hashState(t, state))
	}
}

func TestLowDiskEmptiesTheCacheOfPositions(t *testing.T) {
	isDiskLow := false
	state := newLargeRegistry(t, func(config *registry.Config) {
		config.PositionCacheBytes, config.IsDiskLow = 1<<30, func() bool { return isDiskLow }
	})
	settleLargeClaims(state, 40)
	state.VerifyPacks(0)
	for _, isDiskLow = range []bool{false, true} {
		require.NoError(t, state.Store.Sync())
		require.Equal(t, !isDiskLow, hasPositions(t, state, 1))
	}
}
