package registry

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// Body locates the members of a sealed claim.
type Body struct {
	ClaimID, MembersRoot common.Hash
	MemberCount          uint32
	// Inline is the body of a claim that rules versions 0 to 4 carried in the log.
	Inline []byte
	// Pack has the number 0 unless it holds the body. Offset and Size are the Seal's BodyOffset and BodySize.
	Pack         Pack
	Offset, Size uint32
}

// GetBody returns the body of the claim with sequence.
func (v *View) GetBody(sequence Sequence) (Body, error) {
	record, err := v.getRecord(sequence)
	if err != nil {
		return Body{}, err
	}
	body := Body{
		ClaimID: getID(record), MembersRoot: getMembersRoot(record), MemberCount: record.GetMemberCount(), Offset: record.GetBodyOffset(), Size: record.GetBodySize(),
	}
	if number := PackNumber(record.GetPackNumber()); number != 0 {
		packs, err := v.ListPacks(number-1, 1)
		if len(packs) == 0 {
			return Body{}, cmp.Or(err, v.database.RecordCorruption("pack %d of claim %d is missing", number, sequence))
		}
		body.Pack = packs[0]
	} else if body.MemberCount > 0 {
		body.Inline, err = v.getClaimValue(claimlog.InlineBodies, sequence)
	}
	return body, err
}

// HasRevokedCheckpoint reports whether an unfreeze has revoked the checkpoint under which the members of the claim
// with sequence were verified.
func (v *View) HasRevokedCheckpoint(sequence Sequence) (bool, error) {
	record, err := v.getRecord(sequence)
	return err == nil && v.settings.HasRevokedCheckpoint(record), err
}
