package index_test

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	// warmScopeCount is high enough that the data of one pass over the scopes does not fit the processor's caches.
	warmScopeCount = 1 << 19
	batchLength    = 256
)

// scopeGenerator draws the scopes of claims on the source in the directory BCR_BENCH_SOURCE.
type scopeGenerator struct {
	b         *testing.B
	random    *rand.Rand
	chain     *simulated.Chain
	directory string
	reader    *index.Reader
	history   claim.Scope

	neverLiquidated, lending *claim.Filter
	// The Transfer events of the 1 and 256 busiest tokens from a subject, and those of the 256 from anyone.
	oneToken, manyTokens, manyContracts *claim.Filter
	// The Transfer events of 256 tokens drawn from the busiest 4,000, from a subject and from anyone.
	sampledTokens, sampledContracts *claim.Filter
	// The Transfer events of every 256th token, which fall into 256 different groups, from a subject and from anyone.
	scatteredTokens, scatteredContracts *claim.Filter
	// The same for 256 tokens drawn from the busiest 20,000, which is the slowest filter known.
	rareTokens, rareContracts *claim.Filter
	// manySignatures has 256 terms, each with another topic 0.
	manySignatures *claim.Filter
}

// scopeClasses names the kinds of claim that the benchmarks check.
var scopeClasses = []struct {
	name       string
	scopeCount int
	drawScope  func(*scopeGenerator) claim.Scope
}{
	{"standard-mix", warmScopeCount, (*scopeGenerator).drawStandardScope},
	{"empty-zipf-wallets", warmScopeCount, func(g *scopeGenerator) claim.Scope { return g.drawEmptyScope(g.drawZipfWallet()) }},
	{"empty-uniform-wallets", warmScopeCount, func(g *scopeGenerator) claim.Scope { return g.drawEmptyScope(g.drawUniformWallet()) }},
	{"10000-members", warmScopeCount / 4, func(g *scopeGenerator) claim.Scope { return g.drawTransferScope(claim.MaxMembers) }},
	{"256-terms-uniform-wallets", warmScopeCount / 4, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawUniformWallet(), g.lending), claim.MaxMembers)
	}},
	{"256-terms-zipf-wallets", warmScopeCount / 16, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawZipfWallet(), g.lending), claim.MaxMembers)
	}},
	{"256-tokens-full-history", warmScopeCount / 16, func(g *scopeGenerator) claim.Scope {
		return g.newScope(g.drawZipfWallet(), g.manyTokens)
	}},
	{"256-tokens-any-range", warmScopeCount / 64, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawZipfWallet(), g.manyTokens), claim.MaxMembers)
	}},
	{"256-tokens-no-subject", warmScopeCount / 256, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(nil, g.manyContracts), claim.MaxMembers)
	}},
	{"256-sampled-tokens-full-history", warmScopeCount / 16, func(g *scopeGenerator) claim.Scope {
		return g.newScope(g.drawZipfWallet(), g.sampledTokens)
	}},
	{"256-sampled-tokens-any-range", warmScopeCount / 64, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawZipfWallet(), g.sampledTokens), claim.MaxMembers)
	}},
	{"256-sampled-tokens-no-subject", warmScopeCount / 256, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(nil, g.sampledContracts), claim.MaxMembers)
	}},
	{"256-scattered-tokens-any-range", warmScopeCount / 64, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawZipfWallet(), g.scatteredTokens), claim.MaxMembers)
	}},
	{"256-scattered-tokens-no-subject", warmScopeCount / 256, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(nil, g.scatteredContracts), claim.MaxMembers)
	}},
	{"256-rare-tokens-any-range", warmScopeCount / 64, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawZipfWallet(), g.rareTokens), claim.MaxMembers)
	}},
	{"256-rare-tokens-no-subject", warmScopeCount / 256, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(nil, g.rareContracts), claim.MaxMembers)
	}},
	{"256-signatures-any-range", warmScopeCount / 64, func(g *scopeGenerator) claim.Scope {
		return g.drawRange(g.newScope(g.drawZipfWallet(), g.manySignatures), claim.MaxMembers)
	}},
}

