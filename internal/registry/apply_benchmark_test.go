package registry_test

import (
	"cmp"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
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
	// loadWindowMs keeps 500,000 claims open.
	loadWindowMs = 10_000
	// A replica answers the reads of one in replicaCount claims.
	replicaCount = 5
	// A proposer has checked a claim proposalLag claims before its seal, and a refutation follows it by refutationLag claims.
	proposalLag, refutationLag = 10_000, 20_000
	// A false claim omits the event of one of falseWalletCount wallets. The log has one in duplicateInterval refutations twice.
	defaultFalseShare, falseWalletCount, duplicateInterval = 0.02, 1024, 4
	loadBlockCount                                         = 4096
	// The members of a claim are transfers of loadTokenCount tokens, in a range of up to memberHeightCount blocks.
	loadTokenCount, memberHeightCount = 8, 10_000_000
	// syncIntervalBytes is that of package replica.
	syncIntervalBytes = 32 << 20
)

// loadCase is a variant of the book's load: conditional claims with the sizes of workloads/standard.json.
type loadCase struct {
	name string
	// batchSize is the number of the claims of one Apply.
	batchSize int
	// Without isUniform, the subjects have a Zipf exponent of 0.8.
	isUniform bool
	// hasHotAccount makes one account bond 90% of the claims. hasMixedWindows gives each claim one of 8 windows.
	hasHotAccount, hasMixedWindows bool
	// hasNewWallets gives each claim a subject that the state has never seen, as the whole book does. Otherwise the subject bonds it.
	hasNewWallets bool
	// hasTinyMembers gives a claim at most one member, to save disk space.
	hasTinyMembers bool
	// falseShare of 0 selects defaultFalseShare.
	falseShare float64
}

// BenchmarkApply measures a state on disk that has -retained claims. Run it with -benchtime 1x. The times are µs a claim, and
// include ticks and refutations: serial is the CPU time of the thread that calls Apply, reads that of a replica's share of the checks and
// verdicts, and background that of all others. With -retained 0 -measured 2000000, the first case is the whole book.
func BenchmarkApply(b *testing.B) {
	load := newBookLoad(b)
	load.applyClaims(loadCase{batchSize: 500, isUniform: true, hasTinyMembers: true}, *retainedCount/2)
	load.applyClaims(loadCase{batchSize: 500, hasTinyMembers: true}, *retainedCount/2)
	for _, next := range []loadCase{
		{name: "book", batchSize: 500, isUniform: true, hasNewWallets: true},
		{name: "zipf", batchSize: 100},
		{name: "uniform", batchSize: 100, isUniform: true},
		{name: "hot-account", batchSize: 100, hasHotAccount: true},
		{name: "mixed-windows", batchSize: 100, hasMixedWindows: true},
		{name: "batch-10", batchSize: 10, isUniform: true, hasNewWallets: true},
		{name: "market-crash", batchSize: 250, isUniform: true, hasNewWallets: true, falseShare: 0.6},
	} {
		b.Run(next.name, func(b *testing.B) { load.measureClaims(b, next, *measuredCount) })
	}
	b.Run("reads", load.measureReads)
	b.Run("restart", load.measureRestart)
	b.Run("catch-up", load.measureCatchUp)
}

// bookLoad drives one state.
type bookLoad struct {
	state    *registrytest.Registry
	t        testing.TB
	random   *rand.Rand
	wallets  []common.Address
	template registry.Seal
	// memberFilter is that of the claims. Each member matches one of memberTerms.
	memberFilter *claim.Filter
	memberTerms  []claim.Term
	proofs       []*ledger.EventProof
	evaluator    *verdict.Evaluator
	// unreadSubjects has the subjects of the claims whose verdicts are due after their windows, in seal order.
	unreadSubjects []common.Address
	// lastSequences has each wallet's last claim. refutations and indexes are by the claim count at which they are due.
	lastSequences []registry.Sequence
	refutations   map[int][][]byte
	indexes       map[int]registry.CommitIndex
	// recordedEntries gets each applied entry, unless it is nil.
	recordedEntries []statemachine.Entry

	claimCount, unsyncedBytes int
	loadTimes
}

type loadTimes struct {
	serial, wall, reads, longestApply time.Duration
	logBytes                          int
}

