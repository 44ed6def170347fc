package registry

import (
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
	if err := binding.Check(t.settings.RegistryID, t.settings.Epoch, 0); err != nil {
		return err
	}
	watcherIndex := slices.Index(t.settings.Sweep.Watchers, watermark.Watcher)
	if watcherIndex < 0 {
		return apierror.New(apierror.PermissionDenied, "watcher %s is not designated", hexfield.FormatAddress(watermark.Watcher))
	}
	if CommitIndex(watermark.CommitIndex) >= entryIndex {
		return apierror.New(apierror.FailedPrecondition, "watermark %d is ahead of commit index %d", watermark.CommitIndex, entryIndex-1)
	}
	watermarks := t.settings.ListWatermarks(watermark.SeriesOnly)
	if watermark.CommitIndex <= watermarks[watcherIndex] {
		return nil
	}
	if watermarks[watcherIndex] = watermark.CommitIndex; watermark.SeriesOnly {
		t.editSettings().SeriesWatermarks = watermarks
	} else {
		t.editSettings().Watermarks = watermarks
	}
	return nil
}

// applySweepQuorum requires the new quorum to pass every open claim, even if the old one had passed it.
func (t *transaction) applySweepQuorum(message *bcrv1.SweepQuorum) error {
	quorum, err := claim.SweepQuorumFromProto(message)
	if err != nil {
		return err
	}
	t.editSettings().SetSweepQuorum(quorum)
	t.resetQueue()
	return nil
}

// hasQuorumPassed reports whether the threshold of designated watchers, which may be 0, has passed stored.
func (s *state) hasQuorumPassed(stored storedClaim) bool {
	return getSealIndex(stored.record) <= s.settings.GetSweptIndex(stored.isInSeries())
}

// isSwept reports whether the open claim counts for the tail of a verdict. The answer is never stored, because a new
// watcher set or a restore withdraws it.
func (l *claimLoader) isSwept(open storedClaim) (bool, error) {
	if l.settings.Sweep.Threshold > 0 {
		return l.hasQuorumPassed(open), nil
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
	if v.settings.Sweep.Threshold > 0 {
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
