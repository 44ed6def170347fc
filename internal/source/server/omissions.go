package server

import (
	"cmp"
	"context"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (s *service) ProveEvents(ctx context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	scope, err := s.parseAttestedScope(ctx, request.GetScope(), request.GetCheckpointHeight())
	if err != nil {
		return nil, err
	}
	proofs, err := s.prover.ProveEvents(scope, request.GetCheckpointHeight(), request.GetExcludedLogIndexes(), request.GetLatestOnly())
	return &bcrv1.ProveEventsResponse{Proofs: convertProofs(proofs)}, err
}

func (s *service) FindOmissions(ctx context.Context, request *bcrv1.FindOmissionsRequest) (*bcrv1.FindOmissionsResponse, error) {
	scope, err := s.parseAttestedScope(ctx, request.GetScope(), request.GetCheckpointHeight())
	if err != nil {
		return nil, err
	}
	proofs, err := s.prover.FindOmissions(ctx, scope, request.GetCheckpointHeight(), request.GetPositions())
	return &bcrv1.FindOmissionsResponse{Proofs: convertProofs(proofs)}, err
}

// parseAttestedScope refuses a scope with unattested blocks, because the caller cannot verify an empty answer.
func (s *service) parseAttestedScope(ctx context.Context, message *bcrv1.Scope, checkpointHeight uint64) (claim.Scope, error) {
	scope, err := admission.ParseOnWorker(ctx, claim.ScopeFromProto, message)
	if err != nil {
		return scope, err
	}
	return scope, cmp.Or(scope.CheckAttested(s.source.Headers.Source(), checkpointHeight), s.source.CheckAttested(scope.ThroughHeight))
}

func convertProofs(proofs []ledger.EventProof) []*bcrv1.EventProof {
	messages := make([]*bcrv1.EventProof, len(proofs))
	for i := range proofs {
		messages[i] = proofs[i].ToProto()
	}
	return messages
}
