package registry

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/seriesruns"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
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

// SeriesVersion identifies the state of all series. The zero value is that without any.
type SeriesVersion struct{ series []*registrypb.Series }

// GetSeriesVersion returns a version that differs from any earlier one if a series claim has been sealed in between.
func (v *View) GetSeriesVersion() SeriesVersion { return SeriesVersion{v.series} }

// Equals compares addresses, since a transaction copies each series that it changes.
func (s SeriesVersion) Equals(other SeriesVersion) bool { return slices.Equal(s.series, other.series) }

// ListOmissions returns the claims that were refuted after afterCommitIndex and through throughCommitIndex, and the events that
// those refutations and any evidence stored, in log order, except revoked ones. Its cost is proportional to the decisions in that range.
func (v *View) ListOmissions(afterCommitIndex, throughCommitIndex CommitIndex) (refutedSequences []uint64, omissions []claim.StoredOmission, err error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	var record registrypb.FeedRecord
	err = v.tables.ScanRange(keyspace.FeedTable.MakeKey(uint64(afterCommitIndex+1)), keyspace.FeedTable.MakeKey(uint64(throughCommitIndex+1)), func(key, value []byte) (_ bool, err error) {
		if err = v.tables.DecodeValue(key, value, &record); err != nil || !record.GetRefuted() && record.GetEvidence() == nil {
			return true, err
		}
		var sequence Sequence
		position := record.GetRefutingPosition()
		if record.GetRefuted() { // Such a record settles one claim.
			refutedSequences = append(refutedSequences, record.GetSettledSequences()...)
			sequence = Sequence(refutedSequences[len(refutedSequences)-1])
		} else {
			position = record.GetEvidence().GetEvent().GetPosition()
			sequence, err = v.FindClaim(common.HexToHash(record.GetEvidence().GetClaimId()))
		}
		if err != nil || position == nil {
			return true, err
		}
		target, err := loader.loadRecord(sequence)
		if !v.settings.IsRevoked(target.GetAttestorEpoch(), position.GetHeight()) {
			omissions = append(omissions, claim.StoredOmission{Sequence: uint64(sequence), Position: ledger.PositionFromProto(position)})
		}
		return true, err
	})
	return refutedSequences, omissions, err
}

// GetClaimOutline is GetClaim with only the id, the sequence, the status, the checkpoint, and any settlement without its proof.
func (v *View) GetClaimOutline(sequence Sequence) (*bcrv1.SealedClaim, error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	stored, err := loader.loadClaim(sequence)
	if err != nil {
		return nil, err
	}
	checkpoint, err := loader.loadCheckpoint(stored.record.GetAttestorEpoch(), stored.record.GetCheckpointHeight())
	if err != nil {
		return nil, err
	}
	outline := &bcrv1.SealedClaim{ClaimId: getID(stored.record).Hex(), Sequence: uint64(sequence), Status: stored.getStatus(), Checkpoint: checkpoint.ToProto()}
	if stored.settlement != nil {
		stored.settlement.Omission, stored.settlement.PackedOmission = nil, nil
		outline.Settlement = describeSettlement(stored)
	}
	return outline, nil
}

// GetHighestWatermark returns the watermark of the leading designated watcher, or 0.
func (v *View) GetHighestWatermark() (highest CommitIndex) {
	for _, watermark := range v.settings.Watermarks {
		highest = max(highest, CommitIndex(watermark))
	}
	return highest
}
