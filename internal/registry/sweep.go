package registry

import (
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// unwatchedSweepMs is the part of its window after which an open claim counts as swept under threshold 0.
const unwatchedSweepMs = 3000

func (t *transaction) applyWatermark(message *bcrv1.Watermark, entryIndex CommitIndex) error {
	watermark, err := claim.WatermarkFromProto(message)
	if err != nil {
		return err
	}
	// A watermark is bound to a registry and an epoch like any signed request, but it does not expire.
	binding := claim.Authorization{RegistryID: watermark.RegistryID, RegistryEpoch: watermark.RegistryEpoch}
	if err := binding.Check(t.settings.registryID, t.settings.epoch, 0); err != nil {
		return err
	}
	watcherIndex := slices.Index(t.settings.sweep.Watchers, watermark.Watcher)
	if watcherIndex < 0 {
		return apierror.New(apierror.PermissionDenied, "watcher %s is not designated", hexfield.FormatAddress(watermark.Watcher))
	}
	if CommitIndex(watermark.CommitIndex) >= entryIndex {
		return apierror.New(apierror.FailedPrecondition, "watermark %d is ahead of commit index %d", watermark.CommitIndex, entryIndex-1)
	}
	watermarks := t.settings.listWatermarks(watermark.SeriesOnly)
	if watermark.CommitIndex <= watermarks[watcherIndex] {
		return nil
	}
	if watermarks[watcherIndex] = watermark.CommitIndex; watermark.SeriesOnly {
		t.editSettings().seriesWatermarks = watermarks
	} else {
		t.editSettings().watermarks = watermarks
	}
	return nil
}

// applySweepQuorum replaces the designated watchers. One that stays keeps its watermark. Every open claim must
// be passed by the new quorum, even if the old one had passed it.
func (t *transaction) applySweepQuorum(message *bcrv1.SweepQuorum) error {
	quorum, err := claim.SweepQuorumFromProto(message)
	if err != nil {
		return err
	}
	edited := t.editSettings()
	reorderWatermarks := func(previous []uint64) []uint64 {
		watermarks := make([]uint64, len(quorum.Watchers))
		for i, watcher := range quorum.Watchers {
			if previousIndex := slices.Index(edited.sweep.Watchers, watcher); previousIndex >= 0 {
				watermarks[i] = previous[previousIndex]
			}
		}
		return watermarks
	}
	if edited.watermarks = reorderWatermarks(edited.watermarks); len(edited.seriesWatermarks) > 0 {
		edited.seriesWatermarks = reorderWatermarks(edited.seriesWatermarks)
	}
	edited.sweep = quorum
	t.resetQueue()
	return nil
}

// listWatermarks returns a new slice with each designated watcher's watermark for series claims or for all claims.
func (s *settings) listWatermarks(isForSeries bool) []uint64 {
	watermarks := slices.Clone(s.watermarks)
	if isForSeries {
		for i, watermark := range s.seriesWatermarks {
			watermarks[i] = max(watermarks[i], watermark)
		}
	}
	return watermarks
}

// getSweptIndex returns the highest commit index that the threshold of designated watchers has passed.
func (s *settings) getSweptIndex(isForSeries bool) CommitIndex {
	if s.sweep.Threshold == 0 {
		return math.MaxUint64
	}
	watermarks := s.listWatermarks(isForSeries)
	slices.Sort(watermarks)
	return CommitIndex(watermarks[len(watermarks)-s.sweep.Threshold])
}

// hasQuorumPassed reports whether the threshold of designated watchers, which may be 0, has passed stored.
func (s *settings) hasQuorumPassed(stored storedClaim) bool {
	return getSealIndex(stored.record) <= s.getSweptIndex(stored.isInSeries())
}

// listLaggingWatchers returns the designated watchers that have not passed stored, or nil if enough have.
func (s *settings) listLaggingWatchers(stored storedClaim) []string {
	if s.hasQuorumPassed(stored) {
		return nil
	}
	var lagging []string
	for i, watermark := range s.listWatermarks(stored.isInSeries()) {
		if CommitIndex(watermark) < getSealIndex(stored.record) {
			lagging = append(lagging, hexfield.FormatAddress(s.sweep.Watchers[i]))
		}
	}
	return lagging
}

// isSwept reports whether the open claim counts for the tail of a verdict. The answer is never stored, because a new
// watcher set or a restore withdraws it.
func (l *claimLoader) isSwept(open storedClaim) (bool, error) {
	if l.settings.sweep.Threshold > 0 {
		return l.settings.hasQuorumPassed(open), nil
	}
	deadline, err := l.loadDeadline(open)
	return deadline != 0 && deadline-ClockReading(open.record.GetWindowMs())+unwatchedSweepMs <= l.counters.ClockMs, err
}

// GetSweptSequence returns the sequence through which open claims on a wallet count for the tail of a verdict: the sweep
// threshold has passed them, or the threshold is 0 and 3 s of their windows have elapsed.
func (v *View) GetSweptSequence() (Sequence, error) { return v.getSweptSequence() }

func (v *View) findSweptSequence() (Sequence, error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	low, high := v.counters.SettledThrough, v.counters.LastSequence
	if v.settings.sweep.Threshold > 0 {
		low = max(low, v.counters.QueuedThrough)
	}
	for low < high {
		middle := high - (high-low)/2
		record, err := loader.loadRecord(middle)
		if err != nil {
			return 0, err
		}
		record.SeriesId = 0 // The watermark of the series can be ahead of the one that applies here.
		switch isSwept, err := loader.isSwept(storedClaim{sequence: middle, record: record}); {
		case err != nil:
			return 0, err
		case isSwept:
			low = middle
		default:
			high = middle - 1
		}
	}
	return low, nil
}
