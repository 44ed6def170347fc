package search

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
)

// maxSharedCounts bounds the counts that a process keeps for a segment. Half of them last 2.6 s at 50,000 claims a second.
const maxSharedCounts = 1 << 18

// countKey determines the events of a scope with a subject in one segment.
type countKey struct {
	filterHash common.Hash
	limits     [2]uint64
	owner      common.Address
}

func (s *Searcher) getCountKey(queryIndex int) countKey {
	prepared := &s.queries[queryIndex]
	return countKey{s.filters[prepared.filterIndex].Hash(), [2]uint64(s.limits[2*queryIndex:]), prepared.owner}
}

// loadSharedCount reports whether it has set the query's count. A small segment is searched as fast as a cache.
func (s *Searcher) loadSharedCount(target *Target, queryIndex int) (isShared bool) {
	if s.sharesCounts && target.isLarge {
		s.counts[queryIndex], isShared = target.sharedCounts.Get(s.getCountKey(queryIndex))
	}
	return isShared
}

// storeSharedCounts must follow the verification of the pages that the counts were read from.
func (s *Searcher) storeSharedCounts(target *Target) {
	for remaining := s.searchedQueries; remaining != 0 && s.sharesCounts && target.isLarge; remaining &= remaining - 1 {
		queryIndex := bits.TrailingZeros64(remaining)
		target.sharedCounts.Add(s.getCountKey(queryIndex), s.counts[queryIndex], 1)
	}
}
