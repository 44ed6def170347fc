package index

const (
	// maxOwnerFilterPostings selects the segments whose owner filter takes milliseconds to build and fits the cache.
	maxOwnerFilterPostings = 1 << 20
	// ownersPerFilterWord gives each address 16 bits, for about 1% false positives.
	ownersPerFilterWord = 4
)

// ownerFilter is a Bloom filter, in memory, of the addresses that have a record in a small segment. Most subjects have
// no event in the latest blocks, and a hash table at a load factor of 8/9 is slow to show that. The nil filter passes
// every address.
type ownerFilter []uint64

// buildOwnerFilter returns nil for a large or corrupt segment.
func (s *segment) buildOwnerFilter() ownerFilter {
	if s.Summary.PostingCount > maxOwnerFilterPostings {
		return nil
	}
	reader := segmentReader{segment: s}
	partitions := reader.readPartitionTable()
	var hashes []uint64
	for partitionIndex := uint64(0); partitionIndex < 1<<s.partitionBits && reader.err == nil; partitionIndex++ {
		table := partitions.getEntry(partitionIndex)
		for slotIndex := uint64(0); slotIndex < table.slotCount && reader.err == nil; slotIndex++ {
			if current := reader.readSlot(table, slotIndex); !current.isEmpty() {
				hashes = append(hashes, hashAddress(current.address()))
			}
		}
	}
	if reader.err != nil {
		return nil
	}
	filter := make(ownerFilter, len(hashes)/ownersPerFilterWord+1)
	for _, hash := range hashes {
		word, mask := filter.locateBits(hash)
		*word |= mask
	}
	return filter
}

func (f ownerFilter) locateBits(hash uint64) (word *uint64, mask uint64) {
	return &f[selectFilterWord(hash, uint64(len(f)))], 1<<(hash>>20%64) | 1<<(hash>>26%64) | 1<<(hash>>32%64)
}

func (f ownerFilter) mayContain(hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateBits(hash)
	return mask&^*word == 0
}
