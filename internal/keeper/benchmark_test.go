package keeper_test

import (
	"context"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var sourceDirectory = flag.String("source-dir", "", "a built source `directory` for the benchmark (default: the small chain)")

// BenchmarkSeriesFromHeightZero times a never-liquidated series from its registration until it is swept through the
// head, with 5 replicas, 300 watchers and 2 keepers.
func BenchmarkSeriesFromHeightZero(b *testing.B) {
	config := devnet.Config{
		SourceDirectory: *sourceDirectory, WatcherCount: 3, DesignatedCount: 3, SweepThreshold: 2, KeeperCount: 2, Series: []claim.SeriesDefinition{},
	}
	for i := range 99 {
		config.WatcherArgs = append(config.WatcherArgs, "--payee", registrytest.DeriveWallet(i).Hex())
	}
	cluster := devnettest.Start(b, config)
	token, err := provision.ReadOperatorToken(cluster.Layout.OperatorTokenPath())
	require.NoError(b, err)
	registry := devnettest.NewClient(b, cluster)
	definition := provision.ListDefaultSeries(cluster.Genesis.Source, cluster.Genesis.Limits)[0]
	definition.FirstHeight, definition.WindowMs = new(uint64), claim.DefaultLimits().MinWindowMs
	for b.Loop() {
		definition.Bond++
		definition.Name = fmt.Sprint("book-", definition.Bond)
		ctx, cancel := context.WithTimeout(b.Context(), waitTimeout)
		_, err := registry.NewAdmin(token).AddSeries(ctx, &bcrv1.AddSeriesRequest{Definition: definition.ToProto()})
		require.NoError(b, err)
		require.NoError(b, cluster.WaitForSeries(ctx))
		cancel()
	}
	listed, err := registry.ListClaims(b.Context(), &bcrv1.ListClaimsRequest{SeriesId: 1, PageSize: 1000})
	require.NoError(b, err)
	var memberCount uint32
	for _, sealed := range listed.GetClaims() {
		memberCount += sealed.GetClaim().GetMemberCount()
	}
	b.ReportMetric(float64(len(listed.GetClaims())), "claims")
	b.ReportMetric(float64(memberCount), "members")
}
