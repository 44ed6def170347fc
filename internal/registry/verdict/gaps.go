package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxGapRanges bounds the ranges in one verdict. Anyone can fragment a wallet's coverage, and every class of
// terms can have a range per claim.
const maxGapRanges = 4096

// heightRange is an inclusive range of heights.
type heightRange struct{ from, through uint64 }

// gap is a set of terms that lack coverage over the same ranges.
type gap struct {
	terms  termSet
	ranges []heightRange
}

// findGapLimit returns the last height that coverage needs. The state does not map timestamps to heights, so for
// a timestamp it is the lowest end of a span that reaches it, or else the latest checkpoint. If the spans already
// end there, the source is behind the target, and the next height is missing.
func (e *evaluation) findGapLimit() uint64 {
	limit := max(e.policy.FirstHeight, e.policy.TargetHeight)
	if e.policy.TargetTimestamp == 0 {
		return limit
	}
	checkpoint, _ := e.view.LatestCheckpoint()
	reachedHeight, unreachedHeight := uint64(math.MaxUint64), checkpoint.Height
	for _, next := range e.spans {
		if e.policy.isReachedBy(next) {
			reachedHeight = min(reachedHeight, next.ThroughHeight)
		} else {
			unreachedHeight = max(unreachedHeight, next.ThroughHeight+1)
		}
	}
	return max(limit, min(reachedHeight, unreachedHeight))
}

// listGaps returns what the spans leave uncovered between the policy's first height and its target.
func (e *evaluation) listGaps() []gap {
	var gaps []gap
	classes := e.listTermClasses()
	for classIndex, ranges := range e.listUncoveredRanges(classes, e.findGapLimit()) {
		if len(ranges) == 0 {
			continue
		}
		index := slices.IndexFunc(gaps, func(other gap) bool { return slices.Equal(other.ranges, ranges) })
		if index < 0 {
			index, gaps = len(gaps), append(gaps, gap{ranges: ranges})
		}
		for word, terms := range classes[classIndex].terms {
			gaps[index].terms[word] |= terms
		}
	}
	return gaps
}

// listUncoveredRanges returns the uncovered ranges of each class, up to limit. If a class has more than its share
// of maxGapRanges, its last range extends to limit.
func (e *evaluation) listUncoveredRanges(classes []termClass, limit uint64) [][]heightRange {
	ranges, maxCount := make([][]heightRange, len(classes)), maxGapRanges/len(classes)
	heights := slices.Repeat([]uint64{e.policy.FirstHeight}, len(classes))
	for i, next := range e.joinSpans(classes) {
		if next.FromHeight <= limit && len(ranges[i]) < maxCount-1 {
			if next.FromHeight > heights[i] {
				ranges[i] = append(ranges[i], heightRange{heights[i], next.FromHeight - 1})
			}
			heights[i] = max(heights[i], next.ThroughHeight+1)
		}
	}
	for i, height := range heights {
		if height <= limit {
			ranges[i] = append(ranges[i], heightRange{height, limit})
		}
	}
	return ranges
}

func (e *evaluation) describeGaps(gaps []gap) ([]*bcrv1.Gap, error) {
	described := make([]*bcrv1.Gap, len(gaps))
	for i := range gaps {
		terms, err := e.describeTerms(&gaps[i].terms)
		if err != nil {
			return nil, err
		}
		described[i] = &bcrv1.Gap{Terms: terms, Ranges: mergeGaps(gaps[i : i+1])}
	}
	return described, nil
}

func (e *evaluation) describeTerms(set *termSet) (*bcrv1.Filter, error) {
	if *set == e.allTerms {
		if e.policy.OmitFullGapTerms {
			return nil, nil
		}
		return e.policy.Filter.ToProto(), nil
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
	return filter.ToProto(), nil
}

// mergeGaps returns the union of the ranges of gaps, ascending and not adjacent.
func mergeGaps(gaps []gap) []*bcrv1.HeightRange {
	var ranges []heightRange
	for i := range gaps {
		ranges = append(ranges, gaps[i].ranges...)
	}
	slices.SortFunc(ranges, func(left, right heightRange) int { return cmp.Compare(left.from, right.from) })
	var merged []*bcrv1.HeightRange
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].ThroughHeight+1 {
			merged[last].ThroughHeight = max(merged[last].ThroughHeight, next.through)
		} else {
			merged = append(merged, &bcrv1.HeightRange{FromHeight: next.from, ThroughHeight: next.through})
		}
	}
	return merged
}
