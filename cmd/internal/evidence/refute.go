package evidence

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// Refute asks source for the latest omissions from a claim and submits them: the first as a refutation if the
// claim is open, and the others as late evidence.
func Refute(ctx context.Context, registry bcrv1connect.RegistryServiceClient, source bcrv1connect.SourceServiceClient,
	claimID string, payee common.Address,
) (*bcrv1.RefutationReport, error) {
	stored, err := registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID, IncludePositions: true})
	if err != nil {
		return nil, err
	}
	omissions, err := source.FindOmissions(ctx, &bcrv1.FindOmissionsRequest{
		Scope:            stored.GetClaim().GetClaim().GetScope(),
		CheckpointHeight: stored.GetClaim().GetCheckpoint().GetHeight(),
		Positions:        stored.GetPositions(),
	})
	if err != nil {
		return nil, fmt.Errorf("find omissions from claim %s: %w", claimID, err)
	}
	report := &bcrv1.RefutationReport{CommitIndex: stored.GetCommitIndex(), ClaimId: stored.GetClaim().GetClaimId()}
	for i, proof := range omissions.GetProofs() {
		report.OmittedEvents = append(report.OmittedEvents, proof.GetEvent())
		if i == 0 {
			refuted, err := registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: claimID, Payee: hexfield.FormatAddress(payee), Proof: proof})
			if err == nil {
				report.CommitIndex, report.Settlement = refuted.GetCommitIndex(), refuted.GetSettlement()
				continue
			}
			if apierror.ReasonOf(err) != apierror.ClaimSettled {
				return nil, err
			}
		}
		submitted, err := registry.SubmitEvidence(ctx, &bcrv1.SubmitEvidenceRequest{ClaimId: claimID, Proof: proof})
		if err != nil {
			return nil, fmt.Errorf("claim %s is settled, but submitting late evidence failed: %w", claimID, err)
		}
		report.CommitIndex = submitted.GetCommitIndex()
	}
	return report, nil
}
