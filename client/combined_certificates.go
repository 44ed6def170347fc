package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// ErrPartUnavailable means that a book has a CHAIN_UNAVAILABLE part, which nobody has signed.
var ErrPartUnavailable = errors.New("a required chain signed no verdict")

// CertifyVerdict is GetVerdict with each part signed by its chain. The certificate is absent if a part is CHAIN_UNAVAILABLE. That
// includes a part whose certificate does not verify against its chain's genesis, except for its age.
func (c *Combined) CertifyVerdict(ctx context.Context, wallet string) (*bcrv1.GetCombinedVerdictResponse, error) {
	verdict, results, err := c.readWallet(ctx, wallet, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		reader := c.readers[chainIndex]
		response, err := reader.connection.client.NewCertificateService().CertifyVerdict(ctx, &bcrv1.CertifyVerdictRequest{Wallet: wallet, Policy: lenderPolicy})
		if err != nil {
			return partResponse{}, err
		}
		part := partResponse{commitIndex: response.GetCommitIndex(), verdicts: []*bcrv1.Verdict{response.GetVerdict()}, certificate: response.GetCertificate()}
		signed, err := certificate.DateVerdicts(part.verdicts, part.certificate.GetVerdict().GetSweptTimestamp())
		if err != nil {
			return partResponse{}, err
		}
		return part, reader.verifyCertificate(part.certificate, signed)
	})
	if err != nil {
		return nil, err
	}
	response := &bcrv1.GetCombinedVerdictResponse{Verdict: verdict, Certificate: new(bcrv1.CombinedCertificate)}
	for i := range results {
		if results[i].failure != nil {
			return &bcrv1.GetCombinedVerdictResponse{Verdict: verdict}, nil
		}
		response.Certificate.Parts = append(response.Certificate.Parts, results[i].certificate)
	}
	return response, nil
}

// verifyCertificate checks everything but the age. A Deployment leaves that to its caller, whose genesis it does not know.
func (r *chainReader) verifyCertificate(message *bcrv1.Certificate, verdicts []certificate.Verdict) error {
	if r.required == nil {
		return nil
	}
	signed, err := certificate.FromProto(message)
	if err != nil {
		return err
	}
	required := r.connection.Genesis.BuildRequirements(r.resolved.Load().ToCertified())
	required.MaxAge = math.MaxInt64
	if err := signed.VerifyVerdicts(required, verdicts); err != nil {
		return fmt.Errorf("its certificate does not verify against its genesis, which a restore or a rotation of the signers replaces: %w", err)
	}
	return nil
}

// CombinedCertifier is a BookCertifier for all chains of a Combined.
type CombinedCertifier struct {
	combined *Combined
	parts    []*BookCertifier
	// failure is that of a part that some batch lacks.
	failure atomic.Pointer[error]
}

// NewBookCertifier returns the CombinedCertifier of a book of walletCount wallets.
func (c *Combined) NewBookCertifier(walletCount int) (*CombinedCertifier, error) {
	certifier := &CombinedCertifier{combined: c}
	for _, reader := range c.readers {
		if reader.connection == nil {
			return nil, fmt.Errorf("%w: the deployment lacks the chain %s", ErrPartUnavailable, reader.name)
		}
		part, err := reader.connection.client.NewBookCertifier(walletCount)
		if err != nil {
			return nil, err
		}
		part.VerifyBatch, certifier.parts = reader.verifyCertificate, append(certifier.parts, part)
	}
	return certifier, nil
}

// ListBatchSizes returns the number of wallets in each batch.
func (b *CombinedCertifier) ListBatchSizes() []int { return b.parts[0].ListBatchSizes() }

// CertifyBatch returns the verdicts on wallets, which are the batch at batchIndex.
func (b *CombinedCertifier) CertifyBatch(ctx context.Context, batchIndex int, wallets []string) ([]*bcrv1.CombinedVerdict, error) {
	results, err := b.combined.readParts(ctx, wallets, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		response, err := b.parts[chainIndex].CertifyBatch(ctx, batchIndex, &bcrv1.CertifyBookRequest{Wallets: wallets, Policy: lenderPolicy})
		return partResponse{commitIndex: response.GetCommitIndex(), verdicts: response.GetVerdicts()}, err
	}, 0)
	if err != nil {
		return nil, err
	}
	for i := range results {
		if results[i].failure != nil {
			b.failure.CompareAndSwap(nil, new(fmt.Errorf("%w: %s", ErrPartUnavailable, b.combined.readers[i].describeFailure(results[i].failure))))
		}
	}
	return b.combined.combineResults(wallets, results), nil
}

// MergeBatches returns the certificate of the whole book, and each part's verdicts in the order of the leaves. It fails with
// ErrPartUnavailable if a batch lacked a part.
func (b *CombinedCertifier) MergeBatches(ctx context.Context) (*bcrv1.CombinedCertificate, [][]certificate.Verdict, error) {
	if failure := b.failure.Load(); failure != nil {
		return nil, nil, *failure
	}
	merged, leaves := &bcrv1.CombinedCertificate{Parts: make([]*bcrv1.Certificate, len(b.parts))}, make([][]certificate.Verdict, len(b.parts))
	group, ctx := errgroup.WithContext(ctx)
	for i, part := range b.parts {
		group.Go(func() (err error) {
			if merged.Parts[i], leaves[i], err = part.MergeBatches(ctx); err == nil {
				err = part.VerifyBatch(merged.Parts[i], leaves[i])
			}
			if err != nil {
				return fmt.Errorf("chain %s: %w", b.combined.readers[i].name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return merged, leaves, nil
}

// BuildCertificateRequirements returns the default requirements for certificate.Combined.Verify, offline. A bare policy name
// means its newest version.
func BuildCertificateRequirements(chains []genesis.Chain, required *policy.Requirements) (requirements []certificate.Requirements, _ error) {
	selected, err := SelectRequiredChains(chains, required)
	if err != nil {
		return nil, err
	}
	for _, chain := range selected {
		resolved, err := required.Resolve(chain.Genesis.RegistryID, policy.Catalog{Chain: policy.Chain(chain.Genesis.Source.ChainID)})
		if err != nil {
			return nil, err
		}
		requirements = append(requirements, chain.Genesis.BuildRequirements(resolved.ToCertified()))
	}
	return requirements, nil
}
