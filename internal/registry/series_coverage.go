package registry

import (
	"cmp"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Stage is the progress of the claims in a SeriesRange. A higher stage implies the lower ones.
type Stage uint8

// The stages in ascending order.
const (
	StageOpen Stage = iota
	StageSwept
	StageFinal
)

// SeriesRange is an inclusive range of heights that adjacent claims of one series cover. A block that several claims
// share has the lowest of their stages, and is in no range unless they cover all of it.
type SeriesRange struct {
	Stage                     Stage
	FromHeight, ThroughHeight uint64
	ThroughTimestamp          uint64
}

// SeriesCoverage is what the claims of one series cover for every wallet that the match index can hold.
type SeriesCoverage struct {
	ID, FilterID   uint64
	Name           string
	Bond, WindowMs uint64
	IsRetired      bool
	// FirstHeight is nil before the registry's first checkpoint.
	FirstHeight *uint64
	// Ranges is ascending and disjoint.
	Ranges []SeriesRange
	// LastOpen is zero unless the claim that completes the last range is open.
	LastOpen OpenSeriesClaim
}

// OpenSeriesClaim says when a series' block of Timestamp will have final coverage.
type OpenSeriesClaim struct {
	Timestamp uint64
	// Deadline assumes that a window which no tick has started starts now.
	Deadline ClockReading
}

// ListSeriesCoverage returns the coverage of each series, retired or not, by id. Only the first call on a view reads
// the database, at a cost that is logarithmic in the unswept heights. The caller must not modify the result.
func (v *View) ListSeriesCoverage() ([]SeriesCoverage, error) { return v.getSeriesCoverage() }

func (v *View) loadSeriesCoverage() (coverages []SeriesCoverage, err error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	for _, series := range v.series {
		coverage := SeriesCoverage{
			ID: series.GetId(), FilterID: series.GetFilterId(), Name: series.GetName(),
			Bond: series.GetBond(), WindowMs: series.GetWindowMs(), IsRetired: series.GetRetired(), FirstHeight: series.FirstHeight,
		}
		if coverage.Ranges, err = loader.listSeriesRanges(series); err != nil {
			return nil, err
		}
		if last := len(coverage.Ranges) - 1; last >= 0 && coverage.Ranges[last].Stage != StageFinal {
			if coverage.LastOpen, err = loader.loadLastOpenClaim(series.GetId(), coverage.Ranges[last]); err != nil {
				return nil, err
			}
		}
		coverages = append(coverages, coverage)
	}
	return coverages, nil
}

func (l *claimLoader) loadLastOpenClaim(seriesID uint64, last SeriesRange) (OpenSeriesClaim, error) {
	stored, err := l.loadSeriesClaim(seriesID, getLastPosition(claim.Bound{Height: last.ThroughHeight + 1}))
	if err != nil {
		return OpenSeriesClaim{}, err
	}
	deadline, err := l.loadDeadline(stored)
	if stored.sequence > l.counters.StartedThrough {
		deadline = addSaturating(l.counters.ClockMs, stored.record.GetWindowMs())
	}
	return OpenSeriesClaim{Timestamp: last.ThroughTimestamp, Deadline: deadline}, err
}

// seriesSegment is a non-empty part of a run whose claims have one stage.
type seriesSegment struct {
	claim.Range
	stage Stage
}

// listSegments returns the final, swept and open parts of each run of series, in ascending order.
func (l *claimLoader) listSegments(series *registrypb.Series) (segments []seriesSegment, _ error) {
	for _, run := range seriesruns.ListRuns(series) {
		sweptEnd, err := l.searchOpenClaims(series.GetId(), run, l.isSwept)
		if err != nil {
			return nil, err
		}
		from := run.From
		for i, end := range []claim.Bound{run.FinalEnd, sweptEnd, run.End} {
			if from != end && !run.IsSkipped {
				segments = append(segments, seriesSegment{claim.Range{From: from, End: end}, StageFinal - Stage(i)})
			}
			from = end
		}
	}
	return segments, nil
}

// listSeriesRanges converts the segments of series into whole blocks.
func (l *claimLoader) listSeriesRanges(series *registrypb.Series) (ranges []SeriesRange, err error) {
	// The claim at last ends in the block last.Height, or inside the next one.
	appendRange := func(stage Stage, fromHeight uint64, last claim.Bound) {
		stored, loadErr := l.loadSeriesClaim(series.GetId(), last)
		timestamp := stored.record.GetThroughTimestamp()
		if stored.record.GetThroughHeight() != last.Height {
			timestamp = stored.record.GetPrecedingTimestamp()
		}
		ranges = append(ranges, SeriesRange{Stage: stage, FromHeight: fromHeight, ThroughHeight: last.Height, ThroughTimestamp: timestamp})
		err = cmp.Or(err, loadErr)
	}
	segments, err := l.listSegments(series)
	// prefix is covered from the start of the block in which it ends, and has the lowest stage of that part.
	var prefix seriesSegment
	for _, segment := range segments {
		fromHeight := segment.From.Height
		if segment.From.LogIndex != 0 {
			if prefix.End == segment.From {
				prefix.End, prefix.stage = segment.End, min(prefix.stage, segment.stage)
				if segment.End.Height > fromHeight {
					appendRange(prefix.stage, fromHeight, claim.Bound{Height: fromHeight})
				}
			}
			fromHeight++
		}
		if fromHeight < segment.End.Height {
			appendRange(segment.stage, fromHeight, getLastPosition(claim.Bound{Height: segment.End.Height}))
		}
		if fromHeight <= segment.End.Height {
			prefix = segment
		}
	}
	return ranges, err
}

// getLastPosition returns the last position of a range that ends at end.
func getLastPosition(end claim.Bound) claim.Bound {
	if end.LogIndex == 0 {
		return claim.Bound{Height: end.Height - 1, LogIndex: ledger.MaxBlockEvents}
	}
	return claim.Bound{Height: end.Height, LogIndex: end.LogIndex - 1}
}

// searchOpenClaims returns the end of the prefix of the open claims of run for which isInPrefix holds. Usually few claims
// follow the prefix, so the search is exponential from the end before it is binary. Within one block it is linear.
func (l *claimLoader) searchOpenClaims(seriesID uint64, run seriesruns.Run, isInPrefix func(storedClaim) (bool, error)) (claim.Bound, error) {
	low, high := run.FinalEnd, run.End
	for low.IsBefore(high) {
		position := getLastPosition(high)
		if distance := min(run.End.Height-high.Height, (position.Height+1-low.Height)/2); distance > 0 {
			position = getLastPosition(claim.Bound{Height: position.Height + 1 - distance})
		}
		probed, err := l.loadSeriesClaim(seriesID, position)
		if err != nil {
			return low, err
		}
		switch holds, err := isInPrefix(probed); {
		case err != nil:
			return low, err
		case holds:
			low = probed.getRange().End
		default:
			high = probed.getRange().From
		}
	}
	return low, nil
}

// CountSeriesRetractions returns the number of times that any series has lost coverage.
func (v *View) CountSeriesRetractions() (count uint64) {
	for _, series := range v.series {
		count += series.GetRetractionCount()
	}
	return count
}

// ListSeries returns every series, with all else that a keeper needs to extend it.
func (v *View) ListSeries() (*bcrv1.ListSeriesResponse, error) {
	coverages, err := v.ListSeriesCoverage()
	if err != nil {
		return nil, err
	}
	response := &bcrv1.ListSeriesResponse{
		CommitIndex: uint64(v.CommitIndex()), RegistryEpoch: v.Epoch(), ClockMs: uint64(v.ClockMs()), UnfreezeEpoch: v.UnfreezeEpoch(), Frozen: v.IsFrozen(),
		Unfreezes: v.listUnfreezes(),
	}
	if checkpoint, ok := v.LatestCheckpoint(); ok {
		response.Checkpoint = checkpoint.ToProto()
	}
	filters := make([]*claim.Filter, len(v.series))
	for i, series := range v.series {
		definition, err := v.loadDefinition(series)
		if err != nil {
			return nil, err
		}
		described := describeSeries(series, coverages[i].Ranges)
		described.Definition, filters[i] = definition.ToProto(), definition.Filter
		response.Series = append(response.Series, described)
	}
	for i, described := range response.GetSeries() {
		described.LostHeight = seriesruns.FindLostHeight(response.GetSeries(), filters, i)
	}
	return response, nil
}

// describeSeries returns the API form of series without its definition.
func describeSeries(series *registrypb.Series, ranges []SeriesRange) *bcrv1.Series {
	described := &bcrv1.Series{SeriesId: series.GetId(), Retired: series.GetRetired(), AcceptsRepairs: seriesruns.AcceptsRepairs(series), RetractionCount: series.GetRetractionCount()}
	tip := claim.Bound{Height: series.GetFirstHeight()}
	for _, run := range seriesruns.ListRuns(series) {
		if run.IsSkipped {
			run.From = run.End
		}
		if gap := (claim.Range{From: tip, End: run.From}); !gap.IsEmpty() {
			described.Gaps = append(described.Gaps, gap.ToProto())
		}
		tip = run.End
	}
	if gap := seriesruns.GetGap(series, len(series.GetRuns())); seriesruns.AcceptsRepairs(series) && !gap.IsEmpty() {
		described.Gaps = append(described.Gaps, gap.ToProto())
	}
	if described.TipLogIndex = tip.LogIndex; tip.Height > series.GetFirstHeight() {
		described.TipHeight = new(tip.Height - 1)
	}
	lowestStage := StageFinal
	for _, covered := range ranges {
		if lowestStage = min(lowestStage, covered.Stage); lowestStage == StageFinal {
			described.FinalHeight = new(covered.ThroughHeight)
		}
		if lowestStage >= StageSwept {
			described.SweptHeight = new(covered.ThroughHeight)
		}
	}
	return described
}
