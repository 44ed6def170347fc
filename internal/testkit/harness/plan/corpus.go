package plan

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/oracle"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	// The oracle keeps the transfers of the trackedWalletCount busiest wallets, each in a range of heights that
	// is expected to hold longHistoryLength events for the first longHistoryCount wallets, and
	// shortHistoryLength for the others. That bounds its memory whatever the size of the chain.
	trackedWalletCount = 10_000
	longHistoryCount   = 128
	longHistoryLength  = 4 * claim.MaxMembers
	shortHistoryLength = 500
	// densitySampleBlockCount blocks are scanned first, to choose those ranges.
	densitySampleBlockCount = 20_000
	// maxMembersPerBlock excludes the densest histories, whose members would share most of their proofs.
	maxMembersPerBlock = 1.95
)

// Corpus is what the oracle knows about a chain, with the member sets proven so far. It does not depend on a
// registry, so consecutive runs can share it. It is not safe for concurrent use.
type Corpus struct {
	chain      *simulated.Chain
	headHeight uint64
	filters    [history.FilterCount]*claim.Filter
	// liquidations holds every match of history.LiquidationFilter through scannedHeight, which may lie in the future.
	liquidations  oracle.Result
	scannedHeight uint64
	// postings is sorted by descending length; liquidatedPostings is its part under history.LiquidationFilter.
	postings, liquidatedPostings []*postingList
	pools                        map[poolKey][]*memberSet
}

// postingList holds all events of one subject under one filter within heights.
type postingList struct {
	subject     common.Address
	filterIndex uint8
	heights     oracle.HeightRange
	positions   oracle.Positions
}

// NewPresetChain returns the simulated chain with the named preset.
func NewPresetChain(preset string) (*simulated.Chain, error) {
	config, err := simulated.GetPreset(preset)
	if err != nil {
		return nil, err
	}
	return simulated.New(config, nil)
}

// ScanCorpus scans chain through headHeight.
func ScanCorpus(ctx context.Context, chain *simulated.Chain, headHeight, seed uint64) (*Corpus, error) {
	corpus := &Corpus{chain: chain, headHeight: headHeight, scannedHeight: headHeight, pools: map[poolKey][]*memberSet{}}
	if err := corpus.buildFilters(); err != nil {
		return nil, err
	}
	tracked, err := corpus.chooseTrackedRanges(ctx, rand.New(rand.NewPCG(seed, corpusStream)))
	if err != nil {
		return nil, err
	}
	allHeights := oracle.HeightRange{Through: headHeight}
	results, err := oracle.ScanBlocks(ctx, chain, allHeights,
		oracle.Query{Terms: corpus.filters[history.LiquidationFilter].Terms()},
		oracle.Query{Terms: corpus.filters[history.TransferFilter].Terms(), Subjects: tracked})
	if err != nil {
		return nil, err
	}
	corpus.liquidations = results[history.LiquidationFilter]
	for subject, positions := range results[history.LiquidationFilter] {
		corpus.postings = append(corpus.postings, &postingList{subject, history.LiquidationFilter, allHeights, positions})
	}
	for subject, positions := range results[history.TransferFilter] {
		if isSparse(positions) {
			corpus.postings = append(corpus.postings, &postingList{subject, history.TransferFilter, tracked[subject], positions})
		}
	}
	slices.SortFunc(corpus.postings, func(left, right *postingList) int {
		return cmp.Or(cmp.Compare(len(right.positions), len(left.positions)),
			bytes.Compare(left.subject[:], right.subject[:]), cmp.Compare(left.filterIndex, right.filterIndex))
	})
	corpus.liquidatedPostings = slices.DeleteFunc(slices.Clone(corpus.postings), func(list *postingList) bool {
		return list.filterIndex != history.LiquidationFilter
	})
	return corpus, nil
}

// AdvanceHead prepares the corpus for a run that starts at headHeight and ends by lastHeight. chain may have gained extra
// events above the previous head.
func (c *Corpus) AdvanceHead(ctx context.Context, chain *simulated.Chain, headHeight, lastHeight uint64) error {
	results, err := oracle.ScanBlocks(ctx, chain, oracle.HeightRange{From: c.headHeight + 1, Through: lastHeight},
		oracle.Query{Terms: c.filters[history.LiquidationFilter].Terms()})
	if err != nil {
		return err
	}
	for wallet, positions := range c.liquidations {
		if earlier := positions.SelectRange(oracle.HeightRange{Through: c.headHeight}); len(earlier) > 0 {
			results[0][wallet] = slices.Concat(earlier, results[0][wallet])
		}
	}
	c.chain, c.headHeight, c.scannedHeight, c.liquidations = chain, headHeight, lastHeight, results[0]
	return nil
}

func isSparse(positions oracle.Positions) bool {
	blocks := slices.CompactFunc(slices.Clone(positions), func(left, right ledger.Position) bool { return left.Height == right.Height })
	return float64(len(positions)) < maxMembersPerBlock*float64(len(blocks))
}

func (c *Corpus) buildFilters() error {
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	if err != nil {
		return err
	}
	c.filters[history.LiquidationFilter] = builtin.Filter
	c.filters[history.TransferFilter], err = claim.NewFilter([]claim.Term{
		{Contract: c.chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1},
		{Contract: c.chain.Token(1), Topic0: simulated.TransferTopic, Slot: claim.Topic2},
	})
	return err
}

func (c *Corpus) chooseTrackedRanges(ctx context.Context, random *rand.Rand) (map[common.Address]oracle.HeightRange, error) {
	blockCount := c.headHeight + 1
	sampleBlockCount := min(densitySampleBlockCount, blockCount/10+1)
	sample, err := oracle.ScanBlocks(ctx, c.chain, oracle.HeightRange{Through: sampleBlockCount - 1}, oracle.Query{Terms: c.filters[history.TransferFilter].Terms()})
	if err != nil {
		return nil, fmt.Errorf("sample the event density: %w", err)
	}
	tracked := make(map[common.Address]oracle.HeightRange, trackedWalletCount)
	for rank := range trackedWalletCount {
		wallet := c.chain.Wallet(rank)
		eventCount := uint64(shortHistoryLength)
		if rank < longHistoryCount {
			eventCount = longHistoryLength
		}
		length := min(blockCount, 1+eventCount*sampleBlockCount/uint64(len(sample[0][wallet])+1))
		from := random.Uint64N(blockCount - length + 1)
		tracked[wallet] = oracle.HeightRange{From: from, Through: from + length - 1}
	}
	return tracked, nil
}
