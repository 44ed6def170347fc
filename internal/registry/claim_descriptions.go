package registry

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// describeSeal returns the API form of a claim as it was when sealed. encode selects the form of its filter.
func (l *claimLoader) describeSeal(stored storedClaim, encode func(*claim.Claim) *bcrv1.Claim) (*bcrv1.SealedClaim, error) {
	record := stored.record
	filter, err := l.GetFilter(record.GetFilterId())
	if err != nil {
		return nil, err
	}
	epoch, height := record.GetAttestorEpoch(), record.GetCheckpointHeight()
	if last := l.lastCheckpoint; last == nil || last.GetAttestorEpoch() != epoch || last.GetHeight() != height {
		checkpoint, err := l.loadCheckpoint(epoch, height)
		if err != nil {
			return nil, err
		}
		l.lastCheckpoint = checkpoint.ToProto()
	}
	_, burned := claim.SplitBond(record.GetBond())
	var signature string
	if len(record.GetSignature()) > 0 {
		signature = hexutil.Encode(record.GetSignature())
	}
	return &bcrv1.SealedClaim{
		ClaimId:  getID(record).Hex(),
		Sequence: uint64(stored.sequence),
		Claim: encode(&claim.Claim{
			Authorization: getAuthorization(record, l.settings.RegistryID),
			Scope:         getScope(record, l.settings.Source.ID, filter),
			Bond:          record.GetBond(),
			WindowMs:      record.GetWindowMs(),
			MemberCount:   record.GetMemberCount(),
			MembersRoot:   getMembersRoot(record),
		}),
		Checkpoint:        l.lastCheckpoint,
		ThroughTimestamp:  record.GetThroughTimestamp(),
		SealIndex:         record.GetSealIndex(),
		Status:            statusOpen,
		BurnIfRefuted:     burned,
		RemainingWindowMs: record.GetWindowMs(),
		SeriesId:          record.GetSeriesId(),
		Signature:         signature,
	}, nil
}

// describeClaim returns the API form of a claim as it is now.
func (l *claimLoader) describeClaim(stored storedClaim) (*bcrv1.SealedClaim, error) {
	described, err := l.describeSeal(stored, (*claim.Claim).ToProto)
	if err != nil {
		return nil, err
	}
	deadline, err := l.loadDeadline(stored)
	if err != nil {
		return nil, err
	}
	described.DeadlineClockMs = uint64(deadline)
	switch {
	case stored.settlement != nil:
		described.Status = stored.getStatus()
		described.RemainingWindowMs = 0
		described.Settlement = describeSettlement(stored)
		described.HasLateEvidence = stored.settlement.GetHasLateEvidence()
		if stored.getStatus() != statusRefuted {
			described.LateEvidence = describeOmission(stored.settlement)
		}
	case deadline > l.counters.ClockMs:
		described.RemainingWindowMs = min(uint64(deadline-l.counters.ClockMs), stored.record.GetWindowMs())
	case deadline != 0:
		described.RemainingWindowMs = 0
		described.LaggingWatchers = l.settings.ListLaggingWatchers(getSealIndex(stored.record), stored.isInSeries())
		described.AwaitingSweep = len(described.GetLaggingWatchers()) > 0
	}
	return described, nil
}

// describeSettlement returns the API form of the settlement of stored.
func describeSettlement(stored storedClaim) *bcrv1.Settlement {
	described := &bcrv1.Settlement{
		ClaimId:     getID(stored.record).Hex(),
		Status:      stored.getStatus(),
		CommitIndex: stored.settlement.GetCommitIndex(),
		ClockMs:     stored.settlement.GetClockMs(),
		Account:     hexfield.FormatAddress(getAccount(stored.record)),
	}
	if stored.getStatus() != statusRefuted {
		described.ReturnedAmount = stored.record.GetBond()
		return described
	}
	described.Payee = hexfield.FormatAddress(common.BytesToAddress(stored.settlement.GetPayee()))
	described.PaidAmount, described.BurnedAmount = claim.SplitBond(stored.record.GetBond())
	described.Omission = describeOmission(stored.settlement)
	return described
}

// GetClaim returns the claim with sequence.
func (v *View) GetClaim(sequence Sequence) (*bcrv1.SealedClaim, error) {
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	stored, err := loader.loadClaim(sequence)
	if err != nil {
		return nil, err
	}
	return loader.describeClaim(stored)
}
