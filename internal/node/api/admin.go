package api

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/commandid"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// proposeOperatorCommand commits command under the id in the request's header. Without one, the replica chooses the id, which
// covers the delays after the request's arrival.
func (s *adminService) proposeOperatorCommand(ctx context.Context, command []byte) (registry.Result, error) {
	_, result, err := s.beginOperatorCommand(ctx, command)
	return result, err
}

// beginOperatorCommand is like proposeOperatorCommand, and also returns the id for the command's further steps.
func (s *adminService) beginOperatorCommand(ctx context.Context, command []byte) (id commandid.ID, result registry.Result, err error) {
	var header string
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		header = call.RequestHeader().Get(commandid.Header)
	}
	for {
		if header == "" {
			id, err = readConsistent(ctx, s.backend, nil, func(view *registry.View) (commandid.ID, error) { return commandid.New(uint64(view.CommitIndex())), nil })
		} else if id, err = commandid.Parse(header); err != nil {
			err = apierror.New(apierror.InvalidArgument, "%v", err)
		}
		if err != nil {
			return id, registry.Result{}, err
		}
		result, err = s.proposeCommand(ctx, replica.PriorityOperator, registry.EncodeOperatorCommand(id, command))
		if header != "" || apierror.ReasonOf(err) != apierror.Superseded {
			return commandid.ID{AfterIndex: uint64(result.CommitIndex), Nonce: id.Nonce}, result, err
		}
	}
}

// createPrecondition permits membership changes until a command of the operator follows the one with id.
func (s *adminService) createPrecondition(id commandid.ID) replica.Precondition {
	return func(ctx context.Context) error {
		_, err := readConsistent(ctx, s.backend, nil, func(view *registry.View) (any, error) { return nil, view.CheckOperatorCommand(id) })
		return err
	}
}

// AddReplica implements AdminService.
func (s *adminService) AddReplica(ctx context.Context, request *bcrv1.AddReplicaRequest) (*bcrv1.AddReplicaResponse, error) {
	added := genesis.ReplicaFromProto(request.GetReplica())
	if err := added.Validate(); err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v", err)
	}
	id, _, err := s.beginOperatorCommand(ctx, nil)
	if err != nil {
		return nil, err
	}
	member := replica.Member{ID: added.ID, PeerAddress: added.PeerAddress, ClientURL: added.ClientURL}
	commitIndex, err := s.config.Replica.AddMember(ctx, member, func(ctx context.Context) error {
		if err := s.createPrecondition(id)(ctx); err != nil {
			return err
		}
		return s.checkLearnerReadsArchive(ctx, member.ID)
	})
	if err == nil {
		err = s.certifier.AddSigner(ctx, id, added.ID)
	}
	return &bcrv1.AddReplicaResponse{CommitIndex: uint64(commitIndex)}, err
}

// RemoveReplica implements AdminService.
func (s *adminService) RemoveReplica(ctx context.Context, request *bcrv1.RemoveReplicaRequest) (*bcrv1.RemoveReplicaResponse, error) {
	id, _, err := s.beginOperatorCommand(ctx, nil)
	if err != nil {
		return nil, err
	}
	if err := s.certifier.RemoveSigner(ctx, id, request.GetReplicaId()); err != nil {
		return nil, err
	}
	successions, err := s.certifier.ListSuccessions(ctx) // A replica that has removed itself cannot read.
	if err != nil {
		return nil, err
	}
	commitIndex, err := s.config.Replica.RemoveMember(ctx, request.GetReplicaId(), s.createPrecondition(id))
	if err != nil {
		return nil, err
	}
	return &bcrv1.RemoveReplicaResponse{CommitIndex: uint64(commitIndex), Successions: successions}, nil
}

// RevokeGateway implements AdminService.
func (s *adminService) RevokeGateway(ctx context.Context, request *bcrv1.RevokeGatewayRequest) (*bcrv1.RevokeGatewayResponse, error) {
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeGatewayRevocation(request.GetGatewayId()))
	return &bcrv1.RevokeGatewayResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// TransferLeader implements AdminService.
