package feeds

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// linkSweepBatches returns one batch between each two adjacent boundaries. Each refutes its first claim.
func linkSweepBatches(boundaries ...uint64) []*sweepBatch {
	batches := make([]*sweepBatch, len(boundaries)-1)
	for i := range batches {
		first, next := boundaries[i], boundaries[i+1]
		var records []claim.SweepRecord
		for sequence := first; sequence < next; sequence++ {
			records = append(records, claim.SweepRecord{Sequence: sequence})
		}
		batches[i] = &sweepBatch{
			commitIndex: registry.CommitIndex(next - 1), firstSequence: registry.Sequence(first), nextSequence: registry.Sequence(next), recordCount: len(records),
			records: claim.AppendSweepRecords(nil, records), refutedSequences: []uint64{first},
		}
		if i > 0 {
			batches[i-1].next = batches[i]
		}
	}
	return batches
}

// sendSweepMessage returns the message that a new subscriber at the first of batches gets.
func sendSweepMessage(t *testing.T, feed *sweepFeed, batches []*sweepBatch) (sent *bcrv1.StreamSweepResponse) {
	subscriber := newSweepSubscriber(feed, batches[0].firstSequence, func(response *bcrv1.StreamSweepResponse) error {
		sent = response
		return nil
	})
	_, err := subscriber.sendBatches(batches[0], batches[len(batches)-1])
	require.NoError(t, err)
	return sent
}

func TestSweepMessageCoalescesBatches(t *testing.T) {
	response := sendSweepMessage(t, &sweepFeed{}, linkSweepBatches(1, 3, 4))
	records, err := claim.DecodeSweepRecords(nil, response.GetRecords())
	require.NoError(t, err)
	require.Equal(t, []claim.SweepRecord{{Sequence: 1}, {Sequence: 2}, {Sequence: 3}}, records)
	require.Equal(t, []uint64{1, 3}, response.GetRefutedSequences())
	require.EqualValues(t, 3, response.GetCommitIndex())
}

func TestSweepMessageDoesNotPassClaimsThatItLacks(t *testing.T) {
	for name, change := range map[string]func([]*sweepBatch){
		"gap":          func(batches []*sweepBatch) { batches[1].firstSequence++ },
		"error":        func(batches []*sweepBatch) { *batches[1] = sweepBatch{err: errors.New("closed")} },
		"record limit": func(batches []*sweepBatch) { copy(batches, linkSweepBatches(1, 1+maxSweepRecords, 2+maxSweepRecords)) },
		"filter limit": func(batches []*sweepBatch) {
			batches[0].filters = []filterDefinition{{&bcrv1.SweepFilter{}, maxMessageFilterWeight}}
		},
	} {
		batches := linkSweepBatches(1, 3, 5)
		change(batches)
		response := sendSweepMessage(t, &sweepFeed{}, batches)
		require.Equal(t, batches[0].nextSequence, registry.Sequence(response.GetNextSequence()), name)
		require.Equal(t, batches[0].commitIndex, registry.CommitIndex(response.GetCommitIndex()), name)
	}
}

func TestEachClaimIsAssignedToItsFirstSubscriber(t *testing.T) {
	feed, batches := &sweepFeed{}, linkSweepBatches(1, 3, 6)
	require.EqualValues(t, 2, sendSweepMessage(t, feed, batches[:1]).GetAssignedCount())
	require.EqualValues(t, 3, sendSweepMessage(t, feed, batches).GetAssignedCount())
	require.Zero(t, sendSweepMessage(t, feed, batches).GetAssignedCount())
}

func TestSubscriberRemembersABoundedSetOfFilters(t *testing.T) {
	const sharedFilterID, weight = 1000, maxStreamFilterWeight / 8
	defined := map[uint64]bool{}
	subscriber := newSweepSubscriber(&sweepFeed{}, 1, func(response *bcrv1.StreamSweepResponse) error {
		if response.GetResetsFilters() {
			clear(defined)
		}
		for _, filter := range response.GetFilters() {
			defined[filter.GetFilterId()] = true
		}
		return nil
	})
	for sequence := uint64(1); sequence < 100; sequence++ {
		batch := linkSweepBatches(sequence, sequence+1)[0]
		batch.filters = []filterDefinition{{&bcrv1.SweepFilter{FilterId: sequence}, weight}, {&bcrv1.SweepFilter{FilterId: sharedFilterID}, weight}}
		_, err := subscriber.sendBatches(batch, batch)
		require.NoError(t, err)
		require.True(t, defined[sequence] && defined[sharedFilterID])
		require.LessOrEqual(t, len(defined), 8)
	}
}
