package watcher_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/watcher"
)

// newEmptyFork returns a chain of the fixture's source that has no events.
func newEmptyFork(lastHeight int) *ledgertest.Chain {
	fork := ledgertest.NewChain(1)
	for range lastHeight {
		fork.AddBlock()
	}
	return fork
}

func TestIndexOfAForkPassesNoClaim(t *testing.T) {
	for _, forkHeight := range []int{headHeight - 1, headHeight, headHeight + 1} {
		for _, isServed := range []bool{false, true} {
			t.Run(fmt.Sprintf("height=%d,served=%t", forkHeight, isServed), func(t *testing.T) {
				runWithFixture(t, func(f *fixture) {
					f.chain.AddBlock()
					reader, _ := f.buildIndex(newEmptyFork(forkHeight))
					var forked index.Index = reader
					if isServed {
						forked = remote.NewClient(handlerClient{remote.NewServerHandler([]*index.Reader{reader}, prometheus.NewRegistry())}, "http://index.test")
					}
					f.config.Indexes = new(watcher.IndexSet)
					f.config.Indexes.Add("fork", forked)
					f.sealClaim(statusOpen, 2)
					f.startWatcher()
					f.requireOutcome(0)
					require.ErrorContains(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)), "the index's checkpoint")
				})
			})
		}
	}
}

func TestSlowComparisonHoldsTheWatermarkButRepeatsNoCount(t *testing.T) {
	const trueCount = 100
	runWithFixture(t, func(f *fixture) {
		f.registry.linearizableReadLatency = 400 * time.Millisecond
		for range trueCount {
			f.sealClaim(statusOpen, 1)
		}
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		time.Sleep(350 * time.Millisecond)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), 1)
		require.Zero(f, readLocked(f.registry, &f.registry.watermark))
		f.requireOutcome(trueCount+1, trueCount+1)
		require.EqualValues(f, trueCount+1, f.index.totalScopeCount.Load())
	})
}

func TestSlowComparisonWithAForkPassesNoClaim(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.registry.linearizableReadLatency = 400 * time.Millisecond
		f.index.checkpoint.Store(new(newEmptyFork(headHeight).SignCheckpoint(headHeight).Checkpoint))
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		f.requireOutcome(0)
	})
}

func TestIndexOfAnotherChainIsNotFaultyForLackingAMember(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.missingHeight = 2
		f.index.checkpoint.Store(new(newEmptyFork(headHeight).SignCheckpoint(headHeight).Checkpoint))
		f.sealClaim(statusOpen, 2, 2)
		f.startWatcher()
		f.requireOutcome(0)
		require.NoError(f, f.config.Indexes.CheckTrusted(f.Context()))
	})
}

func TestSecondIndexOfAnotherChainDoesNotHoldTheWatermark(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		forked := f.addIndex()
		forked.missingHeight = 2
		forked.checkpoint.Store(new(newEmptyFork(headHeight).SignCheckpoint(headHeight).Checkpoint))
		for range 20 {
			f.sealClaim(statusOpen, 2, 2)
		}
		f.startWatcher()
		f.requireOutcome(20)
		for range 20 { // Each is a batch of its own.
			f.sealClaim(statusOpen, 2, 2)
			time.Sleep(20 * time.Millisecond)
		}
		f.requireOutcome(40)
		require.Less(f, readLocked(f.registry, &f.registry.claimReadCount), 10)
	})
}

func TestClaimIsRefutedOnceAForkedIndexIsReplaced(t *testing.T) {
	for _, hasKey := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			if !hasKey {
				f.config.Key = nil
			}
			f.index.missingHeight = 2
			f.index.checkpoint.Store(new(newEmptyFork(headHeight).SignCheckpoint(headHeight).Checkpoint))
			replacement := f.addIndex()
			replacement.headHeight.Store(0)
			f.sealClaim(statusOpen, 2)
			f.startWatcher()
			f.requireOutcome(0)
			replacement.headHeight.Store(headHeight)
			time.Sleep(10 * time.Second)
			require.Equal(f, []uint64{1}, readLocked(f.registry, &f.registry.refuted))
		})
	}
}

func TestIndexWithoutACheckpointPassesNoClaim(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		checkpoint := f.index.checkpoint.Swap(nil)
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		f.requireOutcome(0)
		require.ErrorIs(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)), remote.ErrNoCheckpoint)
		f.index.checkpoint.Store(checkpoint)
		f.requireOutcome(1)
	})
}

func TestIndexAtAnotherHeightPassesClaimsOnceASourceProvesItsChain(t *testing.T) {
	for _, indexedHeight := range []uint64{headHeight - 1, headHeight + 1} {
		runWithFixture(t, func(f *fixture) {
			f.chain.AddBlock()
			f.index.checkpoint.Store(new(f.chain.SignCheckpoint(indexedHeight).Checkpoint))
			f.source.isWithholding.Store(true)
			f.sealClaim(statusOpen, 1)
			f.startWatcher()
			f.requireOutcome(0)
			f.source.isWithholding.Store(false)
			f.requireOutcome(1)
			require.NoError(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)))
		})
	}
}

func TestComparisonIsRepeatedForAClaimAboveItsCommonHeight(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		latest := f.registry.checkpoint
		f.registry.checkpoint = f.chain.SignCheckpoint(1).Checkpoint
		f.sealClaim(statusOpen, 1)
		f.sealClaim(statusOpen, 2, 2)
		f.startWatcher()
		f.requireOutcome(1)
		f.registry.mutex.Lock()
		f.registry.checkpoint = latest
		f.registry.mutex.Unlock()
		f.requireOutcome(2)
	})
}

