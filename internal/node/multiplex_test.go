package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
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

	_, reason = cluster.callMultiplex("Refute", valid)
	require.Equal(t, apierror.InvalidArgument, reason)
	_, reason = cluster.callMultiplex("GetRegistry", make([][]byte, multiplex.MaxCallCount+1)...)
	require.Equal(t, apierror.LimitExceeded, reason)
	_, reason = cluster.callMultiplex("GetRegistry", slices.Repeat([][]byte{make([]byte, multiplex.MaxCallBytes)}, 4)...)
	require.Equal(t, apierror.LimitExceeded, reason)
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
