// Package leafhash hashes the leaves of the trees of package merkle, in batches that use SIMD lanes.
package leafhash

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/merkle"
)

const (
	// maxLaneBlocks is the padded size, in SHA-256 blocks, of the longest encoding that is hashed in a lane.
	maxLaneBlocks = 8
	// minPaddingSize is SHA-256's end marker and length.
	minPaddingSize = 1 + 8
	// minUsedLanes is the number of leaves from which one call of treehash.HashLanes is faster than merkle.HashLeaf on each.
	minUsedLanes = 5
)

// Hasher computes merkle.HashLeaf of many encodings, several at once where the CPU can. The zero value is
// empty. It is large, so reuse it; it belongs to one goroutine.
type Hasher struct {
	leaves []common.Hash
	// queues[n-1] holds the encodings of n blocks that are not hashed yet.
	queues [maxLaneBlocks]laneQueue
}

type laneQueue struct {
	usedLanes   int
	leafIndexes [treehash.LaneCount]int
	sizes       [treehash.LaneCount]int
	messages    [treehash.LaneCount * maxLaneBlocks * sha256.BlockSize]byte
}

// Add appends the leaf of encoding, and keeps no reference to encoding.
func (h *Hasher) Add(encoding []byte) {
	blockCount := (len(encoding) + minPaddingSize + sha256.BlockSize - 1) / sha256.BlockSize
	if !treehash.HasLanes || blockCount > maxLaneBlocks || len(encoding) == treehash.InnerNodeSize {
		h.leaves = append(h.leaves, merkle.HashLeaf(encoding))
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
	if queue.usedLanes++; queue.usedLanes == treehash.LaneCount {
		h.flushQueue(blockCount)
	}
}

func (q *laneQueue) getMessage(lane, blockCount int) []byte {
	size := blockCount * sha256.BlockSize
	return q.messages[lane*size:][:size]
}

func (h *Hasher) flushQueue(blockCount int) {
	queue := &h.queues[blockCount-1]
	leafIndexes := queue.leafIndexes[:queue.usedLanes]
	queue.usedLanes = 0
	if len(leafIndexes) < minUsedLanes {
		for lane, leafIndex := range leafIndexes {
			h.leaves[leafIndex] = merkle.HashLeaf(queue.getMessage(lane, blockCount)[:queue.sizes[lane]])
		}
		return
	}
	var digests [treehash.LaneCount]common.Hash
	treehash.HashLanes(&digests, &queue.messages[0], blockCount, false)
	for lane, leafIndex := range leafIndexes {
		h.leaves[leafIndex] = digests[lane]
	}
}

// Flush returns the leaves added since Reset. The caller may overwrite them; they are valid until the next
// call of Add.
func (h *Hasher) Flush() []common.Hash {
	for i := range h.queues {
		h.flushQueue(i + 1)
	}
	return h.leaves
}

// Reset empties the hasher.
func (h *Hasher) Reset() {
	h.leaves = h.leaves[:0]
	for i := range h.queues {
		h.queues[i].usedLanes = 0
	}
}
