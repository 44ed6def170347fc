package verdict

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// maxGapRanges bounds the ranges of one gap, because anyone can fragment a wallet's coverage.
	maxGapRanges = 16
	// maxGapBytes leaves room for the other fields of a verdict of 4 KiB.
	maxGapBytes = 3400
	// These are upper bounds on sizes in JSON, which is larger than the binary encoding.
	gapBytes, rangeBytes, clauseBytes     = 48, 72, 48
	contractBytes, topic0Bytes, slotBytes = 46, 70, 10
)

// heightRange is an inclusive range of heights.
type heightRange struct{ from, through uint64 }

// rangeList is up to maxGapRanges ranges, ascending and not adjacent.
type rangeList struct {
	ranges []heightRange
	// isTruncated reports that the last range stands for several, so it includes covered heights.
	isTruncated bool
}

// addRange adds a range that starts at or above the start of every earlier one.
func (l *rangeList) addRange(added heightRange) {
	last := len(l.ranges) - 1
	isSeparate := last < 0 || added.from > l.ranges[last].through+1
	if isSeparate && len(l.ranges) < maxGapRanges {
		l.ranges = append(l.ranges, added)
		return
	}
	l.ranges[last].through, l.isTruncated = max(l.ranges[last].through, added.through), l.isTruncated || isSeparate
}

func (l *rangeList) toProto() (described []*bcrv1.HeightRange) {
	for _, next := range l.ranges {
		described = append(described, &bcrv1.HeightRange{FromHeight: next.from, ThroughHeight: next.through})
	}
	return described
}

// gap is a set of terms that lack coverage over the same ranges.
type gap struct {
	terms termSet
	rangeList
}

// gapLists has the uncovered ranges of each term. While it has one element, that stands for every term.
type gapLists []rangeList

// addUncoveredRanges adds, for each term, the heights from the end of its coverage in covered through throughHeight. A
// list that is already truncated extends to lastHeight instead. It reports whether every list has reached lastHeight.
func (l *gapLists) addUncoveredRanges(covered *path, throughHeight, lastHeight uint64) (isComplete bool) {
	for first := (*l)[0]; len(*l) < len(covered.partials); {
		*l = append(*l, rangeList{slices.Clone(first.ranges), first.isTruncated})
	}
	isComplete = true
	for termIndex := range *l {
		list := &(*l)[termIndex]
		if from := covered.getTermFrontier(termIndex).nextHeight; from <= throughHeight && list.isTruncated {
			list.addRange(heightRange{from, lastHeight})
		} else if from <= throughHeight {
			list.addRange(heightRange{from, throughHeight})
		}
		isComplete = isComplete && list.reachesHeight(lastHeight)
	}
	return isComplete
}

func (l *rangeList) reachesHeight(height uint64) bool {
	return len(l.ranges) > 0 && l.ranges[len(l.ranges)-1].through >= height
}

// skipGap moves the frontier of s, which has met a gap, to the start of the next span.
func (s *search) skipGap() {
	s.path = path{frontier: frontier{nextHeight: max(s.nextHeight, s.getUpcomingHeight())}, partials: s.partials}
}

// collectGaps adds to lists what s leaves uncovered through lastHeight, or through the end of the first span that satisfies
// isTarget for some term. It returns that last height.
func (s *search) collectGaps(lists *gapLists, lastHeight uint64, isTarget func(frontier) bool) (uint64, error) {
	for ; ; s.skipGap() {
		if err := cmp.Or(s.extendPath(isTarget), s.recordWork(len(s.partials)/16)); err != nil {
			return 0, err
		}
		for termIndex := range max(len(s.partials), 1) {
			if end := s.getTermFrontier(termIndex); isTarget(end) {
				lastHeight = min(lastHeight, end.nextHeight-1)
			}
		}
		upcomingHeight := s.getUpcomingHeight()
		isComplete := lists.addUncoveredRanges(&s.path, min(upcomingHeight-1, lastHeight), lastHeight)
		if isComplete || max(s.nextHeight, upcomingHeight) > lastHeight {
			return lastHeight, nil
		}
	}
}

