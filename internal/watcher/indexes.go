package watcher

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// queryTimeout bounds one call to an index or a source.
	queryTimeout = 5 * time.Second
	// timedOutIndexPause is how long an index that timed out is skipped, if there is another one.
	timedOutIndexPause  = 30 * time.Second
	maxEvidenceSearches = 2
)

// IndexSet is the indexes in which every claim is counted. Add them all before the first watcher starts.
type IndexSet struct {
	indexes []*namedIndex
	// backgroundSlots bounds the counts that neither an assigned refutation nor a watermark waits for. Without idle
	// processors, each step of a dispute would wait in the run queue behind every watcher's batch. It is nil unless
	// every index is local, since a remote count does not occupy a processor.
	backgroundSlots chan struct{}
	// evidenceSlots bounds the searches for late evidence, which share the indexes and sources with refutations.
	evidenceSlots   *semaphore.Weighted
	splitBlocks     *splitBlockCache
	comparisonCache *comparisonCache
}

type namedIndex struct {
	index.Monitor
	name string
	// isFaulty is set once the index has lacked a proven event. Its surpluses are still disputed, because a
	// refutation proves itself, but it no longer shows a claim complete.
	isFaulty atomic.Bool
	isPaused atomic.Bool
	// isDown reports that the index has failed a count that was not merged, and has answered none since.
	isDown atomic.Bool
	// failedComparison is the latest one that found no link from the index's checkpoint to the registry's, or nil.
	failedComparison atomic.Pointer[chainComparison]
	// firstFailureTime is the time of the first such failure since any comparison succeeded, or nil.
	firstFailureTime atomic.Pointer[time.Time]
}

// isSkipped reports whether the index is paused, unless no other index can replace it.
func (n *namedIndex) isSkipped(isRequired bool) bool { return !isRequired && n.isPaused.Load() }

// Add adds an index. name identifies it in errors.
func (s *IndexSet) Add(name string, added index.Index) {
	s.indexes = append(s.indexes, &namedIndex{Monitor: index.Monitor{Index: added}, name: name})
	s.evidenceSlots, s.splitBlocks, s.comparisonCache = semaphore.NewWeighted(maxEvidenceSearches), newSplitBlockCache(), newComparisonCache()
	if !index.IsLocal(added) {
		s.backgroundSlots = nil
	} else if len(s.indexes) == 1 {
		s.backgroundSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))
	}
}

// isLocal reports whether every index is local, so that a count waits for no server.
func (s *IndexSet) isLocal() bool { return s.backgroundSlots != nil }

func (s *IndexSet) acquireBackgroundSlot() (release func()) {
	if !s.isLocal() {
		return func() {}
	}
	s.backgroundSlots <- struct{}{}
	runtime.Gosched() // Go runs the receiver of a slot next, so on one processor a backlog would precede every goroutine with I/O.
	return func() { <-s.backgroundSlots }
}

// CheckTrusted returns an error if an index has proven faulty, or has a corrupt page.
func (s *IndexSet) CheckTrusted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for _, candidate := range s.indexes {
		if err := candidate.CheckIntact(ctx); err != nil {
			return fmt.Errorf("index %s: %w", candidate.name, err)
		}
		if candidate.isFaulty.Load() {
			return fmt.Errorf("index %s lacks proven events", candidate.name)
		}
	}
	return nil
}

// checkResult combines what the indexes say about one claim. A surplus outranks isComplete.
type checkResult struct {
	// isComplete reports that an index that is not faulty counted exactly the members, in blocks of the registry's chain.
	isComplete bool
	// comparison is that of an exact count whose blocks are not yet proven to be of that chain, or nil.
	comparison *chainComparison
	// isAwaiting reports that comparison is still running, and is all that the claim lacks. It is set only with checker.mayAwait.
	isAwaiting bool
	// isCounted reports that an index that can pass claims has counted, so that surplus is not too low.
	isCounted bool
	// lacksCount reports that an index did not count the claim.
	lacksCount bool
	// surplus is the largest excess of a count over the member count.
	surplus uint64
	// undercountingIndex is not yet marked faulty, but counted fewer events than the claim has members.
	undercountingIndex *namedIndex
	// undercountCheckpoint is the checkpoint of that count, or nil if the index names none.
	undercountCheckpoint *ledger.Checkpoint
	// err is why an index could not check the claim.
	err error
}

// isOutage reports whether the claim is unchecked for a reason that has nothing to do with the claim.
func (r checkResult) isOutage() bool {
	return r.undercountingIndex == nil && apierror.ReasonOf(r.err) != apierror.RangeNotCovered
}

// dependsOnStatus reports whether the claim's status can resolve it. One whose exact count awaits a comparison needs that only once it is overdue.
func (r checkResult) dependsOnStatus(isOverdue bool) bool {
	return !r.isComplete && (r.comparison == nil || isOverdue)
}

// endsDispute reports whether the claim passes, and every index has withdrawn any earlier surplus.
func (r checkResult) endsDispute() bool { return r.isComplete && r.surplus == 0 && !r.lacksCount }

var errFaultyIndex = errors.New("the index is faulty")

