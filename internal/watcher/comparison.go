package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// An index can hold a fork, and its writer may not know that. So each count names the checkpoint of its blocks, and passes
// a claim only once the watcher has proven that those blocks are the registry's.

const (
	// comparisonWaitTimeout is how long after its start a comparison may delay a batch. It then continues in the background.
	comparisonWaitTimeout = 10 * time.Millisecond
	// awaitedComparisonTimeout is how long after its start a comparisonWait leaves the claims to it. They are then counted again.
	awaitedComparisonTimeout = time.Second
	// comparisonRetryInterval is the least time between the start of a failed comparison and that of the next one.
	comparisonRetryInterval = 100 * time.Millisecond
	// pairRetryAgeDivisor divides the age of a pair of checkpoints into a further delay between its attempts, because an outage
	// of the sources accumulates pairs.
	pairRetryAgeDivisor    = 4
	comparisonCacheEntries = 1024
	// sourceLagTimeout is how long comparisons may await a source, without any success, while the watcher stays ready.
	sourceLagTimeout = 10 * time.Second
)

var errComparisonPending = apierror.New(apierror.RangeNotCovered, "the index's checkpoint is still being compared with the registry's")

// comparisonKey has the epochs within which the registry's chain only grows, so that a result stays valid.
type comparisonKey struct {
	indexed                      ledger.Checkpoint
	registryEpoch, unfreezeEpoch uint64
}

// chainComparison compares the checkpoint of an index with the registry's. committed, commonHeight and err are valid once done is closed.
type chainComparison struct {
	comparisonKey
	// countedIndex is the index whose count started the first attempt.
	countedIndex *namedIndex
	// firstStartTime is the startTime of the first attempt with the same pair of checkpoints.
	firstStartTime, startTime time.Time
	done                      chan struct{}
	// committed is the registry's checkpoint, or nil if it could not be read.
	committed    *ledger.Checkpoint
	commonHeight uint64
	err          error
	failure      error
	failureOnce  sync.Once
	// successor is the next attempt with the same pair, or nil. The mutex of comparisonCache guards it.
	successor *chainComparison
}

func (c *chainComparison) isDone() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// checkHeight returns nil if the indexed blocks through height are proven to be the registry's. The reason of an error is
// RangeNotCovered, with which the watcher drops the claim if it is void. c may be nil.
func (c *chainComparison) checkHeight(height uint64) error {
	switch {
	case c == nil || !c.isDone():
		return errComparisonPending
	case c.err != nil:
		return c.getFailure()
	case height > c.commonHeight:
		return apierror.New(apierror.RangeNotCovered, "the index is proven to have the registry's blocks only through height %d", c.commonHeight)
	default:
		return nil
	}
}

// getFailure returns err with the reason of checkHeight. Every claim of every watcher asks for it, so it is formatted once.
func (c *chainComparison) getFailure() error {
	c.failureOnce.Do(func() { c.failure = apierror.New(apierror.RangeNotCovered, "%v", c.err) })
	return c.failure
}

// hasFailed reports whether c has ended without a proof for height.
func (c *chainComparison) hasFailed(height uint64) bool {
	return c.isDone() && (c.err != nil || height > c.commonHeight)
}

// needsRepeat reports whether another comparison of the same key may prove height, although c has not.
func (c *chainComparison) needsRepeat(height uint64) bool {
	return c.hasFailed(height) && height <= c.indexed.Height && (c.err == nil || time.Since(c.startTime) >= comparisonRetryInterval)
}

// isAwaitingSource reports whether c has ended without a result, and source may yet supply one. An invalid proof settles
// the pair only for its sender, which may be on a fork.
func (c *chainComparison) isAwaitingSource(source client.Source) bool {
	if !c.isDone() {
		return false
	}
	unlinked, isUnlinked := errors.AsType[*remote.UnlinkedError](c.err)
	return isUnlinked && !unlinked.HasInvalidProof(source)
}

// isSupersededBy reports whether the index was replaced between the counts of c and of later. No source may ever reach the pair of c.
func (c *chainComparison) isSupersededBy(later *chainComparison) bool {
	return cmp.Or(cmp.Compare(later.indexed.AttestorEpoch, c.indexed.AttestorEpoch), cmp.Compare(c.indexed.Height, later.indexed.Height)) > 0
}

func (w *Watcher) isAwaitingAnySource(ended *chainComparison) bool {
	return slices.ContainsFunc(w.comparisonSources.ListSources(), ended.isAwaitingSource)
}

// repeatForEach returns the sealedClaim.comparisons of a claim whose only exact count is that of c.
func (c *chainComparison) repeatForEach(sources []client.Source) []*chainComparison {
	return slices.Repeat([]*chainComparison{c}, max(len(sources), 1))
}

