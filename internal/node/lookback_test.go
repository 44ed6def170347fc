package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The wallet's only indexed event is revoked, and the last one that remains is only in an evicted pack.
func TestLookbackAfterAnUnfreezeMissesNoEventWhileTheArchiveIsDown(t *testing.T) {
	const lastGoodHeight = 300
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory, ctx := t.TempDir(), t.Context()
		draft := c.draftClaim(largestHistory)
		draft.WindowMs = minWindowMs
		c.sealClaim(draft)
		require.NoError(t, c.allowEviction(directory))
		time.Sleep(packVerificationTimeout)
		for index := range c.urls {
			c.replaceDisk(index)
		}
		c.dropEvictedPositions(0)
		mountDirectory := unmountDirectory(t, directory)
		freezeRegistry(t, c.testCluster)
		attestors := getChain().Attestors.ToProto()
		attestors.Epoch++
		require.NoError(t, getError(c.admin.Unfreeze(ctx, &bcrv1.UnfreezeRequest{LastGoodHeight: lastGoodHeight, Attestors: attestors})))
		checkpoint := ledger.SignedCheckpoint{Checkpoint: getChain().SignCheckpoint(lastGoodHeight).Checkpoint}
		checkpoint.AttestorEpoch = attestors.GetEpoch()
		for _, key := range getChain().Keys {
			checkpoint.Attestations = append(checkpoint.Attestations, checkpoint.Sign(key))
		}
		require.NoError(t, getError(c.client.SubmitCheckpoint(ctx, &bcrv1.SubmitCheckpointRequest{Checkpoint: checkpoint.ToProto()})))

		replica, wallets := c.newDirectClient(0), []string{largestHistory.wallet.Hex()}
		c.waitUntil(func() bool { // The header table learns of the unfreeze after the state.
			return getError(replica.GetSupply(ctx, &bcrv1.GetSupplyRequest{})) == nil &&
				getError(replica.GetBlockTimes(ctx, &bcrv1.GetBlockTimesRequest{Heights: []uint64{lastGoodHeight}})) == nil
		})
		policy := &bcrv1.Policy{Filter: testFilter.ToProto(), LookbackMs: 120_000, Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: lastGoodHeight}}
		verdictRequest, summaryRequest := &bcrv1.GetVerdictRequest{Wallet: wallets[0], Policy: policy}, &bcrv1.GetSummariesRequest{Wallets: wallets, Policy: policy}
		for _, err := range []error{
			getError(replica.GetVerdict(ctx, verdictRequest)), getError(replica.GetSummaries(ctx, summaryRequest)),
			getError(replica.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: wallets, Policy: policy, Outline: true})),
		} {
			requireReason(t, apierror.Unavailable, err)
			require.ErrorContains(t, err, "archive")
		}

		mountDirectory()
		verdict, err := replica.GetVerdict(ctx, verdictRequest)
		require.NoError(t, err)
		require.EqualValues(t, lastGoodHeight, verdict.GetVerdict().GetEvent().GetPosition().GetHeight())
		summaries, err := replica.GetSummaries(ctx, summaryRequest)
		require.NoError(t, err)
		require.EqualValues(t, 12, summaries.GetSummaries()[0].GetTallies()[0].GetCount(), "11 blocks span 120 s, and the start is one earlier")
	})
}
