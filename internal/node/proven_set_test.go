package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestEveryReplicaListsTheMembersAndOmissionsOfOverlappingClaims(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		draft := c.draftClaim(history{externalHistory.wallet, 400}, ledger.Position{Height: 300}, ledger.Position{Height: 350})
		seal := c.sealClaim(draft)
		c.sealClaim(c.draftClaim(history{externalHistory.wallet, 200}))
		c.requireRefuted(&bcrv1.RefuteRequest{ClaimId: seal.GetClaimId(), Payee: common.Address{1}.Hex(), Proof: proveEvent(ledger.Position{Height: 300})})
		draft.FromHeight, draft.ThroughHeight = 2, externalHistory.eventCount
		for range 2 { // The proven sets lag only in the first round.
			for index := range c.urls {
				response, err := c.newDirectClient(index).ListRequiredMembers(t.Context(), &bcrv1.ListRequiredMembersRequest{Scope: draft.Scope.ToProto()})
				require.NoError(t, err)
				require.Len(t, response.GetHeights(), 398)
				require.NotContains(t, response.GetHeights(), uint64(350))
				require.Equal(t, []uint32{1, 1, 0}, response.GetLogIndexes()[:3])
			}
			time.Sleep(time.Second)
		}
	})
}

func TestRequiredMembersNeedAValidScopeWithASubject(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		for _, test := range []struct {
			edit     func(*bcrv1.Scope)
			expected apierror.Reason
		}{
			{func(scope *bcrv1.Scope) { scope.Subject = "" }, apierror.InvalidArgument},
			{func(scope *bcrv1.Scope) { scope.FromHeight = scope.GetThroughHeight() + 1 }, apierror.InvalidScope},
			{func(scope *bcrv1.Scope) { scope.SourceId = common.Hash{1}.Hex() }, apierror.WrongSource},
		} {
			scope := c.draftClaim(inlineHistory).Scope.ToProto()
			test.edit(scope)
			_, err := c.client.ListRequiredMembers(t.Context(), &bcrv1.ListRequiredMembersRequest{Scope: scope})
			requireReason(t, test.expected, err)
		}
	})
}

// BenchmarkOverlappingClaims reads a wallet of 9,662 events, each of whose claims begins at height 0 and ends after the previous one.
func BenchmarkOverlappingClaims(b *testing.B) {
	const eventCount = 9662
	for _, claimCount := range []uint64{1, 365, 1500} {
		b.Run(fmt.Sprint("claims=", claimCount), func(b *testing.B) {
			cluster := startCluster(b)
			var draft *claimDraft
			for index := range claimCount {
				draft = cluster.draftClaim(history{largestHistory.wallet, eventCount * (index + 1) / claimCount})
				cluster.sealClaim(draft)
			}
			replica := cluster.newClient(client.Config{ReplicaURLs: []string{cluster.GetReplica(1).ClientURL}})
			measure := func(name string, countEvents func() (int, error)) {
				b.Run(name, func(b *testing.B) {
					startSeconds := cluster.getMetric("process_cpu_seconds_total")
					for b.Loop() {
						count, err := countEvents()
						require.NoError(b, err)
						require.Equal(b, eventCount, count)
					}
					b.ReportMetric(1000*(cluster.getMetric("process_cpu_seconds_total")-startSeconds)/float64(b.N), "replica-cpu-ms/op")
				})
			}
			measure("history", func() (int, error) {
				response, err := replica.GetFullHistory(b.Context(), &bcrv1.GetHistoryRequest{Wallet: draft.Subject.Hex(), Policy: &bcrv1.Policy{Filter: testFilter.ToProto()}})
				return len(response.GetEvents()), err
			})
			measure("check", func() (int, error) {
				response, err := replica.ListRequiredMembers(b.Context(), &bcrv1.ListRequiredMembersRequest{Scope: draft.Scope.ToEncodedProto()})
				return len(response.GetHeights()), err
			})
		})
	}
}
