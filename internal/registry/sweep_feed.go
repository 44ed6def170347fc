package registry

import (
	"cmp"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
)

// buildSweepRecord returns a record that never changes, so its deadline is a lower bound: the clock at the seal plus
// the window.
func buildSweepRecord(sequence Sequence, record *registrypb.Claim) claim.SweepRecord {
	swept := claim.SweepRecord{
		Sequence:        uint64(sequence),
		CommitIndex:     record.GetSealIndex(),
		FilterID:        record.GetFilterId(),
		FromHeight:      record.GetFromHeight(),
		ThroughHeight:   record.GetThroughHeight(),
		FromLogIndex:    record.GetFromLogIndex(),
		EndLogIndex:     record.GetEndLogIndex(),
		DeadlineClockMs: addSaturating(record.GetSealClockMs(), record.GetWindowMs()),
		MemberCount:     record.GetMemberCount(),
	}
	if subject := getSubject(record); subject != nil {
		swept.HasSubject, swept.Subject = true, *subject
	}
	return swept
}

// AppendSweepRecords appends the records of up to maxCount claims from fromSequence, in any status.
func (v *View) AppendSweepRecords(dst []claim.SweepRecord, fromSequence Sequence, maxCount int) ([]claim.SweepRecord, error) {
	err := v.scanRecords(fromSequence, maxCount, func(sequence Sequence, record *registrypb.Claim) {
		dst = append(dst, buildSweepRecord(sequence, record))
	})
	return dst, err
}

// AppendSeriesSweepRecords appends the records of the first maxCount open series claims from fromSequence, in seal
// order. It reads no other claim.
func (v *View) AppendSeriesSweepRecords(dst []claim.SweepRecord, fromSequence Sequence, maxCount int) ([]claim.SweepRecord, error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	start := len(dst)
	for _, series := range v.series {
		for _, run := range seriesruns.ListRuns(series) {
			position, err := loader.searchOpenClaims(series.GetId(), run, func(open storedClaim) (bool, error) { return open.sequence < fromSequence, nil })
			for limit := len(dst) + maxCount; err == nil && position.IsBefore(run.End) && len(dst) < limit; {
				var next storedClaim
				next, err = loader.loadSeriesClaim(series.GetId(), position)
				dst, position = append(dst, buildSweepRecord(next.sequence, next.record)), next.getRange().End
			}
			if err != nil {
				return dst[:start], err
			}
		}
	}
	slices.SortFunc(dst[start:], func(left, right claim.SweepRecord) int { return cmp.Compare(left.Sequence, right.Sequence) })
	return dst[:min(len(dst), start+maxCount)], nil
}

// ListRefutedSequences returns the claims that were refuted after afterCommitIndex and through
// throughCommitIndex, in log order. Its cost is proportional to the decisions in that range.
func (v *View) ListRefutedSequences(afterCommitIndex, throughCommitIndex CommitIndex) ([]uint64, error) {
	var sequences []uint64
	var record registrypb.FeedRecord
	err := v.tables.ScanRange(keyspace.FeedTable.MakeKey(uint64(afterCommitIndex+1)), keyspace.FeedTable.MakeKey(uint64(throughCommitIndex+1)), func(key, value []byte) (bool, error) {
		err := v.tables.DecodeValue(key, value, &record)
		if record.GetRefuted() {
			sequences = append(sequences, record.GetSettledSequences()...)
		}
		return true, err
	})
	return sequences, err
}

// GetHighestWatermark returns the watermark of the leading designated watcher, or 0.
func (v *View) GetHighestWatermark() (highest CommitIndex) {
	for _, watermark := range v.settings.watermarks {
		highest = max(highest, CommitIndex(watermark))
	}
	return highest
}
