// These tests run `bcr verdict --wallets` on large books and under load. They take minutes, so they have a package, and with it a
// timeout, of their own.
package books_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const followTimeout = 2 * time.Minute

var bookWalletCount = flag.Int("book-wallets", 2_000_000, "wallets of a benchmark's book")

// followedBook is `bcr verdict --follow` on a cluster whose series covers every wallet from height 0.
type followedBook struct {
	*devnet.Cluster
	t         testing.TB
	directory string
	filter    *claim.Filter
	command   *exec.Cmd
	stderr    bytes.Buffer
	output    *bufio.Reader
	// partialRow is the output after its last line break.
	partialRow string
	// verdicts has the last reported verdict of each line of the book, and verdictCounts their frequencies.
	verdicts      []string
	verdictCounts map[string]int
	eventRowCount int
	// reportsOutageOnce omits --outage-per-wallet. The rows of an outage then count as line 0.
	reportsOutageOnce bool
}

func startFollowedBook(t testing.TB, config devnet.Config, walletCount int) *followedBook {
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	config.KeeperCount, config.SourceArgs = max(1, config.KeeperCount), append(config.SourceArgs, "--blocks=200")
	if config.Series == nil {
		config.Series = []claim.SeriesDefinition{{Name: "book", Filter: builtin.Filter, Bond: 1_000_000, WindowMs: 1000, FirstHeight: new(uint64)}}
	}
	f := &followedBook{
		Cluster: devnettest.Start(t, config), t: t, directory: t.TempDir(), filter: builtin.Filter,
		verdicts: make([]string, 1+walletCount), verdictCounts: make(map[string]int),
	}
	require.NoError(t, f.WaitForSeries(t.Context()))
	var rows bytes.Buffer
	for i := range walletCount {
		fmt.Fprintln(&rows, hexfield.FormatAddress(registrytest.DeriveWallet(i)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "book.csv"), rows.Bytes(), 0o600))
	output, err := os.Create(filepath.Join(f.directory, "changes.csv"))
	require.NoError(t, err)
	t.Cleanup(func() { output.Close() })
	f.output = bufio.NewReaderSize(output, 1<<20)
	return f
}

func (f *followedBook) startCommand(extraArgs ...string) {
	f.command = exec.CommandContext(f.t.Context(), devnettest.BuildBinary(f.t),
		"verdict", "--wallets", "book.csv", "--follow", "--cursor", "book.cursor", "--output", "changes.csv")
	if f.command.Args = append(f.command.Args, extraArgs...); !f.reportsOutageOnce {
		f.command.Args = append(f.command.Args, "--outage-per-wallet")
	}
	f.command.Dir, f.command.Env, f.command.Stderr = f.directory, devnettest.ListClientVariables(f.Cluster), &f.stderr
	require.NoError(f.t, f.command.Start())
}

// runCommand runs bcr as the operator, and requires the exit code 0.
func (f *followedBook) runCommand(args ...string) string {
	command := exec.CommandContext(f.t.Context(), devnettest.BuildBinary(f.t), args...)
	command.Dir, command.Env = f.directory, append(devnettest.ListClientVariables(f.Cluster), "BCR_TOKEN_FILE="+f.Layout.OperatorTokenPath())
	output, err := command.CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	return string(output)
}

// waitForRows reads the output until walletCount wallets have verdict.
func (f *followedBook) waitForRows(verdict string, walletCount int) {
	for deadline := time.Now().Add(followTimeout); f.verdictCounts[verdict] != walletCount; {
		text, err := f.output.ReadString('\n')
		if f.partialRow += text; err != nil {
			require.True(f.t, time.Now().Before(deadline), "expected %d %s, but the wallets are %v", walletCount, verdict, f.verdictCounts)
			time.Sleep(time.Millisecond)
			continue
		}
		if cells := strings.SplitN(f.partialRow, ",", 7); len(cells) == 7 && cells[0] != "time" {
			line, _ := strconv.Atoi(cells[1])
			f.verdictCounts[f.verdicts[line]]--
			f.verdicts[line] = cells[3]
			if f.verdictCounts[cells[3]]++; cells[3] == "EVENTS_FOUND" {
				f.eventRowCount++
			}
		}
		f.partialRow = ""
	}
}

