package certify

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/node/certify/certifypb"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// CertifySummary implements CertificateService.
func (c *Certifier) CertifySummary(ctx context.Context, request *bcrv1.CertifySummaryRequest) (*bcrv1.CertifySummaryResponse, error) {
	proposal := &certifypb.SummaryProposal{Policy: removeCallerClock(request.GetPolicy())}
	current, own, err := c.readSummary(ctx, proposal.GetPolicy(), request.GetWallet())
	if err != nil {
		return nil, err
	}
	proposal.Summary = current.Summary.ToProto()
	if current.Signatures, err = c.collectSignatures(ctx, current, summaryMethod, proposal, current.ComputeDigest(), 0); err != nil {
		return nil, err
	}
	return &bcrv1.CertifySummaryResponse{CommitIndex: current.commitIndex, Summary: own, Certificate: current.ToProto()}, nil
}

// readSummary returns this replica's summary of a wallet, and the statement of the same state that has it.
func (c *Certifier) readSummary(ctx context.Context, message *bcrv1.Policy, walletText string) (*statement, *bcrv1.Summary, error) {
	wallet, err := hexfield.ParseAddress("wallet", walletText)
	if err != nil {
		return nil, nil, err
	}
	current, required, err := c.beginStatement(ctx, message)
	if err != nil {
		return nil, nil, err
	}
	own, err := c.config.Replica.ReadSummary(ctx, required, wallet, func(view *registry.View) error { return c.loadStatement(view, current) })
	if err == nil {
		current.Summary, err = certificate.SummaryFromProto(own)
	}
	return current, own, err
}

// checkSummary returns the digest of proposal if this replica's own read, which is later, has the same counts and completeness, and
// no earlier heights.
func (c *Certifier) checkSummary(ctx context.Context, proposal *certifypb.SummaryProposal) (common.Hash, error) {
	proposed, err := certificate.SummaryFromProto(proposal.GetSummary())
	if err != nil {
		return common.Hash{}, err
	}
	current, _, err := c.readSummary(ctx, proposal.GetPolicy(), proposal.GetSummary().GetWallet())
	if err != nil {
		return common.Hash{}, err
	}
	if own := current.Summary; own.HashTallies() != proposed.HashTallies() || own.IsComplete != proposed.IsComplete ||
		own.FromHeight < proposed.FromHeight || own.ThroughHeight < proposed.ThroughHeight || own.Timestamp < proposed.Timestamp {
		return common.Hash{}, apierror.New(apierror.Unavailable, "the summary is {%v} here, not {%v}", own.ToProto(), proposal.GetSummary())
	}
	current.Summary = proposed
	return current.ComputeDigest(), nil
}
