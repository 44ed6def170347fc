package registry

import (
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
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

// SeriesRange is an inclusive range of heights that adjacent claims of one series and stage cover.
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
		for _, run := range series.GetRuns() {
			if coverage.Ranges, err = loader.appendRanges(coverage.Ranges, series.GetId(), run); err != nil {
				return nil, err
			}
		}
		coverages = append(coverages, coverage)
	}
	return coverages, nil
}

// appendRanges appends the final, swept and open ranges of run that are not empty.
func (l *claimLoader) appendRanges(dst []SeriesRange, seriesID uint64, run *registrypb.Run) ([]SeriesRange, error) {
	if run.GetSkipped() {
		return dst, nil
	}
	sweptEnd, err := l.searchOpenClaims(seriesID, run, l.isSwept)
	if err != nil {
		return nil, err
	}
	from := run.GetFromHeight()
	for i, end := range []uint64{run.GetFinalEndHeight(), sweptEnd, run.GetEndHeight()} {
		if from == end {
			continue
		}
		last, err := l.loadSeriesClaim(seriesID, end-1)
		if err != nil {
			return nil, err
		}
		dst = append(dst, SeriesRange{
			Stage: StageFinal - Stage(i), FromHeight: from, ThroughHeight: end - 1, ThroughTimestamp: last.record.GetThroughTimestamp(),
		})
		from = end
	}
	return dst, nil
}

// searchOpenClaims returns the end height of the prefix of the open claims of run for which isInPrefix holds. Usually
// few claims follow the prefix, so the search is exponential from the end before it is binary.
func (l *claimLoader) searchOpenClaims(seriesID uint64, run *registrypb.Run, isInPrefix func(storedClaim) (bool, error)) (uint64, error) {
	low, high := run.GetFinalEndHeight(), run.GetEndHeight()
	for low < high {
		probed, err := l.loadSeriesClaim(seriesID, high-1-min(run.GetEndHeight()-high, (high-low)/2))
		if err != nil {
			return 0, err
		}
		switch holds, err := isInPrefix(probed); {
		case err != nil:
			return 0, err
		case holds:
			low = probed.record.GetThroughHeight() + 1
		default:
			high = probed.record.GetFromHeight()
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
	}
	if checkpoint, ok := v.LatestCheckpoint(); ok {
		response.Checkpoint = checkpoint.ToProto()
	}
	for i, series := range v.series {
		definition, err := v.loadDefinition(series)
		if err != nil {
			return nil, err
		}
		described := describeSeries(series, coverages[i].Ranges)
		described.Definition = definition.ToProto()
		response.Series = append(response.Series, described)
	}
	return response, nil
}

// describeSeries returns the API form of series without its definition.
func describeSeries(series *registrypb.Series, ranges []SeriesRange) *bcrv1.Series {
	described := &bcrv1.Series{SeriesId: series.GetId(), Retired: series.GetRetired()}
	for i, run := range series.GetRuns() {
		if gap := getGap(series, i); gap.from < gap.end {
			described.Gaps = append(described.Gaps, &bcrv1.HeightRange{FromHeight: gap.from, ThroughHeight: gap.end - 1})
		}
		if run.GetSkipped() {
			described.SkippedHeights = append(described.SkippedHeights, run.GetFromHeight())
		}
		described.TipHeight = new(run.GetEndHeight() - 1)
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