// waitForVerdict polls the registry until a wallet has kind.
func (f *followedBook) waitForVerdict(walletIndex int, kind bcrv1.VerdictKind) {
	registry := devnettest.NewClient(f.t, f.Cluster)
	request := &bcrv1.GetVerdictRequest{Wallet: registrytest.DeriveWallet(walletIndex).Hex(), Policy: &bcrv1.Policy{Builtin: policy.NeverLiquidated}}
	require.Eventually(f.t, func() bool {
		response, _ := registry.GetVerdict(f.t.Context(), request)
		return response.GetVerdict().GetKind() == kind
	}, followTimeout, 5*time.Millisecond)
}

func (f *followedBook) liquidateWallet(walletIndex int) {
	terms := f.filter.Terms()
	term := terms[slices.IndexFunc(terms, func(term claim.Term) bool { return term.Slot < claim.Data0 })]
	event := ledgertest.NewEvent(term, registrytest.DeriveWallet(walletIndex))
	_, err := f.AddEvents(f.t.Context(), simulated.ExtraEvent{Contract: event.Contract, Topics: event.Topics})
	require.NoError(f.t, err)
	f.waitForVerdict(walletIndex, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND)
}

func TestFollowMissesNoChangeAcrossFailures(t *testing.T) {
	t.Parallel()
	const walletCount = 21_000 // One stream for each replica.
	f := startFollowedBook(t, devnet.Config{ReplicaCount: 3, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1}, walletCount)
	f.startCommand()
	f.waitForRows("CLEAN", walletCount)

	require.NoError(t, f.GetReplica(1).Pause())
	f.liquidateWallet(0)
	f.waitForRows("EVENTS_FOUND", 1)
	f.Keepers[0].Kill()
	f.waitForRows("UNKNOWN", walletCount-1)
	require.Equal(t, 1, f.eventRowCount)

	require.NoError(t, f.command.Process.Kill())
	require.Error(t, f.command.Wait())
	require.NoError(t, f.Keepers[0].Start())
	f.GetReplica(1).Kill()
	f.liquidateWallet(1)
	f.startCommand()
	f.waitForRows("CLEAN", walletCount-2)
	f.waitForRows("EVENTS_FOUND", 2)
	require.Equal(t, 2, f.eventRowCount, "the cursor file suppresses the first event")

	f.GetReplica(2).Kill()
	require.Error(t, f.command.Wait())
	require.Equal(t, 1, f.command.ProcessState.ExitCode())
	require.Contains(t, f.stderr.String(), "the book is not monitored")
}

func TestFollowReportsAnOutageAndItsEndOnce(t *testing.T) {
	t.Parallel()
	const walletCount = 21_000
	f := startFollowedBook(t, devnet.Config{ReplicaCount: 3, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1}, walletCount)
	f.reportsOutageOnce = true
	f.startCommand()
	f.waitForRows("CLEAN", walletCount)

	f.Watchers[0].Kill()
	f.waitForRows("PENDING", 1)
	f.liquidateWallet(0)
	f.waitForRows("EVENTS_FOUND", 1)
	ctx, cancel := context.WithTimeout(t.Context(), followTimeout)
	defer cancel()
	_, err := f.WaitForHealth(ctx, func(health *bcrv1.Health) bool { return health.GetBlockingLink() == "watchers" })
	require.NoError(t, err)

	require.NoError(t, f.command.Process.Signal(os.Interrupt))
	require.NoError(t, f.command.Wait())
	require.NoError(t, f.Watchers[0].Start())
	f.waitForVerdict(1, bcrv1.VerdictKind_VERDICT_KIND_CLEAN)
	f.startCommand()
	f.waitForRows("PENDING", 0)
	output, err := os.ReadFile(filepath.Join(f.directory, "changes.csv"))
	require.NoError(t, err)
	require.Equal(t, 1+walletCount+3, bytes.Count(output, []byte("\n")), "the header, the first verdicts, the start, the event and the end")
	require.Contains(t, string(output), ",0,,PENDING,TAIL_UNSWEPT,")
}

