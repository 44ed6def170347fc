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
	// messages has a spare block, into which Add may write zeros.
	messages [(treehash.LaneCount*maxLaneBlocks + 1) * sha256.BlockSize]byte
}

// Add appends the leaf of encoding, and keeps no reference to encoding.
func (h *Hasher) Add(encoding []byte) {
	blockCount := (len(encoding) + minPaddingSize + sha256.BlockSize - 1) / sha256.BlockSize
	if !treehash.CanHashMessages() || blockCount > maxLaneBlocks || len(encoding) == treehash.InnerNodeSize {
		h.leaves = append(h.leaves, merkle.HashLeaf(encoding))
		return
	}
	queue := &h.queues[blockCount-1]
	messageSize := blockCount * sha256.BlockSize
	message := queue.messages[queue.usedLanes*messageSize:]
	padding := message[copy(message, encoding):]
	padding[0], *(*[sha256.BlockSize]byte)(padding[1:]) = 0x80, [sha256.BlockSize]byte{} // A fixed size needs no call.
	binary.BigEndian.PutUint64(message[messageSize-8:], 8*uint64(len(encoding)))
	queue.leafIndexes[queue.usedLanes] = len(h.leaves)
	h.leaves = append(h.leaves, common.Hash{})
	if queue.usedLanes++; queue.usedLanes == treehash.LaneCount {
		h.flushQueue(blockCount)
	}
}

func (h *Hasher) flushQueue(blockCount int) {
	queue := &h.queues[blockCount-1]
	leafIndexes := queue.leafIndexes[:queue.usedLanes]
	queue.usedLanes = 0
	if len(leafIndexes) == 0 {
		return
	}
	var digests [treehash.LaneCount]common.Hash
	treehash.HashMessages(&digests, queue.messages[:], len(leafIndexes), blockCount)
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
