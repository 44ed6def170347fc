package api

import (
	"context"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// SubmitTransfer implements RegistryService.
func (s *writeService) SubmitTransfer(ctx context.Context, request *bcrv1.SubmitTransferRequest) (*bcrv1.SubmitTransferResponse, error) {
	transfer, err := claim.TransferFromProto(request.GetTransfer())
	if err != nil {
		return nil, err
	}
	if transfer.Recipient == (common.Address{}) {
		return nil, apierror.New(apierror.InvalidArgument, "recipient is the zero address, from which nobody can spend")
	}
	signature, err := verifySignature(ctx, &transfer, request.GetSignature())
	if err != nil {
		return nil, err
	}
	write := newWrite(replica.PriorityNormal, registry.EncodeTransfer(&transfer, signature))
	write.admit = s.admitTransfer
	result, err := s.submitUnbonded(ctx, write)
	if err != nil {
		return nil, err
	}
	return &bcrv1.SubmitTransferResponse{CommitIndex: uint64(result.CommitIndex), TransferId: transfer.ID().Hex()}, nil
}

// ReportSweep implements RegistryService.
func (s *writeService) ReportSweep(ctx context.Context, request *bcrv1.ReportSweepRequest) (*bcrv1.ReportSweepResponse, error) {
	watermark, err := claim.WatermarkFromProto(request.GetWatermark())
	if err != nil {
		return nil, err
	}
	if _, err := verifySignature(ctx, &watermark, request.GetSignature()); err != nil {
		return nil, err
	}
	// Behind queued seals, a watermark would make the watchers appear slow. Its priority bypasses backpressure, so the key
	// omits CommitIndex: a watcher has one proposal of each kind at a time.
	withoutIndex := watermark
	withoutIndex.CommitIndex = 0
	result, err := s.submitUnbonded(ctx, unbondedWrite{
		priority: replica.PriorityRefutation, key: sha256.Sum256(registry.EncodeWatermark(&withoutIndex)), command: registry.EncodeWatermark(&watermark),
	})
	if err != nil {
		return nil, err
	}
	return &bcrv1.ReportSweepResponse{CommitIndex: uint64(result.CommitIndex)}, nil
}

// SubmitCheckpoint implements RegistryService.
func (s *writeService) SubmitCheckpoint(ctx context.Context, request *bcrv1.SubmitCheckpointRequest) (*bcrv1.SubmitCheckpointResponse, error) {
	checkpoint, err := ledger.SignedCheckpointFromProto(request.GetCheckpoint())
	if err != nil {
		return nil, err
	}
	proof, err := hexfield.ParseHashes("consistency_proof", request.GetConsistencyProof())
	if err != nil {
		return nil, err
	}
	result, err := s.submitUnbonded(ctx, newWrite(replica.PrioritySeries, registry.EncodeCheckpointWithChunk(checkpoint, proof, request.GetCommittedHeaderChunk())))
	if err != nil {
		return nil, err
	}
	return &bcrv1.SubmitCheckpointResponse{CommitIndex: uint64(result.CommitIndex), Frozen: result.Frozen}, nil
}

// SubmitConflict implements RegistryService.
func (s *writeService) SubmitConflict(ctx context.Context, request *bcrv1.SubmitConflictRequest) (*bcrv1.SubmitConflictResponse, error) {
	first, err := ledger.SignedCheckpointFromProto(request.GetFirst())
	if err != nil {
		return nil, err
	}
	second, err := ledger.SignedCheckpointFromProto(request.GetSecond())
	if err != nil {
		return nil, err
	}
	result, err := s.submitUnbonded(ctx, newWrite(replica.PrioritySeries, registry.EncodeConflict(first, second)))
	if err != nil {
		return nil, err
	}
	return &bcrv1.SubmitConflictResponse{CommitIndex: uint64(result.CommitIndex)}, nil
}

// SubmitRotation implements RegistryService.
func (s *writeService) SubmitRotation(ctx context.Context, request *bcrv1.SubmitRotationRequest) (*bcrv1.SubmitRotationResponse, error) {
	rotation, err := ledger.RotationFromProto(request.GetRotation())
	if err != nil {
		return nil, err
	}
	result, err := s.submitUnbonded(ctx, newWrite(replica.PriorityNormal, registry.EncodeRotation(rotation)))
	if err != nil {
		return nil, err
	}
	return &bcrv1.SubmitRotationResponse{CommitIndex: uint64(result.CommitIndex)}, nil
}

// newWrite returns a write that is coalesced with identical ones.
func newWrite(priority replica.Priority, command []byte) unbondedWrite {
	return unbondedWrite{priority: priority, key: sha256.Sum256(command), command: command}
}

// signedMessage is a claim, a transfer or a watermark.
type signedMessage interface {
	VerifySignature(claim.Signature) error
}

func verifySignature(ctx context.Context, message signedMessage, signatureText string) (claim.Signature, error) {
	signature, err := claim.ParseSignature(signatureText)
	if err != nil {
		return signature, err
	}
	return signature, admission.RunTask(ctx, func() error { return message.VerifySignature(signature) })
}
