package fullbook

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// runGenerators sends the small book to a new cluster from generatorCount generators, and returns their results as read from files, the largest first.
func runGenerators(t *testing.T, config devnet.Config, generatorCount int) (Target, []*Result) {
	t.Helper()
	book := getSmallBook(t)
	config.Balances, config.SourceArgs = book.ListBalances(), []string{"--blocks", fmt.Sprint(book.Chain.BlockCount)}
	cluster := devnettest.Start(t, config)
	target := Target{Genesis: cluster.Genesis, ReplicaURLs: cluster.ListClientURLs(), GatewayURLs: cluster.GatewayURLs, SourceURLs: slices.Repeat(cluster.SourceURLs, 2)}
	results, workload, directory := make([]*Result, generatorCount), loadSmallWorkload(t), t.TempDir()
	var generators errgroup.Group
	var prepared sync.WaitGroup // No generator starts before all have checked that the registry is new.
	prepared.Add(generatorCount)
	options := Options{Chunks: new(Dispatcher), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	for index := range generatorCount {
		generators.Go(func() error {
			path := filepath.Join(directory, fmt.Sprint(index))
			options, markPrepared := options, sync.OnceFunc(prepared.Done)
			defer markPrepared()
			options.ObserveLoad = func(sendLoad func()) {
				markPrepared()
				prepared.Wait()
				sendLoad()
			}
			result, err := Generate(t.Context(), book, workload, target, options)
			if err == nil {
				err = result.Save(path)
			}
			if err == nil {
				results[index], err = LoadResult(path)
			}
			return err
		})
	}
	require.NoError(t, generators.Wait())
	slices.SortFunc(results, func(left, right *Result) int { return len(right.Records) - len(left.Records) })
	return target, results
}

func countViolationsByCheck(t *testing.T, book *Book, target Target, results []*Result) map[string]int {
	t.Helper()
	report, err := BuildReport(t.Context(), book, loadSmallWorkload(t), target, results, 0)
	require.NoError(t, err)
	counts := map[string]int{}
	for _, check := range report.Checks {
		if check.ViolationCount > 0 {
			counts[check.Name] = check.ViolationCount
		}
	}
	return counts
}

func TestSeveralGeneratorsGiveOneCheckedReport(t *testing.T) {
	book, config := getSmallBook(t), loadSmallWorkload(t)
	target, results := runGenerators(t, devnet.Config{ReplicaCount: 3, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1, KeeperCount: 1, GatewayCount: 1}, 3)

	t.Run("every claim is checked and timed", func(t *testing.T) {
		report, err := BuildReport(t.Context(), book, config, target, []*Result{results[2], results[0], results[1]}, 0)
		require.NoError(t, err)
		for _, check := range report.Checks {
			require.Empty(t, check.Examples, check.Name)
			require.GreaterOrEqual(t, check.CheckedCount, len(book.Claims), check.Name)
		}
		for _, name := range []string{"plan", "prove", "sign", "seal", "sweep", verdictPhase} {
			require.Equal(t, len(book.Claims), report.findPhase(name).Latency.Count, name)
		}
		require.Equal(t, report.Book.FalseClaimCount, report.findPhase(refutePhase).Latency.Count)
		require.IsNonDecreasing(t, []int64{report.StartUnixMs + config.Window.Milliseconds(), report.HalfUnixMs, report.NinetyPercentUnixMs, report.LastUnixMs})
		var total Second
		for _, second := range report.Timeline {
			total.SealedCount, total.MemberCount = total.SealedCount+second.SealedCount, total.MemberCount+second.MemberCount
			total.SettledCount, total.VerdictCount = total.SettledCount+second.SettledCount, total.VerdictCount+second.VerdictCount
		}
		require.Equal(t, Second{SealedCount: 301, MemberCount: report.Book.MemberCount, SettledCount: 301, VerdictCount: 301}, total)
		require.NotEmpty(t, report.Leaders)
		require.Len(t, report.GatewayPhases, 2)
		require.Positive(t, report.GatewayPhases[1].Latency.P50)
	})

	t.Run("a repeated verdict is timed, and compared with the first", func(t *testing.T) {
		const expectedCount = 20
		for _, expectedViolationCount := range []int{0, expectedCount} {
			repeating, record := *config, results[0].Records[0]
			repeating.ReadRate, repeating.Duration.Duration = 4*expectedCount, time.Second/4
			g, err := newGenerator(t.Context(), book, &repeating, target, Options{Logger: slog.New(slog.DiscardHandler)})
			require.NoError(t, err)
			t.Cleanup(func() { g.client.Close() })
			if expectedViolationCount > 0 {
				record.VerdictKind = bcrv1.VerdictKind_VERDICT_KIND_PENDING
			}
			g.records[record.ClaimIndex] = record
			g.answered.addClaim(record.ClaimIndex)
			g.repeatVerdicts(t.Context(), t.Context())
			require.Equal(t, expectedViolationCount, g.result.Calls.ViolationCount)
			require.Equal(t, expectedCount, summarizeRepeats([]*Result{g.result}).Latency.Count)
		}
	})

	t.Run("a missing, repeated or foreign result fails the run", func(t *testing.T) {
		require.Equal(t, len(results[0].Records), countViolationsByCheck(t, book, target, results[1:])["calls"])
		foreign := *results[2]
		foreign.BookDigest[0]++
		for expectedMessage, given := range map[string][]*Result{
			"has two results": {results[0], results[1], results[0]}, "another book": {results[0], results[1], &foreign},
		} {
			_, err := BuildReport(t.Context(), book, config, target, given, 0)
			require.ErrorContains(t, err, expectedMessage)
		}
	})

	t.Run("a wrong record is a violation", func(t *testing.T) {
		findRecord := func(kind bcrv1.VerdictKind) *ClaimRecord {
			return &results[0].Records[slices.IndexFunc(results[0].Records, func(record ClaimRecord) bool { return record.VerdictKind == kind })]
		}
		clean, found := findRecord(bcrv1.VerdictKind_VERDICT_KIND_CLEAN), findRecord(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
		for _, test := range []struct {
			check  string
			damage func()
		}{
			{"verdicts", func() { clean.VerdictKind = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN }},
			{"verdicts", func() { clean.CoverageThroughHeight = 0 }},
			{"verdicts", func() { found.VerdictKind = bcrv1.VerdictKind_VERDICT_KIND_CLEAN }},
			{"verdicts", func() { found.EventPosition.TxIndex++ }},
			{"calls", func() { clean.VerdictEnd = 0 }},
			{"claims", func() { clean.IDPrefix++ }},
			{"claims", func() { clean.Sequence++ }},
		} {
			savedClean, savedFound := *clean, *found
			test.damage()
			require.Contains(t, countViolationsByCheck(t, book, target, results), test.check)
			*clean, *found = savedClean, savedFound
		}
	})

	t.Run("a used registry is refused", func(t *testing.T) {
		_, err := Generate(t.Context(), book, config, target, Options{Chunks: new(Dispatcher), Logger: slog.Default()})
		require.ErrorContains(t, err, "start a new registry")
	})
}

func TestFalseClaimsAreViolationsWithoutWatchers(t *testing.T) {
	book := getSmallBook(t)
	target, results := runGenerators(t, devnet.Config{ReplicaCount: 1}, 1)
	counts := countViolationsByCheck(t, book, target, results)
	require.Equal(t, book.Summarize().FalseClaimCount, counts["claims"])
	require.Positive(t, counts["verdicts"])
	require.Positive(t, counts["audit"])
}
