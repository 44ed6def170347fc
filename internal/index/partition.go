package index

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
)

// The high bits of an address's hash select its partition. A partition is a hash table of slots and then the records,
// and refers to nothing in other partitions, so partitions are encoded in parallel and in bounded memory.
//
// The table is in ascending order of (hash, address). An address is in the first free slot at or after its home slot,
// which is proportional to its hash. So the table can be scanned in order for a merge, and bisected if a chain
// holds addresses that were chosen to collide.
const (
	// slotSize covers an address and 32 bits for its record offset plus one. An empty slot is all zeros.
	slotSize = 24
	// nearSlotCount is the number of slots, from the home slot, that a lookup scans before it bisects.
	nearSlotCount = 13
	// partitionEntrySize covers a 64-bit offset, a 32-bit home slot count and a 32-bit slot count.
	partitionEntrySize = 16
	// maxPartitionSize bounds the records of one partition, in bytes.
	maxPartitionSize = math.MaxUint32
	// maxPartitionBits keeps the partition table small enough to stay in the processor's cache.
	maxPartitionBits = 12
	// partitionPostingCount is the largest mean number of postings in a partition, until maxPartitionBits applies.
	partitionPostingCount = 1 << 16
)

func hashAddress(address *common.Address) uint64 { return xxhash.Sum64(address[:]) }

func computePartitionBits(postingCount uint64) uint64 {
	return min(countBits(postingCount/partitionPostingCount), maxPartitionBits)
}

func selectPartition(hash, partitionBits uint64) uint64 { return hash >> (64 - partitionBits) }

func selectHomeSlot(hash, partitionBits, homeSlotCount uint64) uint64 {
	slotIndex, _ := bits.Mul64(hash<<partitionBits, homeSlotCount)
	return slotIndex
}

// hashedAddress is the sort key of a record.
type hashedAddress struct {
	hash    uint64
	address *common.Address
}

func newHashedAddress(address *common.Address) hashedAddress {
	return hashedAddress{hashAddress(address), address}
}

func (a hashedAddress) compare(other hashedAddress) int {
	if a.hash != other.hash {
		return cmp.Compare(a.hash, other.hash)
	}
	return a.address.Cmp(*other.address)
}

// slot is one entry of a partition's hash table.
type slot [slotSize]byte

func (s *slot) address() *common.Address { return (*common.Address)(s[:]) }
func (s *slot) recordOffset() uint64 {
	return uint64(binary.LittleEndian.Uint32(s[common.AddressLength:])) - 1
}
func (s *slot) isEmpty() bool { return s.recordOffset() == math.MaxUint64 }

// hasAddress compares words, because the compiler copies arrays before it compares them.
func (s *slot) hasAddress(address *common.Address) bool {
	order := binary.LittleEndian
	return order.Uint64(s[:]) == order.Uint64(address[:]) && order.Uint64(s[8:]) == order.Uint64(address[8:]) &&
		order.Uint32(s[16:]) == order.Uint32(address[16:])
}

// partition is one entry of the partition table.
type partition struct {
	offset        uint64
	homeSlotCount uint64
	// slotCount includes the slots into which the last home slots overflow.
	slotCount uint64
}

func (p partition) appendEntry(table []byte) []byte {
	table = binary.LittleEndian.AppendUint64(table, p.offset)
	table = binary.LittleEndian.AppendUint32(table, uint32(p.homeSlotCount))
	return binary.LittleEndian.AppendUint32(table, uint32(p.slotCount))
}

// locateRecord returns the byte offset in the segment of the record of one of the partition's slots.
func (p partition) locateRecord(occupied *slot) uint64 {
	return p.offset + p.slotCount*slotSize + occupied.recordOffset()
}

func (r *segmentReader) readPartition(partitionIndex uint64) partition {
	entry := (*[partitionEntrySize]byte)(r.readBytes(r.PartitionsOffset+partitionIndex*partitionEntrySize, partitionEntrySize))
	return partition{
		offset:        binary.LittleEndian.Uint64(entry[:]),
		homeSlotCount: uint64(binary.LittleEndian.Uint32(entry[8:])),
		slotCount:     uint64(binary.LittleEndian.Uint32(entry[12:])),
	}
}

// readSlot returns an empty slot if slotIndex is past the end of the table.
func (r *segmentReader) readSlot(table partition, slotIndex uint64) *slot {
	if slotIndex >= table.slotCount {
		return (*slot)(zeroEntry[:])
	}
	return (*slot)(r.readBytes(table.offset+slotIndex*slotSize, slotSize))
}

