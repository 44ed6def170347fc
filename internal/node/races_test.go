package node_test

import (
	"crypto/ecdsa"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestOneOf300RefutersIsPaid(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refutation := cluster.sealFalseClaim(longWindowMs)
	paid, burned := claim.SplitBond(testBond)
	var winnerCount atomic.Int64
	runConcurrently(300, func(i int) {
		refuter, payee := cluster.newClientFrom(i), common.Address{1, byte(i >> 8), byte(i)}.Hex()
		expectedBalance := uint64(0)
		_, err := refuter.Refute(t.Context(), &bcrv1.RefuteRequest{ClaimId: refutation.GetClaimId(), Payee: payee, Proof: refutation.GetProof()})
		if err == nil {
			winnerCount.Add(1)
			expectedBalance = paid
		} else {
			assert.Equal(t, apierror.ClaimSettled, apierror.ReasonOf(err), err)
		}
		balance, err := refuter.GetBalance(t.Context(), &bcrv1.GetBalanceRequest{Account: payee})
		assert.NoError(t, err)
		assert.Equal(t, expectedBalance, balance.GetAvailable())
	})
	require.EqualValues(t, 1, winnerCount.Load())
	require.Equal(t, burned, cluster.getSupply().GetBurned())
}

// One replica gets the connections that the harness's refuters have to three, as if they had failed over without a limit.
func TestOneReplicaDecidesTheRefutationsOfThree(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		const claimCount, refuterCount = 21, 300
		var refutations [claimCount]*bcrv1.RefuteRequest
		for i := range refutations {
			refutations[i] = cluster.sealFalseClaim(longWindowMs)
		}
		leader := cluster.stopFollowers(2)
		var winnerCounts [claimCount]atomic.Int32
		startTime := time.Now()
		runConcurrently(claimCount*refuterCount, func(i int) {
			refutation, payee := refutations[i%claimCount], common.Address{1, byte(i >> 8), byte(i)}.Hex()
			_, err := leader.Refute(t.Context(), &bcrv1.RefuteRequest{ClaimId: refutation.GetClaimId(), Payee: payee, Proof: refutation.GetProof()})
			if err == nil {
				winnerCounts[i%claimCount].Add(1)
			} else {
				assert.Equal(t, apierror.ClaimSettled, apierror.ReasonOf(err), err)
			}
		})
		require.Less(t, time.Since(startTime), 2*time.Second)
		for i := range winnerCounts {
			require.EqualValues(t, 1, winnerCounts[i].Load())
		}
	})
}

// The refutations are sent 1 ms apart, from 150 ms before the claims' windows close. On injected time, no load on the
// machine can make one late.
func TestRefutationsAroundTheClosingTickSettleOnce(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, raceRefutationsWithTheClosingTick)
}

