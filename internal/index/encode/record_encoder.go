package encode

import (
	"fmt"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// listSummary is what a record's layout needs to know about one list.
type listSummary struct {
	keyID uint64
	count uint64
}

// recordEncoder appends records to a buffer. For each record, the caller declares the postings with addCount in order of
// key id, calls layOutRecord, and passes the postings to appendPostings, one height range after another. Knowing the
// counts first lets a merge stream a record of any length without holding it decoded.
type recordEncoder struct {
	keyWidth    uint64
	heightCount uint64
	buffer      bitBuffer
	// byteCount is the size of the records in buffer.
	byteCount uint64

	declared     []listSummary
	groups       []groupEncoder
	heightSorter keySorter
}

func (e *recordEncoder) addCount(keyID, count uint64) {
	if last := len(e.declared) - 1; last >= 0 && e.declared[last].keyID == keyID {
		e.declared[last].count += count
	} else {
		e.declared = append(e.declared, listSummary{keyID, count})
	}
}

// layOutRecord writes all of a record except its postings.
func (e *recordEncoder) layOutRecord() error {
	groupsSize := e.layOutGroups()
	listCount, groupCount := uint64(len(e.declared)), uint64(len(e.groups))
	start, countWidth := e.byteCount*8, segment.CountBits(listCount)
	layout := segment.Record{GroupCount: groupCount, OffsetWidth: segment.CountBits(e.groups[groupCount-1].offset), FilterWordCount: segment.CountFilterWords(listCount)}
	layout.LocateSections(start+segment.WidthPairSize+2*countWidth, e.keyWidth)
	e.byteCount = (layout.GroupsStart + groupsSize + 7) / 8
	if e.byteCount > segment.MaxPartitionSize {
		return fmt.Errorf("a partition of %d bytes exceeds the limit of %d", e.byteCount, uint64(segment.MaxPartitionSize))
	}
	e.buffer.reserveBits(e.byteCount * 8)
	e.buffer.writeField(start, segment.PackWidths(countWidth, layout.OffsetWidth)|listCount<<segment.WidthPairSize)
	e.buffer.writeField(start+segment.WidthPairSize+countWidth, groupCount)
	for i := 0; i < len(e.declared) && layout.FilterWordCount > 0; i++ {
		hash, mask := segment.HashKey(e.declared[i].keyID)
		e.buffer.writeField(layout.FilterStart+64*segment.SelectFilterWord(hash, layout.FilterWordCount), mask)
	}
	for i := range e.groups {
		group := &e.groups[i]
		e.buffer.writeField(layout.TableStart+uint64(i)*(e.keyWidth+layout.OffsetWidth), group.FirstKeyID|group.offset<<e.keyWidth)
		group.writeHeader(e.buffer, layout.GroupsStart+group.offset, e.heightCount)
	}
	e.declared = e.declared[:0]
	return nil
}

// layOutGroups fills e.groups and returns their total size in bits.
func (e *recordEncoder) layOutGroups() (size uint64) {
	e.groups = e.groups[:0]
	for lists := e.declared; len(lists) > 0; {
		group, length := formGroup(lists)
		e.groups, lists = append(e.groups, groupEncoder{PostingGroup: group, offset: size}), lists[length:]
		size += computeGroupSize(group, e.heightCount)
	}
	return size
}

// appendPostings writes postings, which are key ids with their height offsets from base, in ascending order. Their
// heights are above those of the record's earlier calls. It overwrites postings.
func (e *recordEncoder) appendPostings(postings []keyedValue, base uint64) {
	for i := 0; len(postings) > 0; i++ {
		length := 0
		for length < len(postings) && (i+1 == len(e.groups) || postings[length].getKey() < e.groups[i+1].FirstKeyID) {
			length++
		}
		e.groups[i].appendPostings(e.buffer, e.sortByHeight(postings[:length], e.groups[i].FirstKeyID), base)
		postings = postings[length:]
	}
}

// sortByHeight converts the postings of one group to heights with their tags, in ascending order.
func (e *recordEncoder) sortByHeight(postings []keyedValue, firstKeyID uint64) []keyedValue {
	var union keyedValue
	for i, current := range postings {
		postings[i] = newKeyedValue(uint32(current.getValue()), uint32(current.getKey()-firstKeyID))
		union |= postings[i]
	}
	if union.getValue() == 0 {
		return postings
	}
	return e.heightSorter.sortByKey(postings, segment.CountBits(union.getKey()))
}
