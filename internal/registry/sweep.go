package registry

import (
	"slices"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (t *transaction) applyWatermark(message *bcrv1.Watermark, entryIndex uint64) error {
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
		return apierror.New(apierror.PermissionDenied, "watcher %s is not designated", ledger.FormatAddress(watermark.Watcher))
	}
	if watermark.CommitIndex >= entryIndex {
		return apierror.New(apierror.FailedPrecondition, "watermark %d is ahead of commit index %d", watermark.CommitIndex, entryIndex-1)
	}
	if watermark.CommitIndex > t.settings.watermarks[watcherIndex] {
		edited := t.editSettings()
		edited.watermarks = slices.Clone(edited.watermarks)
		edited.watermarks[watcherIndex] = watermark.CommitIndex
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
	watermarks := make([]uint64, len(quorum.Watchers))
	for i, watcher := range quorum.Watchers {
		if previous := slices.Index(t.settings.sweep.Watchers, watcher); previous >= 0 {
			watermarks[i] = t.settings.watermarks[previous]
		}
	}
	edited := t.editSettings()
	edited.sweep, edited.watermarks = quorum, watermarks
	t.resetQueue()
	return nil
}

// listLaggingWatchers returns the designated watchers that have not passed sealIndex, or nil if enough have.
func (s *settings) listLaggingWatchers(sealIndex uint64) []string {
	if sealIndex <= s.getSweptIndex() {
		return nil
	}
	var lagging []string
	for i, watcher := range s.sweep.Watchers {
		if s.watermarks[i] < sealIndex {
			lagging = append(lagging, ledger.FormatAddress(watcher))
		}
	}
	return lagging
}

// AppendSweepRecords appends the records of up to maxCount claims from fromSequence, in any status. A record
// never changes, so its deadline is a lower bound: the clock at the seal plus the window.
func (v *View) AppendSweepRecords(dst []claim.SweepRecord, fromSequence uint64, maxCount int) ([]claim.SweepRecord, error) {
	err := v.scanRecords(fromSequence, maxCount, func(sequence uint64, record *registrypb.Claim) {
		swept := claim.SweepRecord{
			Sequence:        sequence,
			CommitIndex:     record.GetSealIndex(),
			FilterID:        record.GetFilterId(),
			FromHeight:      record.GetFromHeight(),
			ThroughHeight:   record.GetThroughHeight(),
			DeadlineClockMs: addSaturating(record.GetSealClockMs(), record.GetWindowMs()),
			MemberCount:     record.GetMemberCount(),
		}
		if subject := getSubject(record); subject != nil {
			swept.HasSubject, swept.Subject = true, *subject
		}
		dst = append(dst, swept)
	})
	return dst, err
}

// ListRefutedSequences returns the claims that were refuted after afterCommitIndex and through
// throughCommitIndex, in log order. Its cost is proportional to the decisions in that range.
func (v *View) ListRefutedSequences(afterCommitIndex, throughCommitIndex uint64) ([]uint64, error) {
	var sequences []uint64
	var record registrypb.FeedRecord
	err := v.scanRange(feedTable.makeKey(afterCommitIndex+1), feedTable.makeKey(throughCommitIndex+1), func(key, value []byte) (bool, error) {
		err := v.decodeValue(key, value, &record)
		if record.GetRefuted() {
			sequences = append(sequences, record.GetSettledSequences()...)
		}
		return true, err
	})
	return sequences, err
}