func TestFollowReportsANewLoanOfALiquidatedWallet(t *testing.T) {
	t.Parallel()
	f := startFollowedBook(t, devnet.Config{ReplicaCount: 1, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1}, 2)
	f.liquidateWallet(0)
	content := "Loan,Wallet\n"
	f.verdicts = make([]string, 4)
	for i, loanID := range []string{"first-loan", "second-loan"} {
		content += fmt.Sprintf("%s,%s\n", loanID, registrytest.DeriveWallet(0))
		require.NoError(t, os.WriteFile(filepath.Join(f.directory, "book.csv"), []byte(content), 0o600))
		f.startCommand("--keep-columns", "Loan")
		f.waitForRows("EVENTS_FOUND", i+1)
		require.NoError(t, f.command.Process.Signal(os.Interrupt))
		require.NoError(t, f.command.Wait())
	}
	output, err := os.ReadFile(filepath.Join(f.directory, "changes.csv"))
	require.NoError(t, err)
	require.Regexp(t, `^time,.*\n.*,EVENTS_FOUND,.*first-loan\r?\n.*,EVENTS_FOUND,.*second-loan\r?\n$`, string(output))
}

func TestFollowerReportsOnlyTheWalletThatTheUpgradeListed(t *testing.T) {
	t.Parallel()
	previous, previousErr := policy.GetBuiltin(policy.NeverLiquidated + "@" + policy.DateV030)
	newest, newestErr := policy.GetBuiltin(policy.NeverLiquidated + "@" + policy.NewestDate)
	require.NoError(t, cmp.Or(previousErr, newestErr))
	f := startFollowedBook(t, devnet.Config{
		ReplicaCount: 3, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1,
		Series: []claim.SeriesDefinition{{Name: "book", Filter: previous.Filter, Bond: 5000, WindowMs: 1000, FirstHeight: new(uint64)}},
	}, 10)
	terms := newest.Filter.Terms()
	event := ledgertest.NewEvent(terms[slices.IndexFunc(terms, func(term claim.Term) bool { return !slices.Contains(previous.Filter.Terms(), term) })], registrytest.DeriveWallet(0))
	_, err := f.AddEvents(t.Context(), simulated.ExtraEvent{Contract: event.Contract, Topics: event.Topics, Data: event.DataPrefix})
	require.NoError(t, err)
	require.NoError(t, f.WaitForSeries(t.Context()))
	f.waitForVerdict(0, bcrv1.VerdictKind_VERDICT_KIND_CLEAN)
	f.startCommand()
	f.waitForRows("CLEAN", 10)

	require.Regexp(t, `\n1,0x\w+,CLEAN,EVENTS_FOUND,EVENT_PROVEN\n1 of 10 rows`, f.runCommand("policy", "upgrade", "--wallets", "book.csv"))
	f.waitForRows("EVENTS_FOUND", 1)
	output, err := os.ReadFile(filepath.Join(f.directory, "changes.csv"))
	require.NoError(t, err)
	require.Equal(t, 1+10+1, strings.Count(string(output), "\n"), "expected the header, the first verdicts and the event, got %s", output)
}

// largeBlocks describes a run of followLargeBlocks.
type largeBlocks struct {
	daemons       devnet.Config
	blockCount    int
	blockInterval string
	// killsKeeper kills a keeper after half of the alerts.
	killsKeeper bool
	// toleratesLag makes the result independent of the machine's speed: max_lag is an hour, and the stream may fall behind.
	toleratesLag bool
}