func TestWatermarkAdvancesWhileCheckpointsChangeFasterThanComparisonsEnd(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const addedBlockCount = 200
		for range addedBlockCount {
			f.chain.AddBlock()
		}
		f.registry.linearizableReadLatency = 400 * time.Millisecond
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		for offset := range uint64(addedBlockCount) {
			f.index.checkpoint.Store(new(f.chain.SignCheckpoint(headHeight + offset).Checkpoint))
			time.Sleep(10 * time.Millisecond)
		}
		require.EqualValues(f, 1, readLocked(f.registry, &f.registry.watermark))
	})
}

func TestWatermarkAdvancesWhileTheSourceStaysBehind(t *testing.T) {
	const addedBlockCount, lagBlockCount = 20, 2
	for _, isIndexLagging := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			for range addedBlockCount + lagBlockCount {
				f.chain.AddBlock()
			}
			f.sealClaim(statusOpen, 1)
			for offset := range uint64(addedBlockCount) {
				f.source.headerHeight.Store(headHeight + offset)
				indexed, committed := f.chain.SignCheckpoint(headHeight+offset+lagBlockCount).Checkpoint, f.chain.SignCheckpoint(headHeight+offset).Checkpoint
				if isIndexLagging {
					indexed, committed = committed, indexed
				}
				f.index.checkpoint.Store(&indexed)
				f.registry.mutex.Lock()
				f.registry.checkpoint = committed
				f.registry.mutex.Unlock()
				if offset == 0 {
					f.startWatcher()
				}
				time.Sleep(2 * time.Second)
			}
			require.EqualValues(f, 1, readLocked(f.registry, &f.registry.watermark))
		})
	}
}

func TestWatermarkAdvancesWithAForkedSourceBeforeALaggingOne(t *testing.T) {
	const addedBlockCount, lagBlockCount = 20, 2
	runWithFixture(t, func(f *fixture) {
		for range addedBlockCount + lagBlockCount {
			f.chain.AddBlock()
		}
		f.config.Sources[0] = &fakeSource{chain: newEmptyFork(headHeight + addedBlockCount + lagBlockCount)}
		f.config.Sources = append(f.config.Sources, f.source)
		f.sealClaim(statusOpen, 1)
		for offset := range uint64(addedBlockCount) {
			f.source.headerHeight.Store(headHeight + offset)
			f.index.checkpoint.Store(new(f.chain.SignCheckpoint(headHeight + offset + lagBlockCount).Checkpoint))
			if offset == 0 {
				f.startWatcher()
			}
			time.Sleep(2 * time.Second)
		}
		require.EqualValues(f, 1, readLocked(f.registry, &f.registry.watermark))
	})
}

// advanceWithLaggingSource moves the index by one block every 2 s, two blocks ahead of f.source, and calls afterBlock after each.
func (f *fixture) advanceWithLaggingSource(blockCount uint64, afterBlock func()) {
	for range blockCount {
		f.source.headerHeight.Add(1)
		f.index.checkpoint.Store(new(f.chain.SignCheckpoint(f.source.headerHeight.Load() + 2).Checkpoint))
		time.Sleep(2 * time.Second)
		afterBlock()
	}
}

func (f *fixture) addEmptyBlocks(blockCount int) {
	for range blockCount {
		f.chain.AddBlock()
	}
}

func TestWatermarkAdvancesWithALaggingSourceOnceAForkedIndexIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		forkHeight     int
		hasStuckSource bool
	}{"stuck source": {headHeight + 1, true}, "longer fork": {headHeight + 100, false}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.addEmptyBlocks(20)
				if test.hasStuckSource {
					stuck := &fakeSource{chain: f.chain}
					stuck.headerHeight.Store(headHeight)
					f.config.Sources = append(f.config.Sources, stuck)
				}
				f.source.headerHeight.Store(headHeight + 1)
				f.index.checkpoint.Store(new(newEmptyFork(test.forkHeight).SignCheckpoint(uint64(test.forkHeight)).Checkpoint))
				f.sealClaim(statusOpen, 1)
				f.startWatcher()
				f.requireOutcome(0)
				f.advanceWithLaggingSource(10, func() {})
				require.EqualValues(f, 1, readLocked(f.registry, &f.registry.watermark))
			})
		})
	}
}

func TestWatcherIsReadyWithALaggingSourceButNotWithAStuckOne(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		checkReady := func() error { return errors.Join(watcher.CheckReady(f.Context(), 0, f.started)) }
		f.addEmptyBlocks(30)
		f.source.headerHeight.Store(headHeight)
		f.startWatcher()
		f.advanceWithLaggingSource(20, func() {
			require.NoError(f, checkReady())
			f.sealClaim(statusOpen, 1)
		})
		require.Greater(f, readLocked(f.registry, &f.registry.watermark), uint64(10))
		time.Sleep(20 * time.Second)
		require.ErrorContains(f, checkReady(), "no source links")
		f.source.headerHeight.Store(0)
		f.requireOutcome(20)
		require.NoError(f, checkReady())
	})
}

func TestReadinessRepeatsAComparisonThatNoClaimNeedsAnyMore(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.addEmptyBlocks(3)
		f.source.headerHeight.Store(headHeight)
		f.index.checkpoint.Store(new(f.chain.SignCheckpoint(headHeight + 1).Checkpoint))
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		f.requireOutcome(0)
		f.index.checkpoint.Store(new(f.chain.SignCheckpoint(headHeight + 3).Checkpoint))
		f.requireOutcome(0)
		f.source.headerHeight.Store(headHeight + 1)
		f.requireOutcome(1)
		f.source.headerHeight.Store(0)
		time.Sleep(time.Minute)
		_, _ = watcher.CheckReady(f.Context(), 0, f.started) // It starts the comparison in the background.
		time.Sleep(time.Second)
		require.NoError(f, errors.Join(watcher.CheckReady(f.Context(), 0, f.started)))
	})
}
