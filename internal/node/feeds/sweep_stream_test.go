package feeds

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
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
			commitIndex: next - 1, firstSequence: first, nextSequence: next,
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
	subscriber := &sweepSubscriber{feed: feed, nextSequence: batches[0].firstSequence}
	subscriber.send = func(response *bcrv1.StreamSweepResponse) error {
		sent = response
		return nil
	}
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
			batches[0].filters = []*bcrv1.SweepFilter{{Encoded: make([]byte, maxSweepFilterBytes)}}
		},
	} {
		batches := linkSweepBatches(1, 3, 5)
		change(batches)
		response := sendSweepMessage(t, &sweepFeed{}, batches)
		require.Equal(t, batches[0].nextSequence, response.GetNextSequence(), name)
		require.Equal(t, batches[0].commitIndex, response.GetCommitIndex(), name)
	}
}

func TestEachClaimIsAssignedToItsFirstSubscriber(t *testing.T) {
	feed, batches := &sweepFeed{}, linkSweepBatches(1, 3, 6)
	require.EqualValues(t, 2, sendSweepMessage(t, feed, batches[:1]).GetAssignedCount())
	require.EqualValues(t, 3, sendSweepMessage(t, feed, batches).GetAssignedCount())
	require.Zero(t, sendSweepMessage(t, feed, batches).GetAssignedCount())
}
