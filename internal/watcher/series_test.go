package watcher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSeriesClaimIsPassedAheadOfABacklogAndAStuckClaim(t *testing.T) {
	const backlogCount = 20_000
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency = time.Millisecond
		f.source.isWithholding.Store(true)
		f.sealClaim(statusOpen, 2)
		f.startWatcher()
		time.Sleep(time.Second)
		for range backlogCount {
			f.sealClaim(statusOpen, 1)
		}
		f.sealSeriesClaim(statusOpen, 4, 2, 3, 4)
		time.Sleep(2 * feedInterval)
		require.EqualValues(f, backlogCount+2, readLocked(f.registry, &f.registry.seriesWatermark))
		require.Zero(f, readLocked(f.registry, &f.registry.watermark))
	})
}

func TestSeriesWatermarkFollowsTheIndexHeadPromptly(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.headHeight.Store(3)
		f.sealSeriesClaim(statusOpen, 4, 2, 3, 4)
		f.startWatcher()
		time.Sleep(5 * time.Second)
		require.Zero(f, readLocked(f.registry, &f.registry.seriesWatermark))
		f.index.headHeight.Store(4)
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(f, 1, readLocked(f.registry, &f.registry.seriesWatermark))
	})
}

func TestSeriesWatermarkWaitsForTheRefutationOfASeriesClaim(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.source.isWithholding.Store(true)
		f.sealSeriesClaim(statusOpen, 1)
		f.sealSeriesClaim(statusOpen, 4, 3, 4)
		f.startWatcher()
		f.requireOutcome(1)
		require.EqualValues(f, 1, readLocked(f.registry, &f.registry.seriesWatermark))
		f.source.isWithholding.Store(false)
		f.requireOutcome(2, 2)
	})
}

func TestEachOmissionOfASeriesClaimBecomesEvidence(t *testing.T) {
	for _, status := range []bcrv1.ClaimStatus{statusOpen, statusFinal, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED} {
		runWithFixture(t, func(f *fixture) {
			f.sealSeriesClaim(status, 4)
			f.startWatcher()
			time.Sleep(10 * time.Second)
			require.Equal(f, []uint64{4, 3, 2}, readLocked(f.registry, &f.registry.evidenceHeights))
		})
	}
}

// Expected to fail: wallet claims delay a series claim by at most the count of one message, also in an overloaded index with one worker.
func TestKnownIssueMergedCountsDelaySeriesCounts(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency, f.index.workers = 100*time.Millisecond, make(chan struct{}, 1)
		f.startWatcher()
		f.sealTrueClaims(200)
		var longestDelay time.Duration
		for range 5 {
			f.sealSeriesClaim(statusOpen, 4, 2, 3, 4)
			sealTime, sequence := time.Now(), uint64(len(f.registry.claims))
			for readLocked(f.registry, &f.registry.seriesWatermark) < sequence {
				time.Sleep(feedInterval)
			}
			longestDelay = max(longestDelay, time.Since(sealTime))
		}
		require.Greater(f, longestDelay, 8*f.index.scopeLatency)
	})
}
