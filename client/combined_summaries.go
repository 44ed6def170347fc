package client

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

// GetSummaries returns the combined summary of each of up to 10,000 wallets. Unlike a verdict, it fails if a chain gives none,
// because the sum of the others would be a smaller count.
func (c *Combined) GetSummaries(ctx context.Context, wallets []string) ([]*bcrv1.CombinedSummary, error) {
	results, err := c.readParts(ctx, wallets, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		response, err := c.readers[chainIndex].connection.client.GetSummaries(ctx, &bcrv1.GetSummariesRequest{Wallets: wallets, Policy: lenderPolicy})
		return partResponse{commitIndex: response.GetCommitIndex(), summaries: response.GetSummaries()}, err
	}, 0)
	if err != nil {
		return nil, err
	}
	return c.combineSummaries(len(wallets), results)
}

// CertifySummary is GetSummaries for one wallet, with each part signed by its chain. A part that does not verify against its chain's
// genesis, except for its age, fails the call.
func (c *Combined) CertifySummary(ctx context.Context, wallet string) (*bcrv1.CombinedSummary, *bcrv1.CombinedCertificate, error) {
	results, err := c.readParts(ctx, []string{wallet}, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		reader := c.readers[chainIndex]
		response, err := reader.connection.client.NewCertificateService().CertifySummary(ctx, &bcrv1.CertifySummaryRequest{Wallet: wallet, Policy: lenderPolicy})
		if err == nil && reader.required != nil {
			err = VerifyCertifiedSummary(response, reader.connection.Genesis.BuildRequirements(reader.resolved.Load().ToCertified()))
		}
		return partResponse{commitIndex: response.GetCommitIndex(), summaries: []*bcrv1.Summary{response.GetSummary()}, certificate: response.GetCertificate()}, err
	}, 0)
	if err != nil {
		return nil, nil, err
	}
	summaries, err := c.combineSummaries(1, results)
	if err != nil {
		return nil, nil, err
	}
	signed := new(bcrv1.CombinedCertificate)
	for i := range results {
		signed.Parts = append(signed.Parts, results[i].certificate)
	}
	return summaries[0], signed, nil
}

// VerifyCertifiedSummary fails unless the certificate of response signs the summary beside it, and meets required at some age.
func VerifyCertifiedSummary(response *bcrv1.CertifySummaryResponse, required certificate.Requirements) error {
	signed, certificateErr := certificate.FromProto(response.GetCertificate())
	stated, summaryErr := certificate.SummaryFromProto(response.GetSummary())
	if err := cmp.Or(certificateErr, summaryErr); err != nil {
		return err
	}
	expected := *signed
	expected.Summary, required.MaxAge = stated, math.MaxInt64
	if _, err := signed.VerifySummary(required, common.HexToAddress(response.GetSummary().GetWallet())); err != nil {
		return fmt.Errorf("the certificate does not verify against the genesis, which a restore or a rotation of the signers replaces: %w", err)
	}
	if expected.ComputeDigest() != signed.ComputeDigest() {
		return fmt.Errorf("%w: it signs another summary than that of the response", certificate.ErrProof)
	}
	return nil
}

func (c *Combined) combineSummaries(walletCount int, results []partResult) ([]*bcrv1.CombinedSummary, error) {
	for i := range results {
		if failure := results[i].failure; failure != nil {
			reason := apierror.ReasonOf(failure)
			if apierror.IsRetryable(failure) || reason == 0 {
				reason = apierror.Unavailable
			}
			return nil, apierror.New(reason, "the registry of the chain %s gave no summary: %.400v", c.readers[i].name, failure)
		}
	}
	summaries := make([]*bcrv1.CombinedSummary, walletCount)
	for walletIndex := range summaries {
		parts := make([]*bcrv1.SummaryPart, len(results))
		for i, reader := range c.readers {
			parts[i] = &bcrv1.SummaryPart{Chain: reader.name, RegistryId: reader.registryIDText, CommitIndex: results[i].commitIndex, Summary: results[i].summaries[walletIndex]}
		}
		summaries[walletIndex] = summary.CombineParts(parts...)
	}
	return summaries, nil
}
