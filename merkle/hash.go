// Package merkle implements the binary SHA-256 tree behind events_root and members_root.
//
// An inner node is the hash of exactly 64 bytes, its two children, and the last node of an odd level moves
// up unchanged. The root is the hash of the top node and the leaf count, so it fixes the tree's shape.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prysmaticlabs/gohashtree"
)

const (
	// MaxDepth is the height of the tallest tree, and so the length of the longest path.
	MaxDepth = 32

	innerNodeSize = 2 * common.HashLength
	// laneCount is the number of messages that hashLanes hashes at once.
	laneCount = 16
)

// ComputeRoot returns the root over leaves, which it overwrites.
func ComputeRoot(leaves []common.Hash) common.Hash {
	if len(leaves) == 0 {
		return bindLeafCount(common.Hash{}, 0)
	}
	level := leaves
	for len(level) > 1 {
		parents := level[:(len(level)+1)/2]
		hashLevel(parents, level)
		level = parents
	}
	return bindLeafCount(level[0], uint32(len(leaves)))
}

// hashLevel computes the level above children. The two slices may start at the same address.
func hashLevel(parents, children []common.Hash) {
	pairCount := len(children) / 2
	hashPairs(parents[:pairCount], children[:2*pairCount])
	if len(children)%2 == 1 {
		parents[pairCount] = children[len(children)-1]
	}
}

// hashPairs sets parents[i] to the hash of children[2i] and children[2i+1].
func hashPairs(parents, children []common.Hash) {
	for ; hasLanes && len(parents) >= laneCount; parents, children = parents[laneCount:], children[2*laneCount:] {
		hashLanes((*[laneCount]common.Hash)(parents), &children[0][0], 1, true)
	}
	if len(parents) > 0 {
		gohashtree.HashChunks(castHashes(parents), castHashes(children))
	}
}

func castHashes(hashes []common.Hash) [][common.HashLength]byte {
	return unsafe.Slice((*[common.HashLength]byte)(&hashes[0]), len(hashes))
}

func hashPair(left, right common.Hash) common.Hash {
	var preimage [innerNodeSize]byte
	copy(preimage[:], left[:])
	copy(preimage[common.HashLength:], right[:])
	return sha256.Sum256(preimage[:])
}

func bindLeafCount(top common.Hash, leafCount uint32) common.Hash {
	return hashPair(top, encodeLeafCount(leafCount))
}

func encodeLeafCount(leafCount uint32) (word common.Hash) {
	binary.BigEndian.PutUint32(word[common.HashLength-4:], leafCount)
	return word
}
