package api

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/node/certify"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// certificateService implements CertificateService.
type certificateService struct{ *certify.Certifier }

func (s certificateService) CertifyVerdict(ctx context.Context, request *bcrv1.CertifyVerdictRequest) (*bcrv1.CertifyVerdictResponse, error) {
	wallet, err := hexfield.ParseAddress("wallet", request.GetWallet())
	if err != nil {
		return nil, err
	}
	certified, err := s.CertifyWallets(ctx, request.GetPolicy(), []common.Address{wallet}, certify.SingleVerdict)
	if err != nil {
		return nil, err
	}
	return &bcrv1.CertifyVerdictResponse{CommitIndex: certified.GetCommitIndex(), Verdict: certified.GetVerdicts()[0], Certificate: certified.GetCertificate()}, nil
}

func (s certificateService) CertifyBook(ctx context.Context, request *bcrv1.CertifyBookRequest) (*bcrv1.CertifyBookResponse, error) {
	wallets, err := parseWallets(request.GetWallets())
	if err != nil {
		return nil, err
	}
	if request.GetDated() {
		return s.CertifyWallets(ctx, request.GetPolicy(), wallets, certify.DatedBook)
	}
	return s.CertifyWallets(ctx, request.GetPolicy(), wallets, certify.UndatedBook)
}

// certifyingReplica implements certify.Replica.
type certifyingReplica struct{ reads *readService }

func (r certifyingReplica) ReadState(ctx context.Context, read func(*registry.View) error) error {
	_, err := readConsistent(ctx, r.reads.backend, nil, func(view *registry.View) (struct{}, error) { return struct{}{}, read(view) })
	return err
}

func (r certifyingReplica) ReadVerdicts(
	ctx context.Context, policy *verdict.Policy, wallets []common.Address, read func(*registry.View) error,
) ([]*bcrv1.Verdict, error) {
	return readVerdicts(ctx, r.reads, nil, func(view *registry.View, getTime func() time.Time) ([]*bcrv1.Verdict, error) {
		if err := read(view); err != nil {
			return nil, err
		}
		return evaluateBatch(ctx, wallets, walletsPerTask, func(ctx context.Context, chunk []common.Address) ([]*bcrv1.Verdict, error) {
			return r.reads.verdicts.Evaluate(ctx, view, policy, getTime(), chunk...)
		})
	})
}

func (r certifyingReplica) CommitCommand(ctx context.Context, command []byte) error {
	_, err := r.reads.proposeCommand(ctx, replica.PriorityNormal, command)
	return err
}

func (r certifyingReplica) CancelOnRefusal(ctx context.Context) (context.Context, context.CancelFunc) {
	return r.reads.config.Replica.CancelOnRefusal(ctx)
}

func (r certifyingReplica) ListVoters() []uint64 {
	return r.reads.config.Replica.GetStatus().Membership.GetVoters()
}