func newScopeGenerator(b *testing.B) *scopeGenerator {
	sourceDirectory := os.Getenv("BCR_BENCH_SOURCE")
	if sourceDirectory == "" {
		b.Skip("set BCR_BENCH_SOURCE to the data directory of bcr source build")
	}
	chain, err := simulated.Load(sourceDirectory)
	require.NoError(b, err)
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(b, err)
	generator := &scopeGenerator{
		b: b, random: rand.New(rand.NewPCG(1, 2)), chain: chain,
		directory: filepath.Join(sourceDirectory, "index"), neverLiquidated: builtin.Filter,
	}
	generator.reader, err = index.OpenReader(b.Context(), generator.directory)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, generator.reader.Close()) })
	coverage, err := generator.reader.GetCoverage(b.Context())
	require.NoError(b, err)
	generator.history = claim.Scope{SourceID: coverage.SourceID, ThroughHeight: coverage.Segments[len(coverage.Segments)-1].Through}
	generator.oneToken = generator.newTransferFilter(listRanks(0, 1), claim.Topic1)
	generator.manyTokens = generator.newTransferFilter(listRanks(0, 256), claim.Topic1)
	generator.manyContracts = generator.newTransferFilter(listRanks(0, 256), claim.NoSlot)
	generator.lending = generator.newLendingFilter(256)
	sampledRanks := rand.New(rand.NewPCG(3, 4)).Perm(4000)[:256]
	generator.sampledTokens = generator.newTransferFilter(sampledRanks, claim.Topic1)
	generator.sampledContracts = generator.newTransferFilter(sampledRanks, claim.NoSlot)
	scatteredRanks := listRanks(0, 256)
	for i := range scatteredRanks {
		scatteredRanks[i] *= 256
	}
	generator.scatteredTokens = generator.newTransferFilter(scatteredRanks, claim.Topic1)
	generator.scatteredContracts = generator.newTransferFilter(scatteredRanks, claim.NoSlot)
	rareRanks := rand.New(rand.NewPCG(5, 6)).Perm(20_000)[:256]
	generator.rareTokens = generator.newTransferFilter(rareRanks, claim.Topic1)
	generator.rareContracts = generator.newTransferFilter(rareRanks, claim.NoSlot)
	generator.manySignatures = generator.newSignatureFilter(256)
	return generator
}

func listRanks(firstRank, count int) []int {
	ranks := make([]int, count)
	for i := range ranks {
		ranks[i] = firstRank + i
	}
	return ranks
}

func (g *scopeGenerator) newFilter(terms []claim.Term) *claim.Filter {
	filter, err := claim.NewFilter(terms)
	require.NoError(g.b, err)
	return filter
}

func (g *scopeGenerator) newTransferFilter(tokenRanks []int, slot claim.Slot) *claim.Filter {
	terms := make([]claim.Term, len(tokenRanks))
	for i, rank := range tokenRanks {
		terms[i] = claim.Term{Contract: g.chain.Token(rank), Topic0: simulated.TransferTopic, Slot: slot}
	}
	return g.newFilter(terms)
}

// newSignatureFilter has the first termCount distinct signatures of the chain's events with an address in topic 1, each
// with the contract of its first event.
func (g *scopeGenerator) newSignatureFilter(termCount int) *claim.Filter {
	var terms []claim.Term
	var block ledger.Block
	for height := uint64(0); len(terms) < termCount; height++ {
		require.NoError(g.b, g.chain.ReadBlock(height, &block))
		for _, event := range block.Events {
			isInTopic1 := func(match claim.Match) bool { return match.Slots&claim.Topic1.Mask() != 0 }
			hasSignature := func(term claim.Term) bool { return term.Topic0 == event.Topics[0] }
			if len(event.Topics) > 0 && slices.ContainsFunc(claim.AppendMatches(nil, &event), isInTopic1) && !slices.ContainsFunc(terms, hasSignature) {
				terms = append(terms, claim.Term{Contract: event.Contract, Topic0: event.Topics[0], Slot: claim.Topic1})
			}
		}
	}
	return g.newFilter(terms[:termCount])
}

