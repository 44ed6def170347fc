package feeds

import (
	"testing"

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
