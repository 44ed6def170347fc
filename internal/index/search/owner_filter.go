package search

import (
	"math"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

const (
	// maxSmallPostings selects the segments whose filter of all owners takes milliseconds to build and fits the cache.
	maxSmallPostings = 1 << 20
	// ownersPerFilterWord gives each address 16 bits, for about 1% false positives.
	ownersPerFilterWord = 4
)

// ownerFilter is a Bloom filter of addresses, in memory. The nil filter passes every address.
type ownerFilter []uint64

// buildOwnerFilter returns the addresses that have a record, or nil for a large or corrupt segment. Most subjects have no event
// in the latest blocks, and a hash table at a load factor of 8/9 is slow to show that.
func (t *Target) buildOwnerFilter() ownerFilter {
	if t.isLarge {
		return nil
	}
	reader := segment.Reader{Segment: t.Segment}
	var hashes []uint64
	for partitionIndex := uint64(0); partitionIndex < 1<<t.PartitionBits && reader.Err == nil; partitionIndex++ {
		table := reader.ReadPartition(partitionIndex)
		for slotIndex := uint64(0); slotIndex < table.SlotCount && reader.Err == nil; slotIndex++ {
			if current := reader.ReadSlot(table, slotIndex); !current.IsEmpty() {
				hashes = append(hashes, segment.HashAddress(current.GetAddress()))
			}
		}
	}
	if reader.VerifyReadPages() != nil {
		return nil
	}
	return newOwnerFilter(hashes)
}

func newOwnerFilter(hashes []uint64) ownerFilter {
	filter := make(ownerFilter, len(hashes)/ownersPerFilterWord+1)
	for _, hash := range hashes {
		filter[segment.SelectFilterWord(hash, uint64(len(filter)))] |= computeOwnerMask(hash)
	}
	return filter
}

func (f ownerFilter) loadWord(hash uint64) uint64 {
	return f[segment.SelectFilterWord(hash, uint64(len(f)))]
}

func computeOwnerMask(hash uint64) uint64 {
	return 1<<(hash>>20%64) | 1<<(hash>>26%64) | 1<<(hash>>32%64)
}

// matchOwner returns 1 if word has the bits of hash, and otherwise 0.
func matchOwner(hash, word uint64) uint64 {
	return word >> (hash >> 20 % 64) & (word >> (hash >> 26 % 64)) & (word >> (hash >> 32 % 64)) & 1
}

// probeOwners sets bit i of its result if the owner of queries[i] may have a record.
func (f ownerFilter) probeOwners(queries []query) (passed uint64) {
	if f == nil {
		return math.MaxUint64
	}
	// The loads have a loop of their own, so that more of their cache misses overlap.
	var words [maxStageScopes]uint64
	for i := range queries {
		words[i] = f.loadWord(queries[i].ownerHash)
	}
	for i := range queries {
		passed |= matchOwner(queries[i].ownerHash, words[i]) << (i % 64)
	}
	return passed
}
