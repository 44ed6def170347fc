package verdict

import (
	"math/bits"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
)

// termSet is a set of indexes into the terms of a policy's filter.
type termSet [claim.MaxTerms / 64]uint64

func newFullTermSet(termCount int) termSet {
	var set termSet
	for i := 0; i*64 < termCount; i++ {
		set[i] = 1<<min(termCount-i*64, 64) - 1
	}
	return set
}

func (s *termSet) addTerm(index int) { s[index/64] |= 1 << (index % 64) }

func (s *termSet) hasTerm(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

func (s *termSet) isEmpty() bool { return *s == termSet{} }

// listTerms yields the indexes in s in ascending order.
func (s *termSet) listTerms(yield func(index int) bool) {
	for word, terms := range s {
		for ; terms != 0; terms &= terms - 1 {
			if !yield(word*64 + bits.TrailingZeros64(terms)) {
				return
			}
		}
	}
}

// getFirstTerm returns the lowest index in s, which must not be empty.
func (s *termSet) getFirstTerm() int {
	word := slices.IndexFunc(s[:], func(terms uint64) bool { return terms != 0 })
	return word*64 + bits.TrailingZeros64(s[word])
}
