package watcher_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/watcher"
)

func TestPromotedWatcherHoldsTheWatermarkAtClaimsThatItDeferred(t *testing.T) {
	const claimCount = 40_000
	runWithFixture(t, func(f *fixture) {
		key := f.config.Key
		f.config.CursorPath, f.config.Key = filepath.Join(f.TempDir(), "cursor"), nil
		f.registry.assignedCount = claimCount + 1
		f.index.headHeight.Store(0)
		for range claimCount {
			f.sealClaim(statusOpen, 1)
		}
		f.sealClaim(statusOpen, 2)
		stop := f.startWatcher()
		f.requireOutcome(0)
		f.index.headHeight.Store(1)
		f.requireOutcome(0)
		stop()
		f.config.Key = key
		f.startWatcher()
		f.requireOutcome(claimCount)
		f.index.headHeight.Store(2)
		f.requireOutcome(claimCount+1, claimCount+1)
	})
}

func TestWatermarkDoesNotRestOnAnEarlierFirstIndex(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		designated := f.registry.designated
		f.config.CursorPath, f.index.missingHeight, f.registry.designated = filepath.Join(f.TempDir(), "cursor"), 2, nil
		f.sealClaim(statusOpen, 2)
		stop := f.startWatcher()
		f.requireOutcome(0)
		stop()

		f.config.Indexes, f.index.missingHeight, f.registry.designated = &watcher.IndexSet{}, 0, designated
		f.config.Indexes.Add("verified", f.index)
		f.registry.lacksQuorum.Store(true) // A run without a message must not mark the claim as checked.
		stop = f.startWatcher()
		f.requireOutcome(0)
		stop()
		f.registry.lacksQuorum.Store(false)
		f.startWatcher()
		f.requireOutcome(1, 1)
	})
}

// requireSettledClaimIsChecked settles a false claim while no watcher runs, and expects the next one to disprove it.
func (f *fixture) requireSettledClaimIsChecked() {
	f.Helper()
	f.sealClaim(statusFinal, 2)
	f.registry.oldestOpenSequence = 2
	f.startWatcher()
	f.requireOutcome(1)
	require.Equal(f, []uint64{2}, readLocked(f.registry, &f.registry.evidenceHeights))
}

func TestCursorIsSavedWithTheFirstMessage(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		directory, crashCopy := f.TempDir(), f.TempDir()
		f.config.CursorPath = filepath.Join(directory, "cursor")
		stop := f.startWatcher()
		synctest.Wait()
		require.NoError(f, os.CopyFS(crashCopy, os.DirFS(directory)))
		stop()
		f.config.CursorPath = filepath.Join(crashCopy, "cursor")
		f.requireSettledClaimIsChecked()
	})
}

func TestFailedCursorSaveIsRepeated(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.config.CursorPath = filepath.Join(f.TempDir(), "missing", "cursor")
		stop := f.startWatcher()
		time.Sleep(15 * time.Second)
		require.NoError(f, os.Mkdir(filepath.Dir(f.config.CursorPath), 0o700))
		stop()
		f.requireSettledClaimIsChecked()
	})
}

func TestUnusableCursorSkipsNoSettledClaim(t *testing.T) {
	for _, invalidateCursor := range []func(*fixture){
		func(f *fixture) { require.NoError(f, os.Truncate(f.config.CursorPath, 9)) },
		func(f *fixture) { f.registry.epoch++ },
	} {
		runWithFixture(t, func(f *fixture) {
			f.config.CursorPath = filepath.Join(f.TempDir(), "cursor")
			stop := f.startWatcher()
			f.requireOutcome(0)
			stop()
			invalidateCursor(f)
			f.requireSettledClaimIsChecked()
		})
	}
}
