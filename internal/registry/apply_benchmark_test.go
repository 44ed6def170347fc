package registry_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

var (
	retainedCount = flag.Int("retained", 1_000_000, "claims that BenchmarkApply applies before it measures")
	measuredCount = flag.Int("measured", 1_000_000, "claims of each case of BenchmarkApply")
	bookSize      = flag.Int("wallets", 2_000_000, "funded wallets of BenchmarkApply")
	cacheBytes    = flag.Int64("cache-bytes", registry.DefaultCacheBytes, "Config.CacheBytes of BenchmarkApply; half of the default holds a quarter of the addresses")
	profilePrefix = flag.String("apply-profile", "", "prefix of the path of a CPU profile for each case of BenchmarkApply")
)

// These model 50,000 claims a second.
const (
	claimsPerTick, creditMsPerTick = 5000, 100
	// loadWindowMs keeps 1M claims open.
	loadWindowMs = 20_000
	// A proposer has checked a claim proposalLag claims before its seal, and a refutation follows it by refutationLag claims.
	proposalLag, refutationLag = 10_000, 20_000
	// One in falseClaimInterval claims omits the event of one of falseWalletCount wallets.
	falseClaimInterval, falseWalletCount = 50, 1024
	loadBlockCount                       = 4096
	// syncIntervalBytes is that of package replica.
	syncIntervalBytes = 32 << 20
)

// loadCase is a variant of the book's load: conditional claims with the sizes of workloads/standard.json, each bonded by its subject.
type loadCase struct {
	name string
	// batchSize is the number of the claims of one Apply.
	batchSize int
	// Without isUniform, the subjects have a Zipf exponent of 0.8.
	isUniform bool
	// hasHotAccount makes one account bond 90% of the claims. hasMixedWindows gives each claim one of 8 windows.
	hasHotAccount, hasMixedWindows bool
	// hasNewWallets gives each claim a subject that the state has never seen.
	hasNewWallets bool
	// hasTinyMembers gives a claim at most one member, to save disk space.
	hasTinyMembers bool
}

// BenchmarkApply measures a state on disk that has -retained claims. Run it with -benchtime 1x. The times are µs a claim, and
// include ticks and refutations: serial is the CPU time of the thread that calls Apply, and background that of all others.
func BenchmarkApply(b *testing.B) {
	load := newBookLoad(b)
	load.applyClaims(loadCase{batchSize: 500, isUniform: true, hasTinyMembers: true}, *retainedCount/2)
	load.applyClaims(loadCase{batchSize: 500, hasTinyMembers: true}, *retainedCount/2)
	for _, next := range []loadCase{
		{name: "zipf", batchSize: 100},
		{name: "uniform", batchSize: 100, isUniform: true},
		{name: "hot-account", batchSize: 100, hasHotAccount: true},
		{name: "mixed-windows", batchSize: 100, hasMixedWindows: true},
		{name: "batch-10", batchSize: 10},
		{name: "new-wallets", batchSize: 100, hasNewWallets: true, hasTinyMembers: true},
	} {
		b.Run(next.name, func(b *testing.B) { load.measureClaims(b, next) })
	}
	b.Run("reads", load.measureReads)
	b.Run("restart", load.measureRestart)
}

// bookLoad drives one state.
type bookLoad struct {
	state    *registrytest.Registry
	t        testing.TB
	random   *rand.Rand
	wallets  []common.Address
	template registry.Seal
	// memberFilter is that of the claims with members, whose terms are memberTerms.
	memberFilter *claim.Filter
	memberTerms  []claim.Term
	proofs       []*ledger.EventProof
	// lastSequences has each wallet's last claim. refutations and indexes are by the claim count at which they are due.
	lastSequences []registry.Sequence
	refutations   map[int][]byte
	indexes       map[int]registry.CommitIndex

	claimCount, unsyncedBytes int
	loadTimes
}

type loadTimes struct {
	serial, wall, longestApply time.Duration
	logBytes                   int
}

