package server

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (s *service) ProveEvents(_ context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	proofs, err := s.proveCoalesced(request, func(scope claim.Scope) ([]ledger.EventProof, error) {
		return s.prover.ProveEvents(scope, request.GetCheckpointHeight(), request.GetExcludedLogIndexes(), request.GetLatestOnly())
	})
	return &bcrv1.ProveEventsResponse{Proofs: proofs}, err
}

func (s *service) FindOmissions(ctx context.Context, request *bcrv1.FindOmissionsRequest) (*bcrv1.FindOmissionsResponse, error) {
	proofs, err := s.proveCoalesced(request, func(scope claim.Scope) ([]ledger.EventProof, error) {
		// Other callers may share the result, so this caller cannot cancel it.
		return s.prover.FindOmissions(context.WithoutCancel(ctx), scope, request.GetCheckpointHeight(), request.GetPositions())
	})
	return &bcrv1.FindOmissionsResponse{Proofs: proofs}, err
}

type omissionRequest interface {
	proto.Message
	GetScope() *bcrv1.Scope
}

// proveCoalesced calls prove with the scope of request, unless an identical request is in progress, whose
// result it then shares.
func (s *service) proveCoalesced(request omissionRequest, prove func(claim.Scope) ([]ledger.EventProof, error)) ([]*bcrv1.EventProof, error) {
	key, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(request)), request)
	if err != nil {
		return nil, err
	}
	result, err, _ := s.omissionCalls.Do(string(key), func() (any, error) {
		scope, err := claim.ScopeFromProto(request.GetScope())
		if err != nil {
			return nil, err
		}
		proofs, err := prove(scope)
		messages := make([]*bcrv1.EventProof, len(proofs))
		for i := range proofs {
			messages[i] = proofs[i].ToProto()
		}
		return messages, err
	})
	messages, _ := result.([]*bcrv1.EventProof)
	return messages, err
}