// newLendingFilter has every borrow, repayment and liquidation of the built-in protocols. Transfers of rarely used
// tokens pad it to termCount.
func (g *scopeGenerator) newLendingFilter(termCount int) *claim.Filter {
	var terms []claim.Term
	for _, protocol := range policy.Mainnet.ListProtocols() {
		for _, contract := range protocol.Contracts {
			for _, event := range protocol.Events {
				terms = append(terms, claim.Term{Contract: contract, Topic0: event.Topic0, Slot: event.BorrowerSlot})
			}
		}
	}
	for rank := 10_000; len(terms) < termCount; rank++ {
		terms = append(terms, claim.Term{Contract: g.chain.Token(rank), Topic0: simulated.TransferTopic, Slot: claim.Topic1})
	}
	return g.newFilter(terms)
}

func (g *scopeGenerator) newScope(subject *common.Address, filter *claim.Filter) claim.Scope {
	scope := g.history
	scope.Subject, scope.Filter = subject, filter
	return scope
}

func (g *scopeGenerator) drawLogUniform(lowest, highest int) int {
	return int(float64(lowest) * math.Pow(float64(highest)/float64(lowest), g.random.Float64()))
}

func (g *scopeGenerator) drawZipfWallet() *common.Address {
	return new(g.chain.Wallet(g.drawLogUniform(1, g.chain.Config().WalletCount) - 1))
}

func (g *scopeGenerator) drawUniformWallet() *common.Address {
	return new(g.chain.Wallet(g.random.IntN(g.chain.Config().WalletCount)))
}

// drawStandardScope has the proportions of workloads/standard.json.
func (g *scopeGenerator) drawStandardScope() claim.Scope {
	switch selector := g.random.Float64(); {
	case selector < 0.7:
		return g.drawEmptyScope(g.drawZipfWallet())
	case selector < 0.95:
		return g.drawTransferScope(g.drawLogUniform(1, 100))
	case selector < 0.995:
		return g.drawTransferScope(g.drawLogUniform(100, claim.MaxMembers))
	default:
		return g.drawTransferScope(claim.MaxMembers)
	}
}

// drawEmptyScope returns the full history or a renewal.
func (g *scopeGenerator) drawEmptyScope(wallet *common.Address) claim.Scope {
	scope := g.newScope(wallet, g.neverLiquidated)
	if g.random.IntN(2) == 0 {
		scope.FromHeight = scope.ThroughHeight - g.random.Uint64N(scope.ThroughHeight/10)
	}
	return scope
}

// drawTransferScope draws wallets until one has about memberCount transfers in some range.
func (g *scopeGenerator) drawTransferScope(memberCount int) claim.Scope {
	for {
		if scope := g.newScope(g.drawZipfWallet(), g.oneToken); g.countEvents(scope) >= memberCount {
			if scope = g.drawRange(scope, memberCount); g.countEvents(scope) > memberCount*9/10 {
				return scope
			}
		}
	}
}

// drawRange gives scope a random start, and the longest range from there that has at most maxEventCount events.
func (g *scopeGenerator) drawRange(scope claim.Scope, maxEventCount int) claim.Scope {
	scope.FromHeight = g.random.Uint64N(scope.ThroughHeight)
	if g.countEvents(scope) <= maxEventCount {
		return scope
	}
	fitting, tooHigh := scope.FromHeight, scope.ThroughHeight
	for tooHigh-fitting > 1 {
		if scope.ThroughHeight = (fitting + tooHigh) / 2; g.countEvents(scope) <= maxEventCount {
			fitting = scope.ThroughHeight
		} else {
			tooHigh = scope.ThroughHeight
		}
	}
	scope.ThroughHeight = fitting
	return scope
}

func (g *scopeGenerator) countEvents(scope claim.Scope) int {
	count, err := index.CountScope(g.b.Context(), g.reader, scope)
	if err != nil {
		g.b.Fatal(err)
	}
	return int(count)
}

func (g *scopeGenerator) drawScopes(count int, drawScope func(*scopeGenerator) claim.Scope) []claim.Scope {
	scopes := make([]claim.Scope, count)
	// A watcher's subjects are in its decoded batch, not scattered over the heap.
	subjects := make([]common.Address, count)
	for i := range scopes {
		if scopes[i] = drawScope(g); scopes[i].Subject != nil {
			subjects[i], scopes[i].Subject = *scopes[i].Subject, &subjects[i]
		}
	}
	return scopes
}

