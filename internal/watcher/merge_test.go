package watcher_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sealTrueClaims seals 20 claims a second, each in its own message of the feed.
func (f *fixture) sealTrueClaims(claimCount int) {
	for range claimCount {
		f.sealClaim(statusOpen, 2, 2)
		time.Sleep(50 * time.Millisecond)
	}
}

func TestWatcherKeepsUpWithSlowIndexes(t *testing.T) {
	const claimCount = 1200
	for name, test := range map[string]struct {
		latencies          []time.Duration
		hasKey, isAssigned bool
	}{
		"second, with a key":           {[]time.Duration{0, 3 * time.Second}, true, true},
		"second, with a key, a backup": {[]time.Duration{0, 3 * time.Second}, true, false},
		"second":                       {[]time.Duration{0, 3 * time.Second}, false, true},
		"first":                        {[]time.Duration{3 * time.Second, 0}, false, true},
		"first, a backup":              {[]time.Duration{3 * time.Second, 0}, false, false},
		"only":                         {[]time.Duration{3 * time.Second}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.index.requestLatency = test.latencies[0]
				for _, latency := range test.latencies[1:] {
					f.addIndex().requestLatency = latency
				}
				expectedWatermark := uint64(claimCount + 1)
				if !test.hasKey {
					f.config.Key, expectedWatermark = nil, 0
				}
				if !test.isAssigned {
					f.registry.assignedCount = claimCount + 1
				}
				f.startWatcher()
				f.sealTrueClaims(claimCount)
				f.sealFalseClaims(1)
				f.requireOutcome(expectedWatermark, claimCount+1)
			})
		})
	}
}

func TestMergedCountWaitsForASlowIndexThatFindsAnOmission(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.missingHeight, f.addIndex().requestLatency = 3, time.Second
		f.startWatcher()
		f.sealTrueClaims(100)
		f.sealClaim(statusOpen, 3, 2)
		f.sealTrueClaims(100)
		f.requireOutcome(201, 101)
	})
}

func TestMergedCountHoldsTheWatermarkAtItsFirstUncheckedClaim(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.addIndex().requestLatency = 3 * time.Second
		f.index.headHeight.Store(3)
		f.startWatcher()
		f.sealTrueClaims(100)
		f.sealClaim(statusOpen, 4, 2, 3, 4)
		f.sealTrueClaims(100)
		time.Sleep(time.Minute)
		f.requireOutcome(100)
		f.index.headHeight.Store(4)
		f.requireOutcome(201)
	})
}

func TestMergedCountsKeepMostOfTheCapacityOfAnOverloadedIndex(t *testing.T) {
	const claimCount, scopeLatency = 2000, 200 * time.Millisecond
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency = scopeLatency
		f.startWatcher()
		startTime := time.Now()
		f.sealTrueClaims(claimCount)
		time.Sleep(time.Until(startTime.Add(claimCount * scopeLatency / 2)))
		require.Greater(f, readLocked(f.registry, &f.registry.watermark), uint64(claimCount/2*3/4))
	})
}

func TestMergedCountsDoNotBypassTheOnlyIndexThatHasAnEvent(t *testing.T) {
	const falseClaimCount = 30
	for name, second := range map[string]struct {
		scopeLatency  time.Duration
		maxScopeCount int
	}{
		"overloaded":             {150 * time.Millisecond, 0},
		"merged counts time out": {2 * time.Second, 0},
		"merged counts fail":     {150 * time.Millisecond, 3},
	} {
		for _, hasKey := range []bool{true, false} {
			runWithFixture(t, func(f *fixture) {
				if !hasKey {
					f.config.Key = nil
				}
				added := f.addIndex()
				f.index.missingHeight, added.scopeLatency, added.maxScopeCount = 3, second.scopeLatency, second.maxScopeCount
				f.startWatcher()
				for range falseClaimCount {
					f.sealTrueClaims(3)
					f.sealClaim(statusOpen, 3, 2)
					time.Sleep(50 * time.Millisecond)
				}
				time.Sleep(6 * time.Minute)
				require.Len(f, readLocked(f.registry, &f.registry.refuted), falseClaimCount, "%s, with a key: %v", name, hasKey)
			})
		}
	}
}

func TestMergedCountOccupiesAnOverloadedIndexForOneSecond(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency = 100 * time.Millisecond
		f.startWatcher()
		f.sealTrueClaims(400)
		require.EqualValues(f, 10, f.index.largestScopeCount.Load())
	})
}

