package harness

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

const (
	// minGap is the shortest time between two CLEAN answers that counts as time without CLEAN.
	minGap           = 250 * time.Millisecond
	reportedGapCount = 10
)

// Availability describes the time during the load in which lenders got CLEAN on a never-liquidated wallet.
type Availability struct {
	// TimeShare is the mean over the lenders.
	TimeShare float64 `json:"time_share"`
	// LongestGapMs is the longest time that any lender spent without a CLEAN answer, and Gaps has the longest ones.
	LongestGapMs float64 `json:"longest_gap_ms"`
	Gaps         []Gap   `json:"gaps,omitempty"`
}

// Gap is one lender's time without a CLEAN answer. ReplicaIndex is that lender's first choice.
type Gap struct {
	ReplicaIndex uint8   `json:"replica_index"`
	StartMs      float64 `json:"start_ms"`
	DurationMs   float64 `json:"duration_ms"`
}

func measureAvailability(lenders []history.Lender, isCertified bool, loadDuration time.Duration) (result Availability) {
	var observed, available time.Duration
	for _, lender := range lenders {
		if lender.IsCertified != isCertified {
			continue
		}
		observed += loadDuration
		var previous time.Duration
		for _, cleanTime := range append(slices.Clone(lender.CleanTimes), loadDuration) {
			gap := min(cleanTime, loadDuration) - previous
			if result.LongestGapMs = max(result.LongestGapMs, latency.ToMilliseconds(gap)); gap < minGap {
				available += gap
			} else {
				result.Gaps = append(result.Gaps, Gap{lender.ReplicaIndex, latency.ToMilliseconds(previous), latency.ToMilliseconds(gap)})
			}
			previous += gap
		}
	}
	slices.SortFunc(result.Gaps, func(left, right Gap) int { return cmp.Compare(right.DurationMs, left.DurationMs) })
	result.Gaps, result.TimeShare = result.Gaps[:min(len(result.Gaps), reportedGapCount)], float64(available)/float64(max(observed, 1))
	return result
}