// addCount reports whether count passes the claim, provided that its blocks are the registry's.
func (r *checkResult) addCount(source *namedIndex, count *index.CountResult, sealed *sealedClaim, canPass bool) (isExact bool) {
	expectedCount, err := sealed.getExpectedCount()
	r.isCounted = r.isCounted || canPass && err == nil && count.Err == nil && count.AttestorEpoch >= sealed.unfreezeEpoch && !source.isFaulty.Load()
	r.lacksCount = r.lacksCount || count.Err != nil
	switch {
	case err != nil:
		r.err = err
	case count.Err != nil:
		r.err = fmt.Errorf("index %s: %w", source.name, count.Err)
	case count.Count > expectedCount:
		r.surplus = max(r.surplus, count.Count-expectedCount)
	case count.AttestorEpoch < sealed.unfreezeEpoch:
		r.err = apierror.New(apierror.RangeNotCovered, "index %s is of attestor epoch %d, before the unfreeze to epoch %d; rebuild it",
			source.name, count.AttestorEpoch, sealed.unfreezeEpoch)
	case source.isFaulty.Load():
		r.err = errFaultyIndex
	case count.Count < expectedCount:
		r.undercountingIndex, r.undercountCheckpoint = source, count.Checkpoint
	default:
		return canPass
	}
	return false
}

// checker holds the buffers for checking one batch.
type checker struct {
	watcher  *Watcher
	indexes  []*namedIndex
	sourceID common.Hash
	// isSigning restricts passing claims to the first index, so that a watermark never rests on a foreign one.
	isSigning bool
	scopes    []claim.Scope
	counts    []index.CountResult
	results   []checkResult
	// comparison is the latest one of the batch, whose claims mostly share it.
	comparison *chainComparison
	// awaited is the latest comparison for which the batch has waited.
	awaited *chainComparison
	// proven has an element for each shard of an index.
	proven []provenBlocks
	// mayAwait means that the caller handles checkResult.isAwaiting.
	mayAwait bool
	// isMerged keeps a timeout, which the size of the batch may have caused, from pausing an index.
	isMerged bool
	failure  countFailure
	// countDuration is the time that the slowest index took for the batch.
	countDuration time.Duration
}

// checkerPool keeps the buffers per processor instead of per watcher, so that they stay in the CPU cache.
var checkerPool = sync.Pool{New: func() any { return new(checker) }}

// takeChecker returns a checker from checkerPool.
func (w *Watcher) takeChecker() *checker {
	taken := checkerPool.Get().(*checker)
	taken.watcher, taken.indexes, taken.sourceID, taken.isSigning = w, w.Indexes.indexes, w.Genesis.Source.ID, w.Key != nil
	return taken
}

// returnToPool returns c to checkerPool, without its references to filters and claims.
func (c *checker) returnToPool() {
	clear(c.scopes)
	c.watcher, c.comparison, c.awaited, c.proven, c.isMerged, c.mayAwait = nil, nil, nil, c.proven[:0], false, false
	checkerPool.Put(c)
}

// checkClaims returns one result per claim, valid until the next call. It waits for a comparison until comparisonTimeout after its start.
func (c *checker) checkClaims(ctx context.Context, claims []sealedClaim, comparisonTimeout time.Duration) []checkResult {
	c.scopes, c.counts = resizeBuffer(c.scopes, len(claims)), resizeBuffer(c.counts, len(claims))
	c.results = resizeBuffer(c.results, len(claims))
	clear(c.results)
	c.countDuration, c.failure = 0, noFailure
	for i := range claims {
		claims[i].setWholeBlocks(&c.scopes[i], &c.sourceID) // See getExpectedCount.
	}
	for position, source := range c.indexes {
		if source.isSkipped(position == 0 && c.isSigning) {
			for i := range c.results {
				c.results[i].lacksCount = true
			}
			continue
		}
		c.countEvents(ctx, source)
		for i := range c.counts {
			if result, count := &c.results[i], &c.counts[i]; result.addCount(source, count, &claims[i], position == 0 || !c.isSigning) && !result.isComplete {
				c.addComparison(ctx, result, source, count.Checkpoint, &claims[i])
			}
		}
	}
	for i := range claims {
		if !c.results[i].isComplete {
			c.waitForComparison(ctx, &c.results[i], &claims[i], comparisonTimeout)
		}
	}
	return c.results
}

func (c *checker) countEvents(ctx context.Context, source *namedIndex) {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	source.CountEvents(ctx, c.scopes, c.counts)
	duration := time.Since(startTime)
	hasFailed := slices.ContainsFunc(c.counts, func(count index.CountResult) bool {
		return count.Err != nil && apierror.ReasonOf(count.Err) != apierror.RangeNotCovered
	})
	c.countDuration = max(c.countDuration, duration)
	if hasFailed && duration >= minSlowFailureDuration {
		c.failure = slowFailure
	} else if hasFailed && c.isMerged && !source.isDown.Load() {
		c.failure = max(c.failure, quickFailure)
	}
	if !hasFailed || !c.isMerged {
		source.isDown.Store(hasFailed)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) && len(c.indexes) > 1 && !c.isMerged && !source.isPaused.Swap(true) {
		time.AfterFunc(timedOutIndexPause, func() { source.isPaused.Store(false) })
	}
}

// resizeBuffer returns length elements with unspecified values, in the memory of buffer if they fit.
func resizeBuffer[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}
