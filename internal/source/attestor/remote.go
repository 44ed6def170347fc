package attestor

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/secret"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// maxMessageBytes bounds the responses of AttestorService.
const maxMessageBytes = 32 << 10

// NewHandler serves signer as AttestorService.
func NewHandler(signer *Attestor) (path string, handler http.Handler) {
	return admission.NewGate(admission.Config{}).WrapService(bcrv1connect.NewAttestorServiceHandler(service{signer}, httpserver.WithDefaults()))
}

type service struct{ signer *Attestor }

func (s service) SignCheckpoint(ctx context.Context, request *bcrv1.SignCheckpointRequest) (*bcrv1.SignCheckpointResponse, error) {
	signed, err := s.signer.SignCheckpoint(ctx, request.GetAttestorEpoch(), request.GetHeight())
	if err != nil {
		return nil, err
	}
	return &bcrv1.SignCheckpointResponse{Checkpoint: signed.ToProto()}, nil
}

func (s service) ConfirmHead(ctx context.Context, request *bcrv1.ConfirmHeadRequest) (*bcrv1.ConfirmHeadResponse, error) {
	challenge, err := ledger.HeadChallengeFromProto(s.signer.log.Source().ID, request)
	if err != nil {
		return nil, err
	}
	confirmations, err := s.signer.ConfirmHead(ctx, challenge)
	return ledger.HeadConfirmationsToProto(confirmations), err
}

// NewRemoteSigner returns the Signer that serves AttestorService at url.
func NewRemoteSigner(httpClient connect.HTTPClient, url string) Signer {
	service := bcrv1connect.NewAttestorServiceClient(httpClient, url, client.WithDefaults(), connect.WithReadMaxBytes(maxMessageBytes))
	return remoteSigner{url: url, service: service}
}

type remoteSigner struct {
	url     string
	service bcrv1connect.AttestorServiceClient
}

func (r remoteSigner) SignCheckpoint(ctx context.Context, attestorEpoch, height uint64) (ledger.SignedCheckpoint, error) {
	response, err := r.service.SignCheckpoint(ctx, &bcrv1.SignCheckpointRequest{AttestorEpoch: attestorEpoch, Height: height})
	if err != nil {
		return ledger.SignedCheckpoint{}, r.describeError(err)
	}
	return ledger.SignedCheckpointFromProto(response.GetCheckpoint())
}

func (r remoteSigner) ConfirmHead(ctx context.Context, challenge ledger.HeadChallenge) ([]ledger.HeadConfirmation, error) {
	response, err := r.service.ConfirmHead(ctx, challenge.ToProto())
	if err != nil {
		return nil, r.describeError(err)
	}
	return ledger.HeadConfirmationsFromProto(response)
}

// describeError returns err with the attestor's URL, without the secrets in that URL.
func (r remoteSigner) describeError(err error) error {
	return errors.New(secret.Redact(fmt.Sprintf("attestor %s: %v", r.url, err), r.url))
}
