package index

import (
	"sync"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// A stage is long enough to hide the latency of memory, and short enough for its lines to stay in the cache.
const (
	maxStageScopes = 64
	maxStageTerms  = 2048
)

// searcher runs a few queries together on one segment at a time. It belongs to one goroutine.
//
// A query is a chain of dependent loads, most of which miss the cache: slot, record header, key filter, skip table,
// group, rank sample, buckets. So the searcher takes all its queries through one step before it starts the next, and
// the misses of a step overlap.
type searcher struct {
	// The batches come first, which aligns their arrays for vector loads.
	candidates candidateBatch
	_          [56]byte
	ranks      rankBatch
	segmentReader
	prefetches prefetchQueue
	lookups    []recordLookup
	lists      []selectedList
	// limits has the half-open range of height offsets of query i at 2i and 2i+1. rankSums has the number of the
	// query's events below each limit.
	limits, rankSums [2 * maxStageScopes]uint64
}

// selectedList is the position and the count of a list that a query selects.
type selectedList struct {
	start, count uint64
	queryIndex   int
}

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

func (s *segment) overlapsScope(scope *claim.Scope) bool {
	return scope.FromHeight <= s.Summary.Through && scope.ThroughHeight >= s.Summary.From
}

// checkScope returns an error if scope belongs to another source or shard.
func (s *segment) checkScope(scope *claim.Scope) error {
	shard := s.Summary.Shard
	if !shard.contains(scope.Subject) {
		return apierror.New(apierror.FailedPrecondition, "the scope belongs to shard %s, but this index is shard %s",
			Shard{selectShard(scope.Subject, shard.Count), shard.Count}, shard)
	}
	return s.checkIdentity(scope.SourceID, shard)
}

// addCounts adds the events in target of each scope to its result, unless that has an error. If the segment is
// corrupt, every scope that overlaps it fails. There are at most maxStageScopes scopes.
func (s *searcher) addCounts(target *segment, scopes []claim.Scope, results []CountResult) {
	s.begin(target)
	clear(s.rankSums[:2*len(scopes)])
	for i := range scopes {
		if results[i].Err == nil && target.overlapsScope(&scopes[i]) {
			s.addQuery(i, &scopes[i])
		}
	}
	s.runLookups()
	s.sumRanks()
	for i := range scopes {
		if s.err == nil {
			results[i].Count += s.rankSums[2*i+1] - s.rankSums[2*i]
		} else if results[i].Err == nil && target.overlapsScope(&scopes[i]) {
			results[i] = CountResult{Err: s.err}
		}
	}
}

// appendHeights appends the height of each event of scope in target, list by list, but stops at maxLength.
func (s *searcher) appendHeights(heights []uint64, target *segment, scope *claim.Scope, maxLength int) ([]uint64, error) {
	s.begin(target)
	s.addQuery(0, scope)
	s.runLookups()
	for _, list := range s.lists {
		cursor := listCursor{postingList: layOutList(list.start, list.count, s.heightCount)}
		endIndex := s.countBelow(&cursor.postingList, s.limits[1])
		for cursor.seek(&s.segmentReader, s.limits[0]); cursor.index < endIndex && len(heights) < maxLength; {
			heights = append(heights, target.Summary.From+cursor.readValue(&s.segmentReader))
		}
	}
	return heights, s.err
}

func (s *searcher) begin(target *segment) {
	s.segmentReader, s.lookups, s.lists = segmentReader{segment: target}, s.lookups[:0], s.lists[:0]
}

// addQuery starts the query of a scope that overlaps the segment.
func (s *searcher) addQuery(queryIndex int, scope *claim.Scope) {
	first, last := s.Summary.From, s.Summary.Through
	s.limits[2*queryIndex], s.limits[2*queryIndex+1] = max(scope.FromHeight, first)-first, min(scope.ThroughHeight, last)-first+1
	plan := s.getPlan(scope.Filter)
	for _, list := range plan.lists {
		s.lists = append(s.lists, selectedList{list.start, list.count, queryIndex})
	}
	if len(plan.keyIDs) > 0 {
		s.addLookup(queryIndex, scope.Subject, plan)
	}
}

// computeStageLength returns the number of scopes that a searcher takes through each step together.
func computeStageLength(scopes []claim.Scope) (length int) {
	for termCount := 0; length < min(len(scopes), maxStageScopes) && termCount < maxStageTerms; length++ {
		if filter := scopes[length].Filter; filter != nil {
			termCount += len(filter.Terms())
		}
	}
	return length
}
