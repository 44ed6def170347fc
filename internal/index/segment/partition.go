package segment

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/shardhash"
)

// The high bits of an address's hash select its partition. A partition is a hash table of slots and then the records,
// and refers to nothing in other partitions, so partitions are encoded in parallel and in bounded memory.
//
// The table is in ascending order of (hash, address). An address is in the first free slot at or after its home slot,
// which is proportional to its hash. So the table can be scanned in order for a merge, and bisected if a chain
// holds addresses that were chosen to collide.
const (
	// SlotSize covers an address and 32 bits for its record offset plus one. An empty slot is all zeros.
	SlotSize = 24
	// NearSlotCount is the number of slots, from the home slot, that a lookup scans before it bisects.
	NearSlotCount = 13
	// PartitionEntrySize covers a 64-bit offset, a 32-bit home slot count and a 32-bit slot count.
	PartitionEntrySize = 16
	// MaxPartitionSize bounds the records of one partition, in bytes.
	MaxPartitionSize = math.MaxUint32
	// maxPartitionBits keeps the partition table small enough to stay in the processor's cache.
	maxPartitionBits = 12
	// partitionPostingCount is the largest mean number of postings in a partition, until maxPartitionBits applies.
	partitionPostingCount = 1 << 16
)

// HashAddress returns the hash that selects an address's shard, partition and home slot.
func HashAddress(address *common.Address) uint64 { return shardhash.HashAddress(address) }

// ComputePartitionBits returns log2 of the partition count of a segment with postingCount postings.
func ComputePartitionBits(postingCount uint64) uint64 {
	return min(CountBits(postingCount/partitionPostingCount), maxPartitionBits)
}

// SelectPartition returns the index of the partition of hash.
func SelectPartition(hash, partitionBits uint64) uint64 { return hash >> (64 - partitionBits) }

// SelectHomeSlot returns the index of the slot at which the search for hash starts.
func SelectHomeSlot(hash, partitionBits, homeSlotCount uint64) uint64 {
	slotIndex, _ := bits.Mul64(hash<<partitionBits, homeSlotCount)
	return slotIndex
}

// HashedAddress is the sort key of a record.
type HashedAddress struct {
	Hash    uint64
	Address *common.Address
}

// NewHashedAddress returns a sort key that aliases address.
func NewHashedAddress(address *common.Address) HashedAddress {
	return HashedAddress{HashAddress(address), address}
}

// Compare returns the sign of the receiver's order relative to other.
func (a HashedAddress) Compare(other HashedAddress) int {
	if a.Hash != other.Hash {
		return cmp.Compare(a.Hash, other.Hash)
	}
	return a.Address.Cmp(*other.Address)
}

// Slot is one entry of a partition's hash table.
type Slot [SlotSize]byte

// GetAddress returns an address that aliases s.
func (s *Slot) GetAddress() *common.Address { return (*common.Address)(s[:]) }
func (s *Slot) getRecordOffset() uint64 {
	return uint64(binary.LittleEndian.Uint32(s[common.AddressLength:])) - 1
}

// IsEmpty reports whether the slot refers to no record.
func (s *Slot) IsEmpty() bool { return s.getRecordOffset() == math.MaxUint64 }

// hasAddress compares words, because the compiler copies arrays before it compares them.
func (s *Slot) hasAddress(address *common.Address) bool {
	order := binary.LittleEndian
	return order.Uint64(s[:]) == order.Uint64(address[:]) && order.Uint64(s[8:]) == order.Uint64(address[8:]) &&
		order.Uint32(s[16:]) == order.Uint32(address[16:])
}

// Partition is one entry of the partition table.
type Partition struct {
	Offset        uint64
	HomeSlotCount uint64
	// SlotCount includes the slots into which the last home slots overflow.
	SlotCount uint64
}

// AppendEntry appends the partition's entry to table.
func (p Partition) AppendEntry(table []byte) []byte {
	table = binary.LittleEndian.AppendUint64(table, p.Offset)
	table = binary.LittleEndian.AppendUint32(table, uint32(p.HomeSlotCount))
	return binary.LittleEndian.AppendUint32(table, uint32(p.SlotCount))
}

// LocateRecord returns the byte offset in the segment of the record of one of the partition's slots.
func (p Partition) LocateRecord(occupied *Slot) uint64 {
	return p.Offset + p.SlotCount*SlotSize + occupied.getRecordOffset()
}

// ReadPartition reads an entry of the partition table.
func (r *Reader) ReadPartition(partitionIndex uint64) Partition {
	entry := (*[PartitionEntrySize]byte)(r.ReadBytes(r.PartitionsOffset+partitionIndex*PartitionEntrySize, PartitionEntrySize))
	return Partition{
		Offset:        binary.LittleEndian.Uint64(entry[:]),
		HomeSlotCount: uint64(binary.LittleEndian.Uint32(entry[8:])),
		SlotCount:     uint64(binary.LittleEndian.Uint32(entry[12:])),
	}
}

// ReadSlot returns an empty slot if slotIndex is past the end of the table.
func (r *Reader) ReadSlot(table Partition, slotIndex uint64) *Slot {
	if slotIndex >= table.SlotCount {
		return (*Slot)(zeroEntry[:])
	}
	return (*Slot)(r.ReadBytes(table.Offset+slotIndex*SlotSize, SlotSize))
}

// FindRecord returns the byte offset of the record of owner in its partition, if it has one. home is its home
// slot, or table.SlotCount if that is lower.
func (r *Reader) FindRecord(table Partition, home uint64, owner HashedAddress) (offset uint64, ok bool) {
	// Comparing the nearest slots for equality is cheaper than hashing them for their order.
	end := min(home+NearSlotCount, table.SlotCount)
	probed := (*Slot)(zeroEntry[:])
	for near := r.ReadBytes(table.Offset+home*SlotSize, (end-home)*SlotSize); len(near) >= SlotSize; near = near[SlotSize:] {
		if probed = (*Slot)(near); probed.IsEmpty() || probed.hasAddress(owner.Address) {
			return table.LocateRecord(probed), !probed.IsEmpty()
		}
	}
	if HashAddress(probed.GetAddress()) > owner.Hash {
		return 0, false
	}
	found := r.ReadSlot(table, r.searchSlots(table, end, owner))
	return table.LocateRecord(found), !found.IsEmpty() && found.hasAddress(owner.Address)
}

// searchSlots returns the index of the first slot from start that is empty or not below target. start is at least the
// home slot of target.
func (r *Reader) searchSlots(table Partition, start uint64, target HashedAddress) uint64 {
	isBelow := func(slotIndex uint64) bool {
		probed := r.ReadSlot(table, slotIndex)
		return !probed.IsEmpty() && NewHashedAddress(probed.GetAddress()).Compare(target) < 0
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
