package registry

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// maxBodyScanCount is the number of claims that one ListExternalBodies call examines.
const maxBodyScanCount = 4096

// Body locates the members of a sealed claim.
type Body struct {
	ClaimID, MembersRoot common.Hash
	MemberCount          uint32
	// External reports that the body is in the body store.
	External bool
	// Inline is Seal.InlineBody.
	Inline []byte
	// Pack has the number 0 unless it holds the body. Offset and Size are the Seal's BodyOffset and BodySize.
	Pack         Pack
	Offset, Size uint32
}

func describeBody(record *registrypb.Claim) Body {
	return Body{
		ClaimID:     getID(record),
		MembersRoot: getMembersRoot(record),
		MemberCount: record.GetMemberCount(),
		External:    record.GetHasExternalBody(),
		Offset:      record.GetBodyOffset(),
		Size:        record.GetBodySize(),
	}
}

// GetBody returns the body of the claim with sequence.
func (v *View) GetBody(sequence Sequence) (Body, error) {
	record, err := v.getRecord(sequence)
	if err != nil {
		return Body{}, err
	}
	body := describeBody(record)
	if number := PackNumber(record.GetPackNumber()); number != 0 {
		packs, err := v.ListPacks(number-1, 1)
		if len(packs) == 0 {
			return Body{}, cmp.Or(err, v.database.recordCorruption("pack %d of claim %d is missing", number, sequence))
		}
		body.Pack = packs[0]
	} else if body.MemberCount > 0 && !body.External {
		body.Inline, err = v.getClaimValue(claimlog.InlineBodies, sequence)
	}
	return body, err
}

// ListExternalBodies examines a bounded number of claims after afterSequence. It returns their external bodies
// and the last sequence examined, which is afterSequence if there are no more claims.
func (v *View) ListExternalBodies(afterSequence Sequence) (bodies []Body, lastSequence Sequence, err error) {
	lastSequence = afterSequence
	err = v.scanRecords(afterSequence+1, maxBodyScanCount, func(sequence Sequence, record *registrypb.Claim) {
		if lastSequence = sequence; record.GetHasExternalBody() {
			bodies = append(bodies, describeBody(record))
		}
	})
	return bodies, lastSequence, err
}

// HasRevokedCheckpoint reports whether an unfreeze has revoked the checkpoint under which the members of the claim
// with sequence were verified.
func (v *View) HasRevokedCheckpoint(sequence Sequence) (bool, error) {
	record, err := v.getRecord(sequence)
	return err == nil && v.settings.hasRevokedCheckpoint(record), err
}
