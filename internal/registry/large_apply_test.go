package registry_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

// largeLog is calls of Apply that each fill several batches of claimlog.Appender. Its hashes and results are from one call for each entry.
type largeLog struct {
	calls          [][]statemachine.Entry
	hashesByIndex  map[registry.CommitIndex]common.Hash
	lastIDsByIndex map[registry.CommitIndex]common.Hash
	resultsByIndex map[registry.CommitIndex]string
	finalHash      common.Hash
}

func describeResult(result registry.Result) string {
	if len(result.Seals) == 1 {
		result = result.Seals[0]
	}
	description := fmt.Sprint(result.Err, result.CommitIndex, result.Sequence)
	for _, seal := range result.Seals {
		description += "; " + describeResult(seal)
	}
	return description
}

// buildLargeLog repeats, supersedes and refutes claims of the same call and of the previous one.
func buildLargeLog(t *testing.T) *largeLog {
	source, random := newRegistry(t), rand.New(rand.NewPCG(1, 2))
	log := &largeLog{
		hashesByIndex:  map[registry.CommitIndex]common.Hash{0: hashState(t, registrytest.New(t))},
		lastIDsByIndex: map[registry.CommitIndex]common.Hash{},
		resultsByIndex: map[registry.CommitIndex]string{},
	}
	applyCommand := func(command []byte) registry.Result {
		result := source.Apply(command)
		log.resultsByIndex[source.View().CommitIndex()] = describeResult(result)
		return result
	}
	var seals []*registry.Seal
	drawSeal := func() *registry.Seal { return seals[len(seals)-1-random.IntN(min(len(seals), 1500))] }
	for callStart := 0; len(log.calls) < 3; callStart = len(source.Log) {
		if len(seals) > 0 {
			applyCommand(source.EncodeSeals(seals[len(seals)-1]))
		}
		for _, sealCount := range []int{1, 700, 100} {
			for range sealCount {
				seals = append(seals, source.BuildSeal(source.NewClaim(0, 20), firstEvent))
			}
			// The first conditional seal supersedes the second one.
			conditional := []*registry.Seal{source.BuildSeal(source.NewClaim(0, 9)), source.BuildSeal(source.NewClaim(0, 9))}
			conditional[0].FirstUnseenSequence = source.View().LastSequence() + 1
			conditional[1].FirstUnseenSequence = conditional[0].FirstUnseenSequence
			results := applyCommand(source.EncodeSeals(slices.Concat(conditional[:1], seals[len(seals)-sealCount:], []*registry.Seal{drawSeal(), conditional[1]})...)).Seals
			require.Nil(t, results[sealCount+1].Err)
			require.NotNil(t, results[sealCount+2].Err)
			applyCommand(source.EncodeRefutation(drawSeal(), watcher, firstEvent))
			applyCommand(source.EncodeRefutation(drawSeal(), watcher, secondEvent)) // A member.
		}
		for range 500 { // No read waits for these, so the commit writes them.
			seals = append(seals, source.BuildSeal(source.NewClaim(0, 20), firstEvent))
		}
		applyCommand(source.EncodeSeals(seals[len(seals)-500:]...))
		log.calls, log.finalHash = append(log.calls, source.Log[callStart:]), hashState(t, source)
		log.hashesByIndex[source.View().CommitIndex()], log.lastIDsByIndex[source.View().CommitIndex()] = log.finalHash, seals[len(seals)-1].ID
	}
	require.Less(t, source.View().GetRegistry().GetOpenClaimCount(), uint64(source.View().LastSequence()-5))
	return log
}

// applyCalls applies what store lacks, until a call fails. Each call that succeeds must give the expected results.
func (l *largeLog) applyCalls(t *testing.T, store *registry.Store, afterCall func() error) error {
	for _, entries := range l.calls {
		applied := statemachine.Applied{Index: entries[len(entries)-1].Index}
		if applied.Index <= store.GetApplied().Index {
			continue
		}
		results, err := store.Apply(entries, applied)
		if err != nil {
			return err
		}
		defer l.checkResults(t, entries, results) // Any delay would let the last batch finish before the next call.
		if err := afterCall(); err != nil {
			return err
		}
	}
	return nil
}

