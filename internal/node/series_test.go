package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var testSeries = claim.SeriesDefinition{Name: "test", Filter: testFilter, Bond: testBond, WindowMs: longWindowMs, FirstHeight: new(uint64)}

func (c *testCluster) draftSeriesClaim(fromHeight, throughHeight uint64) *claimDraft {
	draft := c.draftClaim(emptyHistory)
	draft.Subject, draft.FromHeight, draft.ThroughHeight = nil, fromHeight, throughHeight
	draft.proven = getChain().ProveMembers(&draft.Claim)
	return draft
}

func (c *testCluster) getLastSeries(request *bcrv1.ListSeriesRequest) *bcrv1.Series {
	listed, err := c.client.ListSeries(c.t.Context(), request)
	require.NoError(c.t, err)
	return listed.GetSeries()[len(listed.GetSeries())-1]
}

func TestSeriesLifecycle(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	_, err := cluster.admin.AddSeries(ctx, &bcrv1.AddSeriesRequest{})
	requireReason(t, apierror.InvalidScope, err)
	_, err = cluster.admin.AddSeries(ctx, &bcrv1.AddSeriesRequest{Definition: testSeries.ToProto()})
	require.NoError(t, err)

	t.Run("one of several concurrent claims wins a range", func(t *testing.T) {
		var winnerCount atomic.Int32
		draft := cluster.draftSeriesClaim(0, 3497)
		require.EqualValues(t, claim.MaxSeriesMatches, draft.MemberCount)
		runConcurrently(3, func(index int) {
			request, _ := draft.signRequest()
			// After a failover, the refusal does not resolve the earlier attempt: a refutation could reopen the range.
			sender := cluster.newClientFrom(index)
			_, err := sender.SubmitClaim(ctx, request)
			for resendCount := 0; resendCount < 3 && apierror.ReasonOf(err) == apierror.OutcomeUnknown; resendCount++ {
				_, err = sender.SubmitClaim(ctx, request)
			}
			if err == nil {
				winnerCount.Add(1)
			} else {
				assert.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err), err)
				assert.False(t, apierror.From(err).Stored)
			}
		})
		require.EqualValues(t, 1, winnerCount.Load())
	})
	t.Run("a poll without a new checkpoint returns the tip", func(t *testing.T) {
		cluster.sealClaim(cluster.draftSeriesClaim(3498, 7000))
		require.EqualValues(t, 7000, cluster.getLastSeries(&bcrv1.ListSeriesRequest{AfterCheckpointHeight: new(getChain().Head())}).GetTipHeight())
	})
	t.Run("designated accounts are replaced", func(t *testing.T) {
		accounts := &bcrv1.DesignatedAccounts{Keepers: []string{testPayee}}
		_, err := cluster.admin.SetDesignatedAccounts(ctx, &bcrv1.SetDesignatedAccountsRequest{Accounts: accounts})
		require.NoError(t, err)
		require.Equal(t, accounts.GetKeepers(), cluster.getRegistry().GetDesignatedAccounts().GetKeepers())
	})
	t.Run("a retired series refuses claims", func(t *testing.T) {
		_, err := cluster.admin.RetireSeries(ctx, &bcrv1.RetireSeriesRequest{Name: testSeries.Name})
		require.NoError(t, err)
		require.True(t, cluster.getLastSeries(&bcrv1.ListSeriesRequest{}).GetRetired())
		request, _ := cluster.draftSeriesClaim(7001, getChain().Head()).signRequest()
		_, err = cluster.client.SubmitClaim(ctx, request)
		require.ErrorContains(t, err, "no active series")
	})
}

// On injected time no attempt times out, so the first answer must be definite.
func TestLoserOfASeriesRangeIsRefusedAtItsFirstAttempt(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		require.NoError(t, getError(cluster.admin.AddSeries(t.Context(), &bcrv1.AddSeriesRequest{Definition: testSeries.ToProto()})))
		var winnerCount atomic.Int32
		draft := cluster.draftSeriesClaim(0, 3497)
		runConcurrently(3, func(index int) {
			request, _ := draft.signRequest()
			if _, err := cluster.newDirectClient(index).SubmitClaim(t.Context(), request); err == nil {
				winnerCount.Add(1)
			} else {
				assert.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err), err)
				assert.False(t, apierror.From(err).Stored)
			}
		})
		require.EqualValues(t, 1, winnerCount.Load())
	})
}
