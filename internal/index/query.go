package index

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// searcher runs queries on one segment at a time. It belongs to one goroutine.
type searcher struct {
	segmentReader
	prefetcher
	lists []postingList
}

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

// prefetchRecords loads the slot and then the record header of each subject of at most stageLength scopes.
func (s *searcher) prefetchRecords(target *segment, scopes []claim.Scope) {
	s.segmentReader = segmentReader{segment: target}
	owners := make([]hashedAddress, 0, stageLength)
	for i := range scopes {
		if scope := &scopes[i]; scope.Subject != nil && scope.FromHeight <= target.Summary.Through && scope.ThroughHeight >= target.Summary.From {
			owner := newHashedAddress(scope.Subject)
			table := s.readPartition(owner.hash)
			homeOffset := table.offset + selectHomeSlot(owner.hash, s.partitionBits, table.homeSlotCount)*slotSize
			for line := range uint64(3) {
				s.addOffset(homeOffset + line*cacheLineSize)
			}
			owners = append(owners, owner)
		}
	}
	s.loadOffsets(s.data)
	for _, owner := range owners {
		if offset, ok := s.findRecord(owner); ok {
			s.addOffset(offset)
			s.addOffset(offset + cacheLineSize)
		}
	}
	s.loadOffsets(s.data)
}

// countEvents returns the number of events of scope in target, whose range must overlap that of scope.
func (s *searcher) countEvents(target *segment, scope *claim.Scope) (count uint64, err error) {
	from, end := target.clipRange(scope)
	for lists := range slices.Chunk(s.selectLists(target, scope), stageLength) {
		if from > 0 || end < s.heightCount {
			s.prefetchRanks(lists, from, end)
		}
		for i := range lists {
			count += s.countBelow(&lists[i], end) - s.countBelow(&lists[i], from)
		}
	}
	return count, s.err
}

// prefetchRanks loads the samples, and then the buckets and low bits, that countBelow reads for two limits.
func (s *searcher) prefetchRanks(lists []postingList, from, end uint64) {
	limits := [...]uint64{from, end}
	if end == s.heightCount {
		limits[1] = from
	}
	for i := range lists {
		for _, limit := range limits {
			s.addOffset(lists[i].locateSample(lists[i].selectBucket(limit)) / 8)
		}
	}
	s.loadOffsets(s.data)
	for i := range lists {
		if list := &lists[i]; list.samplesStart < list.bucketsStart {
			for _, limit := range limits {
				// A bucket has a mean of at least half a value, and at most one unless the list has no low bits.
				bucket := list.selectBucket(limit)
				estimatedRank := s.readSample(list, bucket) + bucket%sampleInterval*3/4
				s.addOffset((list.bucketsStart + bucket + estimatedRank) / 8)
				s.addOffset((list.lowsStart + estimatedRank*list.lowWidth) / 8)
			}
		} else {
			s.addOffset((list.lowsStart + list.count*list.lowWidth) / 8)
		}
	}
	s.loadOffsets(s.data)
}

// appendHeights appends the height of each event of scope in target, list by list, but stops at maxLength.
func (s *searcher) appendHeights(heights []uint64, target *segment, scope *claim.Scope, maxLength int) ([]uint64, error) {
	from, end := target.clipRange(scope)
	for _, list := range s.selectLists(target, scope) {
		cursor, endIndex := listCursor{postingList: list}, s.countBelow(&list, end)
		for cursor.seek(&s.segmentReader, from); cursor.index < endIndex && len(heights) < maxLength; {
			heights = append(heights, target.Summary.From+cursor.readValue(&s.segmentReader))
		}
	}
	return heights, s.err
}

// clipRange returns the range of scope as a half-open range of the segment's height offsets.
func (s *segment) clipRange(scope *claim.Scope) (from, end uint64) {
	first, last := s.Summary.From, s.Summary.Through
	return max(scope.FromHeight, first) - first, min(scope.ThroughHeight, last) - first + 1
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

// selectLists starts a query on target, and returns the lists that the subject and filter of scope select. The result
// is read-only, and valid until the next query.
func (s *searcher) selectLists(target *segment, scope *claim.Scope) []postingList {
	s.segmentReader = segmentReader{segment: target}
	plan := s.getPlan(scope.Filter)
	if len(plan.keys) == 0 {
		return plan.lists
	}
	s.lists = s.appendLists(s.lists[:0], scope.Subject, plan.keys)
	return s.lists
}

// appendLists appends the list of each of keys that the record of owner has.
func (s *searcher) appendLists(lists []postingList, owner *common.Address, keys []keyProbe) []postingList {
	offset, ok := s.findRecord(newHashedAddress(owner))
	if !ok {
		return lists
	}
	var cursor recordCursor
	cursor.open(&s.segmentReader, offset)
	var group uint64
	for keys := range slices.Chunk(keys, stageLength) {
		type candidate struct{ keyID, group uint32 }
		candidates := make([]candidate, 0, stageLength)
		for passed := cursor.probeKeys(&s.segmentReader, keys); passed != 0; passed &= passed - 1 {
			keyID := keys[bits.TrailingZeros64(passed)].id
			group = cursor.findGroup(group, keyID)
			candidates = append(candidates, candidate{uint32(keyID), uint32(group)})
			s.addOffset(cursor.locateGroup(group) / 8)
		}
		s.loadOffsets(s.data)
		for _, key := range candidates {
			if cursor.seek(&s.segmentReader, uint64(key.group), uint64(key.keyID)) {
				start, count := cursor.locateList(&s.segmentReader)
				lists = append(lists, layOutList(start, count, s.heightCount))
			}
		}
	}
	return lists
}
