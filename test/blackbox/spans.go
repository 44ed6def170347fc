package main

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	maxHeight = math.MaxInt64
	// unwatchedSweepDelay is how long an open claim must stand to count as swept under sweep threshold 0.
	unwatchedSweepDelay = 3 * time.Second
)

// heightRange is inclusive.
type heightRange struct{ from, through uint64 }

// boundary is the point just before the event with logIndex in the block at height.
type boundary struct {
	height   uint64
	logIndex uint32
}

func (b boundary) compare(other boundary) int {
	return cmp.Or(cmp.Compare(b.height, other.height), cmp.Compare(b.logIndex, other.logIndex))
}

// stage is the progress of a claim at a commit index. The feed shows no watermarks, so whether an open claim is swept
// is bounded by the readings of GetRegistry before and after that index.
type stage int

const (
	stageAbsent stage = iota // Not sealed yet, or disproved.
	stageOpen
	stagePossiblySwept
	stageSwept
	stageFinal
)

// span is the coverage of one claim, or of adjacent claims of a series that are in one stage.
type span struct {
	heightRange
	// seal is that of the first claim.
	seal  *bcrv1.SealedClaim
	terms map[term]bool
	stage stage
}

func (c *checker) findStage(claim *claimState, index uint64) stage {
	switch settlement := claim.getSettlementAt(index); {
	case !claim.isSealedAt(index) || claim.hasOmissionAt(index) || settlement != nil && settlement.GetStatus() != statusFinal:
		return stageAbsent
	case settlement != nil:
		return stageFinal
	case claim.isSweptIn(c.readings.getAt(index)):
		return stageSwept
	case claim.isSweptIn(c.readings.getAtOrAfter(index)):
		return stagePossiblySwept
	default:
		return stageOpen
	}
}

func (s *claimState) isSweptIn(reading *bcrv1.GetRegistryResponse) bool {
	if reading.GetSweepThreshold() == 0 {
		return reading.GetClockMs() >= s.windowStartMs+uint64(unwatchedSweepDelay.Milliseconds())
	}
	return hasPassed(reading, s.seal.GetSealIndex(), s.seal.GetSeriesId() != 0)
}

// hasPassed reports whether the threshold of watermarks has reached sealIndex.
func hasPassed(reading *bcrv1.GetRegistryResponse, sealIndex uint64, isSeriesClaim bool) bool {
	var passedCount uint32
	for _, watcher := range reading.GetDesignatedWatchers() {
		if watcher.GetCommitIndex() >= sealIndex || isSeriesClaim && watcher.GetSeriesCommitIndex() >= sealIndex {
			passedCount++
		}
	}
	return passedCount >= reading.GetSweepThreshold()
}

// listSpans returns the coverage of claims at index. A block that claims share needs all its parts, and has the stage of the weakest.
func (c *checker) listSpans(claims []*claimState, index uint64) (spans []span) {
	// The claims of one series so far cover the block of part.end from its start to there.
	var part struct {
		seriesID uint64
		end      boundary
		stage    stage
	}
	for _, claim := range claims {
		current := c.findStage(claim, index)
		if current == stageAbsent {
			continue
		}
		from, end := claim.getBoundaries()
		if from.logIndex > 0 {
			if part.end != from || part.seriesID != claim.seal.GetSeriesId() {
				part.stage = stageAbsent
			}
			if part.end, part.stage = end, min(part.stage, current); end.height == from.height {
				continue
			}
			spans = appendSpan(spans, span{heightRange{from.height, from.height}, claim.seal, claim.terms, part.stage})
			from.height++
		}
		if from.height < end.height {
			spans = appendSpan(spans, span{heightRange{from.height, end.height - 1}, claim.seal, claim.terms, current})
		}
		part.seriesID, part.end, part.stage = claim.seal.GetSeriesId(), end, current
	}
	return spans
}

// appendSpan merges next into the last of spans if they are adjacent in one series and stage.
func appendSpan(spans []span, next span) []span {
	if last := len(spans) - 1; last >= 0 && next.seal.GetSeriesId() != 0 && spans[last].seal.GetSeriesId() == next.seal.GetSeriesId() &&
		spans[last].stage == next.stage && spans[last].through+1 == next.from {
		spans[last].through = next.through
	} else if next.stage != stageAbsent {
		spans = append(spans, next)
	}
	return spans
}

func (c *checker) listSeriesSpans(index uint64) []span {
	if _, ok := c.seriesSpans[index]; !ok {
		c.seriesSpans[index] = c.listSpans(c.seriesClaims, index)
	}
	return slices.Clone(c.seriesSpans[index])
}

// listWalletSpans returns the coverage that the series and the wallet's own claims give to it at index.
func (c *checker) listWalletSpans(wallet string, index uint64) []span {
	spans := c.listSeriesSpans(index)
	if !canHoldSubject(firstDataSlot, common.FromHex(wallet)) {
		for i := range spans {
			spans[i].terms = maps.Clone(spans[i].terms)
			maps.DeleteFunc(spans[i].terms, func(item term, _ bool) bool { return item.slot >= firstDataSlot })
		}
	}
	return append(spans, c.listSpans(c.claimsBySubject[wallet], index)...)
}

func selectSpans(spans []span, isSelected func(span) bool) []span {
	return slices.DeleteFunc(slices.Clone(spans), func(item span) bool { return !isSelected(item) })
}

func selectStage(spans []span, minStage stage) []span {
	return selectSpans(spans, func(item span) bool { return item.stage >= minStage })
}

// findGaps returns the maximal ranges of heights at which spans do not cover all of terms.
func findGaps(spans []span, heights heightRange, terms ...term) []heightRange {
	var gaps, covered []heightRange
	for _, required := range terms {
		covered = covered[:0]
		for _, item := range spans {
			if item.terms[required] {
				covered = append(covered, item.heightRange)
			}
		}
		gaps = append(gaps, subtractRanges(heights, covered)...)
	}
	return subtractRanges(heights, subtractRanges(heights, gaps))
}

// subtractRanges returns the maximal ranges of whole that are outside removed, which it sorts.
func subtractRanges(whole heightRange, removed []heightRange) (remaining []heightRange) {
	slices.SortFunc(removed, func(left, right heightRange) int { return cmp.Compare(left.from, right.from) })
	for _, item := range removed {
		if whole.from < item.from && whole.from <= whole.through {
			remaining = append(remaining, heightRange{whole.from, min(item.from-1, whole.through)})
		}
		whole.from = max(whole.from, item.through+1)
	}
	if whole.from <= whole.through {
		remaining = append(remaining, whole)
	}
	return remaining
}

// findEndHeight returns the first height from firstHeight at which the spans of at least minStage lack one of terms.
func findEndHeight(spans []span, minStage stage, firstHeight uint64, terms []term) uint64 {
	return findGaps(selectStage(spans, minStage), heightRange{firstHeight, maxHeight}, terms...)[0].from
}

// convertToEndHeight returns the height after an optional one, or firstHeight if that is absent.
func convertToEndHeight(height *uint64, firstHeight uint64) uint64 {
	if height == nil {
		return firstHeight
	}
	return *height + 1
}

type heightsMessage interface {
	GetFromHeight() uint64
	GetThroughHeight() uint64
}

func convertRanges[Message heightsMessage](ranges []Message) (converted []heightRange) {
	for _, item := range ranges {
		converted = append(converted, heightRange{item.GetFromHeight(), item.GetThroughHeight()})
	}
	return converted
}