// checkScopes counts scopes in batches on one goroutine, as a watcher does.
func checkScopes(b *testing.B, reader *index.Reader, scopes []claim.Scope, maxVerificationAge time.Duration) {
	ctx, results := index.WithSharedVerification(b.Context(), maxVerificationAge), make([]index.CountResult, batchLength)
	for batch := range slices.Chunk(scopes, batchLength) {
		reader.CountEvents(ctx, batch, results)
		for _, result := range results {
			if result.Err != nil {
				b.Fatal(result.Err)
			}
		}
	}
}

// measureChecks runs the benchmark's loop, in which runChecks makes checkCount checks.
func measureChecks(b *testing.B, checkCount int, runChecks func()) {
	startCPUTime := getCPUTime(b)
	for b.Loop() {
		runChecks()
	}
	totalCount := float64(b.N * checkCount)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/totalCount, "cpu-µs/check")
	b.ReportMetric(float64(b.Elapsed().Microseconds())/totalCount, "wall-µs/check")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkWarmCheck(b *testing.B) {
	for _, class := range scopeClasses {
		b.Run(class.name, func(b *testing.B) {
			generator := newScopeGenerator(b)
			scopes := generator.drawScopes(class.scopeCount, class.drawScope)
			checkScopes(b, generator.reader, scopes, 0)
			measureChecks(b, len(scopes), func() { checkScopes(b, generator.reader, scopes, 0) })
		})
	}
}

// BenchmarkNewFilter times the check that resolves a filter of 256 random tokens against the key tables.
func BenchmarkNewFilter(b *testing.B) {
	generator := newScopeGenerator(b)
	for b.Loop() {
		b.StopTimer()
		scope := generator.newScope(generator.drawZipfWallet(), generator.newTransferFilter(listRanks(generator.random.IntN(100_000), 256), claim.Topic1))
		b.StartTimer()
		generator.countEvents(scope)
	}
}

// BenchmarkFirstCheck includes the page faults of a new process, with the files in the page cache.
func BenchmarkFirstCheck(b *testing.B) {
	generator := newScopeGenerator(b)
	scopes := generator.drawScopes(warmScopeCount, (*scopeGenerator).drawStandardScope)
	checkScopes(b, generator.reader, scopes, 0)
	measureChecks(b, len(scopes), func() { checkWithNewReader(b, generator.directory, scopes) })
}

func checkWithNewReader(b *testing.B, directory string, scopes []claim.Scope) {
	reader, err := index.OpenReader(b.Context(), directory)
	require.NoError(b, err)
	checkScopes(b, reader, scopes, 0)
	require.NoError(b, reader.Close())
}

// BenchmarkTailLatency times each block from the call of Append until a separate Reader has counted it.
func BenchmarkTailLatency(b *testing.B) {
	generator, directory := newScopeGenerator(b), b.TempDir()
	writer, err := index.OpenWriter(b.Context(), index.WriterConfig{Directory: directory, Source: ledger.Source{ID: generator.history.SourceID}})
	require.NoError(b, err)
	defer writer.Close()
	reader, err := index.OpenReader(b.Context(), directory)
	require.NoError(b, err)
	defer reader.Close()
	var block ledger.Block
	var latencies []time.Duration
	for b.Loop() {
		scope := generator.newScope(generator.drawZipfWallet(), generator.neverLiquidated)
		scope.ThroughHeight = writer.NextHeight()
		require.NoError(b, generator.chain.ReadBlock(scope.ThroughHeight, &block))
		start := time.Now()
		require.NoError(b, writer.Append(&block))
		_, err := index.CountScope(b.Context(), reader, scope)
		require.NoError(b, err)
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	for unit, percentile := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(latencies[(len(latencies)-1)*percentile/100].Seconds()*1000, unit)
	}
}

// BenchmarkBackupCheck counts the standard mix as one backup watcher does, after enough empty claims for a scan of the owners.
func BenchmarkBackupCheck(b *testing.B) {
	generator := newScopeGenerator(b)
	scopes := generator.drawScopes(warmScopeCount, (*scopeGenerator).drawStandardScope)
	for range 64 {
		checkScopes(b, generator.reader, scopes, time.Minute)
	}
	measureChecks(b, len(scopes), func() { checkScopes(b, generator.reader, scopes, time.Minute) })
}
