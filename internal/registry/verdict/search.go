package verdict

import (
	"cmp"
	"container/heap"
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// span is one claim on a wallet, a group of such claims, or adjacent claims of a series.
type span struct {
	registry.Span
	// seriesID is 0 for claims on the wallet. The spans of a series are shared, and immutable.
	seriesID uint64
	// lastOpen is that of the series, or nil.
	lastOpen *registry.OpenSeriesClaim
	// knownStage is the stage of a series' span, and a lower bound for any other.
	knownStage registry.Stage
	// isTransient reports that the span's group does not retain it.
	isTransient bool
	// terms is the terms of the policy that the span's filter includes. It is nil until findTerms needs it.
	terms *termSet
	// children is nil until loadChildren needs it.
	children []span
}

// selection is the conditions under which a span counts as coverage.
type selection struct {
	minStage             registry.Stage
	minBond, minWindowMs uint64
	// maxAgeMs, unless 0, excludes the open claims of a series whose window is not shorter.
	maxAgeMs uint64
	// deadlines, unless nil, excludes the open claims that become final too late.
	deadlines *deadlineCheck
}

// exceedsMaxAge reports whether every block of a claim with windowMs is too old once the claim is final.
func (s *selection) exceedsMaxAge(windowMs uint64) bool {
	return s.maxAgeMs != 0 && windowMs >= s.maxAgeMs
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
	// spans has those of the series, and those with a claim in the evaluation's page.
	spans []pathSpan
	// claimCount is the number of the claims on the wallet. lowestBond is that of all spans, or 0 without spans.
	claimCount, lowestBond uint64
	// partials has, for each term, the span with only some of the terms that reaches furthest. It is nil without such spans.
	partials []*partialSpan
}

type pathSpan struct {
	*span
	// claimOffset is the claimCount of the path before the span.
	claimOffset uint64
}

func (p *path) recordSpan(added *span, page Page) {
	isSeries := added.seriesID != 0
	if isSeries || p.claimCount+added.ClaimCount > page.Offset && max(p.claimCount, page.Offset)-page.Offset < page.Size {
		p.spans = append(p.spans, pathSpan{added, p.claimCount})
	}
	p.claimCount, p.lowestBond = p.claimCount+added.ClaimCount, min(cmp.Or(p.lowestBond, added.MinBond), added.MinBond)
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
func (p *path) addSpan(added *span, termCount int, hasAllTerms bool, page Page) {
	if hasAllTerms {
		p.recordSpan(added, page)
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
	p.combinePartials(page)
}

// combinePartials moves the frontier as far as the partial spans cover every term together.
func (p *path) combinePartials(page Page) {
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
			partial.isInPath = true
			p.recordSpan(partial.span, page)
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
//
// Its memory is bounded for any number of claims: see overflow and evictedHeight.
type search struct {
	*evaluation
	path
	selection
	// maxSequence is that of the last claim on a wallet that can have minStage.
	maxSequence registry.Sequence
	// current has the spans that start at or below the frontier, and upcoming has the others.
	current, upcoming spanHeap
	// overflow is a stack of the spans for which current had no room. They are examined first, so it has a few for each level of groups.
	overflow []*span
	// evictedHeight is the lowest start of the spans for which upcoming had no room, or math.MaxUint64. To pass it, the
	// search reads the wallet's record again.
	evictedHeight uint64
	// endHeight is above every span in the heaps, and claimsEndHeight above those that are not from a series.
	endHeight, claimsEndHeight uint64

	// These are the first memory of the heaps and of the path, which suffices for most wallets.
	currentBuffer, upcomingBuffer [4]*span
	pathBuffer                    [2]pathSpan
}

// beginSearch returns a search of the selected wallet from the end of start.
func (e *evaluation) beginSearch(start path, selected selection, compare func(left, right *span) int) (*search, error) {
	s := new(search)
	return s, s.resetSearch(e, start, selected, compare)
}

// resetSearch is beginSearch in the memory of s. It invalidates every path that s has found.
func (s *search) resetSearch(e *evaluation, start path, selected selection, compare func(left, right *span) int) error {
	maxSequence, err := e.view.GetMaxSequence(selected.minStage)
	*s = search{
		evaluation: e, path: start, selection: selected, maxSequence: maxSequence,
		current: spanHeap{s.currentBuffer[:0], compare}, upcoming: spanHeap{compare: compareStarts},
	}
	if start.spans == nil {
		s.spans = s.pathBuffer[:0]
	}
	return cmp.Or(err, s.addRoots())
}

// addRoots makes every span a candidate. current and overflow must be empty.
func (s *search) addRoots() error {
	s.upcoming.spans, s.evictedHeight = s.upcomingBuffer[:0], math.MaxUint64
	return cmp.Or(s.addCandidates(s.seriesSpans), s.addCandidates(s.walletSpans))
}

// addCandidates adds those of spans whose bounds allow a claim that counts.
func (s *search) addCandidates(spans []span) error {
	for i := range spans {
		next := &spans[i]
		mayHaveStage := next.knownStage >= s.minStage || next.seriesID == 0 && next.FirstSequence <= s.maxSequence
		if !mayHaveStage || next.ThroughHeight < s.nextHeight || next.MaxBond < s.minBond || next.MaxWindowMs < s.minWindowMs {
			continue
		}
		if next.seriesID != 0 && next.knownStage != registry.StageFinal && s.exceedsMaxAge(next.MinWindowMs) {
			continue
		}
		if s.endHeight = max(s.endHeight, next.ThroughHeight+1); next.seriesID == 0 {
			s.claimsEndHeight = max(s.claimsEndHeight, next.ThroughHeight+1)
		}
		if next.isTransient {
			next = new(*next) // A pointer into spans would retain all of them.
		}
		if err := s.pushCandidate(next); err != nil {
			return err
		}
	}
	return nil
}

func (s *search) pushCandidate(next *span) error {
	if next.FromHeight <= s.nextHeight {
		isFull, err := s.isHeapFull(&s.current)
		if isFull {
			s.overflow = append(s.overflow, next)
		} else {
			heap.Push(&s.current, next)
		}
		return err
	}
	if next.FromHeight >= s.evictedHeight {
		return nil
	}
	heap.Push(&s.upcoming, next)
	isFull, err := s.isHeapFull(&s.upcoming)
	if spans := s.upcoming.spans; isFull {
		slices.SortFunc(spans, compareStarts) // A sorted slice is a heap.
		s.evictedHeight = spans[len(spans)/2].FromHeight
		s.upcoming.spans = slices.Delete(spans, len(spans)/2, len(spans))
	}
	return err
}

// getUpcomingHeight returns the lowest start of an upcoming span, or math.MaxUint64 if the frontier has passed them all.
func (s *search) getUpcomingHeight() uint64 {
	switch {
	case s.nextHeight >= s.endHeight:
		return math.MaxUint64
	case s.upcoming.Len() == 0:
		return s.evictedHeight
	default:
		return s.upcoming.spans[0].FromHeight
	}
}

// extendPath moves the frontier until it meets a gap, or satisfies isDone, which may be nil.
func (s *search) extendPath(isDone func(frontier) bool) error {
	for s.nextHeight < s.endHeight && (isDone == nil || !isDone(s.frontier)) {
		if err := s.recordWork(1); err != nil {
			return err
		}
		var err error
		switch last := len(s.overflow) - 1; {
		case last >= 0:
			next := s.overflow[last]
			s.overflow = s.overflow[:last]
			err = s.examineSpan(next)
		case s.upcoming.Len() > 0 && s.getUpcomingHeight() <= s.nextHeight:
			err = s.pushCandidate(heap.Pop(&s.upcoming).(*span))
		case s.current.Len() > 0:
			err = s.examineSpan(heap.Pop(&s.current).(*span))
		case s.evictedHeight <= s.nextHeight:
			err = s.addRoots()
		default:
			return nil
		}
		if err != nil {
			return err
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
		s.addSpan(next, len(s.policy.Filter.Terms()), *terms == s.allTerms, s.page)
		return nil
	case !next.IsGroup():
		return nil
	}
	minStage, err := s.findMinStage(next, s.reader.GetMinDeadline)
	if err != nil {
		return err
	}
	if mayCount, err := s.reader.MayHaveStage(&next.Span, minStage); err != nil || !mayCount {
		return err
	}
	children, err := s.readChildren(next)
	if err != nil {
		return err
	}
	return s.addCandidates(children)
}

// isCoverage reports whether every claim of next counts. A group must also start at the frontier, so that none of its claims
// is superfluous, and must have a term that the path lacks there, so that none is in the path already.
func (s *search) isCoverage(next *span) (bool, error) {
	switch {
	case next.MinBond < s.minBond || next.MinWindowMs < s.minWindowMs:
		return false, nil
	case next.knownStage == registry.StageFinal:
		return true, nil
	case next.seriesID != 0:
		return s.deadlines == nil || s.deadlines.admitsSeries(next.lastOpen), nil
	case next.IsGroup() && (next.FromHeight != s.nextHeight || next.terms == nil || s.getTermFrontier(next.terms.getFirstTerm()).nextHeight != s.nextHeight):
		return false, nil
	}
	minStage, err := s.findMinStage(next, s.reader.GetMaxDeadline)
	if err != nil {
		return false, err
	}
	return s.reader.CoversRange(&next.Span, minStage)
}

// findLongestPath returns a finished search that has extended start as far as the selected spans allow.
func (e *evaluation) findLongestPath(start path, selected selection) (*search, error) {
	s := new(search)
	return s, s.runToEnd(e, start, selected)
}

// runToEnd is findLongestPath in the memory of s.
func (s *search) runToEnd(e *evaluation, start path, selected selection) error {
	err := s.resetSearch(e, start, selected, comparePriorities)
	if err == nil {
		err = s.extendPath(nil)
	}
	s.current.spans, s.upcoming.spans = nil, nil // The next search needs their memory.
	return err
}
