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

func (s *termSet) addTerms(other *termSet) {
	for word := range s {
		s[word] |= other[word]
	}
}

func (s *termSet) hasTerm(index int) bool { return s[index/64]&(1<<(index%64)) != 0 }

func (s *termSet) isEmpty() bool { return *s == termSet{} }

// getFirstTerm returns the lowest index in s, which must not be empty.
func (s *termSet) getFirstTerm() int {
	word := slices.IndexFunc(s[:], func(terms uint64) bool { return terms != 0 })
	return word*64 + bits.TrailingZeros64(s[word])
}

// splitBy returns the terms of s that are in other, and those that are not.
func (s *termSet) splitBy(other *termSet) (inside, outside termSet) {
	for word, terms := range s {
		inside[word], outside[word] = terms&other[word], terms&^other[word]
	}
	return inside, outside
}

// partitionTerms divides allTerms into the fewest sets of which each of partialSpans covers all or none.
func partitionTerms(allTerms *termSet, partialSpans []*span) []termSet {
	sets, seen := []termSet{*allTerms}, make(map[termSet]bool)
	for _, next := range partialSpans {
		if seen[*next.partialTerms] {
			continue
		}
		seen[*next.partialTerms] = true
		for i := range sets {
			if inside, outside := sets[i].splitBy(next.partialTerms); !inside.isEmpty() && !outside.isEmpty() {
				sets[i] = inside
				sets = append(sets, outside)
			}
		}
	}
	return sets
}
