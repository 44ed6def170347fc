package index

import (
	"slices"
	"sync"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// searcher runs a few queries together on one segment at a time. It belongs to one goroutine.
//
// A query is a chain of dependent loads, most of which miss the cache: slot, record header, key filter, skip table,
// group, rank sample, buckets. So the searcher takes all its queries through one step before it starts the next, and
// the misses of a step overlap.
type searcher struct {
	segmentReader
	prefetcher
	lookups    []recordLookup
	candidates []keyCandidate
	lists      []selectedList
}

// recordLookup is the search for keys in the record of owner.
type recordLookup struct {
	queryIndex int
	owner      hashedAddress
	keys       []keyProbe
	table      partition
	offset     uint64
	cursor     recordCursor
}

// keyCandidate is a key that the record of lookup may have, in one of groupCount groups from group.
type keyCandidate struct {
	lookup                   *recordLookup
	keyID, group, groupCount uint64
}

type selectedList struct {
	postingList
	queryIndex int
}

// offsetRange is a half-open range of a segment's height offsets.
type offsetRange struct{ from, end uint64 }

var searcherPool = sync.Pool{New: func() any { return new(searcher) }}

// clipRange returns the part of the range of scope that is in the segment. The two must overlap.
func (s *segment) clipRange(scope *claim.Scope) offsetRange {
	first, last := s.Summary.From, s.Summary.Through
	return offsetRange{max(scope.FromHeight, first) - first, min(scope.ThroughHeight, last) - first + 1}
}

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
// corrupt, every scope that overlaps it fails.
func (s *searcher) addCounts(target *segment, scopes []claim.Scope, results []CountResult) {
	s.begin(target)
	for i := range scopes {
		if results[i].Err == nil && target.overlapsScope(&scopes[i]) {
			s.addQuery(i, &scopes[i])
		}
	}
	s.runLookups()
	for lists := range slices.Chunk(s.lists, stageLength) {
		s.prefetchRanks(lists, scopes)
		for i := range lists {
			list := &lists[i]
			offsets := target.clipRange(&scopes[list.queryIndex])
			results[list.queryIndex].Count += s.countBelow(&list.postingList, offsets.end) - s.countBelow(&list.postingList, offsets.from)
		}
	}
	for i := 0; s.err != nil && i < len(scopes); i++ {
		if results[i].Err == nil && target.overlapsScope(&scopes[i]) {
			results[i] = CountResult{Err: s.err}
		}
	}
}

// appendHeights appends the height of each event of scope in target, list by list, but stops at maxLength.
func (s *searcher) appendHeights(heights []uint64, target *segment, scope *claim.Scope, maxLength int) ([]uint64, error) {
	s.begin(target)
	s.addQuery(0, scope)
	s.runLookups()
	offsets := target.clipRange(scope)
	for _, list := range s.lists {
		cursor, endIndex := listCursor{postingList: list.postingList}, s.countBelow(&list.postingList, offsets.end)
		for cursor.seek(&s.segmentReader, offsets.from); cursor.index < endIndex && len(heights) < maxLength; {
			heights = append(heights, target.Summary.From+cursor.readValue(&s.segmentReader))
		}
	}
	return heights, s.err
}

func (s *searcher) begin(target *segment) {
	s.segmentReader, s.prefetchedData = segmentReader{segment: target}, target.data
	s.lookups, s.candidates, s.lists = s.lookups[:0], s.candidates[:0], s.lists[:0]
}

func (s *searcher) addQuery(queryIndex int, scope *claim.Scope) {
	plan := s.getPlan(scope.Filter)
	for _, list := range plan.lists {
		s.lists = append(s.lists, selectedList{list.postingList, queryIndex})
	}
	if len(plan.keys) > 0 {
		s.addLookup(queryIndex, newHashedAddress(scope.Subject), plan.keys)
	}
}

func (s *searcher) addLookup(queryIndex int, owner hashedAddress, keys []keyProbe) {
	s.lookups = append(s.lookups, recordLookup{})
	lookup := &s.lookups[len(s.lookups)-1]
	lookup.queryIndex, lookup.owner, lookup.keys, lookup.table = queryIndex, owner, keys, s.readPartition(owner.hash)
	homeOffset := lookup.table.offset + selectHomeSlot(owner.hash, s.partitionBits, lookup.table.homeSlotCount)*slotSize
	for line := range uint64(prefetchedSlotLines) {
		s.prefetch(homeOffset + line*cacheLineSize)
	}
}

// runLookups appends to s.lists every list that the lookups find.
func (s *searcher) runLookups() {
	s.findRecords()
	s.findCandidates()
	s.findGroups()
	for _, candidate := range s.candidates {
		if cursor := &candidate.lookup.cursor; cursor.seek(&s.segmentReader, candidate.group, candidate.keyID) {
			start, count := cursor.locateList(&s.segmentReader)
			s.lists = append(s.lists, selectedList{layOutList(start, count, s.heightCount), candidate.lookup.queryIndex})
		}
	}
}

// findRecords opens the cursor of each lookup, or drops its keys if the owner has no record.
func (s *searcher) findRecords() {
	s.loadPrefetched()
	for i := range s.lookups {
		lookup := &s.lookups[i]
		var hasRecord bool
		if lookup.offset, hasRecord = s.findRecord(lookup.table, lookup.owner); hasRecord {
			s.prefetch(lookup.offset)
		} else {
			lookup.keys = nil
		}
	}
	s.loadPrefetched()
	for i := range s.lookups {
		if lookup := &s.lookups[i]; lookup.keys != nil {
			lookup.cursor.open(&s.segmentReader, lookup.offset)
			for j := 0; lookup.cursor.filterSize > 0 && j < len(lookup.keys); j++ {
				s.prefetch(lookup.cursor.locateFilterWord(&lookup.keys[j]) / 8)
			}
		}
	}
	s.loadPrefetched()
}

func (s *searcher) findCandidates() {
	for i := range s.lookups {
		if lookup := &s.lookups[i]; lookup.keys != nil {
			lookup.cursor.probeKeys(&s.segmentReader, lookup.keys, func(keyID uint64) {
				s.candidates = append(s.candidates, keyCandidate{lookup, keyID, 0, lookup.cursor.groupCount})
			})
		}
	}
}

// findGroups bisects the skip tables in lockstep, until each candidate has one group.
func (s *searcher) findGroups() {
	for isSearching := true; isSearching; {
		isSearching = false
		for i := range s.candidates {
			if candidate := &s.candidates[i]; candidate.groupCount > 1 {
				cursor, half := &candidate.lookup.cursor, candidate.groupCount/2
				firstKeyID := truncateBits(cursor.readTableEntry(candidate.group+half), cursor.keyWidth)
				candidate.group += half &^ maskIfLess(candidate.keyID, firstKeyID)
				candidate.groupCount -= half
				isSearching = true
			}
		}
	}
	for _, candidate := range s.candidates {
		s.prefetch(candidate.lookup.cursor.locateGroup(candidate.group) / 8)
	}
	s.loadPrefetched()
}

// prefetchRanks loads the samples, and then the buckets and low bits, that countBelow reads for the scopes' ranges.
func (s *searcher) prefetchRanks(lists []selectedList, scopes []claim.Scope) {
	type rank struct {
		list   *postingList
		bucket uint64
	}
	ranks := make([]rank, 0, 2*stageLength)
	for i := range lists {
		list, offsets := &lists[i].postingList, s.clipRange(&scopes[lists[i].queryIndex])
		for _, limit := range [...]uint64{offsets.from, offsets.end} {
			if limit > 0 && limit < s.heightCount {
				ranks = append(ranks, rank{list, list.selectBucket(limit)})
				s.prefetch(list.locateSample(list.selectBucket(limit)) / 8)
			}
		}
	}
	s.loadPrefetched()
	for _, target := range ranks {
		// A bucket has a mean of at least half a value, and at most one unless the list has no low bits.
		estimate := s.readSample(target.list, target.bucket) + target.bucket%sampleInterval*3/4
		s.prefetch((target.list.bucketsStart + target.bucket + estimate) / 8)
		s.prefetch((target.list.lowsStart + estimate*target.list.lowWidth) / 8)
	}
	s.loadPrefetched()
}