func (s *adminService) TransferLeader(ctx context.Context, request *bcrv1.TransferLeaderRequest) (*bcrv1.TransferLeaderResponse, error) {
	err := s.config.Replica.HandOverLeadership(ctx, request.GetReplicaId())
	return &bcrv1.TransferLeaderResponse{CommitIndex: uint64(s.config.Replica.GetStatus().AppliedIndex)}, err
}

// Vouch implements AdminService.
func (s *adminService) Vouch(ctx context.Context, request *bcrv1.VouchRequest) (*bcrv1.VouchResponse, error) {
	status := s.config.Replica.GetStatus()
	if request.GetReplicaId() != status.ID {
		return nil, apierror.New(apierror.FailedPrecondition, "replica_id is %d, but this is replica %d", request.GetReplicaId(), status.ID)
	}
	return &bcrv1.VouchResponse{CommitIndex: uint64(status.AppliedIndex), Subject: request.GetSubject()}, s.config.Replica.Vouch(ctx, request.GetSubject())
}

// SetSweepQuorum implements AdminService.
func (s *adminService) SetSweepQuorum(ctx context.Context, request *bcrv1.SetSweepQuorumRequest) (*bcrv1.SetSweepQuorumResponse, error) {
	quorum, err := claim.SweepQuorumFromProto(request.GetQuorum())
	if err != nil {
		return nil, err
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeSweepQuorum(quorum))
	return &bcrv1.SetSweepQuorumResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// SetLimits implements AdminService.
func (s *adminService) SetLimits(ctx context.Context, request *bcrv1.SetLimitsRequest) (*bcrv1.SetLimitsResponse, error) {
	limits, err := claim.LimitsFromProto(request.GetLimits())
	if err != nil {
		return nil, err
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeLimits(limits))
	return &bcrv1.SetLimitsResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// Unfreeze implements AdminService.
func (s *adminService) Unfreeze(ctx context.Context, request *bcrv1.UnfreezeRequest) (*bcrv1.UnfreezeResponse, error) {
	attestors, err := ledger.AttestorSetFromProto(request.GetAttestors())
	if err != nil {
		return nil, err
	}
	result, err := s.proposeOperatorCommand(ctx, registry.EncodeUnfreeze(attestors, request.GetLastGoodHeight()))
	return &bcrv1.UnfreezeResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// PinState implements AdminService.
func (s *adminService) PinState(ctx context.Context, _ *bcrv1.PinStateRequest) (*bcrv1.PinStateResponse, error) {
	result, err := s.proposeCommand(ctx, replica.PriorityNormal, registry.EncodePinState())
	return &bcrv1.PinStateResponse{CommitIndex: uint64(result.CommitIndex)}, err
}

// stateHashIdleTimeout ends a hash on a hung disk, during which the replica still answers the client's probes.
const stateHashIdleTimeout = 30 * time.Second

// GetStateHash implements AdminService.
func (s *adminService) GetStateHash(ctx context.Context, request *bcrv1.GetStateHashRequest) (*bcrv1.GetStateHashResponse, error) {
	if err := s.waitApplied(ctx, registry.CommitIndex(request.GetCommitIndex())); err != nil {
		return nil, err
	}
	hash, err := progress.RunWithIdleTimeout(ctx, stateHashIdleTimeout, func(ctx context.Context) (common.Hash, error) {
		return s.config.State.HashPinnedState(ctx, registry.CommitIndex(request.GetCommitIndex()))
	})
	if errors.Is(err, progress.ErrIdle) {
		return nil, apierror.New(apierror.StorageFailure, "reading the state made %v", err)
	}
	return &bcrv1.GetStateHashResponse{CommitIndex: request.GetCommitIndex(), StateHash: hash.Hex()}, err
}
