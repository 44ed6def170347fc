package api

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// membershipTimeout is how long evidence waits for evicted positions before its event is recorded. The wait keeps members
// out of the match index while the archive works.
const membershipTimeout = 250 * time.Millisecond

// SubmitEvidence implements RegistryService.
func (s *writeService) SubmitEvidence(ctx context.Context, request *bcrv1.SubmitEvidenceRequest) (*bcrv1.SubmitEvidenceResponse, error) {
	claimID, err := hexfield.ParseHash("claim_id", request.GetClaimId())
	if err != nil {
		return nil, err
	}
	proof, err := ledger.EventProofFromProto(request.GetProof())
	if err != nil {
		return nil, err
	}
	write := newWrite(replica.PriorityNormal, registry.EncodeEvidence(claimID, &proof))
	write.admit = func(ctx context.Context) error {
		if err := s.admitEvidence(ctx); err != nil { // Evidence can end a wrong verdict, so it may use the reserved disk space.
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
		defer cancel()
		if err := s.checkAbsence(ctx, claimID, proof.Event.Position); apierror.ReasonOf(err) == apierror.EventIsMember {
			return err
		}
		return nil
	}
	result, err := s.submitUnbonded(ctx, write)
	if err == nil && result.NeedsPositions {
		result, err = s.submitVerifiedEvidence(ctx, claimID, &proof)
	}
	if err != nil {
		return nil, err
	}
	return &bcrv1.SubmitEvidenceResponse{CommitIndex: uint64(result.CommitIndex)}, nil
}

// submitVerifiedEvidence disproves a claim whose positions apply cannot read.
func (s *writeService) submitVerifiedEvidence(ctx context.Context, claimID common.Hash, proof *ledger.EventProof) (registry.Result, error) {
	err := s.checkAbsence(ctx, claimID, proof.Event.Position)
	if apierror.ReasonOf(err) == apierror.Unavailable {
		err = apierror.New(apierror.Unavailable, "the event is recorded, but claim %s is disproved only once its members can be read: %s", claimID, apierror.From(err).Message)
	}
	if err != nil {
		return registry.Result{}, err
	}
	return s.submitUnbonded(ctx, newWrite(replica.PriorityNormal, registry.EncodeVerifiedEvidence(claimID, proof)))
}

// checkAbsence returns nil if no member of the claim with claimID has position.
func (s *backend) checkAbsence(ctx context.Context, claimID common.Hash, position ledger.Position) error {
	located, err := readLocal(s, func(view *registry.View) (locatedPositions, error) {
		sequence, err := view.FindClaim(claimID)
		if err != nil {
			return locatedPositions{}, err
		}
		return locatePositions(view, sequence)
	})
	if err != nil {
		return err
	}
	positions, err := s.loadPositions(ctx, located)
	if err != nil {
		return err
	}
	return positions.CheckAbsence(position)
}
