package index

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// A stage is long enough to hide the latency of memory, and short enough for its lines to stay in the cache.
const (
	maxStageScopes = 64 // probeOwners returns a bit for each.
	maxStageTerms  = 2048
)

// searcher runs a stage of queries together, on one segment at a time. It belongs to one goroutine.
//
// A query is a chain of dependent loads, most of which miss the cache: slot, record header, key filter, skip table,
// group, rank sample, buckets, low bits, tags. So the searcher takes all its queries through one step before it starts
// the next, and the misses of a step overlap.
type searcher struct {
	// ranks comes first, which aligns its arrays for vector loads.
	ranks rankBatch

	segmentReader
	prefetches prefetchQueue
	queries    [maxStageScopes]query
	// filters has the distinct filters of the queries, and plans their plans in the segment, or nil until one is needed.
	filters         []*claim.Filter
	plans           []*queryPlan
	lookups         []recordLookup
	candidates      []candidate
	candidateGroups []candidateGroup
	selections      []selection
	// limits has the half-open range of height offsets of query i at 2i and 2i+1.
	limits [2 * maxStageScopes]uint64
	// bounds has the half-open range of the indexes of the postings within those limits, for selection i at 2i and 2i+1.
	bounds []uint64
}

// query is the part of the search for a scope that is the same in every segment.
type query struct {
	owner       common.Address
	ownerHash   uint64
	filterIndex int
}

// selection is the lists of one group that a query selects.
type selection struct {
	listGroup
	tags       tagSet
	queryIndex int32
}

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

// computeStageLength returns the length of the longest prefix of scopes that is one stage.
func computeStageLength(scopes []claim.Scope) (length int) {
	for termCount := 0; length < min(len(scopes), maxStageScopes) && termCount < maxStageTerms; length++ {
		if filter := scopes[length].Filter; filter != nil {
			termCount += len(filter.Terms())
		}
	}
	return length
}

// addCounts adds the events in segments of each scope of one stage to its result, unless that has an error. If a
// segment is corrupt, every scope that overlaps it fails.
func (s *searcher) addCounts(scopes []claim.Scope, results []CountResult, segments ...*segment) {
	s.prepareQueries(scopes)
	for _, target := range segments {
		s.selectLists(target, scopes, results)
		s.findBounds()
		s.prefetchTags()
		for i := range s.selections {
			results[s.selections[i].queryIndex].Count += s.countSelection(i)
		}
		for i := 0; i < len(scopes) && s.err != nil; i++ {
			if results[i].Err == nil && target.overlapsScope(&scopes[i]) {
				results[i] = CountResult{Err: s.err}
			}
		}
	}
}

// prefetchTags prefetches what countSelection reads.
func (s *searcher) prefetchTags() {
	for i := range s.selections {
		selected, first, end := &s.selections[i], s.bounds[2*i], s.bounds[2*i+1]
		if first >= end || selected.count <= chunkLength || selected.tags == selected.getAllTags() {
			continue
		}
		if first/rowInterval == (end-1)/rowInterval {
			s.prefetches.addRange(selected.locateChunk(first/chunkLength), (end-first+chunkLength)*tagWidth)
			continue
		}
		for _, index := range [2]uint64{first, end} {
			if index < selected.count {
				start := selected.locateChunk(index / chunkLength)
				s.prefetches.addRange(start, selected.locateChunk((index/rowInterval+1)*(rowInterval/chunkLength))-start)
			}
		}
	}
	s.prefetches.flush(s.segment, 1)
}

func (s *searcher) countSelection(selectionIndex int) uint64 {
	selected := &s.selections[selectionIndex]
	return s.countTags(&selected.listGroup, selected.tags, s.bounds[2*selectionIndex], s.bounds[2*selectionIndex+1])
}

// appendHeights appends the height of each event of scope in target, group by group, but stops at maxLength.
func (s *searcher) appendHeights(heights []uint64, target *segment, scope *claim.Scope, maxLength int) ([]uint64, error) {
	scopes := []claim.Scope{*scope}
	s.prepareQueries(scopes)
	s.selectLists(target, scopes, make([]CountResult, 1))
	s.findBounds()
	var cursor groupCursor
	for i, selected := range s.selections {
		length := len(heights)
		if count := int(min(s.countSelection(i), uint64(maxLength-length))); count > 0 && s.err == nil {
			heights = slices.Grow(heights, count)[:length+count]
			cursor.seek(&s.segmentReader, selected.listGroup, selected.tags, s.limits[0])
			cursor.readHeights(&s.segmentReader, heights[length:], target.Summary.From)
		}
	}
	return heights, s.err
}

func (s *searcher) prepareQueries(scopes []claim.Scope) {
	s.filters = s.filters[:0]
	for i := range scopes {
		scope, prepared := &scopes[i], &s.queries[i]
		if scope.Subject != nil {
			prepared.owner, prepared.ownerHash = *scope.Subject, hashAddress(scope.Subject)
		}
		if prepared.filterIndex = slices.Index(s.filters, scope.Filter); prepared.filterIndex < 0 {
			prepared.filterIndex, s.filters = len(s.filters), append(s.filters, scope.Filter)
		}
	}
}

func (s *searcher) begin(target *segment) {
	s.segmentReader, s.plans, s.lookups, s.selections = segmentReader{segment: target}, s.plans[:0], s.lookups[:0], s.selections[:0]
}

// selectLists sets s.selections and s.limits for the prepared scopes that overlap target and whose results have no error.
func (s *searcher) selectLists(target *segment, scopes []claim.Scope, results []CountResult) {
	s.begin(target)
	s.plans = append(s.plans, make([]*queryPlan, len(s.filters))...)
	first, last := target.Summary.From, target.Summary.Through
	passedOwners := target.getOwnerFilter().probeOwners(s.queries[:len(scopes)])
	for i := range scopes {
		scope, filterIndex := &scopes[i], s.queries[i].filterIndex
		if results[i].Err != nil || !target.overlapsScope(scope) {
			continue
		}
		if s.plans[filterIndex] == nil {
			s.plans[filterIndex] = s.getPlan(scope.Filter)
		}
		s.limits[2*i], s.limits[2*i+1] = max(scope.FromHeight, first)-first, min(scope.ThroughHeight, last)-first+1
		plan := s.plans[filterIndex]
		for j := range plan.selections {
			s.addSelection(&plan.selections[j].listGroup, plan.selections[j].tags, i)
		}
		if len(plan.keyIDs) > 0 && passedOwners>>i&1 != 0 {
			s.addLookup(i)
		}
	}
	s.runLookups()
}

// selectInRecord returns the lists of plan in the record of owner. The result is valid until the next search.
func (s *searcher) selectInRecord(target *segment, owner common.Address, plan *queryPlan) []selection {
	s.begin(target)
	s.queries[0], s.plans = query{owner, hashAddress(&owner), 0}, append(s.plans, plan)
	s.addLookup(0)
	s.runLookups()
	return s.selections
}

func (s *segment) overlapsScope(scope *claim.Scope) bool {
	return scope.FromHeight <= s.Summary.Through && scope.ThroughHeight >= s.Summary.From
}