func newBookLoad(b *testing.B) *bookLoad {
	l := &bookLoad{
		t: b, random: rand.New(rand.NewPCG(1, 2)), wallets: make([]common.Address, *bookSize), lastSequences: make([]registry.Sequence, *bookSize),
		refutations: make(map[int][]byte), indexes: make(map[int]registry.CommitIndex),
	}
	l.state = registrytest.New(b, enableSweepQuorum, func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), *cacheBytes
		for i := range l.wallets {
			l.wallets[i] = registrytest.DeriveWallet(i)
			config.Genesis.Balances[l.wallets[i]] = 1 << 36
		}
	})
	var events []ledger.Event
	for _, wallet := range l.wallets[len(l.wallets)-falseWalletCount:] {
		events = append(events, ledgertest.NewEvent(registrytest.Liquidation, wallet))
	}
	l.state.Chain.AddBlock(events...)
	l.state.AddBlocks(loadBlockCount)
	for i := range events {
		l.proofs = append(l.proofs, l.state.Chain.ProveEvent(ledger.Position{LogIndex: uint32(i)}, loadBlockCount))
	}
	l.memberTerms = []claim.Term{{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}, {Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic2}}
	l.memberFilter = l.state.NewFilter(l.memberTerms...)
	withMembers := l.state.NewClaim(0, 0)
	withMembers.Filter = l.memberFilter
	for _, statement := range []*claim.Claim{withMembers, l.state.NewClaim(0, 0)} {
		l.template = *l.state.BuildSeal(statement)
		l.state.MustApply(l.state.EncodeSeals(&l.template))
	}
	l.template.FilterKnown = true
	l.template.Gateway, l.template.Members = registry.Gateway{ID: 1, RegistryEpoch: 1}, claim.VerifiedMembers{}
	return l
}

func (l *bookLoad) drawWalletIndex(isUniform bool) int {
	quantile := l.random.Float64()
	if !isUniform {
		quantile = math.Pow(quantile, 5)
	}
	return int(float64(len(l.wallets)) * quantile)
}

// drawMemberCount follows the mix of workloads/standard.json.
func (l *bookLoad) drawMemberCount() uint32 {
	switch quantile := l.random.Float64(); {
	case quantile < 0.7:
		return 0
	case quantile < 0.95:
		return uint32(math.Pow(100, l.random.Float64()))
	case quantile < 0.995:
		return uint32(math.Pow(100, 1+l.random.Float64()))
	default:
		return claim.MaxMembers
	}
}

func (l *bookLoad) drawHash() (hash common.Hash) {
	for offset := 0; offset < len(hash); offset += 8 {
		binary.BigEndian.PutUint64(hash[offset:], l.random.Uint64())
	}
	return hash
}

// drawSeal returns the next claim, which becomes sequence. Apply does not verify its id or its members.
func (l *bookLoad) drawSeal(selected loadCase, sequence registry.Sequence) *registry.Seal {
	seal, statement, walletIndex := l.template, *l.template.Claim, l.drawWalletIndex(selected.isUniform)
	seal.Claim, seal.ID, statement.Salt, statement.WindowMs = &statement, l.drawHash(), l.drawHash(), loadWindowMs
	statement.ThroughHeight = l.random.Uint64N(loadBlockCount)
	memberCount := l.drawMemberCount()
	isFalse := l.random.IntN(falseClaimInterval) == 0
	if isFalse {
		proofIndex := l.random.IntN(falseWalletCount)
		walletIndex, memberCount = len(l.wallets)-falseWalletCount+proofIndex, 0
		l.refutations[l.claimCount+refutationLag] = registry.EncodeRefutation(seal.ID, l.wallets[l.random.IntN(300)], l.proofs[proofIndex])
	}
	statement.Subject, statement.Account = &l.wallets[walletIndex], l.wallets[walletIndex]
	if selected.hasHotAccount && l.random.IntN(10) > 0 {
		statement.Account = l.wallets[0]
	}
	if selected.hasNewWallets && !isFalse {
		statement.Subject = new(common.BytesToAddress(seal.ID[:]))
	}
	if selected.hasMixedWindows {
		statement.WindowMs += 1000 * l.random.Uint64N(8)
	}
	if selected.hasTinyMembers {
		memberCount = min(memberCount, 1)
	}
	if memberCount > 0 {
		statement.Filter, statement.MemberCount, statement.MembersRoot = l.memberFilter, memberCount, l.drawHash()
		registrytest.AddRandomMembers(&seal, l.memberTerms...)
	}
	seal.FirstUnseenSequence = max(l.lastSequences[walletIndex], sequence-min(sequence, proposalLag)) + 1
	l.lastSequences[walletIndex] = sequence
	return &seal
}