// followLargeBlocks liquidates 25,000 wallets of a followed book in each of several consecutive blocks. It checks that each wallet is
// reported, and that no other row appears until the blocks are final. It returns the time until the last alert.
func followLargeBlocks(t testing.TB, run largeBlocks) time.Duration {
	const blockEventCount = 25_000
	config, blockCount := run.daemons, run.blockCount
	eventCount := blockCount * blockEventCount
	config.ReplicaCount, config.SourceArgs = 3, []string{"--block-interval", run.blockInterval}
	f := startFollowedBook(t, config, eventCount+1)
	getWallet := func(index int) common.Address { return common.HexToAddress(fmt.Sprintf("0xb1%038x", index)) }
	var rows bytes.Buffer
	for i := range eventCount + 1 {
		fmt.Fprintln(&rows, hexfield.FormatAddress(getWallet(i)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "book.csv"), rows.Bytes(), 0o600))
	if run.toleratesLag {
		f.startCommand("--max-lag=1h")
	} else {
		f.startCommand()
	}
	f.waitForRows("CLEAN", eventCount+1)

	terms := f.filter.Terms()
	term := terms[slices.IndexFunc(terms, func(term claim.Term) bool { return term.Slot == claim.Topic3 })]
	events := make([]simulated.ExtraEvent, blockCount)
	for i := range events {
		event := ledgertest.NewEvent(term, getWallet(i*blockEventCount))
		events[i] = simulated.ExtraEvent{Height: uint64(i), Contract: event.Contract, Topics: event.Topics, Count: blockEventCount}
	}
	firstHeight, err := f.AddEvents(t.Context(), events...)
	require.NoError(t, err)
	startTime := time.Now()
	f.waitForRows("EVENTS_FOUND", eventCount/2+1)
	if run.killsKeeper {
		f.Keepers[0].Kill()
	}
	f.waitForRows("EVENTS_FOUND", eventCount)
	duration := time.Since(startTime)
	f.waitForRows("CLEAN", 1)

	registry := devnettest.NewClient(t, f.Cluster)
	require.Eventually(t, func() bool {
		listed, err := registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
		return err == nil && len(listed.GetSeries()[0].GetGaps()) == 0 && listed.GetSeries()[0].GetFinalHeight() >= firstHeight+uint64(blockCount)
	}, followTimeout, 50*time.Millisecond)
	require.NoError(t, f.command.Process.Signal(os.Interrupt))
	require.NoError(t, f.command.Wait(), &f.stderr)
	output, err := os.ReadFile(filepath.Join(f.directory, "changes.csv"))
	require.NoError(t, err)
	rowCounts := map[string]int{}
	for row := range strings.Lines(string(output)) {
		rowCounts[strings.Join(strings.SplitN(row, ",", 6)[3:5], " ")]++
	}
	behindCount := rowCounts["UNKNOWN STREAM_BEHIND"]
	if run.toleratesLag {
		delete(rowCounts, "UNKNOWN STREAM_BEHIND")
	}
	require.Len(t, rowCounts, 3, "expected only the header, CLEAN and EVENTS_FOUND: %v", rowCounts)
	require.InDelta(t, eventCount+1, rowCounts["CLEAN "], float64(behindCount), "CLEAN repeats only after STREAM_BEHIND")
	require.Equal(t, eventCount, f.eventRowCount)
	require.Equal(t, "CLEAN", f.verdicts[eventCount+1])
	f.runCommand("audit")
	return duration
}

var (
	redundantDaemons = devnet.Config{WatcherCount: 3, DesignatedCount: 3, SweepThreshold: 2, KeeperCount: 2}
	// With singleDaemons, no other watcher or keeper can hide that one stalls at a large block.
	singleDaemons = devnet.Config{WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1}
)

func TestLargeBlocksInterruptNoCleanAndLoseNoAlert(t *testing.T) {
	for _, blockCount := range []int{1, 3} {
		t.Run(fmt.Sprint(blockCount), func(t *testing.T) {
			followLargeBlocks(t, largeBlocks{daemons: redundantDaemons, blockCount: blockCount, blockInterval: "1s", killsKeeper: true, toleratesLag: true})
		})
	}
}

