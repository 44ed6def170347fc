package evidence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

var errNoOmission = errors.New("the source finds no omission")

// isDeniedByAll reports whether each failure that err joins is errNoOmission or the refusal of another shard's source, and one is the former.
func isDeniedByAll(err error) bool {
	var joined interface{ Unwrap() []error }
	return errors.Is(err, errNoOmission) && !(errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), func(failure error) bool {
		return !errors.Is(failure, errNoOmission) && apierror.ReasonOf(failure) != apierror.FailedPrecondition
	}))
}

// findOmissions returns the verified omissions from stored that the first source to find any has proven. There are none only
// if every source of the claim's shard says so, because one that failed may be the only honest one.
func findOmissions(ctx context.Context, registry bcrv1connect.RegistryServiceClient, sources *client.SourceSet, stored *bcrv1.GetClaimResponse) ([]*bcrv1.EventProof, error) {
	state, stateErr := registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	identity, _, identityErr := ledger.SourceFromProto(state.GetSource())
	checkpoint, checkpointErr := ledger.CheckpointFromProto(stored.GetClaim().GetCheckpoint())
	request := &bcrv1.FindOmissionsRequest{Scope: stored.GetClaim().GetClaim().GetScope(), CheckpointHeight: checkpoint.Height, Positions: stored.GetPositions()}
	scope, scopeErr := claim.ScopeFromProto(request.GetScope())
	if err := cmp.Or(stateErr, identityErr, checkpointErr, scopeErr); err != nil {
		return nil, err
	}
	proofs, _, err := client.CallSourcesWithTimeout(ctx, sources, 1, func(ctx context.Context, source client.Source) ([]*bcrv1.EventProof, error) {
		response, err := source.FindOmissions(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.GetProofs()) == 0 {
			return nil, errNoOmission
		}
		return response.GetProofs(), scope.VerifyOmissions(identity, checkpoint, stored.GetPositions(), response.GetProofs())
	})
	if isDeniedByAll(err) {
		return nil, nil
	}
	return proofs, err
}

// Refute asks source for the latest omissions from a claim and submits them: the first as a refutation if the
// claim is open, and the others as late evidence.
func Refute(ctx context.Context, registry bcrv1connect.RegistryServiceClient, source bcrv1connect.SourceServiceClient,
	claimID string, payee common.Address,
) (*cliv1.RefutationReport, error) {
	stored, err := registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID, IncludePositions: true})
	if err != nil {
		return nil, err
	}
	omissions, err := findOmissions(ctx, registry, client.AsSourceSet(source), stored)
	if err != nil {
		return nil, fmt.Errorf("find omissions from claim %s: %w", claimID, err)
	}
	report := &cliv1.RefutationReport{CommitIndex: stored.GetCommitIndex(), ClaimId: stored.GetClaim().GetClaimId()}
	for i, proof := range omissions {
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
