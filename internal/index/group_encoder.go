package index

// maxSparseListCount is the most postings that a list of a sparse group has. The wide tags of a longer list would take
// more bits than a group of its own.
const maxSparseListCount = 8

// formGroup returns the group, without a position, of a non-empty prefix of lists, and the length of that prefix. It
// prefers the widest dense group.
func formGroup(lists []listSummary) (group postingGroup, length int) {
	if group, length = formDenseGroup(lists); length > 0 {
		return group, length
	}
	group = postingGroup{count: lists[0].count, firstKeyID: lists[0].keyID}
	for length = 1; length < len(lists) && lists[0].count <= maxSparseListCount; length++ {
		count, tagWidth := lists[length].count, countBits(lists[length].keyID-group.firstKeyID)
		if count > maxSparseListCount || group.count+count > maxSparseCount || tagWidth > maxSparseTagWidth {
			break
		}
		group.count, group.tagWidth = group.count+count, tagWidth
	}
	return group, length
}

// formDenseGroup returns the length 0 if no prefix of lists is a dense group.
func formDenseGroup(lists []listSummary) (group postingGroup, length int) {
	if lists[0].keyID >= frequentKeyCount {
		return group, 0
	}
	candidate := postingGroup{firstKeyID: lists[0].keyID}
	var candidateLength int
	var largestCount uint64
	for candidate.tagWidth = minDenseTagWidth; candidate.tagWidth <= maxDenseTagWidth; candidate.tagWidth++ {
		for ; candidateLength < len(lists) && lists[candidateLength].keyID-candidate.firstKeyID < 1<<candidate.tagWidth; candidateLength++ {
			candidate.count += lists[candidateLength].count
			largestCount = max(largestCount, lists[candidateLength].count)
		}
		if candidate.isDense() && largestCount <= candidate.computeMaxListCount() {
			group, length = candidate, candidateLength
		}
	}
	return group, length
}

// computeGroupSize returns the size in bits of a group with its header, at any position.
func computeGroupSize(group postingGroup, heightCount uint64) uint64 {
	size := widthPairSize + countBits(group.count-1) + group.count*group.tagWidth + computeListSize(group.count, heightCount)
	if group.isDense() {
		const maxPadding = 7
		rows := group.layOutRows()
		size += rows.rowCount*rows.getRowSize() + maxPadding
	}
	return size
}

// groupEncoder writes one group into its section of a bitBuffer.
type groupEncoder struct {
	postingGroup
	// offset is that of the header from the record's first group.
	offset  uint64
	heights listEncoder
}

func (e *groupEncoder) writeHeader(buffer bitBuffer, position, heightCount uint64) {
	countWidth := countBits(e.count - 1)
	buffer.put(position, packWidths(e.tagWidth, countWidth)|(e.count-1)<<widthPairSize)
	e.start = position + widthPairSize + countWidth
	e.heights.postingList = layOutList(e.locateHeights(), e.count, heightCount)
}

// appendPostings writes height offsets from base with their tags. All calls together pass e.count postings, in order.
func (e *groupEncoder) appendPostings(buffer bitBuffer, postings []keyedValue, base uint64) {
	tagsStart := e.locateTags()
	for _, current := range postings {
		if e.tagWidth > 0 {
			buffer.put(tagsStart+e.heights.index*e.tagWidth, current.value())
		}
		e.heights.appendValue(buffer, base+current.key())
	}
	if len(postings) > 0 && e.heights.index == e.count && e.isDense() {
		e.writeRows(buffer)
	}
}

// writeRows counts the tags in buffer, from the last one.
func (e *groupEncoder) writeRows(buffer bitBuffer) {
	var counts [1 << maxDenseTagWidth]uint64
	rows, tagsStart := e.layOutRows(), e.locateTags()
	for rowIndex := rows.rowCount; rowIndex > 0; rowIndex-- {
		for index, end := rows.getFirstPosting(rowIndex-1), rows.getFirstPosting(rowIndex); index < end; index++ {
			counts[buffer.get(tagsStart+index*e.tagWidth, e.tagWidth)]++
		}
		for tag, count := range counts[:1<<e.tagWidth] {
			buffer.put(rows.locateRow(rowIndex-1)+uint64(tag)*rows.fieldWidth, count)
		}
	}
}
