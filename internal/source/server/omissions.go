package server

import (
	"context"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (s *service) ProveEvents(_ context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	scope, err := claim.ScopeFromProto(request.GetScope())
	if err != nil {
		return nil, err
	}
	proofs, err := s.prover.ProveEvents(scope, request.GetCheckpointHeight(), request.GetExcludedLogIndexes(), request.GetLatestOnly())
	return &bcrv1.ProveEventsResponse{Proofs: convertProofs(proofs)}, err
}

func (s *service) FindOmissions(ctx context.Context, request *bcrv1.FindOmissionsRequest) (*bcrv1.FindOmissionsResponse, error) {
	scope, err := claim.ScopeFromProto(request.GetScope())
	if err != nil {
		return nil, err
	}
	proofs, err := s.prover.FindOmissions(ctx, scope, request.GetCheckpointHeight(), request.GetPositions())
	return &bcrv1.FindOmissionsResponse{Proofs: convertProofs(proofs)}, err
}

func convertProofs(proofs []ledger.EventProof) []*bcrv1.EventProof {
	messages := make([]*bcrv1.EventProof, len(proofs))
	for i := range proofs {
		messages[i] = proofs[i].ToProto()
	}
	return messages
}
