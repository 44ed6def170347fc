package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// maxListingAttempts bounds how often a refresh lists the directory while the writer keeps replacing listed files.
	maxListingAttempts = 16
	// maxListingAge bounds how long successful queries continue on deleted or suspended segments or an outdated attestor epoch.
	maxListingAge = time.Second
)

var errClosed = apierror.New(apierror.Unavailable, "the index is closed")

// Reader is an Index on the mapped segments of a directory, which a Writer in any process may be extending.
//
// It neither polls nor has a goroutine. A query that fails makes it list the directory again and retry, so it covers
// a block as soon as Writer.Append has returned.
type Reader struct {
	directory       string
	listingTime     atomic.Pointer[time.Time]
	getSharedCounts func() *sharedCounts
	// refreshMutex serializes changes of the fields below.
	refreshMutex sync.Mutex
	// mutex is held for reading throughout a query, so that no segment is unmapped under it.
	mutex    sync.RWMutex
	segments []*search.Target
	spans    []segmentSpan
	// generation counts the changes of segments.
	generation    uint64
	attestorEpoch uint64
	suspension    suspension
	// mappedCheckpoint was the content of checkpointName while segments were opened, or is nil.
	mappedCheckpoint *ledger.Checkpoint
	// openErr is why some files are missing from segments.
	openErr  error
	isClosed bool
}

// NewReader returns a Reader that first lists directory at its first query. Queries fail while directory is missing.
func NewReader(directory string) *Reader {
	reader := &Reader{directory: directory, getSharedCounts: sync.OnceValue(func() *sharedCounts { return new(sharedCounts) })}
	reader.listingTime.Store(new(time.Time))
	return reader
}

// OpenReader maps the segments of an existing directory, after it has migrated those of format 2. A file that it cannot
// open counts as a gap.
func OpenReader(ctx context.Context, directory string) (*Reader, error) {
	if len(listFormat2Segments(directory)) > 0 { // Otherwise a reader takes no lock, so a paused one blocks no process.
		if err := migrateDirectory(ctx, directory, slog.Default()); err != nil {
			return nil, err
		}
	}
	reader := NewReader(directory)
	if err := reader.refreshSegments(); err != nil {
		return nil, err
	}
	return reader, nil
}

// Close waits for running queries and unmaps the segments. Later queries fail.
func (r *Reader) Close() error {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	r.isClosed = true
	return r.replaceSegments(nil, nil, 0, suspension{}, nil)
}

// refreshSegments maps the directory's current segments and unmaps the others.
func (r *Reader) refreshSegments() error {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	if r.isClosed {
		return errClosed
	}
	r.listingTime.Store(new(time.Now()))
	// The epoch is read first, so that it never vouches for segments that were replaced before it was raised.
	epoch, epochErr := loadAttestorEpoch(r.directory)
	suspended := loadSuspension(r.directory)
	for attempt := 1; ; attempt++ {
		checkpoint := loadReaderCheckpoint(r.directory)
		names, _, err := listSegmentFiles(r.directory)
		if err != nil {
			return apierror.New(apierror.StorageFailure, "%v", err)
		}
		segments, openErr := r.openSegments(names)
		// If the checkpoint has changed meanwhile, the segments may be of another chain than either version.
		isStable := isSameCheckpoint(checkpoint, loadReaderCheckpoint(r.directory))
		if !isStable {
			checkpoint = nil
		}
		if isStable || attempt == maxListingAttempts {
			err = r.replaceSegments(segments, checkpoint, epoch, suspended, errors.Join(epochErr, openErr))
		} else {
			err = closeUnusedSegments(segments, r.segments)
		}
		if err != nil {
			return apierror.New(apierror.StorageFailure, "%v", err)
		}
		if isStable && !errors.Is(openErr, fs.ErrNotExist) || attempt == maxListingAttempts {
			return nil
		}
	}
}

// openSegments reuses the open segments, unless they are corrupt or their files have been replaced or rewritten. A
// segment whose own file is damaged stays in use, so that its queries report corruption and not a gap.
func (r *Reader) openSegments(names []string) (segments []*search.Target, openErr error) {
	for _, name := range names {
		var isSameFile, isUnmodified bool
		i := slices.IndexFunc(r.segments, func(opened *search.Target) bool { return opened.Name == name })
		if i >= 0 {
			isSameFile, isUnmodified = r.segments[i].CompareFile(r.directory)
		}
		if isUnmodified && !r.segments[i].IsCorrupt.Load() {
			segments = append(segments, r.segments[i])
		} else if opened, err := openMigratedSegment(r.directory, name); err == nil {
			segments = append(segments, search.NewTarget(opened))
		} else if isSameFile {
			segments = append(segments, r.segments[i])
		} else {
			openErr = errors.Join(openErr, err)
		}
	}
	return segments, openErr
}