func TestOneWatcherAndOneKeeperFollowLargeBlocks(t *testing.T) {
	followLargeBlocks(t, largeBlocks{daemons: singleDaemons, blockCount: 3, blockInterval: "1s", toleratesLag: true})
}

// BenchmarkLargeBlocksInRealTime fails unless the cluster follows 25,000 liquidations a second within the default max_lag.
func BenchmarkLargeBlocksInRealTime(b *testing.B) {
	for name, run := range map[string]largeBlocks{
		"1 block and a keeper crash":                {daemons: redundantDaemons, blockCount: 1, blockInterval: "1s", killsKeeper: true},
		"20 blocks and a keeper crash":              {daemons: redundantDaemons, blockCount: 20, blockInterval: "1s", killsKeeper: true},
		"20 blocks with one watcher and one keeper": {daemons: singleDaemons, blockCount: 20, blockInterval: "1s"},
	} {
		b.Run(name, func(b *testing.B) { b.ReportMetric(followLargeBlocks(b, run).Seconds(), "last-alert-s") })
	}
}

// BenchmarkLargeBlocks has 20 blocks that arrive almost together, as those of one finalized epoch of Ethereum do.
func BenchmarkLargeBlocks(b *testing.B) {
	b.ReportMetric(followLargeBlocks(b, largeBlocks{daemons: redundantDaemons, blockCount: 20, blockInterval: "50ms"}).Seconds(), "last-alert-s")
}

// BenchmarkFollowBook measures the time from when GetVerdict shows a change until the output file has its last row.
func BenchmarkFollowBook(b *testing.B) {
	const liquidationCount, idleTime = 10, 10 * time.Second
	f := startFollowedBook(b, devnet.Config{WatcherCount: 3, DesignatedCount: 3, SweepThreshold: 2}, *bookWalletCount)
	measureRows := func(verdict string, walletCount int) float64 {
		start := time.Now()
		f.waitForRows(verdict, walletCount)
		info, err := os.Stat(filepath.Join(f.directory, "changes.csv"))
		require.NoError(b, err)
		return info.ModTime().Sub(start).Seconds()
	}
	var replicaPIDs []int
	for _, replica := range f.ListReplicas() {
		replicaPIDs = append(replicaPIDs, replica.PID())
	}
	measureUsage := func(name string, pids ...int) {
		startSeconds, _ := readUsage(b, pids)
		time.Sleep(idleTime)
		endSeconds, residentBytes := readUsage(b, pids)
		b.ReportMetric((endSeconds-startSeconds)/idleTime.Seconds(), name+"-cores")
		b.ReportMetric(float64(residentBytes>>20), name+"-MiB")
	}
	measureUsage("unfollowed-replicas", replicaPIDs...)
	f.startCommand()
	b.ReportMetric(measureRows("CLEAN", *bookWalletCount), "start-s")
	measureUsage("replicas", replicaPIDs...)
	measureUsage("command", f.command.Process.Pid)
	var maxSeconds float64
	for i := range liquidationCount {
		f.liquidateWallet(i)
		maxSeconds = max(maxSeconds, measureRows("EVENTS_FOUND", i+1))
	}
	b.ReportMetric(maxSeconds, "liquidation-max-s")
	f.Keepers[0].Kill()
	f.waitForVerdict(liquidationCount, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN)
	b.ReportMetric(measureRows("UNKNOWN", *bookWalletCount-liquidationCount), "stall-s")
	require.NoError(b, f.command.Process.Signal(os.Interrupt))
	require.NoError(b, f.command.Wait(), &f.stderr)
}

func readUsage(t testing.TB, pids []int) (cpuSeconds float64, residentBytes int) {
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		require.NoError(t, err)
		status, err := process.Stat()
		require.NoError(t, err)
		cpuSeconds, residentBytes = cpuSeconds+status.CPUTime(), residentBytes+status.ResidentMemory()
	}
	return cpuSeconds, residentBytes
}
