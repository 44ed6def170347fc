package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestFollowerSeesFundsThatArrivedThroughAnotherReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	_, followers := cluster.splitRoles()
	follower := followers[len(followers)-1]
	runConcurrently(32, func(int) {
		for range 16 {
			draft := cluster.draftClaim(emptyHistory)
			draft.key = cluster.fundAccount(testBond)
			draft.Authorization = cluster.newAuthorization(draft.key)
			request, _ := draft.signRequest()
			claimErr := getError(follower.Client.SubmitClaim(t.Context(), request))
			transferErr := getError(follower.Client.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.fundAccount(1), 1)))
			assert.NotContains(t, fmt.Sprint(claimErr, transferErr), "has 0 available")
		}
	})
}

func TestTransfersPastTheHostQuotaAreRefusedAndMoveNoFunds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	replica := cluster.GetReplica(1).Client
	var appliedCount, refusedCount atomic.Uint64
	runConcurrently(64, func(int) {
		for refusedCount.Load() < 64 { // The senders stop together, because the last one alone can be slower than the quota.
			request := cluster.signTransfer(cluster.key, 1)
			_, err := replica.SubmitTransfer(t.Context(), request)
			if apierror.ReasonOf(err) == apierror.Overloaded && strings.Contains(err.Error(), "quota") {
				refusedCount.Add(1)
				continue
			}
			if err != nil && !assert.NoError(t, getError(cluster.client.SubmitTransfer(t.Context(), request))) {
				return
			}
			if !assert.Less(t, appliedCount.Add(1), uint64(50_000)) {
				return
			}
		}
	})
	balance, err := cluster.client.GetBalance(t.Context(), &bcrv1.GetBalanceRequest{Account: testPayee})
	require.NoError(t, err)
	require.Equal(t, appliedCount.Load(), balance.GetAvailable())
	require.GreaterOrEqual(t, balance.GetAvailable(), uint64(9000))
	cluster.requireRefuted(cluster.sealFalseClaim(longWindowMs))
}

// This test is not parallel, because its transfers must outpace the quota.
func TestTransfersDoNotUseTheEvidenceQuotaOfTheirHost(t *testing.T) {
	cluster := startCluster(t)
	replica := cluster.GetReplica(1).Client
	var omissions []*bcrv1.RefuteRequest
	for range 10 {
		omissions = append(omissions, cluster.sealFalseClaim(minWindowMs))
	}
	var isExhausted atomic.Bool
	repeatInBackground(t, 64, func(int) {
		if strings.Contains(fmt.Sprint(getError(replica.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.key, 1)))), "quota") {
			isExhausted.Store(true)
		}
	})
	require.Eventually(t, isExhausted.Load, 5*time.Minute, 10*time.Millisecond)
	for _, omission := range omissions {
		require.NoError(t, getError(cluster.client.WaitForSettlement(t.Context(), omission.GetClaimId())))
		_, err := replica.SubmitEvidence(t.Context(), &bcrv1.SubmitEvidenceRequest{ClaimId: omission.GetClaimId(), Proof: omission.GetProof()})
		require.NotContains(t, fmt.Sprint(err), "quota")
	}
}

func TestNearlyFullDisksRefuseTransfersButAcceptEvidence(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	omission, applied := cluster.sealFalseClaim(minWindowMs), cluster.signTransfer(cluster.key, 1)
	require.NoError(t, getError(cluster.client.SubmitTransfer(t.Context(), applied)))
	require.NoError(t, getError(cluster.client.WaitForSettlement(t.Context(), omission.GetClaimId())))
	cluster.setDiskCondition(nearlyFullMarker)
	for _, replica := range cluster.ListReplicas() {
		cluster.waitUntil(func() bool {
			_, err := replica.Client.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.key, 1))
			return apierror.ReasonOf(err) == apierror.StorageFailure
		})
	}
	require.NoError(t, getError(cluster.client.SubmitTransfer(t.Context(), applied)))
	evidence := &bcrv1.SubmitEvidenceRequest{ClaimId: omission.GetClaimId(), Proof: omission.GetProof()}
	require.NoError(t, getError(cluster.client.SubmitEvidence(t.Context(), evidence)))
}