// collectHistoryGaps adds to lists what selected lacks from start to the policy's target, and returns the height after that.
// The state does not map timestamps to heights, so a gap before a timestamp that no span reaches extends to the latest
// checkpoint. For a term whose spans reach that checkpoint, the gap is the next height.
func (e *evaluation) collectHistoryGaps(lists *gapLists, start frontier, selected selection) (uint64, error) {
	if e.policy.isReachedBy(start) {
		return start.nextHeight, nil
	}
	lastHeight := e.policy.TargetHeight
	if e.policy.TargetTimestamp != 0 {
		checkpoint, _ := e.view.LatestCheckpoint()
		lastHeight = checkpoint.Height
	}
	history, err := e.beginSearch(path{frontier: start}, selected, comparePriorities)
	if err == nil {
		lastHeight, err = history.collectGaps(lists, lastHeight, e.policy.isReachedBy)
	}
	for termIndex := range *lists {
		if end := history.getTermFrontier(termIndex); end.nextHeight > lastHeight && !e.policy.isReachedBy(end) {
			(*lists)[termIndex].addRange(heightRange{end.nextHeight, end.nextHeight})
		}
	}
	return lastHeight + 1, err
}

// listGaps returns what selected lacks from start to the policy's target, and what no span covers from there to head.
func (e *evaluation) listGaps(start frontier, selected selection, head requiredHead) ([]gap, error) {
	lists := gapLists{{}}
	tailHeight, err := e.collectHistoryGaps(&lists, start, selected)
	if tailStart := (frontier{nextHeight: tailHeight}); err == nil && !head.isReachedBy(tailStart) {
		var tail *search
		if tail, err = e.beginSearch(path{frontier: tailStart}, e.policy.getSelection(tailLayer), comparePriorities); err == nil {
			_, err = tail.collectGaps(&lists, *head.height, head.isReachedBy)
		}
	}
	return e.groupTermsByRanges(lists), err
}

// groupTermsByRanges returns one gap for each distinct list that is not empty.
func (e *evaluation) groupTermsByRanges(lists gapLists) (gaps []gap) {
	if len(lists) == 1 && len(lists[0].ranges) > 0 {
		return []gap{{e.allTerms, lists[0]}}
	}
	for termIndex, list := range lists {
		if len(list.ranges) == 0 {
			continue
		}
		index := 0
		for index < len(gaps) && !slices.Equal(gaps[index].ranges, list.ranges) {
			index++
		}
		if index == len(gaps) {
			gaps = append(gaps, gap{rangeList: list})
		}
		gaps[index].terms.addTerm(termIndex)
		gaps[index].isTruncated = gaps[index].isTruncated || list.isTruncated
	}
	return gaps
}

// mergeGaps returns the union of the ranges of gaps.
func mergeGaps(gaps []gap) (merged rangeList) {
	var ranges []heightRange
	for i := range gaps {
		ranges, merged.isTruncated = append(ranges, gaps[i].ranges...), merged.isTruncated || gaps[i].isTruncated
	}
	slices.SortFunc(ranges, func(left, right heightRange) int { return cmp.Compare(left.from, right.from) })
	for _, next := range ranges {
		merged.addRange(next)
	}
	return merged
}

// describeGaps sets the gaps of verdict. If they exceed maxGapBytes, it sets their union as one gap without terms.
func (e *evaluation) describeGaps(gaps []gap, verdict *bcrv1.Verdict) error {
	byteCount := 0
	for i := range gaps {
		filter, err := e.buildGapFilter(&gaps[i].terms)
		if err != nil {
			return err
		}
		byteCount += gapBytes + len(gaps[i].ranges)*rangeBytes
		terms, termBytes := describeFilter(filter, (maxGapBytes-byteCount)/(len(gaps)-i))
		if byteCount += termBytes; byteCount > maxGapBytes {
			merged := mergeGaps(gaps)
			verdict.Gaps, verdict.GapsTruncated = []*bcrv1.Gap{{Ranges: merged.toProto()}}, merged.isTruncated || gaps[0].terms != e.allTerms
			return nil
		}
		verdict.Gaps = append(verdict.Gaps, &bcrv1.Gap{Terms: terms, Ranges: gaps[i].toProto()})
		verdict.GapsTruncated = verdict.GetGapsTruncated() || gaps[i].isTruncated
	}
	return nil
}