func newBookLoad(b *testing.B, edits ...func(*registry.Config)) *bookLoad {
	l := &bookLoad{
		t: b, random: rand.New(rand.NewPCG(1, 2)), wallets: make([]common.Address, *bookSize), lastSequences: make([]registry.Sequence, *bookSize),
		refutations: make(map[int][][]byte), indexes: make(map[int]registry.CommitIndex), evaluator: verdict.NewEvaluator(nil), // No event is revoked.
	}
	l.state = registrytest.New(b, enableSweepQuorum, func(config *registry.Config) {
		config.FS, config.Directory, config.CacheBytes = vfs.Default, b.TempDir(), *cacheBytes
		for i := range l.wallets {
			l.wallets[i] = registrytest.DeriveWallet(i)
			config.Genesis.Balances[l.wallets[i]] = 1 << 36
		}
		for _, edit := range edits {
			edit(config)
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
	terms, topic0 := []claim.Term{registrytest.Liquidation}, l.drawHash()
	for i := range loadTokenCount {
		terms = append(terms, claim.Term{Contract: registrytest.DeriveWallet(-1 - i), Topic0: topic0, Slot: claim.Topic1})
	}
	l.memberFilter, l.memberTerms = l.state.NewFilter(terms...), terms[1:]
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

// drawMembers returns the positions and the last matches of memberCount transfers by subject.
func (l *bookLoad) drawMembers(subject common.Address, memberCount uint32) (members claim.VerifiedMembers) {
	positions, height := make([]ledger.Position, memberCount), uint64(0)
	for i := range positions {
		txIndex := l.random.Uint32N(80)
		height += 1 + uint64(l.random.ExpFloat64()*memberHeightCount/float64(memberCount))
		positions[i] = ledger.Position{Height: height, TxIndex: txIndex, LogIndex: txIndex + l.random.Uint32N(2*txIndex+1)}
	}
	members.Positions = claim.EncodePositions(positions)
	var isMatched [loadTokenCount]bool
	for _, position := range positions[max(len(positions)-4*loadTokenCount, 0):] {
		if token := l.random.IntN(loadTokenCount); !isMatched[token] {
			term, recipient := l.memberTerms[token], l.drawHash()
			event := ledger.Event{Position: position, Contract: term.Contract, Topics: []common.Hash{term.Topic0, common.BytesToHash(subject[:]), common.BytesToHash(recipient[12:])}}
			event.SetData(common.LeftPadBytes(recipient[:6], common.HashLength))
			isMatched[token], members.LastMatches = true, append(members.LastMatches, event)
		}
	}
	return members
}

// drawSeal returns the next claim, which becomes sequence. Apply does not verify its id or its members.
func (l *bookLoad) drawSeal(selected loadCase, sequence registry.Sequence) *registry.Seal {
	seal, statement, walletIndex := l.template, *l.template.Claim, l.drawWalletIndex(selected.isUniform)
	seal.Claim, seal.ID, statement.Salt, statement.WindowMs = &statement, l.drawHash(), l.drawHash(), loadWindowMs
	statement.Filter, statement.ThroughHeight = l.memberFilter, loadBlockCount/2+l.random.Uint64N(loadBlockCount/2)
	memberCount := l.drawMemberCount()
	isFalse := l.random.Float64() < cmp.Or(selected.falseShare, defaultFalseShare)
	if isFalse {
		proofIndex := l.random.IntN(falseWalletCount)
		walletIndex, memberCount = len(l.wallets)-falseWalletCount+proofIndex, 0
		command, dueCount := registry.EncodeRefutation(seal.ID, l.wallets[l.random.IntN(300)], l.proofs[proofIndex]), l.claimCount+refutationLag
		if l.refutations[dueCount] = append(l.refutations[dueCount], command); l.random.IntN(duplicateInterval) == 0 {
			l.refutations[dueCount+selected.batchSize] = append(l.refutations[dueCount+selected.batchSize], command)
		}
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
		statement.MemberCount, statement.MembersRoot = memberCount, l.drawHash()
		seal.Members = l.drawMembers(*statement.Subject, memberCount)
	}
	if sequence%replicaCount == 0 {
		l.unreadSubjects = append(l.unreadSubjects, *statement.Subject)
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
			for _, command := range l.refutations[l.claimCount] {
				entries = append(entries, statemachine.Entry{Command: command})
			}
			delete(l.refutations, l.claimCount)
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
		var reader sync.WaitGroup
		reader.Go(l.readBesideTick)
		startTime, startCPU := time.Now(), readCPUClock(l.t, unix.CLOCK_THREAD_CPUTIME_ID)
		for _, entries := range batches {
			if l.state.Store.HasBacklog() {
				entries = append(entries, statemachine.Entry{Tick: &statemachine.Tick{}})
			}
			l.applyEntries(entries)
		}
		l.serial, l.wall = l.serial+readCPUClock(l.t, unix.CLOCK_THREAD_CPUTIME_ID)-startCPU, l.wall+time.Since(startTime)
		reader.Wait()
		l.startSyncIfDue(synced)
	}
	require.NoError(l.t, <-synced)
}

// startSyncIfDue does nothing until synced has the result of the previous sync.
func (l *bookLoad) startSyncIfDue(synced chan error) {
	if l.unsyncedBytes >= syncIntervalBytes && len(synced) > 0 {
		require.NoError(l.t, <-synced)
		l.unsyncedBytes = 0
		go func() { synced <- l.state.Store.Sync() }()
	}
}

// readBesideTick makes a replica's share of the reads for the claims of one tick, each on the newest view.
func (l *bookLoad) readBesideTick() {
	const openCount = claimsPerTick * loadWindowMs / creditMsPerTick / replicaCount
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startCPU := readCPUClock(l.t, unix.CLOCK_THREAD_CPUTIME_ID)
	for range claimsPerTick / replicaCount {
		view, err := l.state.Store.View()
		if !assert.NoError(l.t, err) {
			return
		}
		if err = l.checkNewClaim(view); err == nil && len(l.unreadSubjects) > openCount {
			err, l.unreadSubjects = l.readVerdict(view, l.unreadSubjects[0]), l.unreadSubjects[1:]
		}
		view.Release()
		assert.NoError(l.t, err)
	}
	l.reads += readCPUClock(l.t, unix.CLOCK_THREAD_CPUTIME_ID) - startCPU
}

func (l *bookLoad) readVerdict(view *registry.View, wallet common.Address) error {
	_, err := l.evaluator.Evaluate(l.t.Context(), view, &verdict.Policy{Filter: l.memberFilter, TargetHeight: loadBlockCount / 2}, time.Now(), wallet)
	return err
}

// checkNewClaim makes the reads of a proposer.
func (l *bookLoad) checkNewClaim(view *registry.View) error {
	seal, statement, id := l.template, *l.template.Claim, l.drawHash()
	statement.Subject, statement.Account = new(common.BytesToAddress(id[:])), l.wallets[l.drawWalletIndex(true)]
	seal.Claim, seal.FirstUnseenSequence = &statement, view.LastSequence()+1
	_, _, err := view.GetStoredResult(id)
	return cmp.Or(err, view.CheckSealCondition(&seal), view.CheckFunds(statement.Account, statement.Bond))
}

func (l *bookLoad) applyEntries(entries []statemachine.Entry) {
	for i := range entries {
		entries[i].Index = l.state.Store.GetApplied().Index + registry.CommitIndex(i) + 1
		l.logBytes, l.unsyncedBytes = l.logBytes+len(entries[i].Command), l.unsyncedBytes+len(entries[i].Command)
	}
	startTime := time.Now()
	results := l.state.ReplayEntries(entries)
	l.longestApply = max(l.longestApply, time.Since(startTime))
	if l.recordedEntries != nil {
		l.recordedEntries = append(l.recordedEntries, entries...)
	}
	for _, result := range results {
		for _, seal := range result.Seals {
			result.Err = cmp.Or(result.Err, seal.Err)
		}
		if result.Err != nil {
			l.t.Fatalf("a command is refused: %v", result.Err)
		}
	}
}

// startProfile profiles the process until the result is called, if -apply-profile is set.
func startProfile(b *testing.B, name string) (stop func()) {
	if *profilePrefix == "" {
		return func() {}
	}
	profile, err := os.Create(*profilePrefix + name + ".pprof")
	require.NoError(b, err)
	require.NoError(b, pprof.StartCPUProfile(profile))
	return func() {
		pprof.StopCPUProfile()
		require.NoError(b, profile.Close())
	}
}

func (l *bookLoad) measureClaims(b *testing.B, selected loadCase, claimCount int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer startProfile(b, selected.name)()
	l.t, l.loadTimes = b, loadTimes{}
	initialBackground, initialBytes := getBackgroundTime(b), l.state.Store.GetSizeBytes()
	initialWritten := readWrittenBytes(b)
	l.applyClaims(selected, claimCount)
	for unit, duration := range map[string]time.Duration{
		"serial-µs": l.serial, "wall-µs": l.wall, "reads-µs": l.reads, "background-µs": getBackgroundTime(b) - initialBackground - l.reads,
	} {
		b.ReportMetric(duration.Seconds()*1e6/float64(claimCount), unit)
	}
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss>>10), "peak-MiB")
	b.ReportMetric(l.longestApply.Seconds()*1000, "longest-ms")
	b.ReportMetric(float64(l.logBytes)/float64(claimCount), "log-B")
	b.ReportMetric((float64(l.state.Store.GetSizeBytes())-float64(initialBytes))/float64(claimCount), "state-B")
	b.ReportMetric(float64(readWrittenBytes(b)-initialWritten)/float64(claimCount), "written-B")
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
	view := l.state.View()
	for _, next := range []struct {
		unit string
		read func() error
	}{
		{"recent-verdict-µs", func() error { return l.readVerdict(view, l.unreadSubjects[l.random.IntN(len(l.unreadSubjects))]) }},
		{"zipf-verdict-µs", func() error { return l.readVerdict(view, l.wallets[l.drawWalletIndex(false)]) }},
		{"check-µs", func() error { return l.checkNewClaim(view) }},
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

// measureRestart reports the time to open the state, and the claims of the window that follows.
func (l *bookLoad) measureRestart(b *testing.B) {
	var start time.Time
	stopProfile := func() {}
	l.state.Restart(func() {
		debug.FreeOSMemory() // A new process has no pages to reuse.
		start, stopProfile = time.Now(), startProfile(b, "open")
	})
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	stopProfile()
	l.measureClaims(b, loadCase{name: "restart", batchSize: 500, isUniform: true, hasNewWallets: true}, claimsPerTick*loadWindowMs/creditMsPerTick)
}

// measureCatchUp applies -measured claims to a state that has just been opened, without pauses and in the large batches of a replica with a backlog.
func (l *bookLoad) measureCatchUp(b *testing.B) {
	const batchBytes = 12 << 20
	l.t, l.recordedEntries = b, []statemachine.Entry{}
	originalDirectory, copyDirectory := l.state.Config.Directory, b.TempDir()
	l.state.Restart(func() { require.NoError(b, os.CopyFS(copyDirectory, os.DirFS(originalDirectory))) })
	l.applyClaims(loadCase{batchSize: 100, isUniform: true, hasNewWallets: true}, *measuredCount)
	entries, synced := l.recordedEntries, make(chan error, 1)
	l.recordedEntries, l.state.Config.Directory = nil, copyDirectory
	l.state.Restart(debug.FreeOSMemory)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer startProfile(b, "catch-up")()
	synced <- nil
	startTime, startCPU, initialBackground := time.Now(), readCPUClock(b, unix.CLOCK_THREAD_CPUTIME_ID), getBackgroundTime(b)
	for len(entries) > 0 {
		count := 0
		for endBytes := l.unsyncedBytes + batchBytes; count < len(entries) && l.unsyncedBytes < endBytes; count++ {
			l.unsyncedBytes += len(entries[count].Command)
		}
		l.state.ReplayEntries(entries[:count])
		entries = entries[count:]
		l.startSyncIfDue(synced)
	}
	b.ReportMetric(time.Since(startTime).Seconds()*1e6/float64(*measuredCount), "wall-µs")
	b.ReportMetric((readCPUClock(b, unix.CLOCK_THREAD_CPUTIME_ID)-startCPU).Seconds()*1e6/float64(*measuredCount), "serial-µs")
	b.ReportMetric((getBackgroundTime(b)-initialBackground).Seconds()*1e6/float64(*measuredCount), "background-µs")
	b.ReportMetric(0, "ns/op")
	require.NoError(b, <-synced)
	l.state.Restart(func() { l.state.Config.Directory = originalDirectory }) // copyDirectory is removed next.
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
