package index

import "sync/atomic"

// inputFormat reads the keys and the records of the inputs of a merge.
type inputFormat interface {
	readKey(reader *segmentReader, keyIndex uint64) tableKey
	// listMovedRecords returns the records of an output partition that no slot of the inputs refers to.
	listMovedRecords(partitionIndex uint64) []owned[inputRecord]
	// appendGroups appends the groups of the record at a byte offset.
	appendGroups(groups []inputGroup, input *mergeInput, offset uint64) []inputGroup
}

// inputRecord locates a record in an input of a merge.
type inputRecord struct {
	inputIndex int
	offset     uint64
}

// postingTally fails a pass over segments that reads more postings than their footers state. Malformed slots could
// otherwise refer to one record any number of times. Each goroutine has its own tally, with a shared total.
type postingTally struct {
	total          *atomic.Uint64
	pending, limit uint64
}

func (t *postingTally) add(reader *segmentReader, count uint64) {
	if t.pending += count; t.total.Load()+t.pending > t.limit {
		reader.fail("the records have more postings than the footer")
	}
}

// flush must be called after each partition.
func (t *postingTally) flush() {
	t.total.Add(t.pending)
	t.pending = 0
}

// currentFormat is the inputFormat of segments with formatVersion.
type currentFormat struct{}

func (currentFormat) readKey(reader *segmentReader, keyIndex uint64) tableKey {
	entry := reader.readKeyEntry(keyIndex)
	return tableKey{entry.key(), entry.postingCount(), entry.keyID()}
}

func (currentFormat) listMovedRecords(uint64) []owned[inputRecord] { return nil }

func (currentFormat) appendGroups(groups []inputGroup, input *mergeInput, offset uint64) []inputGroup {
	var layout record
	layout.open(&input.segmentReader, offset)
	for groupIndex := uint64(0); groupIndex < layout.groupCount && input.err == nil; groupIndex++ {
		firstKeyID, position := layout.locateGroup(&input.segmentReader, groupIndex)
		groups = append(groups, inputGroup{input: input})
		groups[len(groups)-1].open(&input.segmentReader, firstKeyID, position)
	}
	return groups
}

// appendRecords appends the records that belong to a partition of an output with partitionBits. They are all in one
// partition of the input, because an input never has more partitions than the output.
func (r *segmentReader) appendRecords(records []owned[inputRecord], inputIndex int, partitionIndex, partitionBits uint64) []owned[inputRecord] {
	firstHash := partitionIndex << (64 - partitionBits)
	table := r.readPartition(selectPartition(firstHash, r.partitionBits))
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
