package encode

import "github.com/wuyan-lending/bcr/internal/index/segment"

// maxSparseListCount is the most postings that a list of a sparse group has. The wide tags of a longer list would take
// more bits than a group of its own.
const maxSparseListCount = 8

// formGroup returns the group, without a position, of a non-empty prefix of lists, and the length of that prefix. It
// prefers the widest dense group.
func formGroup(lists []listSummary) (group segment.PostingGroup, length int) {
	if group, length = formDenseGroup(lists); length > 0 {
		return group, length
	}
	group = segment.PostingGroup{Count: lists[0].count, FirstKeyID: lists[0].keyID}
	for length = 1; length < len(lists) && lists[0].count <= maxSparseListCount; length++ {
		count, tagWidth := lists[length].count, segment.CountBits(lists[length].keyID-group.FirstKeyID)
		if count > maxSparseListCount || group.Count+count > segment.MaxSparseCount || tagWidth > segment.MaxSparseTagWidth {
			break
		}
		group.Count, group.TagWidth = group.Count+count, tagWidth
	}
	return group, length
}

// formDenseGroup returns the length 0 if no prefix of lists is a dense group.
func formDenseGroup(lists []listSummary) (group segment.PostingGroup, length int) {
	if lists[0].keyID >= segment.FrequentKeyCount {
		return group, 0
	}
	candidate := segment.PostingGroup{FirstKeyID: lists[0].keyID}
	var candidateLength int
	var largestCount uint64
	for candidate.TagWidth = segment.MinDenseTagWidth; candidate.TagWidth <= segment.MaxDenseTagWidth; candidate.TagWidth++ {
		for ; candidateLength < len(lists) && lists[candidateLength].keyID-candidate.FirstKeyID < 1<<candidate.TagWidth; candidateLength++ {
			candidate.Count += lists[candidateLength].count
			largestCount = max(largestCount, lists[candidateLength].count)
		}
		if candidate.IsDense() && largestCount <= candidate.ComputeMaxListCount() {
			group, length = candidate, candidateLength
		}
	}
	return group, length
}

// computeGroupSize returns the size in bits of a group with its header, at any position.
func computeGroupSize(group segment.PostingGroup, heightCount uint64) uint64 {
	size := segment.WidthPairSize + segment.CountBits(group.Count-1) + group.Count*group.TagWidth + segment.ComputeListSize(group.Count, heightCount)
	if group.IsDense() {
		const maxPadding = 7
		rows := group.LayOutRows()
		size += rows.RowCount*rows.GetRowSize() + maxPadding
	}
	return size
}

// groupEncoder writes one group into its section of a bitBuffer.
type groupEncoder struct {
	segment.PostingGroup
	// offset is that of the header from the record's first group.
	offset  uint64
	heights listEncoder
}

func (e *groupEncoder) writeHeader(buffer bitBuffer, position, heightCount uint64) {
	countWidth := segment.CountBits(e.Count - 1)
	buffer.writeField(position, segment.PackWidths(e.TagWidth, countWidth)|(e.Count-1)<<segment.WidthPairSize)
	e.Start = position + segment.WidthPairSize + countWidth
	e.heights.PostingList = segment.LayOutList(e.LocateHeights(), e.Count, heightCount)
}

// appendPostings writes height offsets from base with their tags. All calls together pass e.count postings, in order.
func (e *groupEncoder) appendPostings(buffer bitBuffer, postings []keyedValue, base uint64) {
	tagsStart := e.LocateTags()
	for _, current := range postings {
		if e.TagWidth > 0 {
			buffer.writeField(tagsStart+e.heights.index*e.TagWidth, current.getValue())
		}
		e.heights.appendValue(buffer, base+current.getKey())
	}
	if len(postings) > 0 && e.heights.index == e.Count && e.IsDense() {
		e.writeRows(buffer)
	}
}

// writeRows counts the tags in buffer, from the last one.
func (e *groupEncoder) writeRows(buffer bitBuffer) {
	var counts [1 << segment.MaxDenseTagWidth]uint64
	rows, tagsStart := e.LayOutRows(), e.LocateTags()
	for rowIndex := rows.RowCount; rowIndex > 0; rowIndex-- {
		for index, end := rows.GetFirstPosting(rowIndex-1), rows.GetFirstPosting(rowIndex); index < end; index++ {
			counts[buffer.readField(tagsStart+index*e.TagWidth, e.TagWidth)]++
		}
		for tag, count := range counts[:1<<e.TagWidth] {
			buffer.writeField(rows.LocateRow(rowIndex-1)+uint64(tag)*rows.FieldWidth, count)
		}
	}
}
