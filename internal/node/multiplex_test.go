package node_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// callMultiplex returns the results in the order of requests, and the reason for which the stream failed, if any.
func (c *testCluster) callMultiplex(method string, requests ...[]byte) (results []*bcrv1.CallResult, reason apierror.Reason) {
	stream, err := c.client.Multiplex(c.t.Context(), &bcrv1.MultiplexRequest{Method: method, Requests: requests})
	require.NoError(c.t, err)
	defer stream.Close()
	for results = make([]*bcrv1.CallResult, len(requests)); stream.Receive(); {
		for _, result := range stream.Msg().GetResults() {
			results[result.GetRequestIndex()] = result
		}
	}
	if stream.Err() != nil {
		return nil, connecterror.Decode(stream.Err()).Reason
	}
	return results, 0
}

func TestInvalidMultiplexedCallFailsAlone(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	request, claimID := cluster.draftClaim(inlineHistory).signRequest()
	valid, err := proto.Marshal(request)
	require.NoError(t, err)

	results, reason := cluster.callMultiplex("SubmitClaim", []byte{0xff}, valid, make([]byte, multiplex.MaxCallBytes+1))
	require.Zero(t, reason)
	require.Equal(t, apierror.InvalidArgument, results[0].GetError().GetDetail().GetReason())
	require.Equal(t, apierror.LimitExceeded, results[2].GetError().GetDetail().GetReason())
	var seal bcrv1.SubmitClaimResponse
	require.NoError(t, proto.Unmarshal(results[1].GetResponse(), &seal))
	require.Equal(t, claimID, seal.GetClaimId())

	_, reason = cluster.callMultiplex("SubmitTransfer", valid)
	require.Equal(t, apierror.InvalidArgument, reason)
	_, reason = cluster.callMultiplex("GetRegistry", make([][]byte, multiplex.MaxCallCount+1)...)
	require.Equal(t, apierror.LimitExceeded, reason)
	_, reason = cluster.callMultiplex("GetRegistry", slices.Repeat([][]byte{make([]byte, multiplex.MaxCallBytes)}, 4)...)
	require.Equal(t, apierror.LimitExceeded, reason)
}

func TestMultiplexedVerdictsKeepTheirOwnWalletPolicyAndConsistency(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	cleanWallet, otherWallet := emptyHistory.wallet.Hex(), inlineHistory.wallet.Hex()
	unreachable := &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: 1 << 40}}
	requests := []*bcrv1.GetVerdictRequest{
		{Wallet: cleanWallet, Policy: pastPolicy},
		{Wallet: "malformed", Policy: pastPolicy},
		{Wallet: cleanWallet, Policy: &bcrv1.Policy{Builtin: "missing"}},
		{Wallet: cleanWallet, Policy: pastPolicy, Consistency: unreachable},
		{Wallet: otherWallet, Policy: pastPolicy},
	}
	encoded := make([][]byte, len(requests))
	for i, request := range requests {
		var err error
		encoded[i], err = proto.Marshal(request)
		require.NoError(t, err)
	}
	results, reason := cluster.callMultiplex("GetVerdict", encoded...)
	require.Zero(t, reason)
	for index, expected := range map[int]bcrv1.VerdictKind{0: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, 4: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN} {
		var response bcrv1.GetVerdictResponse
		require.NoError(t, proto.Unmarshal(results[index].GetResponse(), &response))
		require.Equal(t, expected, response.GetVerdict().GetKind())
		require.Equal(t, strings.ToLower(requests[index].GetWallet()), response.GetVerdict().GetWallet())
	}
	require.Equal(t, apierror.InvalidArgument, results[1].GetError().GetDetail().GetReason())
	require.Contains(t, results[2].GetError().GetError(), "missing")
	require.True(t, results[3].GetError().GetDetail().GetRetryable())
}

func TestConcurrentClaimsOfOneClientGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	draft := cluster.draftClaim(inlineHistory)
	const claimCount = 300
	runConcurrently(claimCount, func(index int) {
		request, claimID := draft.signRequest()
		if index%3 == 0 {
			request.Claim.Bond++
			assert.Equal(t, apierror.InvalidSignature, apierror.ReasonOf(getError(cluster.client.SubmitClaim(t.Context(), request))))
			return
		}
		seal, err := cluster.client.SubmitClaim(t.Context(), request)
		assert.NoError(t, err)
		assert.Equal(t, claimID, seal.GetClaimId())
	})
	require.EqualValues(t, claimCount/3*2*testBond, cluster.getSupply().GetEscrowed())
}

func TestRefutationsOfAGroupGetTheirOwnResults(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	const claimCount = 8
	var refutations [claimCount]*bcrv1.RefuteRequest
	for i := range refutations {
		refutations[i] = cluster.sealFalseClaim(longWindowMs)
	}
	refutations[0].Proof.EventCount++
	var group client.RefutationGroup
	group.SetSize(claimCount)
	ctx, refuter := group.BindContext(t.Context()), cluster.newClientFrom(0)
	runConcurrently(claimCount, func(i int) {
		expectedStatus := bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
		if _, err := refuter.Refute(ctx, refutations[i]); i == 0 {
			expectedStatus = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
			assert.Equal(t, apierror.InvalidProof, apierror.ReasonOf(err), err)
		} else {
			assert.NoError(t, err)
		}
		response, err := refuter.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: refutations[i].GetClaimId(), OutlineOnly: true})
		assert.NoError(t, err)
		assert.Equal(t, refutations[i].GetClaimId(), response.GetClaim().GetClaimId())
		assert.Equal(t, expectedStatus, response.GetClaim().GetStatus())
		assert.NotNil(t, response.GetClaim().GetCheckpoint())
		assert.Nil(t, response.GetClaim().GetClaim())
	})
}
