package verdict

import (
	"cmp"
	"container/heap"
	"math"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// span is one claim on a wallet, a group of such claims, or adjacent claims of a series.
type span struct {
	registry.Span
	// seriesID is 0 for claims on the wallet. The spans of a series are shared, and immutable.
	seriesID uint64
	// knownStage is the stage of a series' span, and a lower bound for any other.
	knownStage registry.Stage
	// terms is the terms of the policy that the span's filter includes. It is nil until findTerms needs it.
	terms *termSet
	// children is nil until loadChildren needs it.
	children []span
}

// selection is the conditions under which a span counts as coverage.
type selection struct {
	minStage             registry.Stage
	minBond, minWindowMs uint64
}

// frontier is the end of coverage without a gap.
type frontier struct {
	// nextHeight is the first height that is not covered.
	nextHeight uint64
	// lastTimestamp is that of the block before nextHeight, if hasCoverage.
	lastTimestamp uint64
	hasCoverage   bool
}

// getLastHeight returns the last covered height, or nil.
func (f frontier) getLastHeight() *uint64 {
	if !f.hasCoverage {
		return nil
	}
	return new(f.nextHeight - 1)
}

// path is spans that cover every term of a policy up to a frontier.
type path struct {
	frontier
	spans []*span
	// partials has, for each term, the span with only some of the terms that reaches furthest. It is nil without such spans.
	partials []*partialSpan
}

type partialSpan struct {
	*span
	isInPath bool
}

// getTermFrontier returns the end of the coverage of the term with termIndex.
func (p *path) getTermFrontier(termIndex int) frontier {
	if p.partials == nil || p.partials[termIndex] == nil || p.partials[termIndex].ThroughHeight < p.nextHeight {
		return p.frontier
	}
	return p.partials[termIndex].getEnd()
}

// lacksTermThrough reports whether the coverage of one of terms ends before height.
func (p *path) lacksTermThrough(terms *termSet, height uint64) bool {
	for termIndex := range terms.listTerms {
		if p.getTermFrontier(termIndex).nextHeight <= height {
			return true
		}
	}
	return false
}

func (s *span) getEnd() frontier {
	return frontier{nextHeight: s.ThroughHeight + 1, lastTimestamp: s.ThroughTimestamp, hasCoverage: true}
}

// addSpan adds a span that includes the height of the frontier.
func (p *path) addSpan(added *span, termCount int, hasAllTerms bool) {
	if hasAllTerms {
		p.spans = append(p.spans, added)
		p.frontier = added.getEnd()
	} else {
		if p.partials == nil {
			p.partials = make([]*partialSpan, termCount)
		}
		partial := &partialSpan{span: added}
		for termIndex := range added.terms.listTerms {
			if added.ThroughHeight >= p.getTermFrontier(termIndex).nextHeight {
				p.partials[termIndex] = partial
			}
		}
	}
	p.combinePartials()
}

// combinePartials moves the frontier as far as the partial spans cover every term together.
func (p *path) combinePartials() {
	var shortest *span
	for termIndex, partial := range p.partials {
		if p.getTermFrontier(termIndex).nextHeight == p.nextHeight {
			return
		}
		if shortest == nil || partial.ThroughHeight < shortest.ThroughHeight {
			shortest = partial.span
		}
	}
	for _, partial := range p.partials {
		if !partial.isInPath {
			p.spans, partial.isInPath = append(p.spans, partial.span), true
		}
	}
	if shortest != nil {
		p.frontier = shortest.getEnd()
	}
}

// spanHeap implements heap.Interface. Its first span is the lowest under compare.
type spanHeap struct {
	spans   []*span
	compare func(left, right *span) int
}

func (h *spanHeap) Len() int           { return len(h.spans) }
func (h *spanHeap) Less(i, j int) bool { return h.compare(h.spans[i], h.spans[j]) < 0 }
func (h *spanHeap) Swap(i, j int)      { h.spans[i], h.spans[j] = h.spans[j], h.spans[i] }
func (h *spanHeap) Push(added any)     { h.spans = append(h.spans, added.(*span)) }

func (h *spanHeap) Pop() (last any) {
	last, h.spans = h.spans[len(h.spans)-1], h.spans[:len(h.spans)-1]
	return last
}

func compareStarts(left, right *span) int { return cmp.Compare(left.FromHeight, right.FromHeight) }

// comparePriorities is a total order on the spans that include one height, so every replica names the same claims.
func comparePriorities(left, right *span) int {
	if left.Priority != right.Priority {
		return cmp.Compare(right.Priority, left.Priority)
	}
	return cmp.Or(cmp.Compare(left.FirstSequence, right.FirstSequence), cmp.Compare(left.seriesID, right.seriesID))
}

func compareBonds(left, right *span) int {
	return cmp.Or(cmp.Compare(right.MaxBond, left.MaxBond), comparePriorities(left, right))
}

// search extends a path over the spans of one wallet. It reads a group only if that includes the height of the frontier and
// no span that it prefers gets further. The frontier that it reaches does not depend on that preference.
type search struct {
	*evaluation
	path
	selection
	// maxSequence is that of the last claim on a wallet that can have minStage.
	maxSequence registry.Sequence
	// current has the spans that start at or below the frontier, and upcoming has the others.
	current, upcoming spanHeap
	// endHeight is above every span in the heaps, and claimsEndHeight above those that are not from a series.
	endHeight, claimsEndHeight uint64
}

// beginSearch returns a search of the selected wallet from the end of start.
func (e *evaluation) beginSearch(start path, selected selection, compare func(left, right *span) int) (*search, error) {
	maxSequence, err := e.view.GetMaxSequence(selected.minStage)
	s := &search{
		evaluation: e, path: start, selection: selected, maxSequence: maxSequence,
		current: spanHeap{compare: compare}, upcoming: spanHeap{compare: compareStarts},
	}
	s.addCandidates(e.seriesSpans)
	s.addCandidates(e.walletSpans)
	return s, err
}

// addCandidates adds those of spans whose bounds allow a claim that counts.
func (s *search) addCandidates(spans []span) {
	for i := range spans {
		next := &spans[i]
		mayHaveStage := next.knownStage >= s.minStage || next.seriesID == 0 && next.FirstSequence <= s.maxSequence
		if !mayHaveStage || next.ThroughHeight < s.nextHeight || next.MaxBond < s.minBond || next.MaxWindowMs < s.minWindowMs {
			continue
		}
		if s.endHeight = max(s.endHeight, next.ThroughHeight+1); next.seriesID == 0 {
			s.claimsEndHeight = max(s.claimsEndHeight, next.ThroughHeight+1)
		}
		if next.FromHeight <= s.nextHeight {
			heap.Push(&s.current, next)
		} else {
			heap.Push(&s.upcoming, next)
		}
	}
}

// getUpcomingHeight returns the lowest start of an upcoming span, or math.MaxUint64 if the frontier has passed them all.
func (s *search) getUpcomingHeight() uint64 {
	if s.upcoming.Len() == 0 || s.nextHeight >= s.endHeight {
		return math.MaxUint64
	}
	return s.upcoming.spans[0].FromHeight
}

// extendPath moves the frontier until it meets a gap, or satisfies isDone, which may be nil.
func (s *search) extendPath(isDone func(frontier) bool) error {
	for s.nextHeight < s.endHeight && (isDone == nil || !isDone(s.frontier)) {
		if err := s.recordWork(1); err != nil {
			return err
		}
		switch {
		case s.getUpcomingHeight() <= s.nextHeight:
			heap.Push(&s.current, heap.Pop(&s.upcoming))
		case s.current.Len() == 0:
			return nil
		default:
			if err := s.examineSpan(heap.Pop(&s.current).(*span)); err != nil {
				return err
			}
		}
	}
	return nil
}

// examineSpan adds next to the path, discards it, or replaces it with its children.
func (s *search) examineSpan(next *span) error {
	if next.ThroughHeight < s.nextHeight {
		return nil
	}
	terms, err := s.findTerms(next)
	if err != nil || !s.lacksTermThrough(terms, next.ThroughHeight) {
		return err
	}
	isCoverage, err := s.isCoverage(next)
	switch {
	case err != nil:
		return err
	case isCoverage:
		s.addSpan(next, len(s.policy.Filter.Terms()), *terms == s.allTerms)
		return nil
	}
	children, err := s.loadChildren(next)
	s.addCandidates(children)
	return err
}

// isCoverage reports whether every claim of next counts. A group must also start at the frontier, so that none of its claims
// is superfluous, and must have a term that the path lacks there, so that none is in the path already.
func (s *search) isCoverage(next *span) (bool, error) {
	switch {
	case next.MinBond < s.minBond || next.MinWindowMs < s.minWindowMs:
		return false, nil
	case next.seriesID != 0 || next.knownStage == registry.StageFinal:
		return true, nil
	case next.IsGroup() && (next.FromHeight != s.nextHeight || next.terms == nil || s.getTermFrontier(next.terms.getFirstTerm()).nextHeight != s.nextHeight):
		return false, nil
	}
	return s.reader.CoversRange(&next.Span, s.minStage)
}

// findLongestPath returns a search that has extended start as far as the selected spans allow.
func (e *evaluation) findLongestPath(start path, selected selection) (*search, error) {
	s, err := e.beginSearch(start, selected, comparePriorities)
	if err != nil {
		return nil, err
	}
	return s, s.extendPath(nil)
}