func raceRefutationsWithTheClosingTick(t *testing.T, cluster *memoryCluster) {
	const maxTickErrorMs = 60
	draft := cluster.draftClaim(inlineHistory, omittedPosition)
	draft.WindowMs = 400
	var refutedCount atomic.Uint64
	runConcurrently(250, func(i int) {
		refuter := cluster.newClient(client.Config{ReplicaURLs: cluster.urls[i%len(cluster.urls):][:1], DialContext: cluster.network.DialContext})
		request, claimID := draft.signRequest()
		_, err := refuter.SubmitClaim(t.Context(), request)
		assert.NoError(t, err)
		remainingMs := draft.WindowMs
		previousReadTime, readTime := time.Now(), time.Now()
		for remainingMs == draft.WindowMs {
			time.Sleep(2 * pollInterval)
			previousReadTime, readTime = readTime, time.Now()
			open, err := refuter.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: claimID})
			assert.NoError(t, err)
			remainingMs = open.GetClaim().GetRemainingWindowMs()
		}
		readDelayMs := int(min(time.Since(previousReadTime)-2*pollInterval, pollInterval).Milliseconds())
		time.Sleep(time.Duration(int(remainingMs)+i-150) * time.Millisecond)
		_, refuteErr := refuter.Refute(t.Context(), &bcrv1.RefuteRequest{ClaimId: claimID, Payee: testPayee, Proof: proveEvent(omittedPosition)})

		response, err := cluster.client.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: claimID})
		assert.NoError(t, err)
		// remainingMs can be as old as the previous read, and a claim settles at the first tick after its deadline.
		if lateMs := i - 150; lateMs+readDelayMs < -maxTickErrorMs || lateMs > maxTickErrorMs {
			assert.Equal(t, lateMs < 0, refuteErr == nil, "the refutation was %d ms late: %v", lateMs, refuteErr)
		}
		if sealed := response.GetClaim(); refuteErr == nil {
			refutedCount.Add(1)
			assert.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED, sealed.GetStatus())
		} else {
			assert.Equal(t, apierror.ClaimSettled, apierror.ReasonOf(refuteErr), refuteErr)
			assert.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, sealed.GetStatus())
			assert.GreaterOrEqual(t, sealed.GetSettlement().GetClockMs(), sealed.GetDeadlineClockMs())
		}
	})
	t.Logf("%d of 250 refutations were in time", refutedCount.Load())
	_, burned := claim.SplitBond(testBond)
	require.Equal(t, refutedCount.Load()*burned, cluster.getSupply().GetBurned())
	require.Zero(t, cluster.getSupply().GetEscrowed())
}

func TestOneRequestSentToEveryReplicaTakesEffectOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	request, _ := cluster.draftClaim(externalHistory).signRequest()
	transfer := cluster.signTransfer(cluster.key, 7)
	var commitIndexes [10][2]uint64
	runConcurrently(len(commitIndexes), func(i int) {
		sender := cluster.newClientFrom(i)
		sealed, err := sender.SubmitClaim(t.Context(), request)
		assert.NoError(t, err)
		moved, err := sender.SubmitTransfer(t.Context(), transfer)
		assert.NoError(t, err)
		commitIndexes[i] = [2]uint64{sealed.GetCommitIndex(), moved.GetCommitIndex()}
	})
	for _, indexes := range commitIndexes {
		require.Equal(t, commitIndexes[0], indexes)
	}
	require.EqualValues(t, testBond, cluster.getSupply().GetEscrowed())
	balance, err := cluster.client.GetBalance(t.Context(), &bcrv1.GetBalanceRequest{Account: testPayee})
	require.NoError(t, err)
	require.Equal(t, transfer.GetTransfer().GetAmount(), balance.GetAvailable())
}

func TestTwoClaimsOnFundsForOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for range 10 {
		draft := cluster.draftClaim(emptyHistory)
		draft.key = cluster.fundAccount(testBond)
		draft.Authorization = cluster.newAuthorization(draft.key)
		var reasons [2]apierror.Reason
		runConcurrently(len(reasons), func(i int) {
			request, _ := draft.signRequest()
			_, err := cluster.newClientFrom(i).SubmitClaim(t.Context(), request)
			reasons[i] = apierror.ReasonOf(err)
		})
		require.ElementsMatch(t, []apierror.Reason{0, apierror.InsufficientFunds}, reasons)
	}
	require.EqualValues(t, 10*testBond, cluster.getSupply().GetEscrowed())
}

func (c *testCluster) signTransfer(key *ecdsa.PrivateKey, amount uint64) *bcrv1.SubmitTransferRequest {
	transfer := claim.Transfer{Authorization: c.newAuthorization(key), Recipient: common.HexToAddress(testPayee), Amount: amount}
	signature, err := transfer.Sign(key)
	require.NoError(c.t, err)
	return &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: signature.Hex()}
}

func TestRetriesAcrossLeaderChangesSealOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	for range 2 {
		load.waitForProgress()
		leader, _ := cluster.splitRoles()
		leader.Kill()
		load.waitForProgress()
		require.NoError(t, leader.Start())
		cluster.waitUntilReady()
	}
	load.stopAndVerify()
}
