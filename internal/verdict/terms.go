package verdict

import "github.com/wuyan-lending/bcr/claim"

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

// findOverlap returns the terms of the policy that the filter with filterID includes, or nil if there are none.
func (e *evaluation) findOverlap(filterID uint64) (*termSet, error) {
	key := overlapKey{policyFilter: e.policy.Filter.Hash(), filterID: filterID}
	if overlap, isCached := e.overlaps.Get(key); isCached {
		return overlap, nil
	}
	filter, err := e.view.GetFilter(filterID)
	if err != nil {
		return nil, err
	}
	overlap := new(termSet)
	for _, term := range filter.Terms() {
		if index, found := e.policy.Filter.FindTerm(term); found {
			overlap.addTerm(index)
		}
	}
	if *overlap == (termSet{}) {
		overlap = nil
	}
	e.overlaps.Add(key, overlap)
	return overlap, nil
}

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
