package settings

import (
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// SetSweepQuorum replaces the designated watchers. One that stays keeps its watermark.
func (s *Settings) SetSweepQuorum(quorum claim.SweepQuorum) {
	reorderWatermarks := func(previous []uint64) []uint64 {
		watermarks := make([]uint64, len(quorum.Watchers))
		for i, watcher := range quorum.Watchers {
			if previousIndex := slices.Index(s.Sweep.Watchers, watcher); previousIndex >= 0 {
				watermarks[i] = previous[previousIndex]
			}
		}
		return watermarks
	}
	if s.Watermarks = reorderWatermarks(s.Watermarks); len(s.SeriesWatermarks) > 0 {
		s.SeriesWatermarks = reorderWatermarks(s.SeriesWatermarks)
	}
	s.Sweep = quorum
}

// ListWatermarks returns a new slice with each designated watcher's watermark for series claims or for all claims.
func (s *Settings) ListWatermarks(isForSeries bool) []uint64 {
	watermarks := slices.Clone(s.Watermarks)
	if isForSeries {
		for i, watermark := range s.SeriesWatermarks {
			watermarks[i] = max(watermarks[i], watermark)
		}
	}
	return watermarks
}

// GetSweptIndex returns the highest commit index that the threshold of designated watchers has passed.
func (s *Settings) GetSweptIndex(isForSeries bool) statemachine.CommitIndex {
	if s.Sweep.Threshold == 0 {
		return math.MaxUint64
	}
	watermarks := s.ListWatermarks(isForSeries)
	slices.Sort(watermarks)
	return statemachine.CommitIndex(watermarks[len(watermarks)-s.Sweep.Threshold])
}

// ListLaggingWatchers returns the designated watchers that have not passed a claim, or nil if enough have.
func (s *Settings) ListLaggingWatchers(sealIndex statemachine.CommitIndex, isInSeries bool) []string {
	if sealIndex <= s.GetSweptIndex(isInSeries) {
		return nil
	}
	var lagging []string
	for i, watermark := range s.ListWatermarks(isInSeries) {
		if statemachine.CommitIndex(watermark) < sealIndex {
			lagging = append(lagging, hexfield.FormatAddress(s.Sweep.Watchers[i]))
		}
	}
	return lagging
}
