package registry_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

const stepsPerPhase = 150

// releasedLogs has, for each seed, the rules versions of three phases and the digests that the state machine of v0.5.0 computed.
var releasedLogs = []struct {
	rulesVersions            [3]uint32
	resultDigest, readDigest string
}{
	{[...]uint32{0, 0, 0}, "8ee96ad304aaca89", "94968c0e19fed1ed"},
	{[...]uint32{1, 1, 1}, "6ef887dd7f93d290", "09641bb8c781946f"},
	{[...]uint32{2, 2, 2}, "dab789af5d0feb2d", "7ba39a76a3e09994"},
	{[...]uint32{3, 3, 3}, "d99789d003dcfbc1", "2e298755839952ad"},
	{[...]uint32{4, 4, 4}, "2429cdbb16f11b66", "7fb62a6bfdeadd53"},
	{[...]uint32{4, 4, 4}, "5e08a4d31e6c1006", "d9ff66cc63062cf4"},
	{[...]uint32{4, 4, 4}, "e408944c04f0befa", "528c74c10e974755"},
	{[...]uint32{0, 1, 2}, "ac7b27ea7905d339", "6d512fd759437862"},
	{[...]uint32{1, 2, 3}, "1434e981b90559a6", "be2676642ece13c2"},
	{[...]uint32{2, 3, 4}, "64f3986f444bed68", "a0980f860fd743ef"},
	{[...]uint32{1, 4, 4}, "d7229cf7a97fa182", "df61d433177db40f"},
	{[...]uint32{3, 4, 4}, "65e85fe3c03aa31c", "950d78e0f163c522"},
}

// useSmallCache makes Pebble flush by itself, the buffers of the logs wrap, the index merge its runs, and the address table evict rows.
func useSmallCache(config *registry.Config) { config.CacheBytes = 512 << 10 }

func applyRandomLog(t *testing.T, seed int, rulesVersions [3]uint32, edits ...func(*registry.Config)) *registrytest.RandomLog {
	log := registrytest.NewRandomLog(t, uint64(seed), rulesVersions[0], edits...)
	for _, log.RulesVersion = range rulesVersions {
		log.ApplySteps(stepsPerPhase)
	}
	return log
}

func requireReleasedDigests(t *testing.T, seed int, log *registrytest.RandomLog) {
	require.Equal(t, releasedLogs[seed].resultDigest, log.DigestResults().Hex()[2:18], "results")
	require.Equal(t, releasedLogs[seed].readDigest, log.DigestReads(log.Registry).Hex()[2:18], "reads")
}

func TestRandomLogsGiveTheAnswersOfTheReleasedStateMachine(t *testing.T) {
	for seed, released := range releasedLogs {
		t.Run(fmt.Sprint(seed, released.rulesVersions), func(t *testing.T) {
			t.Parallel()
			requireReleasedDigests(t, seed, applyRandomLog(t, seed, released.rulesVersions))
		})
	}
}

// Version 5 changes the commands and what is stored, but no decision.
func TestBatchesOfOneSealGiveTheAnswersOfRulesVersion4(t *testing.T) {
	for seed, released := range releasedLogs {
		for phase := range released.rulesVersions {
			if released.rulesVersions[phase] != 4 {
				continue
			}
			rulesVersions := released.rulesVersions
			for later := phase; later < len(rulesVersions); later++ {
				rulesVersions[later] = statemachine.RulesVersion
			}
			t.Run(fmt.Sprint(seed, rulesVersions), func(t *testing.T) {
				t.Parallel()
				requireReleasedDigests(t, seed, applyRandomLog(t, seed, rulesVersions, useSmallCache))
			})
		}
	}
}

// applyBatchedLog returns a log that begins under rules version 4, and continues with batches of several seals.
func applyBatchedLog(t *testing.T, seed uint64, stepCount int) *registrytest.RandomLog {
	log := registrytest.NewRandomLog(t, seed, 4)
	log.ApplySteps(stepCount / 5)
	log.RulesVersion, log.MaxBatchSize = statemachine.RulesVersion, 10
	log.ApplySteps(stepCount - stepCount/5)
	return log
}