func TestOneSlowCountDoesNotInflateMergedCounts(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		delay := 4 * time.Second
		f.index.scopeLatency, f.index.drawLatency = 100*time.Millisecond, func() time.Duration {
			defer func() { delay = 0 }()
			return delay
		}
		f.startWatcher()
		f.sealTrueClaims(400)
		require.Less(f, f.index.largestScopeCount.Load(), int64(20))
	})
}

func TestWatcherKeepsUpWithAnIndexThatSometimesRefuses(t *testing.T) {
	const claimCount = 2000
	runWithFixture(t, func(f *fixture) {
		requestCount := 0
		f.index.drawLatency = func() time.Duration {
			if requestCount++; requestCount%10 == 0 {
				return -1
			}
			return time.Second
		}
		f.config.Key = nil
		f.startWatcher()
		f.sealTrueClaims(claimCount)
		f.sealFalseClaims(1)
		f.requireOutcome(0, claimCount+1)
	})
}

func TestOneFailedCountDoesNotExemptAnIndexFromMergedCounts(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		second := f.addIndex()
		f.index.missingHeight, second.requestLatency, second.maxScopeCount = 3, time.Second, 1
		f.sealClaim(statusOpen, 1)
		f.sealClaim(statusOpen, 1) // These two share a message, whose count fails.
		f.startWatcher()
		f.sealTrueClaims(5)
		f.sealClaim(statusOpen, 3, 2)
		time.Sleep(time.Minute)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), 1)
	})
}

func TestWatcherKeepsUpWithAnUnsteadyIndex(t *testing.T) {
	const claimCount = 4000
	random, requestCount := rand.New(rand.NewPCG(1, 2)), 0
	for _, test := range []struct {
		name          string
		drawLatency   func() time.Duration
		maxScopeCount int
	}{
		{"varying latency", func() time.Duration { return time.Second + time.Duration(random.Int64N(int64(3*time.Second))) }, 0},
		{"occasional timeouts", func() time.Duration {
			if requestCount++; requestCount%10 == 0 {
				return time.Minute
			}
			return time.Second
		}, 0},
		{"quick failures", func() time.Duration { return 150 * time.Millisecond }, -1},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				unsteady := f.index
				if test.maxScopeCount != 0 {
					unsteady = f.addIndex()
				}
				unsteady.drawLatency, unsteady.maxScopeCount, f.registry.assignedCount = test.drawLatency, test.maxScopeCount, claimCount
				f.startWatcher()
				for sealedCount := uint64(100); sealedCount <= claimCount; sealedCount += 100 {
					f.sealTrueClaims(100)
					require.Less(f, sealedCount-readLocked(f.registry, &f.registry.watermark), uint64(400), "20 s of claims")
				}
			})
		})
	}
}

// Expected to fail: a watcher with one correct, fast index refutes each false claim soon, whatever its other indexes do.
func TestKnownIssueOverloadedIndexDelaysAllOthers(t *testing.T) {
	for _, failsSlowly := range []bool{false, true} {
		runWithFixture(t, func(f *fixture) {
			if second := f.addIndex(); failsSlowly {
				second.requestLatency, second.maxScopeCount = time.Second, -1
			} else {
				second.scopeLatency = 150 * time.Millisecond
			}
			f.startWatcher()
			f.sealTrueClaims(1200)
			f.sealFalseClaims(1)
			time.Sleep(time.Minute)
			require.Empty(f, readLocked(f.registry, &f.registry.refuted))
		})
	}
}

func TestIndexThatHangsDuringMergedCountsIsPaused(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		second := f.addIndex()
		second.requestLatency = time.Second
		f.startWatcher()
		f.sealTrueClaims(200)
		second.isSilent.Store(true)
		f.sealTrueClaims(100)
		f.requireOutcome(300)
	})
}

func TestBatchThatFailsSlowlyIsCountedInParts(t *testing.T) {
	const claimCount = 20
	runWithFixture(t, func(f *fixture) {
		f.index.requestLatency, f.index.maxScopeCount = time.Second, claimCount/2
		f.sealTrueClaims(claimCount)
		f.startWatcher()
		f.requireOutcome(claimCount)
	})
}

func TestBatchThatTimesOutIsCountedInParts(t *testing.T) {
	const claimCount = 100
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency = 60 * time.Millisecond
		f.sealTrueClaims(claimCount)
		f.startWatcher()
		f.requireOutcome(claimCount)
	})
}
