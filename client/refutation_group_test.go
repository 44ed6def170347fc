package client_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const groupSize = 50

// runGroup calls refute concurrently for each index below groupSize.
func runGroup(ctx context.Context, refute func(ctx context.Context, index uint64)) {
	var group client.RefutationGroup
	var calls sync.WaitGroup
	group.SetSize(groupSize)
	for index := range uint64(groupSize) {
		calls.Go(func() { refute(group.BindContext(ctx), index) })
	}
	calls.Wait()
}

type refutedReplica struct{ echoReplica }

func (*refutedReplica) Refute(_ context.Context, request *bcrv1.RefuteRequest) (*bcrv1.RefuteResponse, error) {
	commitIndex, err := strconv.ParseUint(request.GetClaimId(), 10, 64)
	return &bcrv1.RefuteResponse{CommitIndex: commitIndex}, err
}

func TestRefutationsAreSentAloneIfMultiplexIsOverloaded(t *testing.T) {
	t.Parallel()
	replica := &refutedReplica{echoReplica{failure: newError(apierror.Overloaded)}}
	_, handler := bcrv1connect.NewRegistryServiceHandler(replica)
	registry := newClient(t, client.Config{ReplicaURLs: []string{startServer(t, handler)}, RetryTimeout: time.Nanosecond, AttemptTimeout: time.Minute})
	runGroup(t.Context(), func(ctx context.Context, index uint64) {
		response, err := registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: strconv.FormatUint(index, 10)})
		assert.NoError(t, err)
		assert.Equal(t, index, response.GetCommitIndex())
	})
	require.Positive(t, replica.multiplexedCount.Load())
}

// provingSource returns each checkpoint height as the event count. Its batches lack the proofs of odd heights.
type provingSource struct {
	bcrv1connect.UnimplementedSourceServiceHandler
	batchCount atomic.Int64
}

func (*provingSource) ProveEvents(_ context.Context, request *bcrv1.ProveEventsRequest) (*bcrv1.ProveEventsResponse, error) {
	return &bcrv1.ProveEventsResponse{Proofs: []*bcrv1.EventProof{{EventCount: uint32(request.GetCheckpointHeight())}}}, nil
}

func (s *provingSource) BatchProveEvents(ctx context.Context, request *bcrv1.BatchProveEventsRequest) (*bcrv1.BatchProveEventsResponse, error) {
	s.batchCount.Add(1)
	response := new(bcrv1.BatchProveEventsResponse)
	for _, element := range request.GetRequests() {
		proved := new(bcrv1.ProveEventsResponse)
		if element.GetCheckpointHeight()%2 == 0 {
			proved, _ = s.ProveEvents(ctx, element)
		}
		response.Responses = append(response.Responses, proved)
	}
	return response, nil
}

func TestEachRefutationOfAGroupGetsItsOwnProof(t *testing.T) {
	t.Parallel()
	source := new(provingSource)
	_, handler := bcrv1connect.NewSourceServiceHandler(source)
	sources, err := client.NewSources([]string{startServer(t, handler)}, "")
	require.NoError(t, err)
	runGroup(t.Context(), func(ctx context.Context, index uint64) {
		response, err := sources[0].ProveEvents(ctx, &bcrv1.ProveEventsRequest{CheckpointHeight: index, LatestOnly: true})
		if assert.NoError(t, err) && assert.Len(t, response.GetProofs(), 1) {
			assert.EqualValues(t, index, response.GetProofs()[0].GetEventCount())
		}
	})
	require.Positive(t, source.batchCount.Load())
}
