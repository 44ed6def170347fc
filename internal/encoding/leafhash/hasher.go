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
	// queueLength lets the AVX-512 kernel run several times in a row. Single calls between a prover's other work took twice as long.
	queueLength = 8 * treehash.LaneCount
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
	leafIndexes [queueLength]int
	// messages is nil until its first use. It has a spare block, into which Add may write zeros.
	messages []byte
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
	if queue.messages == nil {
		queue.messages = make([]byte, queueLength*messageSize+sha256.BlockSize)
	}
	message := queue.messages[queue.usedLanes*messageSize:]
	padding := message[copy(message, encoding):]
	padding[0], *(*[sha256.BlockSize]byte)(padding[1:]) = 0x80, [sha256.BlockSize]byte{} // A fixed size needs no call.
	binary.BigEndian.PutUint64(message[messageSize-8:], 8*uint64(len(encoding)))
	queue.leafIndexes[queue.usedLanes] = len(h.leaves)
	h.leaves = append(h.leaves, common.Hash{})
	if queue.usedLanes++; queue.usedLanes == queueLength {
		h.flushQueue(blockCount)
	}
}

func (h *Hasher) flushQueue(blockCount int) {
	queue := &h.queues[blockCount-1]
	leafIndexes := queue.leafIndexes[:queue.usedLanes]
	queue.usedLanes = 0
	for start := 0; start < len(leafIndexes); start += treehash.LaneCount {
		var digests [treehash.LaneCount]common.Hash
		lanes := leafIndexes[start:min(start+treehash.LaneCount, len(leafIndexes))]
		treehash.HashMessages(&digests, queue.messages[start*blockCount*sha256.BlockSize:], len(lanes), blockCount)
		for lane, leafIndex := range lanes {
			h.leaves[leafIndex] = digests[lane]
		}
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
