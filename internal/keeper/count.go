package keeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// recentBlockCount is the number of blocks below the checkpoint that are never counted in the index, so that no claim
	// waits for the index to follow the chain.
	recentBlockCount = 64
	blocksPerScan    = 256
	concurrentScans  = 16
	// sourceTimeout bounds a call when every source is silent.
	sourceTimeout = 30 * time.Second
	indexTimeout  = 5 * time.Second
	// maxCachedEvents bounds keeper.counts to about 40 MiB. A block itself takes the memory of cachedBlockWeight events.
	maxCachedEvents   = 2 * ledger.MaxBlockEvents
	cachedBlockWeight = 16
)

// blockCount is the verified count of the events of a scope in one block.
type blockCount struct {
	height                 uint64
	eventCount, matchCount int
	// events is nil in a count from the index, which is never oversized when it is visited.
	events []countedEvent
}

type countedEvent struct {
	logIndex   uint32
	matchCount int
}

func (c blockCount) isOversized() bool { return c.matchCount > claim.MaxBlockMatches }

// selectEvents returns the count of those events of a scanned block that are in scope.
func (c blockCount) selectEvents(scope claim.Scope) blockCount {
	selected := blockCount{height: c.height}
	for _, event := range c.events {
		if scope.ContainsPosition(c.height, event.logIndex) {
			selected.addEvent(event)
		}
	}
	return selected
}

func (c *blockCount) addEvent(event countedEvent) {
	c.events, c.eventCount, c.matchCount = append(c.events, event), c.eventCount+1, c.matchCount+event.matchCount
}

// countKey identifies the count of a whole block. The checkpoints of one pair of epochs are all of one chain.
type countKey struct {
	registryEpoch, attestorEpoch, height uint64
	filterHash                           common.Hash
}

func newCountKey(state *snapshot, filter *claim.Filter, height uint64) countKey {
	return countKey{state.GetRegistryEpoch(), state.checkpoint.AttestorEpoch, height, filter.Hash()}
}

// countPrefix counts a prefix of scope, which ends at throughHeight. It calls visit in ascending order, for at least the
// blocks with events. No result rests on the word of a source.
func (k *keeper) countPrefix(ctx context.Context, state *snapshot, scope claim.Scope, visit func(blockCount)) (throughHeight uint64, err error) {
	if count, isCached := k.counts.Get(newCountKey(state, scope.Filter, scope.FromHeight)); isCached {
		visit(count.selectEvents(scope))
		return scope.FromHeight, nil
	}
	// An index counts only whole blocks.
	wholeEndHeight := scope.GetRange().End.Height
	if k.Index != nil && scope.FromLogIndex == 0 && scope.FromHeight < wholeEndHeight && scope.FromHeight+recentBlockCount <= state.checkpoint.Height {
		indexed := scope.SelectHeights(scope.FromHeight, min(wholeEndHeight-1, state.checkpoint.Height-recentBlockCount))
		counts, throughHeight, err := k.countInIndex(ctx, state, indexed)
		if err == nil {
			return throughHeight, k.countMatches(ctx, state, scope, counts, visit)
		}
		if ctx.Err() == nil {
			k.metrics.indexFailures.Inc()
			k.indexWarnings.Do(func() { k.Logger.Warn("the index is unusable, so the keeper reads every block", "error", err) })
		}
	}
	var scans []claim.Scope
	for from := scope.FromHeight; from <= scope.ThroughHeight && len(scans) < concurrentScans; from += blocksPerScan {
		throughHeight = min(from+blocksPerScan-1, scope.ThroughHeight)
		scans = append(scans, scope.SelectHeights(from, throughHeight))
	}
	return throughHeight, k.scanBlocks(ctx, state, scans, visit)
}

