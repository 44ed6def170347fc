package merkle

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// maxLaneBlocks is the padded size, in SHA-256 blocks, of the longest encoding that is hashed in a lane.
	maxLaneBlocks = 8
	// minPaddingSize is SHA-256's end marker and length.
	minPaddingSize = 1 + 8
	// minUsedLanes is the number of leaves from which one call of hashLanes is faster than HashLeaf on each.
	minUsedLanes = 5
)

// HashLeaf returns the leaf for an encoding, which must be self-delimiting. An encoding of 64 bytes gets a
// zero byte appended, so no leaf has the preimage of an inner node.
func HashLeaf(encoding []byte) common.Hash {
	if len(encoding) == innerNodeSize {
		var padded [innerNodeSize + 1]byte
		copy(padded[:], encoding)
		return sha256.Sum256(padded[:])
	}
	return sha256.Sum256(encoding)
}

// LeafHasher computes HashLeaf of many encodings, several at once where the CPU can. The zero value is
// empty. It is large, so reuse it; it belongs to one goroutine.
type LeafHasher struct {
	leaves []common.Hash
	// queues[n-1] holds the encodings of n blocks that are not hashed yet.
	queues [maxLaneBlocks]laneQueue
}

type laneQueue struct {
	usedLanes   int
	leafIndexes [laneCount]int
	sizes       [laneCount]int
	messages    [laneCount * maxLaneBlocks * sha256.BlockSize]byte
}

// Add appends the leaf of encoding, and keeps no reference to encoding.
func (h *LeafHasher) Add(encoding []byte) {
	blockCount := (len(encoding) + minPaddingSize + sha256.BlockSize - 1) / sha256.BlockSize
	if !hasLanes || blockCount > maxLaneBlocks || len(encoding) == innerNodeSize {
		h.leaves = append(h.leaves, HashLeaf(encoding))
		return
	}
	queue := &h.queues[blockCount-1]
	message := queue.getMessage(queue.usedLanes, blockCount)
	padding := message[copy(message, encoding):]
	clear(padding)
	padding[0] = 0x80
	binary.BigEndian.PutUint64(padding[len(padding)-8:], 8*uint64(len(encoding)))
	queue.leafIndexes[queue.usedLanes], queue.sizes[queue.usedLanes] = len(h.leaves), len(encoding)
	h.leaves = append(h.leaves, common.Hash{})
	if queue.usedLanes++; queue.usedLanes == laneCount {
		h.flushQueue(blockCount)
	}
}

func (q *laneQueue) getMessage(lane, blockCount int) []byte {
	size := blockCount * sha256.BlockSize
	return q.messages[lane*size:][:size]
}

func (h *LeafHasher) flushQueue(blockCount int) {
	queue := &h.queues[blockCount-1]
	leafIndexes := queue.leafIndexes[:queue.usedLanes]
	queue.usedLanes = 0
	if len(leafIndexes) < minUsedLanes {
		for lane, leafIndex := range leafIndexes {
			h.leaves[leafIndex] = HashLeaf(queue.getMessage(lane, blockCount)[:queue.sizes[lane]])
		}
		return
	}
	var digests [laneCount]common.Hash
	hashLanes(&digests, &queue.messages[0], blockCount, false)
	for lane, leafIndex := range leafIndexes {
		h.leaves[leafIndex] = digests[lane]
	}
}

// Flush returns the leaves added since Reset. The caller may overwrite them; they are valid until the next
// call of Add.
func (h *LeafHasher) Flush() []common.Hash {
	for i := range h.queues {
		h.flushQueue(i + 1)
	}
	return h.leaves
}

// Reset empties the hasher.
func (h *LeafHasher) Reset() {
	h.leaves = h.leaves[:0]
	for i := range h.queues {
		h.queues[i].usedLanes = 0
	}
}
