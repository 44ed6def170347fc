//go:build !purego

package treehash

import (
	"math"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// See journal/hashing.md for what each kernel gains.
var (
	hasLanes         = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasSHAExtensions = cpu.X86.HasAVX && cpuid.CPU.Has(cpuid.SHA)
)

// hashLanes hashes LaneCount consecutive messages of blockCount SHA-256 blocks each. The messages include
// their padding, unless padInnerNode is set. digests may overlap messages.
//
//go:noescape
func hashLanes(digests *[LaneCount]common.Hash, messages *byte, blockCount int, padInnerNode bool)

// hashTwoMessages is hashLanes for two padded messages.
//
//go:noescape
func hashTwoMessages(digests *common.Hash, messages *byte, blockCount int)

// Only the assembly code reads these tables, which linters cannot see.
var _ = []any{initialState, paddingConstants, byteSwapIndexes, lowHalfIndexes, highHalfIndexes}

var (
	initialState     = [8]uint32(deriveConstants(8, math.Sqrt))
	roundConstants   = [64]uint32(deriveConstants(64, math.Cbrt))
	paddingConstants = computePaddingConstants()
	byteSwapIndexes  = [16]byte{3, 2, 1, 0, 7, 6, 5, 4, 11, 10, 9, 8, 15, 14, 13, 12}
	lowHalfIndexes   = [16]byte{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}
	highHalfIndexes  = [16]byte{24, 8, 25, 9, 26, 10, 27, 11, 28, 12, 29, 13, 30, 14, 31, 15}
)

// deriveConstants returns the first 32 fractional bits of a root of each of the first primes, which is how
// SHA-256 defines its constants.
func deriveConstants(count int, root func(float64) float64) []uint32 {
	var constants []uint32
	var primes []int
	for number := 2; len(primes) < count; number++ {
		if !slices.ContainsFunc(primes, func(prime int) bool { return number%prime == 0 }) {
			primes = append(primes, number)
			constants = append(constants, uint32(uint64(root(float64(number))*(1<<32))))
		}
	}
	return constants
}

// computePaddingConstants adds to the round constants the message schedule of an inner node's second block,
// which holds only padding.
func computePaddingConstants() [64]uint32 {
	words := [64]uint32{0: 1 << 31, 15: 8 * InnerNodeSize}
	for i := 16; i < len(words); i++ {
		older, newer := words[i-15], words[i-2]
		sigma0 := bits.RotateLeft32(older, -7) ^ bits.RotateLeft32(older, -18) ^ older>>3
		sigma1 := bits.RotateLeft32(newer, -17) ^ bits.RotateLeft32(newer, -19) ^ newer>>10
		words[i] = words[i-16] + sigma0 + words[i-7] + sigma1
	}
	for i, constant := range roundConstants {
		words[i] += constant
	}
	return words
}