func (l *largeLog) checkResults(t *testing.T, entries []statemachine.Entry, results []any) {
	for i, result := range results {
		if expected, isRecorded := l.resultsByIndex[entries[i].Index]; isRecorded {
			assert.Equal(t, expected, describeResult(result.(registry.Result)))
		}
	}
}

func (l *largeLog) requireRecovery(t *testing.T, state *registrytest.Registry) {
	requireNoQuarantine(t, state.Config.FS)
	require.Equal(t, l.hashesByIndex[state.View().CommitIndex()], hashState(t, state))
	require.NoError(t, l.applyCalls(t, state.Store, func() error { return nil }))
	require.Equal(t, l.finalHash, hashState(t, state))
}

// checkView reports a wrong answer of the latest view of store, or of its snapshot. It returns the error of a read.
func (l *largeLog) checkView(t *testing.T, store *registry.Store) error {
	view, err := store.View()
	if err != nil {
		return err
	}
	defer view.Release()
	if id, hasClaim := l.lastIDsByIndex[view.CommitIndex()]; hasClaim {
		sequence, err := view.FindClaim(id)
		if err != nil {
			return err
		}
		assert.Equal(t, view.LastSequence(), sequence)
	}
	var snapshot bytes.Buffer
	if err := view.WriteSnapshot(&snapshot); err != nil {
		return err
	}
	receiver := registrytest.New(t)
	assert.NoError(t, receiver.Store.RestoreSnapshot(&snapshot))
	assert.Equal(t, l.hashesByIndex[view.CommitIndex()], hashState(t, receiver))
	return receiver.Store.Close()
}

func TestLargeApplyKeepsItsAnswers(t *testing.T) {
	t.Parallel()
	log := buildLargeLog(t)
	t.Run("reads right after a call", func(t *testing.T) {
		state := registrytest.New(t)
		require.NoError(t, log.applyCalls(t, state.Store, func() error { return log.checkView(t, state.Store) }))
	})
	t.Run("concurrent reads", func(t *testing.T) {
		state := registrytest.New(t)
		var readers sync.WaitGroup
		defer readers.Wait()
		require.NoError(t, log.applyCalls(t, state.Store, func() error {
			readers.Go(func() { assert.NoError(t, log.checkView(t, state.Store)) })
			return nil
		}))
		requireIndexedClaims(t, state.View())
	})
	t.Run("power losses", func(t *testing.T) {
		fs, stopRecording := recordPowerLosses(vfs.NewCrashableMem(), 1, 60)
		state := registrytest.New(t, useSmallCache, useFS(fs))
		var syncs sync.WaitGroup
		require.NoError(t, log.applyCalls(t, state.Store, func() error {
			syncs.Wait()
			syncs.Go(func() { assert.NoError(t, state.Store.Sync()) })
			return nil
		}))
		syncs.Wait()
		clones := stopRecording()
		require.NotEmpty(t, clones)
		for _, crashed := range clones {
			log.requireRecovery(t, registrytest.New(t, useSmallCache, useFS(crashed)))
		}
	})
	// Only one write fails, so the disk would accept whatever follows the failed batch.
	t.Run("disk errors", func(t *testing.T) {
		for failedWrite, hasFailed := int64(1), true; hasFailed; failedWrite += 70 {
			var remainingCount atomic.Int64
			state := registrytest.New(t, useSmallCache, useFS(interceptWrites(vfs.NewMem(), func() error {
				if remainingCount.Add(-1) == 0 {
					return syscall.EIO
				}
				return nil
			})))
			remainingCount.Store(failedWrite)
			err := log.applyCalls(t, state.Store, func() error { return nil })
			_ = log.checkView(t, state.Store) // It may fail.
			hasFailed = state.Store.Sync() != nil || err != nil
			state.Restart(func() { remainingCount.Store(0) })
			log.requireRecovery(t, state)
		}
	})
}
