// Package search counts and lists the events of scopes in index segments.
package search

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// A stage is long enough to hide the latency of memory, and short enough for its lines to stay in the cache.
const (
	maxStageScopes = 64 // probeOwners returns a bit for each.
	maxStageTerms  = 2048
)

// CountResult is the number of events in a scope, or the reason why it is unknown.
type CountResult struct {
	Count uint64
	// AttestorEpoch is that of the index at the time of the count.
	AttestorEpoch uint64
	// Checkpoint is the one to which the counted blocks through its height lead, or nil if the index has none. It is read-only.
	Checkpoint *ledger.Checkpoint
	Err        error
}

// Target is a segment with the caches of its queries. It is safe for concurrent use.
type Target struct {
	*segment.Segment
	isLarge        bool
	planCache      *cache.Cache[common.Hash, *queryPlan]
	getOwnerFilter func() ownerFilter
	preload        preloadProgress
	// GetDigest is ComputeDigest, computed once.
	GetDigest func() (common.Hash, error)
}

// NewTarget returns a target with empty caches.
func NewTarget(opened *segment.Segment) *Target {
	target := &Target{Segment: opened, isLarge: opened.Summary.PostingCount > maxSmallPostings, planCache: cache.New[common.Hash, *queryPlan](planCacheBytes)}
	target.getOwnerFilter = sync.OnceValue(target.buildOwnerFilter)
	target.GetDigest = sync.OnceValues(opened.ComputeDigest)
	return target
}

// Searcher runs a stage of queries together, on one segment at a time. It belongs to one goroutine.
//
// A query is a chain of dependent loads, most of which miss the cache: slot, record header, key filter, skip table,
// group, rank sample, buckets, low bits, tags. So the searcher takes all its queries through one step before it starts
// the next, and the misses of a step overlap.
type Searcher struct {
	segment.Reader
	candidates candidateBatch
	ranks      rankBatch
	prefetches prefetchQueue
	queries    [maxStageScopes]query
	// filters has the distinct filters of the queries, and plans their plans in the segment, or nil until one is needed.
	filters    []*claim.Filter
	plans      []*queryPlan
	lookups    []recordLookup
	selections []selection
	// limits has the half-open range of height offsets of query i at 2i and 2i+1.
	limits [2 * maxStageScopes]uint64
	// searchedQueries has a bit for each query whose owner was looked up in the segment, and ownerlessQueries for each without a subject.
	searchedQueries, ownerlessQueries uint64
	// counts has each query's events in the segment.
	counts [maxStageScopes]uint64
}

// query is the part of the search for a scope that is the same in every segment.
type query struct {
	owner       common.Address
	ownerHash   uint64
	filterIndex int
}

var searcherPool = sync.Pool{New: func() any { return new(Searcher) }}

// TakeSearcher returns a pooled searcher with the MaxVerificationAge of segment.Reader. The caller must call Release.
func TakeSearcher(maxVerificationAge time.Duration) *Searcher {
	taken := searcherPool.Get().(*Searcher)
	taken.MaxVerificationAge = maxVerificationAge
	return taken
}

// Release ends the use of s.
func (s *Searcher) Release() { searcherPool.Put(s) }

// ComputeStageLength returns the length of the longest prefix of scopes that is one stage.
func ComputeStageLength(scopes []claim.Scope) (length int) {
	for termCount := 0; length < min(len(scopes), maxStageScopes) && termCount < maxStageTerms; length++ {
		if filter := scopes[length].Filter; filter != nil {
			termCount += len(filter.Terms())
		}
	}
	return length
}

// AddCounts adds the events in segments of each scope of one stage to its result, unless that has an error. If a
// segment is corrupt, every scope that overlaps it fails.
func (s *Searcher) AddCounts(scopes []claim.Scope, results []CountResult, segments ...*Target) {
	s.prepareQueries(scopes)
	for _, target := range segments {
		err := s.readSegment(target.Segment, func() {
			s.selectPostings(target, scopes, results)
			s.findBounds()
			s.prefetchTags()
			for i := range s.selections {
				s.counts[s.selections[i].queryIndex] += s.countSelection(&s.selections[i])
			}
		})
		if err == nil {
			for i := range scopes {
				results[i].Count += s.counts[i]
			}
			s.advanceOwnerScans(target)
			continue
		}
		for i := range scopes {
			if results[i].Err == nil && target.overlapsScope(&scopes[i]) {
				results[i] = CountResult{Err: err}
			}
		}
	}
}

