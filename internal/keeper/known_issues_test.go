package keeper_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/keeper"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Expected to fail: the operator can end the repairs of a retired series whose bond no keeper can pay, by covering its heights
// with another series.
func TestKnownIssueUnfundedRepairOfRetiredSeriesFailsKeepersLink(t *testing.T) {
	cluster := startCluster(t, staticInterval, newEvents(10, 1)...)
	funded := client.NewAccount(cluster.registry, devnettest.LoadFundedKey(t, cluster.Cluster))
	filter, err := claim.NewFilter([]claim.Term{firstTerm})
	require.NoError(t, err)
	retired := claim.SeriesDefinition{Name: "retired", Filter: filter, Bond: 1000 * bond, WindowMs: 3_600_000, FirstHeight: new(uint64)}
	_, err = cluster.admin.AddSeries(t.Context(), &bcrv1.AddSeriesRequest{Definition: retired.ToProto()})
	require.NoError(t, err)
	require.NoError(t, cluster.Watchers[0].Pause())
	scope := claim.Scope{SourceID: cluster.Genesis.Source.ID, ThroughHeight: cluster.getRegistry().GetCheckpoint().GetHeight(), Filter: filter}
	_, err = funded.SubmitClaim(t.Context(), claim.Claim{Scope: scope, Bond: retired.Bond, WindowMs: retired.WindowMs, MembersRoot: claim.EmptyMembersRoot}, nil)
	require.NoError(t, err)
	_, err = cluster.admin.RetireSeries(t.Context(), &bcrv1.RetireSeriesRequest{Name: retired.Name})
	require.NoError(t, err)
	cluster.addSeries("successor", new(uint64), firstTerm)
	key, err := crypto.GenerateKey()
	require.NoError(t, err)
	_, err = funded.Transfer(t.Context(), crypto.PubkeyToAddress(key.PublicKey), retired.Bond-1)
	require.NoError(t, err)
	running := cluster.startKeeper(func(config *keeper.Config) { config.Key = key })

	require.NoError(t, cluster.Watchers[0].Resume()) // It refutes the claim of the retired series.
	cluster.waitUntilSwept(lastHeight)
	running.waitForReadiness(http.StatusServiceUnavailable, "(retired): the bond of 1000000 exceeds")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := cluster.registry.GetHealth(t.Context(), &bcrv1.GetHealthRequest{})
		require.NoError(collect, err)
		require.True(collect, slices.ContainsFunc(response.GetHealth().GetLinks(), func(link *bcrv1.Link) bool {
			return link.GetState() == bcrv1.LinkState_LINK_STATE_FAILED && link.GetDetail() == "New blocks are not covered, because series retired has a gap at height 0."
		}), response.GetHealth())
	}, waitTimeout, pollInterval)
}
