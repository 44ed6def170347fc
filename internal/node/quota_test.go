package node_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestOverdraftsPastTheQuotaAreNotStoredAndDelayNoFundedRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var err error // Without failover, every request meets the same quota.
	cluster.client, err = client.New(client.Config{ReplicaURLs: cluster.ListClientURLs()[:1], RetryTimeout: waitTimeout})
	require.NoError(t, err)
	defer cluster.client.Close()
	replica, draft := cluster.GetReplica(1).Client, cluster.draftClaim(emptyHistory)
	draft.key = cluster.fundAccount(1)
	draft.Authorization = cluster.newAuthorization(draft.key)
	first := cluster.signTransfer(draft.key, 2)
	requireReason(t, apierror.InsufficientFunds, getError(cluster.client.SubmitTransfer(t.Context(), first)))
	for _, sendOverdraft := range []func() error{
		func() error { return getError(replica.SubmitTransfer(t.Context(), cluster.signTransfer(draft.key, 2))) },
		func() error {
			request, _ := draft.sign()
			return getError(replica.SubmitClaim(t.Context(), request))
		},
	} {
		var isExhausted atomic.Bool
		stop := repeatInBackground(t, 16, func(int) {
			if refusal := apierror.From(sendOverdraft()); strings.Contains(refusal.Message, "refusals a second") {
				assert.Equal(t, apierror.Overloaded, refusal.Reason)
				assert.Contains(t, refusal.Message, "has 1 available")
				assert.False(t, refusal.Stored)
				isExhausted.Store(true)
			}
		})
		cluster.waitUntil(isExhausted.Load)
		cluster.sealClaim(cluster.draftClaim(emptyHistory))
		cluster.fundAccount(1)
		requireReason(t, apierror.InsufficientFunds, getError(cluster.client.SubmitTransfer(t.Context(), first)))
		stop()
	}
}

// exhaustRefusalQuota keeps the replica's quota of refusals exhausted until the test ends.
func (c *testCluster) exhaustRefusalQuota(replica *devnet.Replica) {
	var isExhausted atomic.Bool
	key := c.fundAccount(1)
	repeatInBackground(c.t, 8, func(int) {
		_, err := replica.Client.SubmitTransfer(c.t.Context(), c.signTransfer(key, 2))
		if strings.Contains(fmt.Sprint(err), "refusals a second") {
			isExhausted.Store(true)
			time.Sleep(pollInterval)
		}
	})
	c.waitUntil(isExhausted.Load)
}

func TestRefusalQuotaIgnoresAnAccountThatWasFundedThroughAnotherReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	_, followers := cluster.splitRoles()
	follower := followers[len(followers)-1]
	cluster.exhaustRefusalQuota(follower)
	runConcurrently(32, func(int) {
		for range 16 {
			draft := cluster.draftClaim(emptyHistory)
			draft.key = cluster.fundAccount(testBond)
			draft.Authorization = cluster.newAuthorization(draft.key)
			request, _ := draft.sign()
			claimErr := getError(follower.Client.SubmitClaim(t.Context(), request))
			transferErr := getError(follower.Client.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.fundAccount(1), 1)))
			assert.NotContains(t, fmt.Sprint(claimErr, transferErr), "has 0 available")
		}
	})
}

// EXPIRED ends an unknown outcome, so another client's overdrafts must not withhold it.
func TestExpiredTransferIsReportedEvenIfItCannotBeStored(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	replica := cluster.GetReplica(1)
	cluster.waitForClock(2)
	cluster.exhaustRefusalQuota(replica)
	cluster.waitUntil(func() bool {
		transfer := claim.Transfer{Authorization: cluster.newAuthorization(cluster.key), Recipient: common.HexToAddress(testPayee), Amount: 1}
		transfer.ExpiryClockMs = 1
		signature, err := transfer.Sign(cluster.key)
		require.NoError(t, err)
		_, err = replica.Client.SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: signature.Hex()})
		require.Error(t, err)
		refusal := apierror.From(err)
		require.NotContains(t, refusal.Message, "refusals a second")
		return refusal.Reason == apierror.Expired && !refusal.Stored
	})
}

func TestTransfersPastTheHostQuotaAreRefusedAndMoveNoFunds(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	replica := cluster.GetReplica(1).Client
	var appliedCount atomic.Uint64
	runConcurrently(64, func(int) {
		for {
			request := cluster.signTransfer(cluster.key, 1)
			_, err := replica.SubmitTransfer(t.Context(), request)
			if apierror.ReasonOf(err) == apierror.Overloaded && strings.Contains(err.Error(), "quota") {
				return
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

func TestTransfersDoNotUseTheEvidenceQuotaOfTheirHost(t *testing.T) {
	t.Parallel()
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
	cluster.waitUntil(isExhausted.Load)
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
