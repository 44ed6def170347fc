// Package evidence submits the omissions from one claim, and exports a refutation or an event as a bundle that anyone can
// verify offline.
package evidence

import (
	"cmp"
	"context"
	"io"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/jsonfile"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	formatVersion = 1
	maxBundleSize = 16 << 20
)

// ExportBundle returns the bundle for a claim that is refuted or has late evidence.
func ExportBundle(ctx context.Context, registry bcrv1connect.RegistryServiceClient, claimID string) (*cliv1.EvidenceBundle, error) {
	stored, err := registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID})
	if err != nil {
		return nil, err
	}
	sealed := stored.GetClaim()
	omission := cmp.Or(sealed.GetSettlement().GetOmission(), sealed.GetLateEvidence())
	if omission == nil && sealed.GetHasLateEvidence() {
		return nil, apierror.New(apierror.FailedPrecondition,
			"an earlier release stored the late evidence without its proof: run \"bcr refute %s\" first", claimID)
	}
	if omission == nil {
		return nil, apierror.New(apierror.FailedPrecondition, "claim %s is not refuted, and has no late evidence", claimID)
	}
	checkpoint, err := registry.GetCheckpoint(ctx, &bcrv1.GetCheckpointRequest{
		AttestorEpoch: sealed.GetCheckpoint().GetAttestorEpoch(),
		Height:        sealed.GetCheckpoint().GetHeight(),
	})
	if err != nil {
		return nil, err
	}
	if checkpoint.GetRevoked() {
		return nil, apierror.New(apierror.FailedPrecondition,
			"an unfreeze revoked checkpoint %d, so the evidence against claim %s proves nothing", sealed.GetCheckpoint().GetHeight(), claimID)
	}
	absence, err := registry.GetAbsenceProof(ctx, &bcrv1.GetAbsenceProofRequest{ClaimId: claimID, Position: omission.GetEvent().GetPosition()})
	if err != nil {
		return nil, err
	}
	return &cliv1.EvidenceBundle{
		FormatVersion: formatVersion,
		ClaimId:       sealed.GetClaimId(),
		Claim:         sealed.GetClaim(),
		Checkpoint:    checkpoint.GetCheckpoint(),
		Rotations:     checkpoint.GetRotations(),
		Omission:      omission,
		Absence:       absence.GetProof(),
	}, nil
}

// ReadBundle parses a bundle in JSON.
func ReadBundle(input io.Reader) (*cliv1.EvidenceBundle, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxBundleSize+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxBundleSize {
		return nil, apierror.New(apierror.LimitExceeded, "the evidence bundle is larger than the limit of %d bytes", maxBundleSize)
	}
	bundle := new(cliv1.EvidenceBundle)
	if err := jsonfile.Unmarshal(content, bundle); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "the file is not an evidence bundle: %v", err)
	}
	return bundle, nil
}

// Verify checks that bundle proves its claim false, or the event of its scope. It trusts only source and attestors, which must be the
// set of the bundle's checkpoint or an earlier one, and the sets that unfreezes installed. It refuses a checkpoint that they revoked.
func Verify(bundle *cliv1.EvidenceBundle, source ledger.Source, attestors ledger.AttestorSet, unfreezes ...genesis.Unfreeze) (*cliv1.EvidenceReport, error) {
	if bundle.GetFormatVersion() != formatVersion {
		return nil, apierror.New(apierror.InvalidArgument, "format_version is %d; expected %d", bundle.GetFormatVersion(), formatVersion)
	}
	checkpoint, checkpointErr := verifyCheckpoint(bundle, source, attestors, unfreezes)
	if bundle.GetScope() != nil {
		if checkpointErr != nil {
			return nil, checkpointErr
		}
		return verifyEvent(bundle, source, checkpoint)
	}
	claimID, idErr := hexfield.ParseHash("claim_id", bundle.GetClaimId())
	statement, claimErr := claim.FromProto(bundle.GetClaim())
	omission, omissionErr := ledger.EventProofFromProto(bundle.GetOmission())
	absence, absenceErr := claim.AbsenceProofFromProto(bundle.GetAbsence())
	if err := cmp.Or(idErr, claimErr, checkpointErr, omissionErr, absenceErr); err != nil {
		return nil, err
	}
	if statement.ID() != claimID {
		return nil, apierror.New(apierror.InvalidProof, "claim has the id %s, but claim_id is %s", statement.ID(), claimID)
	}
	// The absence proof stands in for the member positions.
	err := cmp.Or(statement.VerifyOmission(source, checkpoint, nil, &omission), absence.Verify(statement.MembersRoot, omission.Event.Position))
	if err != nil {
		return nil, err
	}
	return &cliv1.EvidenceReport{
		ClaimId:      claimID.Hex(),
		Claim:        statement.ToProto(),
		Checkpoint:   checkpoint.ToProto(),
		OmittedEvent: omission.Event.ToProto(),
	}, nil
}

func verifyCheckpoint(bundle *cliv1.EvidenceBundle, source ledger.Source, attestors ledger.AttestorSet, unfreezes []genesis.Unfreeze) (ledger.Checkpoint, error) {
	signed, err := ledger.SignedCheckpointFromProto(bundle.GetCheckpoint())
	if err != nil {
		return ledger.Checkpoint{}, err
	}
	for _, unfreeze := range unfreezes {
		if unfreeze.Revokes(signed.Checkpoint) {
			return ledger.Checkpoint{}, apierror.New(apierror.InvalidProof,
				"the unfreeze to attestor epoch %d revoked checkpoint %d of epoch %d", unfreeze.Attestors.Epoch, signed.Height, signed.AttestorEpoch)
		}
		// Starting from this set ignores any rotation that the replaced attestors signed for its epoch.
		if attestors.Epoch < unfreeze.Attestors.Epoch && unfreeze.Attestors.Epoch <= signed.AttestorEpoch {
			attestors = unfreeze.Attestors
		}
	}
	for _, message := range bundle.GetRotations() {
		if epoch := message.GetNext().GetEpoch(); epoch <= attestors.Epoch || epoch > signed.AttestorEpoch {
			continue
		}
		rotation, err := ledger.RotationFromProto(message)
		if err != nil {
			return ledger.Checkpoint{}, err
		}
		if err := attestors.VerifyRotation(source.ID, rotation); err != nil {
			return ledger.Checkpoint{}, err
		}
		attestors = rotation.Next
	}
	return signed.Checkpoint, attestors.VerifyCheckpoint(source.ID, signed)
}
