package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// ClaimOutline is what an index of members needs to know about a sealed claim without its body. It never changes.
type ClaimOutline struct {
	Sequence Sequence
	ID       common.Hash
	// Wallet is the subject. MemberCount is 0 for a claim without one, whose members are in the match index or on no wallet.
	Wallet                    common.Address
	MemberCount               uint32
	MembersRoot               common.Hash
	FilterID                  uint64
	FromHeight, ThroughHeight uint64
	// UnfreezeEpoch is the attestor epoch that the latest unfreeze before the claim's checkpoint started, or 0. Rotations revoke
	// nothing, so View.IsBlockRevoked has the same result for it as for the checkpoint's own epoch.
	UnfreezeEpoch uint64
}

func (v *View) outlineClaim(sequence Sequence, record *registrypb.Claim) ClaimOutline {
	outline := ClaimOutline{
		Sequence: sequence, ID: getID(record), FilterID: record.GetFilterId(), FromHeight: record.GetFromHeight(), ThroughHeight: record.GetThroughHeight(),
	}
	if subject := getSubject(record); subject != nil {
		outline.Wallet, outline.MemberCount, outline.MembersRoot = *subject, record.GetMemberCount(), getMembersRoot(record)
	}
	for _, revocation := range v.settings.Revocations {
		if revocation.GetAttestorEpoch() <= record.GetAttestorEpoch() {
			outline.UnfreezeEpoch = revocation.GetAttestorEpoch()
		}
	}
	return outline
}

// ListOutlines returns up to maxCount consecutive claims from firstSequence on.
func (v *View) ListOutlines(firstSequence Sequence, maxCount int) (outlines []ClaimOutline, _ error) {
	err := v.scanRecords(firstSequence, maxCount, func(sequence Sequence, record *registrypb.Claim) {
		outlines = append(outlines, v.outlineClaim(sequence, record))
	})
	return outlines, err
}

// VisitOutlines calls visit for each claim from firstSequence on whose subject or account is address, and perhaps for a few others.
func (v *View) VisitOutlines(address common.Address, firstSequence Sequence, visit func(*ClaimOutline) error) error {
	if firstSequence > v.LastSequence() {
		return nil
	}
	loader := v.newClaimLoader()
	defer loader.closeCursors()
	return v.scanAddressClaims(address, claimlog.Range{First: firstSequence, Last: v.LastSequence()}, false, func(sequence Sequence) (bool, error) {
		record, err := loader.loadRecord(sequence)
		if err != nil {
			return false, err
		}
		return true, visit(new(v.outlineClaim(sequence, record)))
	})
}

// IsBlockRevoked reports whether an unfreeze has withdrawn the block at height that attestorEpoch attested.
func (v *View) IsBlockRevoked(attestorEpoch, height uint64) bool {
	return v.settings.IsRevoked(attestorEpoch, height)
}
