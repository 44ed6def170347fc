// Package treehash hashes the inner nodes of the trees of package merkle, in batches that use SIMD lanes.
package treehash

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prysmaticlabs/gohashtree"
)

const (
	// MaxDepth is the height of the tallest tree, and so the length of the longest path.
	MaxDepth = 32

	// InnerNodeSize is the size of the preimage of an inner node.
	InnerNodeSize = 2 * common.HashLength
	// LaneCount is the number of messages that HashMessages takes in one call.
	LaneCount = 16
	// minUsedLanes is the number of messages from which hashLanes is faster than hashTwoMessages.
	minUsedLanes = 9
)

// CanHashMessages reports whether the processor has instructions for HashMessages.
func CanHashMessages() bool { return hasLanes || hasSHAExtensions }

// HashMessages sets the first messageCount digests. messages has room for LaneCount consecutive padded ones of blockCount SHA-256 blocks.
func HashMessages(digests *[LaneCount]common.Hash, messages []byte, messageCount, blockCount int) {
	messageSize := blockCount * sha256.BlockSize
	if messages = messages[:LaneCount*messageSize]; hasLanes && (messageCount >= minUsedLanes || !hasSHAExtensions) {
		hashLanes(digests, &messages[0], blockCount, false)
		return
	}
	for i := 0; i < messageCount; i += 2 {
		hashTwoMessages(&digests[i], &messages[i*messageSize], blockCount)
	}
}

// HashLevel computes the level above children. The two slices may start at the same address.
func HashLevel(parents, children []common.Hash) {
	pairCount := len(children) / 2
	hashPairs(parents[:pairCount], children[:2*pairCount])
	if len(children)%2 == 1 {
		parents[pairCount] = children[len(children)-1]
	}
}

// hashPairs sets parents[i] to the hash of children[2i] and children[2i+1].
func hashPairs(parents, children []common.Hash) {
	for ; hasLanes && len(parents) >= LaneCount; parents, children = parents[LaneCount:], children[2*LaneCount:] {
		hashLanes((*[LaneCount]common.Hash)(parents), &children[0][0], 1, true)
	}
	if len(parents) > 0 {
		gohashtree.HashChunks(castHashes(parents), castHashes(children))
	}
}

func castHashes(hashes []common.Hash) [][common.HashLength]byte {
	return unsafe.Slice((*[common.HashLength]byte)(&hashes[0]), len(hashes))
}

func hashPair(left, right common.Hash) common.Hash {
	var preimage [InnerNodeSize]byte
	copy(preimage[:], left[:])
	copy(preimage[common.HashLength:], right[:])
	return sha256.Sum256(preimage[:])
}

// BindLeafCount returns the root of the tree with the given top node and leaf count.
func BindLeafCount(top common.Hash, leafCount uint32) common.Hash {
	return hashPair(top, encodeLeafCount(leafCount))
}

func encodeLeafCount(leafCount uint32) (word common.Hash) {
	binary.BigEndian.PutUint32(word[common.HashLength-4:], leafCount)
	return word
}

// CountSiblings returns the number of nodes in the multiproof of indexes. It is never negative, but is meaningless unless they are
// ascending and below leafCount.
func CountSiblings(leafCount uint32, indexes []uint32) (count int) {
	for i, index := range indexes {
		if i == 0 {
			count = countPathSiblings(leafCount, index, MaxDepth)
			continue
		}
		// This path joins the previous one, which then needs no sibling at that level.
		count += countPathSiblings(leafCount, index, bits.Len32((index^indexes[i-1])>>1)) - 1
	}
	return max(count, 0)
}

// countPathSiblings counts the siblings of a leaf's path on the lowest levelCount levels.
func countPathSiblings(leafCount, index uint32, levelCount int) int {
	// Once the path has met that of the last leaf, it has only left siblings.
	meetingDepth := bits.Len32(index ^ (leafCount - 1))
	return min(meetingDepth, levelCount) + bits.OnesCount32(index&(1<<levelCount-1)>>meetingDepth)
}

// VisitSiblings visits the position of each node of the multiproof of indexes. The leaves have depth 0.
func VisitSiblings(leafCount int, indexes []uint32, visit func(depth, index int)) {
	known := append(make([]uint32, 0, 16), indexes...)
	for depth, width := 0, leafCount; width > 1; depth, width = depth+1, (width+1)/2 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			index := known[i]
			if i+1 < len(known) && known[i+1] == index^1 {
				i++
			} else if int(index^1) < width {
				visit(depth, int(index^1))
			}
			parents = append(parents, index/2)
		}
		known = parents
	}
}
