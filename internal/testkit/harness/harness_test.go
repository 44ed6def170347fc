package harness

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

func loadWorkload(t *testing.T, name string) *workload.Workload {
	t.Helper()
	config, err := workload.Load(filepath.Join("../../../workloads", name))
	require.NoError(t, err)
	return config
}

// loadShortWorkload returns a workload with the given duration, and without large claims.
func loadShortWorkload(t *testing.T, name string, duration time.Duration) *workload.Workload {
	t.Helper()
	config := loadWorkload(t, name)
	config.Duration.Duration = duration
	config.Mix = []workload.SizeClass{{Share: 0.7}, {Share: 0.3, MinMembers: 1, MaxMembers: 500, MemberSetCount: 10}}
	return config
}

func newTestHarness(t *testing.T, options Options) *Harness {
	t.Helper()
	options.Binary, options.Directory = devnettest.BuildBinary(t), t.TempDir()
	options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
	runner, err := New(options)
	require.NoError(t, err)
	t.Cleanup(func() { runner.Close() })
	return runner
}

func runWorkload(t *testing.T, config *workload.Workload, options Options) *Report {
	t.Helper()
	report, err := newTestHarness(t, options).Run(t.Context(), config, 1)
	require.NoError(t, err)
	return report
}

func requireNoViolation(t *testing.T, checks checker.Results) {
	t.Helper()
	for _, check := range checks {
		require.Empty(t, check.Examples, check.Name)
		require.Positive(t, check.CheckedCount, check.Name)
	}
}

func TestSmokeWorkloadSettlesEveryClaimCorrectly(t *testing.T) {
	report := runWorkload(t, loadWorkload(t, "smoke.json"), Options{})
	requireNoViolation(t, report.Checks)
	require.GreaterOrEqual(t, report.SealedCount, 1000)
	require.Positive(t, report.RefutedCount)
	require.Equal(t, report.SealedCount, report.FinalCount+report.RefutedCount)
}

func TestRetainedClaimsChangeNoExpectedVerdictOrBalance(t *testing.T) {
	config := loadShortWorkload(t, "smoke.json", 3*time.Second)
	config.RetainedClaimCount, config.DefaultVerdicts = 10_100, true
	report := runWorkload(t, config, Options{})
	requireNoViolation(t, report.Checks)
	require.GreaterOrEqual(t, report.InitialClaimCount, uint64(config.RetainedClaimCount))
}

func TestClosedLoopBorrowersProveDistinctMemberSetsAtTheSource(t *testing.T) {
	config := loadShortWorkload(t, "smoke.json", 2*time.Second)
	config.ProveAtSource, config.BorrowerCount, config.FalseShare = true, 64, 0.2
	report := runWorkload(t, config, Options{})
	requireNoViolation(t, report.Checks)
	require.Equal(t, report.OfferedCount, report.SealedCount)
	require.Greater(t, report.DistinctMemberSetCount, report.OfferedCount/6)
	require.Positive(t, report.UploadBytesPerMember)
}

func TestFaultWorkloadKeepsEveryPromise(t *testing.T) {
	options := Options{HarnessBinary: devnettest.BuildHarnessBinary(t), HistoryPath: filepath.Join(t.TempDir(), "history.jsonl")}
	report := runWorkload(t, loadShortWorkload(t, "faults.json", 6*time.Second), options)
	require.Positive(t, report.FaultCount)
	saved, err := history.Load(options.HistoryPath)
	require.NoError(t, err)
	requireNoViolation(t, checker.AnalyzeHistory(saved).Check())
}

func TestFalseClaimsAreViolationsOnARunningClusterWithoutWatchers(t *testing.T) {
	running := devnettest.Start(t, devnet.Config{ReplicaCount: 3})
	config := loadShortWorkload(t, "smoke.json", 200*time.Millisecond)
	config.Window.Duration, config.FalseShare, config.BookReadRate = time.Second, 0.5, 0
	report := runWorkload(t, config, Options{Running: RunningCluster{GenesisPath: running.Layout.GenesisPath(), KeyPath: running.Layout.FundedKeyPath()}})
	require.Positive(t, report.FalseFinalCount)
	require.Equal(t, report.FalseFinalCount, report.ViolationCount)
}

func TestConcurrentHarnessesShareARunningCluster(t *testing.T) {
	running := devnettest.Start(t, devnet.Config{ReplicaCount: 3, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1, KeeperCount: 1})
	options := Options{
		Running:   RunningCluster{GenesisPath: running.Layout.GenesisPath(), KeyPath: running.Layout.FundedKeyPath()},
		StartTime: time.Now().Add(4 * time.Second),
	}
	for _, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runWorkload(t, loadShortWorkload(t, "smoke.json", time.Second), options)
			require.False(t, report.StartTime.Before(options.StartTime))
			require.Zero(t, report.ViolationCount, report.Checks)
			require.Equal(t, report.OfferedCount, report.SealedCount)
		})
	}
}
