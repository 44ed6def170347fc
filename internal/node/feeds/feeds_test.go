package feeds

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// subscribeToSweep returns a function that returns the sequences of the next records, through the current state.
func subscribeToSweep(t *testing.T, state *registrytest.Registry, request *bcrv1.StreamSweepRequest) (readSequences func() []uint64) {
	served := New(Config{
		State: state.Store, CheckReady: func() error { return nil },
		RunRead: func(_ context.Context, read func() error) error { return read() },
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { served.Run(t.Context()) })
	for _, feed := range []*sweepFeed{served.fullFeed, served.seriesFeed} {
		if first := feed.latest.Load(); first.err != nil {
			<-first.superseded
		}
	}
	responses := make(chan *bcrv1.StreamSweepResponse)
	group.Go(func() {
		defer close(responses)
		_ = served.StreamSweep(t.Context(), request, func(response *bcrv1.StreamSweepResponse) error {
			select {
			case responses <- proto.CloneOf(response):
			case <-t.Context().Done():
			}
			return nil
		})
	})
	return func() (sequences []uint64) {
		for response := range responses {
			records, err := claim.DecodeSweepRecords(nil, response.GetRecords())
			require.NoError(t, err)
			for _, record := range records {
				sequences = append(sequences, record.Sequence)
			}
			if registry.CommitIndex(response.GetCommitIndex()) >= state.View().CommitIndex() {
				break
			}
		}
		return sequences
	}
}

func TestSeriesFeedHasExactlyTheSeriesClaims(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	head, _ := state.View().LatestCheckpoint()
	state.AddSeries(0)
	state.Seal(state.NewClaim(0, 9))
	state.Seal(state.NewSeriesClaim(0, head.Height))
	state.Seal(state.NewClaim(0, 9))
	readSequences := subscribeToSweep(t, state, &bcrv1.StreamSweepRequest{SeriesOnly: true})
	require.Equal(t, []uint64{2}, readSequences())

	state.Seal(state.NewClaim(0, 9))
	require.Empty(t, readSequences())
	state.AddBlocks(1)
	state.Seal(state.NewSeriesClaim(head.Height+1, head.Height+1))
	require.Equal(t, []uint64{5}, readSequences())
}

func TestSkipSettledStartsAtTheOldestOpenClaim(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(10)
	settled := state.NewClaim(0, 9)
	state.Seal(settled)
	state.AdvanceClock(settled.WindowMs)
	state.Seal(state.NewClaim(0, 9))
	require.Equal(t, []uint64{1, 2}, subscribeToSweep(t, state, &bcrv1.StreamSweepRequest{FromSequence: 1})())
	require.Equal(t, []uint64{2}, subscribeToSweep(t, state, &bcrv1.StreamSweepRequest{FromSequence: 1, SkipSettled: true})())
}

func TestPartialSweepBatchDoesNotPassTheEntryThatItSplits(t *testing.T) {
	state := registrytest.New(t)
	state.AddBlocks(1)
	var indexes []registry.CommitIndex
	for range 2 {
		seals := []*registry.Seal{state.BuildSeal(state.NewClaim(0, 0)), state.BuildSeal(state.NewClaim(0, 0))}
		indexes = append(indexes, state.MustApply(state.EncodeSeals(seals...)).CommitIndex)
	}
	for endSequence, expected := range map[registry.Sequence]registry.CommitIndex{2: indexes[0] - 1, 3: indexes[0], 4: indexes[0], 5: indexes[1]} {
		batch, err := newSweepFeed(state.Store, false).readBatch(state.View(), 1, endSequence)
		require.NoError(t, err)
		require.Equal(t, expected, batch.commitIndex, "before sequence %d", endSequence)
	}
}
