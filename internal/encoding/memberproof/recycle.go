package memberproof

import (
	"bytes"
	"math/bits"
	"sync"

	"github.com/wuyan-lending/bcr/claim"
)

// minRecycledBytes leaves short proofs to the allocator, which reuses small objects sooner.
const minRecycledBytes = 4 << 10

// recycled[n] holds *[]byte values whose capacity has n bits. A new buffer for each proof would miss the cache and the TLB, and
// cause most of a source's garbage collections.
var recycled [bits.UintSize]sync.Pool

// Recycle lets a later result of this package reuse the memory of proven, to which no other reference may remain.
func Recycle(proven claim.ProvenMembers) {
	if cap(proven) >= minRecycledBytes {
		recycled[bits.Len(uint(cap(proven)))].Put(new([]byte(proven[:0])))
	}
}

// joinSections concatenates sections in a recycled buffer if one fits.
func joinSections(sections [][]byte) []byte {
	size := 0
	for _, section := range sections {
		size += len(section)
	}
	for class := bits.Len(uint(size)); size >= minRecycledBytes && class <= bits.Len(uint(size))+1; class++ {
		if buffer, isPooled := recycled[class].Get().(*[]byte); isPooled && cap(*buffer) >= size {
			joined := *buffer
			for _, section := range sections {
				joined = append(joined, section...)
			}
			return joined
		}
	}
	return bytes.Join(sections, nil) // Unlike slices.Concat, it does not clear its result first.
}
