package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// requireIndex lets any replica that has applied decision answer, without a read barrier.
func requireIndex(decision *bcrv1.Decision) *bcrv1.Consistency {
	return &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: decision.GetCursor().GetCommitIndex()}}
}

func (a *auditor) fetchClaim(ctx context.Context, decision *bcrv1.Decision, claimID string) (*bcrv1.GetClaimResponse, error) {
	return a.registry.GetClaim(ctx, &bcrv1.GetClaimRequest{Consistency: requireIndex(decision), ClaimId: claimID, IncludePositions: true})
}

// checkBody checks the members of a sealed claim against its signed root and its stored positions.
func (a *auditor) checkBody(ctx context.Context, decision *bcrv1.Decision) error {
	sealed := decision.GetSeal()
	listed, err := a.registry.ListMembers(ctx, &bcrv1.ListMembersRequest{Consistency: requireIndex(decision), ClaimId: sealed.GetClaimId()})
	if err != nil {
		return fmt.Errorf("body of claim %s is unreadable: %w", sealed.GetClaimId(), err)
	}
	var members claim.Members
	var positions []ledger.Position
	for i, message := range listed.GetMembers() {
		event, err := ledger.EventFromProto(message)
		if err != nil {
			return fmt.Errorf("member %d of claim %s: %w", i, sealed.GetClaimId(), err)
		}
		members, positions = event.AppendPacked(members), append(positions, event.Position)
	}
	if root, err := members.ComputeRoot(); err != nil || root.Hex() != sealed.GetClaim().GetMembersRoot() {
		return fmt.Errorf("body of claim %s does not match its members_root", sealed.GetClaimId())
	}
	stored, err := a.fetchClaim(ctx, decision, sealed.GetClaimId())
	if err == nil && !bytes.Equal(stored.GetPositions(), claim.EncodePositions(positions)) {
		return fmt.Errorf("positions of claim %s differ from those of its members", sealed.GetClaimId())
	}
	return err
}

// checkRefutation verifies the omission that a settlement paid for.
func (a *auditor) checkRefutation(ctx context.Context, decision *bcrv1.Decision) error {
	settlement := decision.GetSettlement()
	stored, err := a.fetchClaim(ctx, decision, settlement.GetClaimId())
	if err != nil {
		return err
	}
	statement, statementErr := claim.FromProto(stored.GetClaim().GetClaim())
	checkpoint, checkpointErr := ledger.CheckpointFromProto(stored.GetClaim().GetCheckpoint())
	proof, proofErr := ledger.EventProofFromProto(settlement.GetOmission())
	if err = errors.Join(statementErr, checkpointErr, proofErr); err == nil {
		err = statement.VerifyOmission(a.source, checkpoint, stored.GetPositions(), &proof)
	}
	if err != nil {
		return fmt.Errorf("refutation of claim %s is invalid: %w", settlement.GetClaimId(), err)
	}
	return nil
}
