package watcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/ledger"
)

// An index counts whole blocks. For a claim that begins or ends inside a block, the watcher downloads that block,
// verifies it under the claim's checkpoint, and counts the events that the claim's log indexes exclude.

const (
	// splitWaitTimeout is how long the other claims of a batch wait for those downloads, which then continue.
	splitWaitTimeout  = 100 * time.Millisecond
	splitReadTimeout  = 30 * time.Second
	splitCacheEntries = 4 * ledger.MaxBlockEvents
	// splitKeyWeight is the memory of a cache entry besides its log indexes, in log indexes.
	splitKeyWeight = 64
)

var errSplitPending = errors.New("a block in which the claim begins or ends is still being downloaded")

// splitBlockCache lets the watchers of a process download each split block once.
type splitBlockCache struct {
	logIndexes *cache.Cache[string, []uint32]
	downloads  singleflight.Group
}

func newSplitBlockCache() *splitBlockCache {
	return &splitBlockCache{logIndexes: cache.New[string, []uint32](splitCacheEntries)}
}

// countSplitBlocks is index.CountSplitBlocks with blocks that are verified under checkpoint.
func (w *Watcher) countSplitBlocks(ctx context.Context, scope claim.Scope, checkpoint ledger.Checkpoint) ([]index.SplitBlock, error) {
	shared := w.Indexes.splitBlocks
	return index.CountSplitBlocks(scope, func(wholeBlock claim.Scope) ([]uint32, error) {
		height := wholeBlock.FromHeight
		// An attestor epoch would not identify the chain, since a restore allows its reuse.
		key := fmt.Sprint(checkpoint.HeadersRoot, height, wholeBlock.Filter.Hash())
		result, err, _ := shared.downloads.Do(key, func() (any, error) {
			logIndexes, isCached := shared.logIndexes.Get(key)
			if isCached {
				return logIndexes, nil
			}
			ctx, cancel := context.WithTimeout(ctx, splitReadTimeout)
			defer cancel()
			err := remote.NewAttestedBlocks(w.sourceSet, w.Genesis.Source, checkpoint).ScanBlocks(ctx, height, height, func(block *ledger.Block) error {
				logIndexes = wholeBlock.ListLogIndexes(block)
				shared.logIndexes.Add(key, logIndexes, len(logIndexes)+splitKeyWeight)
				return nil
			})
			return logIndexes, err
		})
		logIndexes, _ := result.([]uint32)
		return logIndexes, err
	})
}

// splitCount is the result of countExcludedEvents. Its other fields are valid once done is closed.
type splitCount struct {
	done          chan struct{}
	excludedCount uint64
	err           error
}

func (w *Watcher) countExcludedEvents(ctx context.Context, sealed sealedClaim) (excludedCount uint64, _ error) {
	finder, err := w.newOmissionFinder(ctx, sealed)
	if err != nil {
		return 0, err
	}
	blocks, err := w.countSplitBlocks(ctx, finder.scope, finder.checkpoint)
	if err != nil {
		// With this reason, the watcher drops the claim if it is void, in which case no source may have its blocks.
		return 0, apierror.New(apierror.RangeNotCovered, "read the split blocks of heights %s: %v", finder.scope.GetRange(), err)
	}
	for _, block := range blocks {
		excludedCount += uint64(block.ExcludedCount)
	}
	return excludedCount, nil
}

// waitForSplitCounts starts the count of each split claim that has none or a failed one, and waits briefly for them.
func (w *Watcher) waitForSplitCounts(ctx context.Context, claims []sealedClaim) {
	var started []*splitCount
	for i := range claims {
		if claims[i].FromLogIndex == 0 && claims[i].EndLogIndex == 0 {
			continue
		}
		if _, err := claims[i].getExpectedCount(); claims[i].split == nil || err != nil && !errors.Is(err, errSplitPending) {
			count, sealed := &splitCount{done: make(chan struct{})}, claims[i]
			claims[i].split, started = count, append(started, count)
			go func() {
				defer close(count.done)
				count.excludedCount, count.err = w.countExcludedEvents(ctx, sealed)
			}()
		}
	}
	deadline := time.Now().Add(splitWaitTimeout)
	for _, count := range started {
		select {
		case <-count.done:
		case <-time.After(time.Until(deadline)):
		}
	}
}

// getExpectedCount returns the number of events that the whole blocks of c have if c is complete.
func (c *sealedClaim) getExpectedCount() (uint64, error) {
	if c.FromLogIndex == 0 && c.EndLogIndex == 0 {
		return uint64(c.MemberCount), nil
	}
	if c.split != nil {
		select {
		case <-c.split.done:
			return uint64(c.MemberCount) + c.split.excludedCount, c.split.err
		default:
		}
	}
	return 0, errSplitPending
}
