package api

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/node/sealing/sealingpb"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

// serveGateways answers the calls of gateways on the peer transport.
func (s *writeService) serveGateways() {
	for method, handle := range map[string]transport.CallHandler{sealing.MethodGetStatus: s.handleGatewayStatus, sealing.MethodCommit: s.handleGatewayBatch} {
		s.config.Transport.HandleGatewayCall(method, func(ctx context.Context, gatewayID uint64, request []byte) ([]byte, error) {
			s.handlers.RLock()
			defer s.handlers.RUnlock()
			if err := s.CheckReady(); err != nil {
				return nil, err
			}
			if _, err := readLocal(s.backend, func(view *registry.View) (any, error) { return nil, view.CheckGateway(gatewayID) }); err != nil {
				return nil, err
			}
			return handle(ctx, gatewayID, request)
		})
	}
}

func (s *writeService) handleGatewayStatus(context.Context, uint64, []byte) ([]byte, error) {
	return readLocal(s.backend, func(view *registry.View) ([]byte, error) {
		status := &sealingpb.ReplicaStatus{
			CommitIndex: uint64(view.CommitIndex()), RegistryEpoch: view.Epoch(), LastGoodHeights: view.LastGoodHeights(), PeerAddresses: map[uint64]string{},
		}
		if checkpoint, ok := view.LatestCheckpoint(); ok {
			status.Checkpoint = checkpoint.ToProto()
		}
		replicaStatus := s.config.Replica.GetStatus()
		status.LeaderId, status.ReadDelayNs = replicaStatus.LeaderID, uint64(s.readDelay.Get())
		for _, member := range replicaStatus.Membership.Members {
			status.PeerAddresses[member.ID] = member.PeerAddress
		}
		return proto.Marshal(status)
	})
}

func (s *writeService) handleGatewayBatch(ctx context.Context, gatewayID uint64, request []byte) ([]byte, error) {
	return s.gate.AdmitGatewayCall(ctx, gatewayID, len(request), func(ctx context.Context) ([]byte, error) {
		candidates, err := sealing.DecodeCandidates(gatewayID, request)
		if err != nil { // The reason of err would blame the claims.
			return nil, apierror.New(apierror.Unavailable, "the batch of gateway %d is malformed: %v", gatewayID, err)
		}
		outcomes := make([]sealing.Outcome, len(candidates))
		for i, candidate := range candidates {
			if candidate.Finish = func(outcome sealing.Outcome) { outcomes[i] = outcome }; candidate.IsProposable() {
				s.metrics.gatewayClaims.Inc()
			}
		}
		s.commitCandidates(ctx, candidates)
		return sealing.EncodeOutcomes(outcomes)
	})
}
