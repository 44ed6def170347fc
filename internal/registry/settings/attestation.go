package settings

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// getMaxHeaderCount bounds what a checkpoint can make every replica allocate for its header table. At four blocks a second, the
// present limit lasts 68 years.
func getMaxHeaderCount(rulesVersion uint32) uint64 {
	if rulesVersion < 5 {
		return 1 << 30
	}
	return 1 << 33
}

// VerifyCheckpoint decodes message and checks that the current attestor set signed it.
func (s *Settings) VerifyCheckpoint(message *bcrv1.SignedCheckpoint, rulesVersion uint32) (ledger.SignedCheckpoint, error) {
	signed, err := ledger.SignedCheckpointFromProto(message)
	if err != nil {
		return signed, err
	}
	if signed.Height < s.Source.FirstHeight {
		return signed, apierror.New(apierror.InvalidArgument,
			"checkpoint height %d is below the source's first height %d", signed.Height, s.Source.FirstHeight)
	}
	if maxHeaderCount := getMaxHeaderCount(rulesVersion); signed.Height-s.Source.FirstHeight >= maxHeaderCount {
		return signed, apierror.New(apierror.LimitExceeded, "checkpoint at height %d attests more than %d headers", signed.Height, maxHeaderCount)
	}
	return signed, s.Attestors.VerifyCheckpoint(s.Source.ID, signed)
}

// IsRevoked reports whether an unfreeze withdrew what attestorEpoch attested at height.
func (s *Settings) IsRevoked(attestorEpoch, height uint64) bool {
	for _, revocation := range s.Revocations {
		if attestorEpoch < revocation.GetAttestorEpoch() && height > revocation.GetLastGoodHeight() {
			return true
		}
	}
	return false
}

// HasRevokedCheckpoint reports whether record's checkpoint is revoked. An honest prover may be unable to prove
// any header against such a checkpoint, so the claim is worthless even if its range is below the last good height.
func (s *Settings) HasRevokedCheckpoint(record *registrypb.Claim) bool {
	return s.IsRevoked(record.GetAttestorEpoch(), record.GetCheckpointHeight())
}

// CheckNotFrozen returns Frozen while conflicting checkpoints have frozen the registry.
func (s *Settings) CheckNotFrozen() error {
	if s.Frozen {
		return apierror.New(apierror.Frozen, "registry is frozen until the operator replaces the attestors of epoch %d", s.Attestors.Epoch)
	}
	return nil
}

// ResolveFirstHeight returns the first height of a new series, or nil if the first checkpoint is to set it.
func (s *Settings) ResolveFirstHeight(requested *uint64) *uint64 {
	switch {
	case requested != nil:
		return new(max(*requested, s.Source.FirstHeight))
	case s.Checkpoint != nil:
		return new(s.Checkpoint.Height)
	default:
		return nil
	}
}
