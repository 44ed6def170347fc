package verdict

import (
	"cmp"
	"context"
	"encoding/base64"
	"math"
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

// gapSearch selects the spans that count as coverage, and the point that they must reach.
type gapSearch struct {
	layer       layer
	minRank     uint64
	isReachedBy func(frontier) bool
	// lastHeight is the end of the last gap, unless coverage passes it and still falls short.
	lastHeight uint64
}

// addUncoveredRanges adds what sources leave uncovered from start on, and returns where the search ended.
func (l *rangeList) addUncoveredRanges(sources []*layerSet, start frontier, search gapSearch) frontier {
	for {
		if start = new(chain).followStretches(start, sources, search.layer, search.minRank); search.isReachedBy(start) {
			return start
		}
		coveredHeight := uint64(math.MaxUint64)
		for _, source := range sources {
			coveredHeight = min(coveredHeight, source[search.layer].findCoveredHeight(start.nextHeight, search.minRank))
		}
		if coveredHeight > search.lastHeight || l.isTruncated {
			lastHeight := max(search.lastHeight, start.nextHeight)
			l.addRange(heightRange{start.nextHeight, lastHeight})
			return frontier{nextHeight: lastHeight + 1}
		}
		l.addRange(heightRange{start.nextHeight, coveredHeight - 1})
		start = frontier{nextHeight: coveredHeight}
	}
}

// listGaps returns what a layer of covered lacks from start to the policy's target, and what no span covers from there
// to the required head. The state does not map timestamps to heights, so a gap before a timestamp that no span reaches
// extends to the latest checkpoint. If spans reach that checkpoint, the gap is the next height.
func (e *evaluation) listGaps(covered *coverage, start frontier, selected layer, head requiredHead) (gaps []gap) {
	history := gapSearch{layer: selected, minRank: e.policy.MinBond, isReachedBy: e.policy.isReachedBy, lastHeight: e.policy.TargetHeight}
	if e.policy.TargetTimestamp != 0 {
		checkpoint, _ := e.view.LatestCheckpoint()
		history.lastHeight = checkpoint.Height
		for i := range covered.classes {
			// A span that reaches the timestamp for some terms shows how far the others must go.
			if end := new(rangeList).addUncoveredRanges(slices.Concat(covered.full, covered.classes[i].partial), start, history); end.last != nil {
				history.lastHeight = min(history.lastHeight, end.last.ThroughHeight)
			}
		}
	}
	classes := covered.classes
	if len(classes) == 0 {
		classes = []termClass{{terms: e.allTerms}}
	}
	for i := range classes {
		var uncovered rangeList
		sources := slices.Concat(covered.full, classes[i].partial)
		if end := uncovered.addUncoveredRanges(sources, start, history); !head.isReachedBy(end) {
			uncovered.addUncoveredRanges(sources, end, gapSearch{layer: tailLayer, isReachedBy: head.isReachedBy, lastHeight: *head.height})
		}
		if index := slices.IndexFunc(gaps, func(other gap) bool { return slices.Equal(other.ranges, uncovered.ranges) }); index >= 0 {
			gaps[index].terms.addTerms(&classes[i].terms)
			gaps[index].isTruncated = gaps[index].isTruncated || uncovered.isTruncated
		} else if len(uncovered.ranges) > 0 {
			gaps = append(gaps, gap{classes[i].terms, uncovered})
		}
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
	defer run.reader.Close()
	run.reader.SelectWallet(wallet)
	var covered coverage
	selected := claimedLayer
	if account == nil {
		covered, err = run.loadCoverage(wallet, registry.StageOpen)
	} else {
		selected = finalLayer
		covered, err = run.loadAccountCoverage(wallet, *account)
	}
	if err != nil {
		return nil, err
	}
	merged := mergeGaps(run.listGaps(&covered, frontier{nextHeight: required.FirstHeight}, selected, requiredHead{}))
	return merged.toProto(), nil
}

// loadAccountCoverage returns the coverage of wallet as if the open claims of series and of account were final.
func (e *evaluation) loadAccountCoverage(wallet, account common.Address) (coverage, error) {
	covered, err := e.loadCoverage(wallet, registry.StageFinal)
	if err != nil {
		return coverage{}, err
	}
	openSpans, err := e.view.ListOpenSpans(wallet, account)
	if err != nil {
		return coverage{}, err
	}
	builder := summaryBuilder{evaluation: e, base: emptySummary}
	for _, open := range openSpans {
		open.Stage = registry.StageFinal
		if _, err := builder.addSpan(open); err != nil {
			return coverage{}, err
		}
	}
	return joinCoverage(&covered, &builder.buildSummary().coverage), nil
}
