package feeds

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestSubscriberJoinsInTheMiddleOfARelayedBatchButNotBeforeIt(t *testing.T) {
	batch := linkSweepBatches(10, 13)[0]
	var sent *bcrv1.StreamSweepResponse
	send := func(response *bcrv1.StreamSweepResponse) error {
		sent = response
		return nil
	}
	require.Error(t, newSweepSubscriber(new(sweepFeed), 9, send).sendRest(batch))
	require.NoError(t, newSweepSubscriber(new(sweepFeed), 11, send).sendRest(batch))
	records, err := claim.DecodeSweepRecords(nil, sent.GetRecords())
	require.NoError(t, err)
	require.Equal(t, []claim.SweepRecord{{Sequence: 11}, {Sequence: 12}}, records)
	require.EqualValues(t, 13, sent.GetNextSequence())
}

func TestRelayPassesEachAssignedPartToAnotherSubscriber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		feed, batches := &sweepFeed{isRelay: true}, linkSweepBatches(10, 20, 30, 40, 50, 60)
		for i, foreignCount := range []int{10, 6, 10, 0, 10} {
			batches[i].foreignCount, batches[i].publishTime = foreignCount, time.Now()
		}
		requireMessage := func(nextSequence uint64, assignedCount uint32) {
			response := sendSweepMessage(t, feed, batches)
			require.Equal(t, nextSequence, response.GetNextSequence())
			require.Equal(t, assignedCount, response.GetAssignedCount())
		}
		requireMessage(30, 4)
		requireMessage(50, 10)
		requireMessage(60, 0)

		feed = &sweepFeed{isRelay: true}
		time.Sleep(maxAssignmentDelay)
		requireMessage(60, 34) // A late subscriber takes all claims from the first assigned one.
		requireMessage(60, 0)
	})
}

// scriptedUpstream sends responses to each subscription.
type scriptedUpstream struct {
	Upstream
	responses []*bcrv1.StreamSweepResponse
}

func (s scriptedUpstream) FollowSweep(_ context.Context, _ *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	for _, response := range s.responses {
		if err := handle(response); err != nil {
			return err
		}
	}
	return errCaughtUp
}

func TestSubscriberJoinsTheRelayOnlyWithEveryEarlierAnnouncement(t *testing.T) {
	feed := newSweepFeed(nil, false)
	feed.publishBatch(&sweepBatch{registryEpoch: 1, commitIndex: 30, firstSequence: 10, nextSequence: 10})
	upstream := scriptedUpstream{responses: []*bcrv1.StreamSweepResponse{
		{RegistryEpoch: 1, CommitIndex: 20, NextSequence: 10},
		{RegistryEpoch: 1, CommitIndex: 29, NextSequence: 10, RefutedSequences: []uint64{8}},
		{RegistryEpoch: 1, CommitIndex: 30, NextSequence: 10, RefutedSequences: []uint64{9}},
		{RegistryEpoch: 1, CommitIndex: 31, NextSequence: 10, RefutedSequences: []uint64{7}},
	}}
	var refutedSequences []uint64
	reached, nextSequence, err := NewRelay(t.Context(), upstream).forwardBacklog(t.Context(), feed, nil, func(response *bcrv1.StreamSweepResponse) error {
		refutedSequences = append(refutedSequences, response.GetRefutedSequences()...)
		return nil
	})
	require.NoError(t, err)
	require.Same(t, feed.latest.Load(), reached)
	require.EqualValues(t, 10, nextSequence)
	require.Equal(t, []uint64{8, 9}, refutedSequences)
}
