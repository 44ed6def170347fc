package keeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
)

// blockCount is the verified count of a block that has events of a scope.
type blockCount struct {
	height                 uint64
	eventCount, matchCount int
	// events is set if the block is oversized.
	events []countedEvent
}

type countedEvent struct {
	logIndex   uint32
	matchCount int
}

func (c blockCount) isOversized() bool { return c.matchCount > claim.MaxBlockMatches }

// countPrefix counts a prefix of scope, which ends at throughHeight. No result rests on the word of a source.
func (k *keeper) countPrefix(ctx context.Context, state *snapshot, scope claim.Scope) (counts []blockCount, throughHeight uint64, err error) {
	// An index counts only whole blocks.
	wholeEndHeight := scope.GetRange().End.Height
	if k.Index != nil && scope.FromLogIndex == 0 && scope.FromHeight < wholeEndHeight && scope.FromHeight+recentBlockCount <= state.checkpoint.Height {
		indexed := scope.SelectHeights(scope.FromHeight, min(wholeEndHeight-1, state.checkpoint.Height-recentBlockCount))
		counts, throughHeight, err := k.countInIndex(ctx, state, indexed)
		if err == nil {
			counts, err = k.countMatches(ctx, state, scope, counts)
			return counts, throughHeight, err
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
	counts, err = k.scanBlocks(ctx, state, scans)
	return counts, throughHeight, err
}

// countInIndex counts a prefix of scope, with one match for each event.
func (k *keeper) countInIndex(ctx context.Context, state *snapshot, scope claim.Scope) (counts []blockCount, throughHeight uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	total := make([]index.CountResult, 1)
	k.Index.CountEvents(ctx, []claim.Scope{scope}, total)
	heights, err := k.Index.ListHeights(ctx, scope, index.Limit{EventCount: claim.MaxSeriesMatches})
	if err := cmp.Or(total[0].Err, err); err != nil {
		return nil, 0, err
	}
	if total[0].AttestorEpoch < state.GetUnfreezeEpoch() {
		return nil, 0, fmt.Errorf("the index is of attestor epoch %d, before the unfreeze to epoch %d; rebuild it", total[0].AttestorEpoch, state.GetUnfreezeEpoch())
	}
	commonHeight, err := remote.NewAttestedBlocks(k.sources, k.Genesis.Source, state.checkpoint).FindCommonHeight(ctx, total[0].Checkpoint)
	if err != nil {
		return nil, 0, err
	}
	if commonHeight < scope.ThroughHeight {
		return nil, 0, fmt.Errorf("the index's checkpoint %d is below height %d", commonHeight, scope.ThroughHeight)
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

// countMatches reads the blocks of counts if an event of scope can match several wallets, or if a block is oversized. An
// index has neither wallet counts nor log indexes.
func (k *keeper) countMatches(ctx context.Context, state *snapshot, scope claim.Scope, counts []blockCount) ([]blockCount, error) {
	if len(scope.Filter.Terms()) == len(scope.Filter.Groups()) && !slices.ContainsFunc(counts, blockCount.isOversized) {
		return counts, nil
	}
	scans := make([]claim.Scope, len(counts))
	for i, count := range counts {
		scans[i] = scope.SelectHeights(count.height, count.height)
	}
	return k.scanBlocks(ctx, state, scans)
}

// scanBlocks counts ascending scopes in blocks that it verifies against the registry's checkpoint.
func (k *keeper) scanBlocks(ctx context.Context, state *snapshot, scopes []claim.Scope) ([]blockCount, error) {
	counts := make([][]blockCount, len(scopes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentScans)
	for i, scope := range scopes {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
			defer cancel()
			counts[i], err = countInBlocks(ctx, remote.NewAttestedBlocks(k.sources, k.Genesis.Source, state.checkpoint), scope)
			return err
		})
	}
	err := group.Wait()
	return slices.Concat(counts...), err
}

func countInBlocks(ctx context.Context, blocks *remote.AttestedBlocks, scope claim.Scope) (counts []blockCount, err error) {
	err = blocks.ScanBlocks(ctx, scope.FromHeight, scope.ThroughHeight, func(block *ledger.Block) error {
		count := blockCount{height: block.Height}
		for _, logIndex := range scope.ListLogIndexes(block) {
			event := countedEvent{logIndex, scope.Filter.CountMatches(block.Events[logIndex : logIndex+1])}
			count.events, count.eventCount, count.matchCount = append(count.events, event), count.eventCount+1, count.matchCount+event.matchCount
		}
		if !count.isOversized() {
			count.events = nil
		}
		if count.eventCount > 0 {
			counts = append(counts, count)
		}
		return nil
	})
	return counts, err
}
