package bodycodec

import (
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
)

// word is a field of common.HashLength bytes, which nearly all are. In registers it needs no call to compare or copy.
type word struct{ w0, w1, w2, w3 uint64 }

func loadWord(source []byte) word {
	_ = source[common.HashLength-1]
	order := binary.LittleEndian
	return word{order.Uint64(source), order.Uint64(source[8:]), order.Uint64(source[16:]), order.Uint64(source[24:])}
}

func (w word) storeTo(target []byte) {
	_ = target[common.HashLength-1]
	order := binary.LittleEndian
	order.PutUint64(target, w.w0)
	order.PutUint64(target[8:], w.w1)
	order.PutUint64(target[16:], w.w2)
	order.PutUint64(target[24:], w.w3)
}

func (w word) isEqual(other word) bool {
	return (w.w0^other.w0)|(w.w1^other.w1)|(w.w2^other.w2)|(w.w3^other.w3) == 0
}

func (w word) applyMask(mask word) word {
	return word{w.w0 & mask.w0, w.w1 & mask.w1, w.w2 & mask.w2, w.w3 & mask.w3}
}

// countLeadingZeroBytes has no branch, because the sizes of amounts are unpredictable.
func (w word) countLeadingZeroBytes() int {
	count := bits.TrailingZeros64(w.w3)
	count = addIfFull(bits.TrailingZeros64(w.w2), count)
	count = addIfFull(bits.TrailingZeros64(w.w1), count)
	return addIfFull(bits.TrailingZeros64(w.w0), count) / 8
}

// addIfFull returns bitCount+nextCount if bitCount is 64, and otherwise bitCount.
func addIfFull(bitCount, nextCount int) int { return bitCount + nextCount&-(bitCount>>6) }

// suffixMasks[n] keeps the last n bytes of a word.
var suffixMasks = func() (masks [common.HashLength + 1]word) {
	var mask common.Hash
	for count := 1; count <= common.HashLength; count++ {
		mask[common.HashLength-count] = 0xff
		masks[count] = loadWord(mask[:])
	}
	return masks
}()