// buildBatches returns the entries of each Apply through the next tick: a batch of seals, and the refutations that are due.
func (l *bookLoad) buildBatches(selected loadCase) (batches [][]statemachine.Entry) {
	view := l.state.View()
	l.indexes[l.claimCount+proposalLag] = view.CommitIndex()
	l.template.AbsentAtIndex = max(l.template.AbsentAtIndex, l.indexes[l.claimCount])
	delete(l.indexes, l.claimCount)
	sequence := view.LastSequence()
	for range claimsPerTick / selected.batchSize {
		var entries []statemachine.Entry
		seals := make([]*registry.Seal, selected.batchSize)
		for i := range seals {
			sequence++
			seals[i] = l.drawSeal(selected, sequence)
			if command := l.refutations[l.claimCount]; command != nil {
				entries = append(entries, statemachine.Entry{Command: command})
				delete(l.refutations, l.claimCount)
			}
			l.claimCount++
		}
		entries = append(entries, statemachine.Entry{Command: l.state.EncodeSeals(seals...)})
		batches = append(batches, entries)
	}
	var entries []statemachine.Entry
	for watcherIndex := range sweepQuorum.Watchers {
		watermark := newWatermark(l.state, watcherIndex)
		watermark.CommitIndex = uint64(l.template.AbsentAtIndex)
		entries = append(entries, statemachine.Entry{Command: registry.EncodeWatermark(watermark)})
	}
	return append(batches, append(entries, statemachine.Entry{Tick: &statemachine.Tick{CreditMs: creditMsPerTick}}))
}

// applyClaims applies claimCount claims. The batches of one tick follow each other without a pause, so the wall time includes
// what apply leaves to other goroutines. As in a replica, another goroutine syncs the state.
func (l *bookLoad) applyClaims(selected loadCase, claimCount int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	synced := make(chan error, 1)
	synced <- nil
	for end := l.claimCount + claimCount; l.claimCount < end; {
		batches := l.buildBatches(selected)
		startTime, startCPU := time.Now(), readCPUClock(l.t, unix.CLOCK_THREAD_CPUTIME_ID)
		for _, entries := range batches {
			if l.state.Store.HasBacklog() {
				entries = append(entries, statemachine.Entry{Tick: &statemachine.Tick{}})
			}
			l.applyEntries(entries)
		}
		l.serial, l.wall = l.serial+readCPUClock(l.t, unix.CLOCK_THREAD_CPUTIME_ID)-startCPU, l.wall+time.Since(startTime)
		if l.unsyncedBytes >= syncIntervalBytes && len(synced) > 0 {
			require.NoError(l.t, <-synced)
			l.unsyncedBytes = 0
			go func() { synced <- l.state.Store.Sync() }()
		}
	}
	require.NoError(l.t, <-synced)
}

func (l *bookLoad) applyEntries(entries []statemachine.Entry) {
	for i := range entries {
		entries[i].Index = l.state.Store.GetApplied().Index + registry.CommitIndex(i) + 1
		l.logBytes, l.unsyncedBytes = l.logBytes+len(entries[i].Command), l.unsyncedBytes+len(entries[i].Command)
	}
	startTime := time.Now()
	results := l.state.ReplayEntries(entries)
	l.longestApply = max(l.longestApply, time.Since(startTime))
	for _, result := range results {
		for _, seal := range result.Seals {
			result.Err = cmp.Or(result.Err, seal.Err)
		}
		if result.Err != nil {
			l.t.Fatalf("a command is refused: %v", result.Err)
		}
	}
}

