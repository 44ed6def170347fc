package api

import (
	"cmp"
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxSharedOutcomes exceeds the claims that are refuted while their refuters still race.
const maxSharedOutcomes = 4096

// sharedOutcome answers the refutations of a settled claim without a worker. A settlement never changes.
type sharedOutcome struct {
	// winner gets no shared answer, because a resend of the winning refutation succeeds.
	winner  common.Address
	refusal error
}

// Refute implements RegistryService.
func (s *writeService) Refute(ctx context.Context, request *bcrv1.RefuteRequest) (*bcrv1.RefuteResponse, error) {
	claimID, claimErr := hexfield.ParseHash("claim_id", request.GetClaimId())
	payee, payeeErr := hexfield.ParseAddress("payee", request.GetPayee())
	getSharedRefusal := func() error {
		if outcome, ok := s.outcomes.Peek(claimID); ok && outcome.winner != payee {
			return outcome.refusal
		}
		return nil
	}
	if err := cmp.Or(claimErr, payeeErr, getSharedRefusal()); err != nil {
		return nil, err
	}
	proof, err := ledger.EventProofFromProto(request.GetProof())
	if err != nil {
		return nil, err
	}
	var settlement *bcrv1.Settlement
	result, err := s.submitUnbonded(ctx, unbondedWrite{
		priority:         replica.PriorityRefutation,
		key:              claimID,
		command:          registry.EncodeRefutation(claimID, payee, &proof),
		getSharedRefusal: getSharedRefusal,
		shareOutcome: func(result registry.Result, err error) {
			if err == nil {
				settlement = result.DescribeSettlement()
				s.shareSettlement(claimID, settlement, result.CommitIndex)
			} else if apierror.ReasonOf(err) == apierror.ClaimSettled && !s.outcomes.Contains(claimID) {
				s.shareStoredSettlement(claimID)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	return &bcrv1.RefuteResponse{CommitIndex: uint64(result.CommitIndex), Settlement: settlement}, nil
}

func (s *writeService) shareStoredSettlement(claimID common.Hash) {
	var commitIndex registry.CommitIndex
	sealed, _ := readLocal(s.backend, func(view *registry.View) (*bcrv1.SealedClaim, error) { // After an error, nothing is shared.
		sequence, err := view.FindClaim(claimID)
		if err != nil {
			return nil, err
		}
		commitIndex = view.CommitIndex()
		return view.GetClaimOutline(sequence)
	})
	s.shareSettlement(claimID, sealed.GetSettlement(), commitIndex)
}

// shareSettlement takes a settlement that the state at commitIndex has, or nil.
func (s *writeService) shareSettlement(claimID common.Hash, settlement *bcrv1.Settlement, commitIndex registry.CommitIndex) {
	if settlement != nil {
		refusal := apierror.New(apierror.ClaimSettled, "claim %s was settled as %s at commit index %d",
			claimID, settlement.GetStatus(), settlement.GetCommitIndex())
		s.outcomes.Add(claimID, sharedOutcome{winner: common.HexToAddress(settlement.GetPayee()), refusal: tagError(refusal, commitIndex)})
	}
}
