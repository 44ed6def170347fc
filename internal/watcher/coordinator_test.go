package watcher_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// sealSelfRefutedClaims seals claims that omit the events through throughHeight, and are refuted with one of them.
func (f *fixture) sealSelfRefutedClaims(claimCount int, throughHeight uint64) {
	for range claimCount {
		f.sealClaim(bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, throughHeight)
		f.registry.refuted = append(f.registry.refuted, uint64(len(f.registry.claims)))
	}
}

func TestOpenClaimsGoBeforePendingLateEvidence(t *testing.T) {
	const settledCount = 270_000
	runWithFixture(t, func(f *fixture) {
		f.registry.evidenceLatency = time.Minute
		f.sealSelfRefutedClaims(settledCount, 3)
		f.sealClaim(statusOpen, 2)
		f.sealClaim(statusOpen, 1)
		f.startWatcher()
		time.Sleep(2 * time.Second)
		require.EqualValues(f, settledCount+2, readLocked(f.registry, &f.registry.watermark))
		require.Equal(f, []uint64{settledCount + 1}, readLocked(f.registry, &f.registry.refuted)[settledCount:])
	})
}

func TestLateEvidenceThatExceedsTheBacklogSurvivesARestart(t *testing.T) {
	const settledCount = 20_000
	runWithFixture(t, func(f *fixture) {
		f.config.CursorPath, f.registry.evidenceLatency = filepath.Join(f.TempDir(), "cursor"), time.Minute
		f.sealSelfRefutedClaims(settledCount, 3)
		f.sealSelfRefutedClaims(1, 4)
		stop := f.startWatcher()
		time.Sleep(2 * time.Second)
		stop()
		f.registry.evidenceLatency, f.registry.evidenceHeights = 0, nil
		f.startWatcher()
		time.Sleep(time.Minute)
		evidenceHeights := readLocked(f.registry, &f.registry.evidenceHeights)
		require.Equal(f, 2*(settledCount+1), len(evidenceHeights))
		require.Contains(f, evidenceHeights, uint64(4))
	})
}

func TestLateEvidenceThatExceedsTheBacklogIsSubmittedLater(t *testing.T) {
	const settledCount = 20_000
	runWithFixture(t, func(f *fixture) {
		f.registry.evidenceLatency = time.Millisecond
		f.sealSelfRefutedClaims(settledCount, 3)
		f.startWatcher()
		time.Sleep(time.Minute)
		require.GreaterOrEqual(f, len(readLocked(f.registry, &f.registry.evidenceHeights)), 2*settledCount)
	})
}

func TestRestartSweepsOpenClaimsBeforeThoseThatSettledMeanwhile(t *testing.T) {
	const settledCount = 10_000
	runWithFixture(t, func(f *fixture) {
		f.config.CursorPath, f.index.scopeLatency = filepath.Join(f.TempDir(), "cursor"), time.Millisecond
		stop := f.startWatcher()
		time.Sleep(time.Second)
		stop()
		for range settledCount - 1 {
			f.sealClaim(statusFinal, 1)
		}
		f.sealClaim(statusFinal, 2)
		f.sealClaim(statusOpen, 1)
		f.registry.oldestOpenSequence = settledCount + 1
		f.startWatcher()
		time.Sleep(200 * time.Millisecond)
		require.EqualValues(f, settledCount+1, readLocked(f.registry, &f.registry.watermark))
		time.Sleep(20 * time.Second)
		require.Equal(f, []uint64{2}, readLocked(f.registry, &f.registry.evidenceHeights))
	})
}

func TestRefutationsBackOffWithoutAQuorumAndResumeWithIt(t *testing.T) {
	const claimCount = 100
	runWithFixture(t, func(f *fixture) {
		f.index.scopeLatency = time.Millisecond
		for range claimCount {
			f.sealClaim(statusOpen, 2)
		}
		f.startWatcher()
		time.Sleep(feedInterval)
		f.registry.lacksQuorum.Store(true)
		time.Sleep(time.Second)
		f.registry.refutationCount.Store(0)
		time.Sleep(time.Minute)
		require.Less(f, f.registry.refutationCount.Load(), int64(20))
		f.registry.lacksQuorum.Store(false)
		time.Sleep(100 * time.Millisecond)
		require.Len(f, readLocked(f.registry, &f.registry.refuted), claimCount)
	})
}
