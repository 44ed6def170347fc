package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/multiplex"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestBatchPreparesOnlyTheSmallAndValidClaims(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch}, slices.Repeat([]ledger.Event{topicMatch}, 100), nil)
	requests := []*bcrv1.PrepareClaimRequest{fixture.newPrepareRequest(0), fixture.newPrepareRequest(1), {}, fixture.newPrepareRequest(2)}
	for _, index := range []int{1, 3} {
		requests[index].Claim.Authorization.Salt = fixture.scope.SourceID.Hex()
	}
	batch, err := fixture.BatchPrepareClaims(t.Context(), &bcrv1.BatchPrepareClaimsRequest{Requests: requests})
	require.NoError(t, err)
	require.Len(t, batch.GetResponses(), len(requests))
	for index, actual := range batch.GetResponses() {
		expected := new(bcrv1.PrepareClaimResponse)
		if index%2 == 1 {
			expected, err = fixture.PrepareClaim(t.Context(), requests[index])
			require.NoError(t, err)
		}
		require.True(t, proto.Equal(expected, actual), "request %d", index)
	}

	_, err = fixture.BatchPrepareClaims(t.Context(), &bcrv1.BatchPrepareClaimsRequest{Requests: slices.Repeat(requests[:1], multiplex.MaxPreparedClaims+1)})
	require.Equal(t, apierror.LimitExceeded, apierror.ReasonOf(err))
}

func TestBatchSharesFilters(t *testing.T) {
	fixture := newFixture(t, []ledger.Event{topicMatch}, nil)
	request := fixture.newPrepareRequest(0)
	request.Claim.Authorization.Salt = fixture.scope.SourceID.Hex()
	expected, err := fixture.PrepareClaim(t.Context(), request)
	require.NoError(t, err)
	withoutFilter, expectedWithoutFilter := proto.CloneOf(request), proto.CloneOf(expected)
	withoutFilter.Claim.Scope.Filter, expectedWithoutFilter.Claim.Scope.Filter = nil, nil
	batch := &bcrv1.BatchPrepareClaimsRequest{
		Requests:      []*bcrv1.PrepareClaimRequest{withoutFilter, request, withoutFilter, {}},
		SharedFilters: [][]byte{{1}, fixture.scope.Filter.Encode()}, FilterNumbers: []uint32{2, 0, 1, 2},
	}
	actual, err := fixture.BatchPrepareClaims(t.Context(), batch)
	require.NoError(t, err)
	require.True(t, proto.Equal(&bcrv1.BatchPrepareClaimsResponse{Responses: []*bcrv1.PrepareClaimResponse{expectedWithoutFilter, expected, {}, {}}}, actual))

	for _, batch.FilterNumbers = range [][]uint32{{2}, {3, 0, 0, 0}, {0, 0, 0, 0, 0}} {
		_, err = fixture.BatchPrepareClaims(t.Context(), batch)
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err), "filter_numbers %v", batch.GetFilterNumbers())
	}
}

func TestSlowRequestsOfABatchOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, callCounts := time.Now(), make([]int, 2*maxConcurrentRequests)
		runRequests(len(callCounts), func(index int) {
			time.Sleep(time.Second)
			callCounts[index]++
		})
		require.Equal(t, slices.Repeat([]int{1}, len(callCounts)), callCounts)
		require.Equal(t, 2*time.Second+concurrencyDelay, time.Since(startTime))
	})
}
