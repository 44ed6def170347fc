package client_test

import (
	"crypto/rand"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// BenchmarkCertifyVerdict times CLEAN certificates for random wallets from the running cluster of BCR_GENESIS.
func BenchmarkCertifyVerdict(b *testing.B) {
	initial, err := genesis.Load(os.Getenv("BCR_GENESIS"))
	if err != nil {
		b.Skipf("BCR_GENESIS must name a running cluster: %v", err)
	}
	registry, err := client.New(client.Config{ReplicaURLs: initial.ListClientURLs(), CACertificate: initial.CACertificate})
	require.NoError(b, err)
	defer registry.Close()
	lenderPolicy, err := policy.Chain(initial.Source.ChainID).GetBuiltin(policy.NeverLiquidated)
	require.NoError(b, err)
	service, requested := registry.NewCertificateService(), lenderPolicy.ToProtoAtTime(time.Now())
	certified, err := policy.ResolveCertified(requested, lenderPolicy.Filter)
	require.NoError(b, err)
	var latenciesMs []float64
	for b.Loop() {
		wallet, start := common.BytesToAddress([]byte(rand.Text())), time.Now()
		response, err := service.CertifyVerdict(b.Context(), &bcrv1.CertifyVerdictRequest{Wallet: wallet.Hex(), Policy: requested})
		latenciesMs = append(latenciesMs, time.Since(start).Seconds()*1000)
		require.NoError(b, err)
		signed, err := certificate.FromProto(response.GetCertificate())
		require.NoError(b, err)
		require.NoError(b, signed.Verify(initial.BuildRequirements(certified), wallet))
	}
	slices.Sort(latenciesMs)
	b.ReportMetric(latenciesMs[len(latenciesMs)/2], "p50-ms")
	b.ReportMetric(latenciesMs[len(latenciesMs)*99/100], "p99-ms")
	b.ReportMetric(slices.Max(latenciesMs), "max-ms")
}