func (r *Reader) replaceSegments(segments []*search.Target, checkpoint *ledger.Checkpoint, epoch uint64, suspended suspension, openErr error) error {
	previous := r.segments
	if slices.Equal(segments, previous) && isSameCheckpoint(checkpoint, r.mappedCheckpoint) &&
		epoch == r.attestorEpoch && suspended == r.suspension && openErr == nil && r.openErr == nil {
		return nil
	}
	r.mutex.Lock()
	r.segments, r.spans, r.attestorEpoch, r.suspension, r.openErr = segments, joinSegments(segments), epoch, suspended, openErr
	r.mappedCheckpoint, r.generation = checkpoint, r.generation+1
	r.mutex.Unlock()
	return closeUnusedSegments(previous, segments)
}

// closeUnusedSegments closes the candidates that are not in used, and overwrites the elements of candidates.
func closeUnusedSegments(candidates, used []*search.Target) error {
	return segment.CloseAll(slices.DeleteFunc(candidates, func(opened *search.Target) bool {
		return slices.Contains(used, opened)
	}))
}

// GetCoverage returns the directory's current segments.
func (r *Reader) GetCoverage(context.Context) (Coverage, error) {
	if err := r.refreshSegments(); err != nil {
		return Coverage{}, err
	}
	return r.getMappedCoverage(), nil
}

// CheckSegmentsOpen returns an error if the latest coverage omits a segment file that could not be opened.
func (r *Reader) CheckSegmentsOpen() error {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.openErr
}

func (r *Reader) getMappedCoverage() Coverage {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.describeSegments()
}

// describeSegments is getMappedCoverage for a caller that holds mutex.
func (r *Reader) describeSegments() (coverage Coverage) {
	coverage.AttestorEpoch = r.attestorEpoch
	for _, opened := range r.segments {
		coverage.SourceID, coverage.Shard = opened.Summary.SourceID, opened.Summary.Shard
		coverage.Segments = append(coverage.Segments, opened.GetInfo())
	}
	return coverage
}

// sharing is what a count may take from earlier ones. The zero value is nothing.
type sharing struct {
	maxVerificationAge time.Duration
	sharesCounts       bool
}

type sharingKey struct{}

// WithSharedVerification lets the counts of a local index under ctx rely on checksums that other such counts verified up
// to maxAge ago, so they can miss more recent damage. It is never for a count that a watermark or a bond rests on. See
// journal/watcher-cost.md for what it gains.
func WithSharedVerification(ctx context.Context, maxAge time.Duration) context.Context {
	return context.WithValue(ctx, sharingKey{}, sharing{maxVerificationAge: maxAge})
}

// WithSharedCounts lets the counts of a local index under ctx reuse recent ones of equal scopes, which stay exact. It is for a
// server that many watchers ask about the same claims, and only costs time if scopes do not repeat.
func WithSharedCounts(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharingKey{}, sharing{sharesCounts: true})
}