func (l *bookLoad) measureClaims(b *testing.B, selected loadCase) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if *profilePrefix != "" {
		profile, err := os.Create(*profilePrefix + selected.name + ".pprof")
		require.NoError(b, err)
		defer profile.Close()
		require.NoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	l.t, l.loadTimes = b, loadTimes{}
	initialBackground, initialBytes := getBackgroundTime(b), l.state.Store.GetSizeBytes()
	initialWritten := readWrittenBytes(b)
	l.applyClaims(selected, *measuredCount)
	for unit, duration := range map[string]time.Duration{"serial-µs": l.serial, "wall-µs": l.wall, "background-µs": getBackgroundTime(b) - initialBackground} {
		b.ReportMetric(duration.Seconds()*1e6/float64(*measuredCount), unit)
	}
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	b.ReportMetric(l.longestApply.Seconds()*1000, "longest-ms")
	b.ReportMetric(float64(l.logBytes)/float64(*measuredCount), "log-B")
	b.ReportMetric((float64(l.state.Store.GetSizeBytes())-float64(initialBytes))/float64(*measuredCount), "state-B")
	b.ReportMetric(float64(readWrittenBytes(b)-initialWritten)/float64(*measuredCount), "written-B")
	b.ReportMetric(0, "ns/op")
}

// readWrittenBytes returns the bytes that the process has passed to write calls.
func readWrittenBytes(t testing.TB) uint64 {
	process, err := procfs.Self()
	require.NoError(t, err)
	counters, err := process.IO()
	require.NoError(t, err)
	return counters.WChar
}

// measureReads reports the CPU time of one verdict, and of a proposer's checks of one new claim.
func (l *bookLoad) measureReads(b *testing.B) {
	const readCount = 50_000
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	evaluator, view := verdict.NewEvaluator(nil), l.state.View() // No event is revoked.
	required := &verdict.Policy{Filter: l.template.Claim.Filter, TargetHeight: loadBlockCount / 2}
	readVerdict := func(isUniform bool) error {
		_, err := evaluator.Evaluate(b.Context(), view, required, time.Now(), l.wallets[l.drawWalletIndex(isUniform)])
		return err
	}
	for _, next := range []struct {
		unit string
		read func() error
	}{
		{"uniform-verdict-µs", func() error { return readVerdict(true) }},
		{"zipf-verdict-µs", func() error { return readVerdict(false) }},
		{"check-µs", func() error {
			seal, statement := l.template, *l.template.Claim
			statement.Subject = &l.wallets[l.drawWalletIndex(true)]
			seal.Claim, statement.Account, seal.FirstUnseenSequence = &statement, *statement.Subject, view.LastSequence()+1
			_, _, err := view.GetStoredResult(l.drawHash())
			return cmp.Or(err, view.CheckSealCondition(&seal), view.CheckFunds(statement.Account, statement.Bond))
		}},
	} {
		start := readCPUClock(b, unix.CLOCK_THREAD_CPUTIME_ID)
		for range readCount {
			if err := next.read(); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric((readCPUClock(b, unix.CLOCK_THREAD_CPUTIME_ID)-start).Seconds()*1e6/readCount, next.unit)
	}
	b.ReportMetric(0, "ns/op")
}

func (l *bookLoad) measureRestart(b *testing.B) {
	var start time.Time
	l.state.Restart(func() { start = time.Now() })
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	b.ReportMetric(0, "ns/op")
}

// getBackgroundTime returns the CPU time of the other threads: flushes, compactions and garbage collection.
func getBackgroundTime(t testing.TB) time.Duration {
	return readCPUClock(t, unix.CLOCK_PROCESS_CPUTIME_ID) - readCPUClock(t, unix.CLOCK_THREAD_CPUTIME_ID)
}

func readCPUClock(t testing.TB, clockID int32) time.Duration {
	var reading unix.Timespec
	require.NoError(t, unix.ClockGettime(clockID, &reading))
	return time.Duration(reading.Nano())
}
