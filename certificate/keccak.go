package certificate

import (
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/cloudflare/circl/simd/keccakf1600"
	"github.com/ethereum/go-ethereum/common"
)

const (
	// laneCount is the number of the messages that one permutation serves.
	laneCount = 4
	// rateBytes is the part of a message that precedes each permutation of Keccak-256.
	rateBytes = 136
	wordBytes = 8
	// minChunkSize is the fewest messages for which another goroutine starts. A replica's batches are smaller.
	minChunkSize = 1 << 14
)

// hashMessages sets each of digests to the Keccak-256 hash of the message with its index. appendMessage returns messages of one
// size, which is a multiple of wordBytes, and may read the digest that its message replaces. See journal/certificates.md for the gain.
// Calls of appendMessage may be concurrent.
func hashMessages(digests []common.Hash, appendMessage func(dst []byte, index int) []byte) {
	var workers sync.WaitGroup
	end := len(digests)
	for chunkSize := max(end/runtime.GOMAXPROCS(0)+1, minChunkSize); end > chunkSize; end -= chunkSize {
		first, chunkEnd := end-chunkSize, end
		workers.Go(func() { hashRange(digests[:chunkEnd], first, appendMessage) })
	}
	hashRange(digests[:end], 0, appendMessage)
	workers.Wait()
}

// hashRange is hashMessages for the digests from index first on.
func hashRange(digests []common.Hash, first int, appendMessage func(dst []byte, index int) []byte) {
	var permutation keccakf1600.StateX4
	var messages []byte
	state := permutation.Initialize(false) // Word i of a lane is state[i*laneCount+lane].
	for ; first < len(digests); first += laneCount {
		count := min(laneCount, len(digests)-first)
		messages = messages[:0]
		for lane := range count {
			messages = appendMessage(messages, first+lane)
		}
		clear(state)
		size := len(messages) / count
		for offset := 0; offset < size; offset += wordBytes {
			for lane := range count {
				state[offset%rateBytes/wordBytes*laneCount+lane] ^= binary.LittleEndian.Uint64(messages[lane*size+offset:])
			}
			if (offset+wordBytes)%rateBytes == 0 {
				permutation.Permute()
			}
		}
		for lane := range count { // The padding is the bits 1, 0, ..., 0, 1.
			state[size%rateBytes/wordBytes*laneCount+lane] ^= 1
			state[(rateBytes/wordBytes-1)*laneCount+lane] ^= 1 << 63
		}
		permutation.Permute()
		for lane := range count {
			for word := range common.HashLength / wordBytes {
				binary.LittleEndian.PutUint64(digests[first+lane][word*wordBytes:], state[word*laneCount+lane])
			}
		}
	}
}
