package index

import (
	"math/bits"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
)

// countEvents returns the number of events of scope in the segment, whose range must overlap that of scope.
func (s *segment) countEvents(scope *claim.Scope) (count uint64, err error) {
	reader := segmentReader{segment: s}
	from, end := s.clipRange(scope)
	reader.visitLists(scope, func(list postingList) {
		count += reader.countBelow(&list, end) - reader.countBelow(&list, from)
	})
	return count, reader.err
}

// appendHeights appends the height of each event of scope in the segment, list by list, but stops at maxLength.
func (s *segment) appendHeights(heights []uint64, scope *claim.Scope, maxLength int) ([]uint64, error) {
	reader := segmentReader{segment: s}
	from, end := s.clipRange(scope)
	reader.visitLists(scope, func(list postingList) {
		cursor, endIndex := listCursor{postingList: list}, reader.countBelow(&list, end)
		for cursor.seek(&reader, from); cursor.index < endIndex && len(heights) < maxLength; {
			heights = append(heights, s.Summary.From+cursor.readValue(&reader))
		}
	})
	return heights, reader.err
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

// visitLists calls visit for each list that the subject and filter of scope select.
func (r *segmentReader) visitLists(scope *claim.Scope, visit func(postingList)) {
	plan := r.getPlan(scope.Filter)
	for _, list := range plan.lists {
		visit(list)
	}
	if len(plan.keys) > 0 {
		r.visitRecord(scope.Subject, plan.keys, visit)
	}
}

// visitRecord calls visit for each of keys that has a list in the record of owner.
func (r *segmentReader) visitRecord(owner *common.Address, keys []keyProbe, visit func(postingList)) {
	target := newHashedAddress(owner)
	table := r.readPartition(target.hash)
	found := r.readSlot(table, r.searchSlots(table, target))
	if found.isEmpty() || *found.address() != *owner {
		return
	}
	var cursor recordCursor
	cursor.open(r, table.locateRecord(found))
	for ; len(keys) > 0; keys = keys[min(len(keys), 64):] {
		for candidates := cursor.probeKeys(keys[:min(len(keys), 64)]); candidates != 0; candidates &= candidates - 1 {
			if cursor.seek(r, keys[bits.TrailingZeros64(candidates)].id) {
				visit(cursor.readList(r))
			}
		}
	}
}
