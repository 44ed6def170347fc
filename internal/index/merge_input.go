package index

// inputFormat reads the keys and the lists of the inputs of a merge.
type inputFormat interface {
	readKey(reader *segmentReader, keyIndex uint64) tableKey
	// listMovedRecords returns the records of an output partition that no slot of the inputs refers to.
	listMovedRecords(partitionIndex uint64) []owned[inputRecord]
	// visitLists visits the lists of the record at a byte offset. Each has passed checkList.
	visitLists(reader *segmentReader, offset uint64, visit listVisitor)
}

type listVisitor func(keyID uint64, list inputList)

// inputRecord locates a record in an input of a merge.
type inputRecord struct {
	inputIndex int
	offset     uint64
}

// inputList locates a list in an input of a merge. It is packed, because a busy record has millions.
type inputList struct {
	start, groupPostingCount, postingCount uint64
	inputIndex                             uint32
	groupLength, tag                       uint8
}

// currentFormat is the inputFormat of segments with formatVersion.
type currentFormat struct{}

func (currentFormat) readKey(reader *segmentReader, keyIndex uint64) tableKey {
	entry := reader.readKeyEntry(keyIndex)
	return tableKey{entry.key(), entry.postingCount(), entry.keyID()}
}

func (currentFormat) listMovedRecords(uint64) []owned[inputRecord] { return nil }

func (currentFormat) visitLists(reader *segmentReader, offset uint64, visit listVisitor) {
	var layout record
	var group groupHeader
	layout.open(reader, offset)
	for groupIndex := uint64(0); groupIndex < layout.groupCount && reader.err == nil; groupIndex++ {
		keyID, position := layout.locateGroup(reader.segment, groupIndex)
		group.open(reader, position)
		for tag := range group.length {
			count := reader.countTags(&group.listGroup, 1<<tag, 0, group.count)
			if !reader.checkList(keyID, count) {
				return
			}
			visit(keyID, inputList{start: group.start, groupPostingCount: group.count, postingCount: count, groupLength: uint8(group.length), tag: uint8(tag)})
			keyID += group.readKeyGap(reader.data, tag) + 1
		}
	}
}

// checkList fails unless a list's key id and count are in range, and reports whether the reader has no error.
func (r *segmentReader) checkList(keyID, count uint64) bool {
	if keyID >= r.KeyCount || count == 0 || count > r.Summary.PostingCount {
		r.fail("a list's key id or count is out of range")
	}
	return r.err == nil
}

// appendRecords appends the records that belong to a partition of an output with partitionBits. They are all in one
// partition of the input, because an input never has more partitions than the output.
func (r *segmentReader) appendRecords(records []owned[inputRecord], inputIndex int, partitionIndex, partitionBits uint64) []owned[inputRecord] {
	firstHash := partitionIndex << (64 - partitionBits)
	partitions := r.readPartitionTable()
	if r.err != nil {
		return records
	}
	table := partitions.getEntry(selectPartition(firstHash, r.partitionBits))
	slotIndex := selectHomeSlot(firstHash, r.partitionBits, table.homeSlotCount)
	for ; slotIndex < table.slotCount && r.err == nil; slotIndex++ {
		current := r.readSlot(table, slotIndex)
		if current.isEmpty() {
			continue
		}
		owner := newHashedAddress(current.address())
		if selectPartition(owner.hash, partitionBits) > partitionIndex {
			break
		}
		if owner.hash >= firstHash {
			records = append(records, owned[inputRecord]{owner, inputRecord{inputIndex, table.locateRecord(current)}})
		}
	}
	return records
}