// countInIndex counts a prefix of scope, with one match for each event.
func (k *keeper) countInIndex(ctx context.Context, state *snapshot, scope claim.Scope) (counts []blockCount, throughHeight uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	// Only a count names the index's checkpoint, and the index may be replaced between two calls.
	totals := make([]index.CountResult, 2)
	k.Index.CountEvents(ctx, []claim.Scope{scope}, totals[:1])
	heights, err := k.Index.ListHeights(ctx, scope, index.Limit{EventCount: claim.MaxSeriesMatches})
	if err := cmp.Or(totals[0].Err, err); err != nil {
		return nil, 0, err
	}
	k.Index.CountEvents(ctx, []claim.Scope{scope}, totals[1:])
	for _, total := range totals {
		if err := k.checkCountedChain(ctx, state, total, scope.ThroughHeight); err != nil {
			return nil, 0, err
		}
	}
	eventCount := 0
	for _, entry := range heights {
		counts = append(counts, blockCount{height: entry.Height, eventCount: int(entry.Count), matchCount: int(entry.Count)})
		if eventCount += int(entry.Count); eventCount >= claim.MaxSeriesMatches {
			return counts, entry.Height, nil
		}
	}
	return counts, scope.ThroughHeight, nil
}

// checkCountedChain returns nil if total was counted in blocks that are the registry's through throughHeight.
func (k *keeper) checkCountedChain(ctx context.Context, state *snapshot, total index.CountResult, throughHeight uint64) error {
	if total.Err != nil {
		return total.Err
	}
	if total.AttestorEpoch < state.GetUnfreezeEpoch() {
		return fmt.Errorf("the index is of attestor epoch %d, before the unfreeze to epoch %d; rebuild it", total.AttestorEpoch, state.GetUnfreezeEpoch())
	}
	commonHeight, err := remote.NewAttestedBlocks(k.sources, k.Genesis.Source, state.checkpoint).FindCommonHeight(ctx, total.Checkpoint)
	if err == nil && commonHeight < throughHeight {
		return fmt.Errorf("the index's checkpoint %d is below height %d", commonHeight, throughHeight)
	}
	return err
}

// countMatches reads the blocks of counts if an event of scope can match several wallets, or if a block is oversized. An
// index has neither wallet counts nor log indexes.
func (k *keeper) countMatches(ctx context.Context, state *snapshot, scope claim.Scope, counts []blockCount, visit func(blockCount)) error {
	if len(scope.Filter.Terms()) == len(scope.Filter.Groups()) && !slices.ContainsFunc(counts, blockCount.isOversized) {
		for _, count := range counts {
			visit(count)
		}
		return nil
	}
	scans := make([]claim.Scope, len(counts))
	for i, count := range counts {
		scans[i] = scope.SelectHeights(count.height, count.height)
	}
	return k.scanBlocks(ctx, state, scans, visit)
}

// blockScan is the count of one scope in progress. err is set before counts is closed.
type blockScan struct {
	counts chan blockCount
	err    error
}

// scanBlocks counts ascending scopes in blocks that it verifies against the registry's checkpoint. It visits a block as soon
// as all earlier ones are counted, so no claim waits for the rest of a backlog. It visits no block after one that failed.
func (k *keeper) scanBlocks(ctx context.Context, state *snapshot, scopes []claim.Scope, visit func(blockCount)) error {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var scans []*blockScan
	for i := range scopes {
		for _, scope := range scopes[len(scans):min(i+concurrentScans, len(scopes))] {
			scan := &blockScan{counts: make(chan blockCount, scope.ThroughHeight-scope.FromHeight+1)}
			scans = append(scans, scan)
			running.Go(func() {
				defer close(scan.counts)
				scan.err = k.countInBlocks(ctx, state, scope, scan.counts)
			})
		}
		for count := range scans[i].counts {
			visit(count)
		}
		if err := scans[i].err; err != nil {
			return err
		}
	}
	return nil
}

// countInBlocks sends the count of each block of scope to counts, which must have capacity for all of them.
func (k *keeper) countInBlocks(ctx context.Context, state *snapshot, scope claim.Scope, counts chan<- blockCount) error {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	blocks, wholeBlocks := remote.NewAttestedBlocks(k.sources, k.Genesis.Source, state.checkpoint), scope.GetWholeBlocks()
	return blocks.ScanBlocks(ctx, scope.FromHeight, scope.ThroughHeight, func(block *ledger.Block) error {
		count := blockCount{height: block.Height}
		for _, logIndex := range wholeBlocks.ListLogIndexes(block) {
			count.addEvent(countedEvent{logIndex, scope.Filter.CountMatches(block.Events[logIndex : logIndex+1])})
		}
		k.counts.Add(newCountKey(state, scope.Filter, block.Height), count, cachedBlockWeight+count.eventCount)
		counts <- count.selectEvents(scope)
		return nil
	})
}
