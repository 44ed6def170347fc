package encode

import (
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// inputFormat reads the keys and the records of the inputs of a merge.
type inputFormat interface {
	readKey(reader *segment.Reader, keyIndex uint64) segment.TableKey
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

func (t *postingTally) addPostings(reader *segment.Reader, count uint64) {
	if t.pending += count; t.total.Load()+t.pending > t.limit {
		reader.Fail("the records have more postings than the footer")
	}
}

// flushPostings must be called after each partition.
func (t *postingTally) flushPostings() {
	t.total.Add(t.pending)
	t.pending = 0
}

// currentFormat is the inputFormat of segments with FormatVersion.
type currentFormat struct{}

func (currentFormat) readKey(reader *segment.Reader, keyIndex uint64) segment.TableKey {
	entry := reader.ReadKeyEntry(keyIndex)
	return segment.TableKey{ListKey: entry.GetKey(), PostingCount: entry.GetPostingCount(), KeyID: entry.GetKeyID()}
}

func (currentFormat) listMovedRecords(uint64) []owned[inputRecord] { return nil }

func (currentFormat) appendGroups(groups []inputGroup, input *mergeInput, offset uint64) []inputGroup {
	var layout segment.Record
	layout.Open(&input.Reader, offset)
	for groupIndex := uint64(0); groupIndex < layout.GroupCount && input.Err == nil; groupIndex++ {
		firstKeyID, position := layout.LocateGroup(&input.Reader, groupIndex)
		groups = append(groups, inputGroup{input: input})
		groups[len(groups)-1].Open(&input.Reader, firstKeyID, position)
	}
	return groups
}

// appendRecords appends the records that belong to a partition of an output with PartitionBits. They are all in one
// partition of the input, because an input never has more partitions than the output.
func appendRecords(r *segment.Reader, records []owned[inputRecord], inputIndex int, partitionIndex, partitionBits uint64) []owned[inputRecord] {
	firstHash := partitionIndex << (64 - partitionBits)
	table := r.ReadPartition(segment.SelectPartition(firstHash, r.PartitionBits))
	slotIndex := segment.SelectHomeSlot(firstHash, r.PartitionBits, table.HomeSlotCount)
	for ; slotIndex < table.SlotCount && r.Err == nil; slotIndex++ {
		current := r.ReadSlot(table, slotIndex)
		if current.IsEmpty() {
			continue
		}
		owner := segment.NewHashedAddress(current.GetAddress())
		if segment.SelectPartition(owner.Hash, partitionBits) > partitionIndex {
			break
		}
		if owner.Hash >= firstHash {
			records = append(records, owned[inputRecord]{owner, inputRecord{inputIndex, table.LocateRecord(current)}})
		}
	}
	return records
}
