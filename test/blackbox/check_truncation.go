package main

import (
	"encoding/base64"
	"fmt"
	"slices"
)

const (
	maxGapRangeCount = 16
	// A verdict of 4 KiB has room for maxGapBytes of gaps. In JSON, a gap takes at most gapOverheadBytes besides its
	// terms, and a range at most rangeBytes.
	maxGapBytes, gapOverheadBytes, rangeBytes = 3400, 48, 72
)

// truncateRanges returns at most maxGapRangeCount ranges, of which the last stands for all later ones.
func truncateRanges(ranges []heightRange) []heightRange {
	if len(ranges) <= maxGapRangeCount {
		return ranges
	}
	return append(slices.Clone(ranges[:maxGapRangeCount-1]), heightRange{ranges[maxGapRangeCount-1].from, ranges[len(ranges)-1].through})
}

// isJustifiedTruncation reports whether actual, in the form of describeGaps, adds to the gaps that spans leave only
// what the limit on ranges, or else that on bytes, forces.
func (e *evaluation) isJustifiedTruncation(spans []span, actual []string, omitsFullTerms bool) bool {
	termsByRanges, byteCount := map[string][]term{}, 0
	var allRanges []heightRange
	for _, required := range e.terms {
		if ranges := truncateRanges(findGaps(spans, e.heights, required)); len(ranges) > 0 {
			key := fmt.Sprint(ranges)
			if termsByRanges[key] = append(termsByRanges[key], required); len(termsByRanges[key]) == 1 {
				allRanges, byteCount = append(allRanges, ranges...), byteCount+gapOverheadBytes+len(ranges)*rangeBytes
			}
		}
	}
	if slices.Equal(actual, e.formatGaps(termsByRanges, omitsFullTerms)) {
		return true
	}
	for _, terms := range termsByRanges {
		if len(terms) < len(e.terms) || !omitsFullTerms {
			byteCount += base64.StdEncoding.EncodedLen(len(encodeFilter(buildFilter(terms))))
		}
	}
	// Each gap but the last may spend its share of the bytes on clauses, which are larger than the encoded terms.
	exceedsByteLimit := byteCount*len(termsByRanges) > maxGapBytes
	union := truncateRanges(subtractRanges(e.heights, subtractRanges(e.heights, allRanges)))
	return exceedsByteLimit && slices.Equal(actual, e.formatGaps(map[string][]term{fmt.Sprint(union): nil}, true))
}