// AppendHeights appends the height of each event of scope in target, group by group, but stops at maxLength.
func (s *Searcher) AppendHeights(heights []uint64, target *Target, scope *claim.Scope, maxLength int) ([]uint64, error) {
	scopes := []claim.Scope{*scope}
	s.prepareQueries(scopes)
	err := s.readSegment(target.Segment, func() {
		s.selectPostings(target, scopes, make([]CountResult, 1))
		s.findBounds()
		for _, selected := range s.selections {
			heights = s.appendSelectedHeights(heights, selected, maxLength)
		}
	})
	return heights, err
}

// readSegment calls search, and verifies the pages of target that it has read.
func (s *Searcher) readSegment(target *segment.Segment, search func()) error {
	err := segment.CatchPageFaults(func() error { search(); return s.VerifyReadPages() }, target)
	if err != nil { // A page fault interrupts a search, which leaves unfinished work in its batches.
		s.candidates.length, s.prefetches = 0, nil
	}
	return err
}

func (s *Searcher) prepareQueries(scopes []claim.Scope) {
	s.filters, s.ownerlessQueries = s.filters[:0], 0
	for i := range scopes {
		scope, prepared := &scopes[i], &s.queries[i]
		if scope.Subject != nil {
			prepared.owner, prepared.ownerHash = *scope.Subject, segment.HashAddress(scope.Subject)
		} else {
			s.ownerlessQueries |= 1 << i
		}
		if prepared.filterIndex = slices.Index(s.filters, scope.GetIndexFilter()); prepared.filterIndex < 0 {
			prepared.filterIndex, s.filters = len(s.filters), append(s.filters, scope.GetIndexFilter())
		}
	}
}

func (s *Searcher) beginSegment(target *segment.Segment) {
	s.Reset(target)
	s.plans, s.lookups, s.selections = s.plans[:0], s.lookups[:0], s.selections[:0]
}

// selectPostings sets s.selections and s.limits for the prepared scopes that overlap target and whose results have no error.
// It sets s.counts to 0.
func (s *Searcher) selectPostings(target *Target, scopes []claim.Scope, results []CountResult) {
	s.beginSegment(target.Segment)
	s.plans, s.searchedQueries = append(s.plans, make([]*queryPlan, len(s.filters))...), 0
	clear(s.counts[:len(scopes)])
	first, last := target.Summary.From, target.Summary.Through
	candidates := target.getOwnerFilter().probeOwners(s.queries[:len(scopes)])
	var ownedQueries uint64
	for remaining := (candidates | s.ownerlessQueries) & (1<<len(scopes) - 1); remaining != 0; remaining &= remaining - 1 {
		i := bits.TrailingZeros64(remaining)
		scope, filterIndex := &scopes[i], s.queries[i].filterIndex
		if results[i].Err != nil || !target.overlapsScope(scope) {
			continue
		}
		if s.plans[filterIndex] == nil {
			if s.plans[filterIndex], s.Err = target.getPlan(scope.GetIndexFilter()); s.Err != nil {
				return
			}
		}
		s.limits[2*i], s.limits[2*i+1] = max(scope.FromHeight, first)-first, min(scope.ThroughHeight, last)-first+1
		plan := s.plans[filterIndex]
		for _, selected := range plan.selections {
			s.selections = append(s.selections, selected)
			s.selections[len(s.selections)-1].queryIndex = uint32(i)
		}
		if len(plan.ranges) > 0 {
			// No branch depends on the filter's word, so the cache misses of the stage overlap.
			ownedQueries |= plan.owners.probeOwner(s.queries[i].ownerHash) << i
		}
	}
	for s.searchedQueries = ownedQueries; ownedQueries != 0; ownedQueries &= ownedQueries - 1 {
		s.addLookup(bits.TrailingZeros64(ownedQueries))
	}
	s.runLookups()
}

// selectInRecord returns the selections of plan in the record of owner. The result is valid until the next search.
func (s *Searcher) selectInRecord(target *segment.Segment, owner common.Address, plan *queryPlan) []selection {
	s.beginSegment(target)
	s.queries[0], s.plans = query{owner, segment.HashAddress(&owner), 0}, append(s.plans, plan)
	s.addLookup(0)
	s.runLookups()
	return s.selections
}

func (t *Target) overlapsScope(scope *claim.Scope) bool {
	return scope.FromHeight <= t.Summary.Through && scope.ThroughHeight >= t.Summary.From
}