// findRecord returns the byte offset of the record of owner in its partition, if it has one. home is its home
// slot, or table.slotCount if that is lower.
func (r *segmentReader) findRecord(table partition, home uint64, owner hashedAddress) (offset uint64, ok bool) {
	// Comparing the nearest slots for equality is cheaper than hashing them for their order.
	end := min(home+nearSlotCount, table.slotCount)
	probed := (*slot)(zeroEntry[:])
	for near := r.readBytes(table.offset+home*slotSize, (end-home)*slotSize); len(near) >= slotSize; near = near[slotSize:] {
		if probed = (*slot)(near); probed.isEmpty() || probed.hasAddress(owner.address) {
			return table.locateRecord(probed), !probed.isEmpty()
		}
	}
	if hashAddress(probed.address()) > owner.hash {
		return 0, false
	}
	found := r.readSlot(table, r.searchSlots(table, end, owner))
	return table.locateRecord(found), !found.isEmpty() && found.hasAddress(owner.address)
}

// searchSlots returns the index of the first slot from start that is empty or not below target. start is at least the
// home slot of target.
func (r *segmentReader) searchSlots(table partition, start uint64, target hashedAddress) uint64 {
	isBelow := func(slotIndex uint64) bool {
		probed := r.readSlot(table, slotIndex)
		return !probed.isEmpty() && newHashedAddress(probed.address()).compare(target) < 0
	}
	first, end := start, start
	for isBelow(end) {
		first, end = end+1, end+1+(end-start)
	}
	for first < end {
		if middle := (first + end) / 2; isBelow(middle) {
			first = middle + 1
		} else {
			end = middle
		}
	}
	return first
}

// partitionEncoder encodes one partition at a time. It belongs to one goroutine.
type partitionEncoder struct {
	recordEncoder
	keySorter
	partitionBits uint64
	slots         []slot
	hashes        []uint64
}

// encodedPartition is a partition whose offset is not known yet.
type encodedPartition struct {
	partition
	data []byte
}

func newPartitionEncoder(keyCount int, summary *segmentSummary) *partitionEncoder {
	return &partitionEncoder{
		partitionBits: computePartitionBits(summary.PostingCount),
		recordEncoder: recordEncoder{keyWidth: countBits(uint64(keyCount)), heightCount: summary.countHeights()},
	}
}

// addRecord encodes the record of owner from key ids with their height offsets. Those of one key must ascend. It
// overwrites postings.
func (e *partitionEncoder) addRecord(owner hashedAddress, postings []keyedValue) error {
	sorted := e.sortByKey(postings, e.keyWidth)
	for _, current := range sorted {
		e.addCount(current.key(), 1)
	}
	if err := e.beginRecord(owner); err != nil {
		return err
	}
	e.appendPostings(sorted, 0)
	return nil
}

// beginRecord lays out the record of owner from the counts added since the last call. Owners must ascend.
func (e *partitionEncoder) beginRecord(owner hashedAddress) error {
	var added slot
	*added.address() = *owner.address
	binary.LittleEndian.PutUint32(added[common.AddressLength:], uint32(e.byteCount+1))
	e.slots, e.hashes = append(e.slots, added), append(e.hashes, owner.hash)
	return e.layOutRecord()
}

// finishPartition returns the records added since the last call, padded to a multiple of slotSize.
func (e *partitionEncoder) finishPartition() encodedPartition {
	table := partition{homeSlotCount: uint64(len(e.slots)) * 9 / 8}
	slotIndexes := e.hashes
	for i, hash := range e.hashes {
		slotIndexes[i] = max(table.slotCount, selectHomeSlot(hash, e.partitionBits, table.homeSlotCount))
		table.slotCount = slotIndexes[i] + 1
	}
	data := make([]byte, (table.slotCount+(e.byteCount+slotSize-1)/slotSize)*slotSize)
	for i, slotIndex := range slotIndexes {
		*(*slot)(data[slotIndex*slotSize:]) = e.slots[i]
	}
	records := data[table.slotCount*slotSize:]
	for i, word := range e.buffer[:(e.byteCount+7)/8] {
		binary.LittleEndian.PutUint64(records[i*8:], word)
	}
	e.slots, e.hashes, e.buffer, e.byteCount = e.slots[:0], e.hashes[:0], e.buffer[:0], 0
	return encodedPartition{table, data}
}