// waitUntil returns at deadline, or as soon as c is done.
func (c *chainComparison) waitUntil(deadline time.Time) {
	if !c.isDone() && time.Now().Before(deadline) {
		select {
		case <-c.done:
		case <-time.After(time.Until(deadline)):
		}
	}
}

// comparisonCache lets the watchers of a process compare each checkpoint once.
type comparisonCache struct {
	// mutex makes a lookup and the start of a missing comparison atomic.
	mutex       sync.Mutex
	comparisons *cache.Cache[comparisonKey, *chainComparison]
}

func newComparisonCache() *comparisonCache {
	return &comparisonCache{comparisons: cache.New[comparisonKey, *chainComparison](comparisonCacheEntries)}
}

// startComparison returns the cached comparison of key, or starts one if that cannot prove height.
func (w *Watcher) startComparison(ctx context.Context, source *namedIndex, key comparisonKey, height uint64) *chainComparison {
	shared := w.Indexes.comparisonCache
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if cached, isCached := shared.comparisons.Get(key); isCached && !cached.needsRepeat(height) {
		return cached
	}
	now := time.Now()
	started := &chainComparison{comparisonKey: key, countedIndex: source, firstStartTime: now, startTime: now, done: make(chan struct{})}
	shared.comparisons.Add(key, started, 1)
	go func() {
		defer close(started.done)
		if started.committed, started.err = w.readCommittedCheckpoint(ctx, key); started.err == nil {
			started.commonHeight, started.err = w.findCommonHeight(ctx, started)
		}
		source.recordComparison(started)
	}()
	return started
}

// repeatComparison returns the latest attempt with the pair of checkpoints of earlier, and starts another if one
// is due. A source that stays behind never has the newest pair, but reaches each earlier one.
func (w *Watcher) repeatComparison(ctx context.Context, earlier *chainComparison) *chainComparison {
	shared := w.Indexes.comparisonCache
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	for earlier.successor != nil {
		earlier = earlier.successor
	}
	delay := comparisonRetryInterval + earlier.startTime.Sub(earlier.firstStartTime)/pairRetryAgeDivisor
	if time.Since(earlier.startTime) < delay || !w.isAwaitingAnySource(earlier) {
		return earlier
	}
	started := &chainComparison{
		comparisonKey: earlier.comparisonKey, countedIndex: earlier.countedIndex, committed: earlier.committed,
		firstStartTime: earlier.firstStartTime, startTime: time.Now(), done: make(chan struct{}),
	}
	earlier.successor = started
	go func() {
		defer close(started.done)
		// A failure is not recorded, because it would replace that of a newer pair.
		if started.commonHeight, started.err = w.findCommonHeight(ctx, started); started.err == nil {
			started.countedIndex.recordComparison(started)
		}
	}()
	return started
}

func (w *Watcher) readCommittedCheckpoint(ctx context.Context, key comparisonKey) (*ledger.Checkpoint, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	// The read is linearizable, so it follows the unfreeze to key.unfreezeEpoch.
	registry, err := w.Registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err != nil {
		return nil, fmt.Errorf("read the registry's checkpoint: %w", err)
	}
	if registry.GetRegistryEpoch() != key.registryEpoch {
		return nil, fmt.Errorf("registry_epoch is %d, but the claim is of epoch %d", registry.GetRegistryEpoch(), key.registryEpoch)
	}
	committed, err := ledger.CheckpointFromProto(registry.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	return &committed, nil
}

func (w *Watcher) findCommonHeight(ctx context.Context, pair *chainComparison) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return remote.NewAttestedBlocks(w.comparisonSources, w.Genesis.Source, *pair.committed).FindCommonHeight(ctx, &pair.indexed)
}

// isOfClaimChain reports whether the blocks that lead to indexed are proven to be those of sealed. An index of the true chain rightly
// lacks the members of a claim on a false one.
func (w *Watcher) isOfClaimChain(ctx context.Context, indexed *ledger.Checkpoint, sealed *bcrv1.SealedClaim, throughHeight uint64) bool {
	committed, err := ledger.CheckpointFromProto(sealed.GetCheckpoint())
	if indexed == nil || err != nil {
		return false
	}
	commonHeight, err := w.findCommonHeight(ctx, &chainComparison{comparisonKey: comparisonKey{indexed: *indexed}, committed: &committed})
	return err == nil && commonHeight >= throughHeight
}

// recordComparison keeps an ended comparison for checkCheckpoint, unless an outage was the cause of its failure.
func (n *namedIndex) recordComparison(ended *chainComparison) {
	if ended.err == nil {
		n.firstFailureTime.Store(nil)
		if failed := n.failedComparison.Load(); failed != nil && failed.indexed == ended.indexed {
			n.failedComparison.CompareAndSwap(failed, nil)
		}
		return
	}
	switch apierror.ReasonOf(ended.err) {
	case apierror.CheckpointMismatch, apierror.InvalidProof, apierror.RangeNotCovered:
		n.firstFailureTime.CompareAndSwap(nil, new(time.Now()))
		n.failedComparison.Store(ended)
	default:
	}
}

