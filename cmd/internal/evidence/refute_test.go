package evidence_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/evidence"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// bundleRegistry holds the claim of bundle, and accepts any refutation.
type bundleRegistry struct {
	bcrv1connect.RegistryServiceClient
	chain  *ledgertest.Chain
	bundle *cliv1.EvidenceBundle
}

func (r bundleRegistry) GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error) {
	return &bcrv1.GetRegistryResponse{Source: r.chain.Source.ToProto(r.chain.Attestors)}, nil
}

func (r bundleRegistry) GetClaim(context.Context, *bcrv1.GetClaimRequest) (*bcrv1.GetClaimResponse, error) {
	return &bcrv1.GetClaimResponse{Claim: &bcrv1.SealedClaim{Claim: r.bundle.GetClaim(), Checkpoint: r.bundle.GetCheckpoint().GetCheckpoint()}}, nil
}

func (bundleRegistry) Refute(context.Context, *bcrv1.RefuteRequest) (*bcrv1.RefuteResponse, error) {
	return &bcrv1.RefuteResponse{}, nil
}

// delayedSource answers with proofs or err after delay.
type delayedSource struct {
	bcrv1connect.SourceServiceClient
	delay  time.Duration
	proofs []*bcrv1.EventProof
	err    error
}

func (s delayedSource) FindOmissions(ctx context.Context, _ *bcrv1.FindOmissionsRequest) (*bcrv1.FindOmissionsResponse, error) {
	if err := wait.Sleep(ctx, s.delay); err != nil {
		return nil, err
	}
	return &bcrv1.FindOmissionsResponse{Proofs: s.proofs}, s.err
}

var errOtherShard = apierror.New(apierror.FailedPrecondition, "the scope belongs to another shard")

func TestDenialOfOneSourceDoesNotEndTheSearchOfAnother(t *testing.T) {
	chain, bundle := newBundle(t)
	proofs := []*bcrv1.EventProof{bundle.GetOmission()}
	for name, test := range map[string]struct {
		second        delayedSource
		expectedCount int
		expectsError  bool
	}{
		"slow proof":  {delayedSource{delay: 20 * time.Second, proofs: proofs}, 1, false},
		"slow denial": {delayedSource{delay: 20 * time.Second}, 0, false},
		"unreachable": {delayedSource{err: apierror.New(apierror.Unavailable, "connection refused")}, 0, true},
		"dropped":     {delayedSource{delay: time.Second, err: io.ErrUnexpectedEOF}, 0, true},
		"behind":      {delayedSource{err: apierror.New(apierror.RangeNotCovered, "past the head")}, 0, true},
		"other shard": {delayedSource{err: errOtherShard}, 0, false},
		"timeout":     {delayedSource{delay: time.Hour, proofs: proofs}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sources := client.NewSourceSet(delayedSource{}, test.second)
				report, err := evidence.Refute(t.Context(), bundleRegistry{chain: chain, bundle: bundle}, sources, bundle.GetClaimId(), common.Address{1})
				require.Equal(t, test.expectsError, err != nil, err)
				require.Len(t, report.GetOmittedEvents(), test.expectedCount)
			})
		})
	}
}

func TestSourcesOfOtherShardsDenyNoOmission(t *testing.T) {
	chain, bundle := newBundle(t)
	sources := client.NewSourceSet(delayedSource{err: errOtherShard}, delayedSource{err: errOtherShard})
	_, err := evidence.Refute(t.Context(), bundleRegistry{chain: chain, bundle: bundle}, sources, bundle.GetClaimId(), common.Address{1})
	require.ErrorIs(t, err, errOtherShard)
}
