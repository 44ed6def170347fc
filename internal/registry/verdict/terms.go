package verdict

import (
	"iter"
	"math/bits"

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

// termClass is a set of terms of which each span covers all or none, so that one of them stands for the rest.
type termClass struct {
	terms          termSet
	representative int
}

func newTermClass(terms termSet) termClass {
	class := termClass{terms: terms}
	for !terms.hasTerm(class.representative) {
		class.representative++
	}
	return class
}

// listTermClasses partitions the terms of the policy by the spans that cover them. Usually there is one class.
func (e *evaluation) listTermClasses() []termClass {
	classes := []termClass{{terms: e.allTerms}}
	var seen map[termSet]bool
	for i := range e.spans {
		covered := e.spans[i].terms
		if *covered == e.allTerms || seen[*covered] {
			continue
		}
		if len(classes) == len(e.policy.Filter.Terms()) {
			break
		}
		if seen == nil {
			seen = make(map[termSet]bool)
		}
		seen[*covered] = true
		classes = splitClasses(classes, covered)
	}
	return classes
}

// joinSpans iterates over the spans in order, each once for every class that it covers, with the class's index.
// One pass thus serves all classes, and a span costs nothing for the classes that it lacks.
func (e *evaluation) joinSpans(classes []termClass) iter.Seq2[int, *span] {
	return func(yield func(int, *span) bool) {
		var representatives termSet
		var classIndexes [claim.MaxTerms]uint16
		wordCount := 0
		for i := range classes {
			term := classes[i].representative
			representatives.addTerm(term)
			classIndexes[term], wordCount = uint16(i), max(wordCount, term/64+1)
		}
		for _, next := range e.spans {
			for word, terms := range next.terms[:wordCount] {
				for rest := terms & representatives[word]; rest != 0; rest &= rest - 1 {
					if !yield(int(classIndexes[word*64+bits.TrailingZeros64(rest)]), next) {
						return
					}
				}
			}
		}
	}
}

// splitClasses divides each class into its terms inside and outside covered.
func splitClasses(classes []termClass, covered *termSet) []termClass {
	for i := range classes {
		var inside, outside termSet
		for word, terms := range &classes[i].terms {
			inside[word], outside[word] = terms&covered[word], terms&^covered[word]
		}
		if inside != (termSet{}) && outside != (termSet{}) {
			classes[i] = newTermClass(inside)
			classes = append(classes, newTermClass(outside))
		}
	}
	return classes
}