// checkCheckpoint returns an error if the checkpoint of a count in probed is known to prevent it from passing claims. A lagging
// source fails the newest comparison at all times, so that counts only once none has succeeded for sourceLagTimeout.
func (w *Watcher) checkCheckpoint(ctx context.Context, probed *namedIndex, indexed *ledger.Checkpoint, isRequired bool) error {
	if indexed == nil && isRequired {
		return remote.ErrNoCheckpoint
	}
	failed := probed.failedComparison.Load()
	if failed == nil || indexed == nil || failed.indexed != *indexed {
		return nil
	}
	if <-failed.done; w.isAwaitingAnySource(failed) {
		w.repeatComparison(context.WithoutCancel(ctx), failed) // No claim repeats it once all have passed with earlier pairs.
		if failureTime := probed.firstFailureTime.Load(); failureTime == nil || time.Since(*failureTime) < sourceLagTimeout {
			return nil
		}
	}
	return failed.err
}

// provenBlocks is the result of a successful comparison, in a form that is quick to match. The checkpoint of a count is
// read-only, so its address stands for its value.
type provenBlocks struct {
	indexed                                    *ledger.Checkpoint
	registryEpoch, unfreezeEpoch, commonHeight uint64
}

func (p *provenBlocks) coversClaim(indexed *ledger.Checkpoint, sealed *sealedClaim) bool {
	return indexed == p.indexed && sealed.registryEpoch == p.registryEpoch && sealed.unfreezeEpoch == p.unfreezeEpoch && sealed.ThroughHeight <= p.commonHeight
}

// addComparison notes that source has counted exactly the members of sealed, in blocks that lead to indexed.
func (c *checker) addComparison(ctx context.Context, result *checkResult, source *namedIndex, indexed *ledger.Checkpoint, sealed *sealedClaim) {
	if indexed == nil {
		result.err = fmt.Errorf("index %s: %w", source.name, remote.ErrNoCheckpoint)
		return
	}
	for i := range c.proven {
		if result.isComplete = c.proven[i].coversClaim(indexed, sealed); result.isComplete {
			return
		}
	}
	key, height := comparisonKey{*indexed, sealed.registryEpoch, sealed.unfreezeEpoch}, sealed.ThroughHeight
	if c.comparison == nil || c.comparison.comparisonKey != key || c.comparison.needsRepeat(height) {
		c.comparison = c.watcher.startComparison(ctx, source, key, height)
	}
	if c.comparison.checkHeight(height) == nil {
		result.isComplete, c.proven = true, append(c.proven, provenBlocks{indexed, key.registryEpoch, key.unfreezeEpoch, c.comparison.commonHeight})
	} else if result.comparison == nil || !c.comparison.hasFailed(height) {
		result.comparison = c.comparison
	}
}

// waitForComparison sets r.isComplete if the comparison of r, or that of an earlier exact count of sealed, succeeds within
// timeout of its start. Earlier ones are kept, because the index's checkpoint may change faster than a comparison ends, or
// than a source follows.
func (c *checker) waitForComparison(ctx context.Context, r *checkResult, sealed *sealedClaim, timeout time.Duration) {
	if r.comparison == nil || r.surplus > 0 {
		return
	}
	height := sealed.ThroughHeight
	isProven := func(earlier *chainComparison) bool { return earlier.checkHeight(height) == nil }
	if r.isComplete = slices.ContainsFunc(sealed.comparisons, isProven); r.isComplete {
		return
	}
	if r.comparison != c.awaited {
		r.comparison.waitUntil(r.comparison.startTime.Add(timeout))
		c.awaited = r.comparison
	}
	if r.isAwaiting = c.mayAwait && r.undercountingIndex == nil && !r.comparison.isDone(); r.isAwaiting {
		return
	}
	err := r.comparison.checkHeight(height)
	if r.isComplete = err == nil; r.isComplete {
		return
	}
	r.err = err
	sources := c.watcher.comparisonSources.ListSources()
	retained := r.comparison.repeatForEach(sources) // Copies of sealed share the previous slice.
	for i, earlier := range sealed.comparisons {
		if !earlier.hasFailed(height) {
			retained[i] = earlier
			continue
		}
		r.err = earlier.checkHeight(height)
		if i < len(sources) && earlier.isAwaitingSource(sources[i]) && !earlier.isSupersededBy(r.comparison) {
			retained[i] = c.watcher.repeatComparison(ctx, earlier)
		}
	}
	sealed.comparisons = retained
}