// CountEvents implements Index. It does not allocate for a filter that it has seen recently. All counts of one call have
// the same checkpoint.
func (r *Reader) CountEvents(ctx context.Context, scopes []claim.Scope, results []CountResult) {
	var refreshErr error
	isRefreshed := time.Since(*r.listingTime.Load()) > maxListingAge
	if isRefreshed {
		refreshErr = r.refreshSegments()
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	shared, _ := ctx.Value(sharingKey{}).(sharing)
	r.countStages(scopes, results, shared)
	if !isRefreshed && slices.ContainsFunc(results[:len(scopes)], func(result CountResult) bool { return result.Err != nil }) {
		countedCheckpoint := r.mappedCheckpoint
		if refreshErr = r.refreshDuringQuery(); !isSameCheckpoint(countedCheckpoint, r.mappedCheckpoint) {
			r.countStages(scopes, results, shared)
		}
	}
	// Each failed scope is retried alone, so a corrupt page fails only the scopes that need it.
	for i := range scopes {
		if results[i].Err == nil {
			continue
		}
		if results[i].Err = refreshErr; refreshErr == nil {
			r.countStage(scopes[i:i+1], results[i:], 0)
		}
	}
}

func (r *Reader) countStages(scopes []claim.Scope, results []CountResult, shared sharing) {
	if shared.sharesCounts {
		r.countSharing(scopes, results)
		return
	}
	for start := 0; start < len(scopes); {
		end := start + search.ComputeStageLength(scopes[start:])
		r.countStage(scopes[start:end], results[start:], shared.maxVerificationAge)
		start = end
	}
}

// refreshDuringQuery releases the caller's read lock for the duration of a refresh.
func (r *Reader) refreshDuringQuery() error {
	r.mutex.RUnlock()
	defer r.mutex.RLock()
	return r.refreshSegments()
}

// startResult sets result to a count of 0, or to the reason why the segments cannot answer for scope.
func (r *Reader) startResult(scope *claim.Scope, result *CountResult) {
	*result = CountResult{AttestorEpoch: r.attestorEpoch, Checkpoint: r.mappedCheckpoint}
	if err := r.checkCovered(scope); err != nil {
		*result = CountResult{Err: err}
	}
}

func (r *Reader) countStage(scopes []claim.Scope, results []CountResult, maxVerificationAge time.Duration) {
	for i := range scopes {
		r.startResult(&scopes[i], &results[i])
	}
	finder := search.TakeSearcher(maxVerificationAge)
	defer finder.Release()
	finder.AddCounts(scopes, results, r.segments...)
}

func (r *Reader) countScope(scope claim.Scope) (uint64, error) {
	var results [1]CountResult
	r.countStage([]claim.Scope{scope}, results[:], 0)
	return results[0].Count, results[0].Err
}

// checkCovered returns an error unless the segments can answer for the whole range of scope.
func (r *Reader) checkCovered(scope *claim.Scope) error {
	if err := CheckScope(scope); err != nil {
		return err
	}
	if err := r.suspension.checkHeight(scope.ThroughHeight); err != nil {
		return err
	}
	missing := HeightRange{From: scope.FromHeight, Through: scope.ThroughHeight}
	for i := range r.spans {
		span := &r.spans[i]
		if span.Through < missing.From {
			continue
		}
		if err := span.checkScope(scope); err != nil {
			return err
		}
		if span.From > missing.From {
			missing.Through = min(missing.Through, span.From-1)
			break
		}
		if span.Through >= missing.Through {
			return nil
		}
		missing.From = span.Through + 1
	}
	if r.openErr != nil {
		return apierror.From(fmt.Errorf("%w: %w", newGapError(missing), r.openErr))
	}
	return newGapError(missing)
}

// ListHeights implements Index.
func (r *Reader) ListHeights(_ context.Context, scope claim.Scope, limit Limit) ([]HeightCount, error) {
	if limit.EventCount == 0 || limit.EventCount > MaxListedEvents {
		return nil, apierror.New(apierror.LimitExceeded, "the event limit %d is outside 1 to %d",
			limit.EventCount, MaxListedEvents)
	}
	heights, err := r.collectHeights(scope, limit)
	if err != nil {
		if err = r.refreshSegments(); err == nil {
			heights, err = r.collectHeights(scope, limit)
		}
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(heights)
	blocks := slices.Grow([]HeightCount(nil), len(heights))
	for i, height := range heights {
		if i == 0 || height != heights[i-1] {
			blocks = append(blocks, HeightCount{Height: height})
		}
		blocks[len(blocks)-1].Count++
	}
	return blocks, nil
}

// GetMappedCheckpoint returns the checkpoint that a count would name now, or nil. The caller must not modify it.
func (r *Reader) GetMappedCheckpoint() *ledger.Checkpoint {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.mappedCheckpoint
}

// collectHeights returns the height of each event that scope and limit select, in no particular order.
func (r *Reader) collectHeights(scope claim.Scope, limit Limit) (heights []uint64, err error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	count, err := r.countScope(scope)
	if err == nil && count > uint64(limit.EventCount) {
		scope, err = r.narrowScope(scope, limit)
	}
	if err != nil || count == 0 {
		return nil, err
	}
	finder := search.TakeSearcher(0)
	defer finder.Release()
	heights = make([]uint64, 0, min(count, uint64(limit.EventCount)))
	for _, target := range r.segments {
		if err == nil {
			heights, err = finder.AppendHeights(heights, target, &scope, int(limit.EventCount)+ledger.MaxBlockEvents)
		}
	}
	return heights, err
}

// narrowScope bisects the length of the range of scope down to the part that limit selects. scope has more events than limit.
func (r *Reader) narrowScope(scope claim.Scope, limit Limit) (claim.Scope, error) {
	for tooShort, sufficient := uint64(0), scope.ThroughHeight-scope.FromHeight+1; sufficient-tooShort > 1; {
		length, candidate := (tooShort+sufficient)/2, scope
		if limit.Latest {
			candidate.FromHeight = scope.ThroughHeight + 1 - length
		} else {
			candidate.ThroughHeight = scope.FromHeight + length - 1
		}
		count, err := r.countScope(candidate)
		if err != nil {
			return scope, err
		}
		if count >= uint64(limit.EventCount) {
			sufficient, scope = length, candidate
		} else {
			tooShort = length
		}
	}
	return scope, nil
}
