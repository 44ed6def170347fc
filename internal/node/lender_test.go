package node_test

import (
	"context"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestLastPageOfAHistoryHasTheTotals(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, heights := range [][2]uint64{{0, 1500}, {1000, 2200}, {3001, 3100}} {
		draft := cluster.draftClaim(history{largestHistory.wallet, heights[1]})
		draft.FromHeight, draft.WindowMs = heights[0], minWindowMs
		draft.proven = getChain().ProveMembers(&draft.Claim)
		cluster.sealClaim(draft)
	}
	cluster.waitUntil(func() bool { return cluster.getRegistry().GetOpenClaimCount() == 0 })
	request := &bcrv1.GetHistoryRequest{Wallet: largestHistory.wallet.Hex(), Policy: &bcrv1.Policy{Filter: testFilter.ToProto()}}
	actual, err := cluster.client.GetFullHistory(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, actual.GetEvents(), 2300)
	totals := []uint64{actual.GetEventCount(), actual.GetFirstTimestamp(), actual.GetLastTimestamp()}
	for _, heights := range actual.GetCompleteRanges() {
		totals = append(totals, heights.GetFromHeight(), heights.GetThroughHeight())
	}
	require.Equal(t, []uint64{2300, getChain().Header(1).Timestamp, getChain().Header(3100).Timestamp, 0, 2200, 3001, 3100}, totals)

	request.PageToken = []byte("not the token of a page")
	_, err = cluster.client.GetHistory(t.Context(), request)
	requireReason(t, apierror.InvalidArgument, err)
	request.PageToken = make([]byte, 38) // A token without a version begins with a zero byte.
	_, err = cluster.client.GetHistory(t.Context(), request)
	require.ErrorContains(t, err, "read the history from its first page")
	request.PageToken, request.PageSize = nil, 2001
	_, err = cluster.client.GetHistory(t.Context(), request)
	requireReason(t, apierror.LimitExceeded, err)
}

func TestTrueClaimsOfAThirdPartyWorsenNeitherVerdictNorHistory(t *testing.T) {
	t.Parallel()
	const partialCount, oneHeightCount, throughHeight, workerCount = 3500, 1024, 3000, 64
	cluster, terms := startCluster(t), []claim.Term{testTerm}
	for i := range byte(99) {
		terms = append(terms, claim.Term{Contract: common.Address{0xc1, i}, Topic0: testTerm.Topic0, Slot: claim.Topic1})
	}
	newFilter := func(selected ...claim.Term) *claim.Filter {
		filter, err := claim.NewFilter(slices.Clone(selected))
		assert.NoError(t, err)
		return filter
	}
	sealClaim := func(filter *claim.Filter, fromHeight, throughHeight uint64) {
		draft := cluster.draftClaim(inlineHistory)
		draft.Filter, draft.FromHeight, draft.ThroughHeight, draft.WindowMs = filter, fromHeight, throughHeight, minWindowMs
		draft.proven = getChain().ProveMembers(&draft.Claim)
		request, _ := draft.signRequest()
		_, err := cluster.client.SubmitClaim(t.Context(), request)
		assert.NoError(t, err)
	}
	runConcurrently(workerCount, func(worker int) {
		for i := worker; i < partialCount; i += workerCount {
			sealClaim(newFilter(terms[1+i%99]), 0, throughHeight/2)
		}
		for i := uint64(worker); i < oneHeightCount; i += workerCount {
			sealClaim(newFilter(terms[:50]...), 2*i, 2*i)
		}
	})
	sealClaim(newFilter(terms[:50]...), 0, throughHeight)
	sealClaim(newFilter(terms[50:]...), 0, throughHeight)
	cluster.waitUntil(func() bool { return cluster.getRegistry().GetOpenClaimCount() == 0 })

	required := &bcrv1.Policy{Filter: newFilter(terms...).ToProto(), Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: throughHeight}}
	actual, err := cluster.client.GetFullHistory(t.Context(), &bcrv1.GetHistoryRequest{Wallet: inlineHistory.wallet.Hex(), Policy: required})
	require.NoError(t, err)
	require.Len(t, actual.GetEvents(), int(inlineHistory.eventCount))
	require.True(t, actual.GetComplete())
	required.FirstHeight = inlineHistory.eventCount + 1
	response, err := cluster.client.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: inlineHistory.wallet.Hex(), Policy: required})
	require.NoError(t, err)
	require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_CLEAN, response.GetVerdict().GetKind())
}

func TestVerdictStreamsOfOneHostLeaveCapacityForAnother(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test needs a second loopback address")
	}
	const maxStreamCount = 768
	cluster := startCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := &bcrv1.StreamVerdictsRequest{
		Wallets: []string{testPayee}, Policy: &bcrv1.Policy{Filter: testFilter.ToProto(), Description: strings.Repeat("a", 1_000_000)},
	}
	openStream := func(host *client.Client) error {
		stream, err := host.StreamVerdicts(ctx, request)
		if err == nil && !stream.Receive() {
			err = stream.Err()
		}
		return err
	}
	var err error
	for otherClient, count := cluster.newClientFrom(0), 0; err == nil; count++ {
		require.Less(t, count, maxStreamCount)
		err = openStream(otherClient)
	}
	requireReason(t, apierror.Overloaded, connecterror.Decode(err))
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	lender, err := client.New(client.Config{ReplicaURLs: cluster.ListClientURLs()[:1], DialContext: dialer.DialContext})
	require.NoError(t, err)
	defer lender.Close()
	require.NoError(t, openStream(lender))
}
