package search

import (
	"math/bits"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// keyRange is a set of key ids that are close together, as a bitmap from first through last.
type keyRange struct {
	first, last uint64
	bitmap      []uint64
}

// mayShareDenseGroup reports whether a dense group can have both of two ascending key ids.
func mayShareDenseGroup(lower, upper uint64) bool {
	return upper < min(lower, segment.FrequentKeyCount)+1<<segment.MaxDenseTagWidth
}

// newKeyRange returns the range of a prefix of the ascending keyIDs, and the length of that prefix. It is the shortest
// one that shares no dense group with the other ids.
func newKeyRange(keyIDs []uint64) (keys keyRange, length int) {
	for length = 1; length < len(keyIDs) && mayShareDenseGroup(keyIDs[length-1], keyIDs[length]); {
		length++
	}
	keys = keyRange{first: keyIDs[0], last: keyIDs[length-1]}
	keys.bitmap = make([]uint64, (keys.last-keys.first)/64+1)
	for _, keyID := range keyIDs[:length] {
		keys.bitmap[(keyID-keys.first)/64] |= 1 << ((keyID - keys.first) % 64)
	}
	return keys, length
}

// getWord returns the word of the bitmap that holds the bit at offset, or 0 outside the bitmap. offset may have wrapped.
func (k *keyRange) getWord(offset uint64) uint64 {
	if offset/64 >= uint64(len(k.bitmap)) {
		return 0
	}
	return k.bitmap[offset/64]
}

func (k *keyRange) hasKey(keyID uint64) bool {
	return k.getWord(keyID-k.first)>>((keyID-k.first)%64)&1 != 0
}

// getBits sets bit i of its result if i < count and the range has FirstKeyID + i.
func (k *keyRange) getBits(firstKeyID, count uint64) uint64 {
	offset := firstKeyID - k.first
	return (k.getWord(offset)>>(offset%64) | k.getWord(offset+64)<<1<<(63-offset%64)) & (1<<count - 1)
}

// findNextKey returns the lowest id of the range that is at least KeyID, which must be at most k.last.
func (k *keyRange) findNextKey(keyID uint64) uint64 {
	for keyID = max(keyID, k.first); ; keyID += 64 {
		if word := k.getBits(keyID, 64); word != 0 {
			return keyID + uint64(bits.TrailingZeros64(word))
		}
	}
}

// selectTags adds to the empty tags those of a dense group that stand for ids of the range.
func (k *keyRange) selectTags(group *segment.PostingGroup, tags *segment.TagSet) {
	tagCount := uint64(1) << (group.TagWidth % 64)
	for tag := uint64(0); tag < tagCount; tag += 64 {
		tags[tag/64] = k.getBits(group.FirstKeyID+tag, tagCount)
	}
}

// matchPostings sets bit i of its result if the key of posting i of a sparse group is in keys.
func (s *Searcher) matchPostings(group *segment.PostingGroup, keys *keyRange) (matches uint32) {
	if s.TrackBits(group.Start, group.Count*group.TagWidth); s.Err != nil {
		return 0
	}
	for i := range group.Count {
		if keys.hasKey(group.ReadKeyID(s.Data, group.Start, i)) {
			matches |= 1 << (i % 32)
		}
	}
	return matches
}