// describeFilter returns filter, which may be nil, and its size. It is encoded if its clauses exceed maxBytes.
func describeFilter(filter *claim.Filter, maxBytes int) (described *bcrv1.Filter, byteCount int) {
	if filter == nil {
		return nil, 0
	}
	described = filter.ToProto()
	for _, clause := range described.GetClauses() {
		byteCount += clauseBytes + len(clause.GetContracts())*contractBytes + len(clause.GetTopic0S())*topic0Bytes + len(clause.GetSlots())*slotBytes
	}
	if byteCount > maxBytes {
		return filter.ToEncodedProto(), base64.StdEncoding.EncodedLen(len(filter.Encode()))
	}
	return described, byteCount
}

// buildGapFilter returns set as a filter, which consecutive verdicts with the same set share.
func (e *evaluation) buildGapFilter(set *termSet) (*claim.Filter, error) {
	switch {
	case *set == e.allTerms && e.policy.OmitFullGapTerms:
		return nil, nil
	case *set == e.allTerms:
		return e.policy.Filter, nil
	case *set == e.lastGapTerms:
		return e.lastGapFilter, nil
	}
	var terms []claim.Term
	for i, term := range e.policy.Filter.Terms() {
		if set.hasTerm(i) {
			terms = append(terms, term)
		}
	}
	filter, err := claim.NewFilter(terms)
	if err != nil {
		return nil, err
	}
	e.lastGapTerms, e.lastGapFilter = *set, filter
	return filter, nil
}

// GetGaps returns the heights up to the target of required at which series and the claims on wallet leave a term
// uncovered. It ignores proven events and the tail. Unless account is nil, it ignores other accounts' open claims on wallet.
func (e *Evaluator) GetGaps(ctx context.Context, view *registry.View, required *Policy, wallet common.Address, account *common.Address) ([]*bcrv1.HeightRange, error) {
	run, err := e.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.releaseResources()
	run.reader.SelectWallet(wallet)
	selected := claimedLayer
	if account == nil {
		err = run.loadSpans(wallet, registry.StageOpen)
	} else {
		selected = finalLayer
		_, err = run.loadAccountSpans(wallet, *account)
	}
	if err != nil {
		return nil, err
	}
	gaps, err := run.listGaps(run.policy.getEmptyPath().frontier, required.getSelection(selected), requiredHead{})
	merged := mergeGaps(gaps)
	return merged.toProto(), err
}

// loadAccountSpans is loadSpans as if the open claims of series and of account were final, unless they are too late. Those of
// account are the last ownCount of walletSpans.
func (e *evaluation) loadAccountSpans(wallet, account common.Address) (ownCount int, _ error) {
	if err := e.loadSpans(wallet, registry.StageFinal); err != nil {
		return 0, err
	}
	otherCount := len(e.walletSpans)
	var openSpans []registry.Span
	var err error
	if otherCount > 0 { // The record has a span for every claim that counts, so most first claims need no lookup.
		openSpans, err = e.view.ListOpenSpans(wallet, account)
	}
	for _, open := range openSpans {
		e.walletSpans = append(e.walletSpans, span{Span: open, knownStage: registry.StageFinal})
	}
	if err == nil && e.policy.GapsMaxAgeMs > e.getNewWindowMs() { // Otherwise a new claim would be too late as well.
		err = e.removeLateSpans(len(openSpans))
	}
	return len(e.walletSpans) - otherCount, err
}