// replayLog applies entries under their own rules versions, in one batch.
func replayLog(t *testing.T, state *registrytest.Registry, entries []statemachine.Entry) {
	_, err := state.Store.Apply(entries, statemachine.Applied{Index: entries[len(entries)-1].Index})
	require.NoError(t, err)
}

func TestStateDependsOnNeitherCachesNorRestartsNorSnapshots(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log, random := applyBatchedLog(t, seed, 600), rand.New(rand.NewPCG(seed, 1))
			replica := registrytest.New(t, registrytest.FundRandomWallets, useSmallCache)
			for remaining := log.Log; len(remaining) > 0; {
				count := min(1+random.IntN(40), len(remaining))
				replayLog(t, replica, remaining[:count])
				switch remaining = remaining[count:]; random.IntN(12) {
				case 0:
					replica.Restart(func() {})
				case 1:
					require.NoError(t, replica.Store.RestoreSnapshot(bytes.NewReader(writeSnapshot(t, replica))))
				}
			}
			require.Equal(t, hashState(t, log.Registry), hashState(t, replica))
			require.Equal(t, log.DigestReads(log.Registry), log.DigestReads(replica))
		})
	}
}

func TestPowerLossDuringARandomLogLeavesAnExactEarlierState(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			log := applyBatchedLog(t, seed, 300)
			fs, stopRecording := recordPowerLosses(vfs.NewCrashableMem(), seed, 20)
			state := registrytest.New(t, registrytest.FundRandomWallets, useSmallCache, useFS(fs))
			reference := registrytest.New(t, registrytest.FundRandomWallets)
			hashesByIndex := map[registry.CommitIndex]common.Hash{0: hashState(t, reference)}
			for i, batch := range slices.Collect(slices.Chunk(log.Log, 12)) {
				replayLog(t, reference, batch)
				hashesByIndex[reference.View().CommitIndex()] = hashState(t, reference)
				if replayLog(t, state, batch); i%10 == 9 {
					require.NoError(t, state.Store.Sync())
				}
			}
			recoveredIndexes := make(map[registry.CommitIndex]bool)
			for _, crashed := range stopRecording() {
				recovered := registrytest.New(t, registrytest.FundRandomWallets, useSmallCache, useFS(crashed))
				requireNoQuarantine(t, crashed)
				recoveredIndexes[recovered.View().CommitIndex()] = true
				require.Equal(t, hashesByIndex[recovered.View().CommitIndex()], hashState(t, recovered))
				replayLog(t, recovered, log.Log)
				require.Equal(t, hashState(t, log.Registry), hashState(t, recovered))
			}
			require.Greater(t, len(recoveredIndexes), 3)
		})
	}
}

func TestViewKeepsItsAnswersWhileLaterEntriesAreApplied(t *testing.T) {
	t.Parallel()
	log := applyBatchedLog(t, 1, 400)
	state, reference := registrytest.New(t, registrytest.FundRandomWallets, useSmallCache), registrytest.New(t, registrytest.FundRandomWallets)
	var readers sync.WaitGroup
	defer readers.Wait()
	var retained []*registry.View
	var expected []common.Hash
	for part := range slices.Chunk(log.Log, len(log.Log)/6) {
		for batch := range slices.Chunk(part, 9) {
			replayLog(t, state, batch)
		}
		view, err := state.Store.View()
		require.NoError(t, err)
		defer view.Release()
		concurrent := make(chan common.Hash, 1)
		readers.Go(func() { concurrent <- log.DigestView(view) }) // It begins before the last commit has finished.
		replayLog(t, reference, part)
		digest := log.DigestReads(reference)
		retained, expected = append(retained, view), append(expected, digest)
		defer func() { require.Equal(t, digest, <-concurrent) }()
	}
	for i, view := range retained {
		require.Equal(t, expected[i], log.DigestView(view))
	}
}
