package encode

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// partitionEncoder encodes one partition at a time. It belongs to one goroutine.
type partitionEncoder struct {
	recordEncoder
	keySorter
	partitionBits uint64
	slots         []segment.Slot
	hashes        []uint64
}

// encodedPartition is a partition whose offset is not known yet.
type encodedPartition struct {
	segment.Partition
	data []byte
}

func newPartitionEncoder(keyCount int, summary *segment.Summary) *partitionEncoder {
	return &partitionEncoder{
		partitionBits: segment.ComputePartitionBits(summary.PostingCount),
		recordEncoder: recordEncoder{keyWidth: segment.CountBits(uint64(keyCount)), heightCount: summary.CountHeights()},
	}
}

// addRecord encodes the record of owner from key ids with their height offsets. Those of one key must ascend. It
// overwrites postings.
func (e *partitionEncoder) addRecord(owner segment.HashedAddress, postings []keyedValue) error {
	sorted := e.sortByKey(postings, e.keyWidth)
	for _, current := range sorted {
		e.addCount(current.getKey(), 1)
	}
	if err := e.beginRecord(owner); err != nil {
		return err
	}
	e.appendPostings(sorted, 0)
	return nil
}

// beginRecord lays out the record of owner from the counts added since the last call. Owners must ascend.
func (e *partitionEncoder) beginRecord(owner segment.HashedAddress) error {
	var added segment.Slot
	*added.GetAddress() = *owner.Address
	binary.LittleEndian.PutUint32(added[common.AddressLength:], uint32(e.byteCount+1))
	e.slots, e.hashes = append(e.slots, added), append(e.hashes, owner.Hash)
	return e.layOutRecord()
}

// finishPartition returns the records added since the last call, padded to a multiple of SlotSize.
func (e *partitionEncoder) finishPartition() encodedPartition {
	table := segment.Partition{HomeSlotCount: uint64(len(e.slots)) * 9 / 8}
	slotIndexes := e.hashes
	for i, hash := range e.hashes {
		slotIndexes[i] = max(table.SlotCount, segment.SelectHomeSlot(hash, e.partitionBits, table.HomeSlotCount))
		table.SlotCount = slotIndexes[i] + 1
	}
	data := make([]byte, (table.SlotCount+(e.byteCount+segment.SlotSize-1)/segment.SlotSize)*segment.SlotSize)
	for i, slotIndex := range slotIndexes {
		*(*segment.Slot)(data[slotIndex*segment.SlotSize:]) = e.slots[i]
	}
	records := data[table.SlotCount*segment.SlotSize:]
	for i, word := range e.buffer[:(e.byteCount+7)/8] {
		binary.LittleEndian.PutUint64(records[i*8:], word)
	}
	e.slots, e.hashes, e.buffer, e.byteCount = e.slots[:0], e.hashes[:0], e.buffer[:0], 0
	return encodedPartition{table, data}
}
