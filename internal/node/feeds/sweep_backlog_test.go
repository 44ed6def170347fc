package feeds

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var errCaughtUp = errors.New("the subscriber has caught up")

// backlogFixture is a running feed whose subscribers take turns.
type backlogFixture struct {
	testing.TB
	state     *registrytest.Registry
	served    *Feeds
	readCount int
}

func newBacklogFixture(t testing.TB, claimCount int) *backlogFixture {
	f := &backlogFixture{TB: t, state: registrytest.New(t)}
	f.state.AddBlocks(10)
	for entries := range slices.Chunk(f.state.BuildSealEntries(f.state.NewClaim(0, 9), claimCount, func(*claim.Claim) {}), 1024) {
		f.state.Append(entries...)
	}
	require.EqualValues(t, claimCount, f.state.View().LastSequence())
	f.served = New(Config{
		State: f.state.Store, CheckReady: func() error { return nil },
		RunRead: func(_ context.Context, read func() error) error { f.readCount++; return read() },
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { f.served.Run(t.Context()) })
	f.waitForBatch(func(batch *sweepBatch) bool { return batch.err == nil })
	return f
}

func (f *backlogFixture) waitForBatch(isExpected func(*sweepBatch) bool) {
	for batch := f.served.fullFeed.latest.Load(); !isExpected(batch); batch = batch.next {
		<-batch.superseded
	}
}

// catchUp checks that a subscriber receives each claim from firstSequence once, and passes each response to visit.
func (f *backlogFixture) catchUp(firstSequence uint64, visit func(*bcrv1.StreamSweepResponse)) {
	var records []claim.SweepRecord
	request := &bcrv1.StreamSweepRequest{RegistryEpoch: f.state.View().Epoch(), FromSequence: firstSequence}
	nextSequence, lastSequence := firstSequence, uint64(f.state.View().LastSequence())
	require.ErrorIs(f, f.served.StreamSweep(f.Context(), request, func(response *bcrv1.StreamSweepResponse) (err error) {
		records, err = claim.DecodeSweepRecords(records[:0], response.GetRecords())
		require.NoError(f, err)
		for i := range records {
			if nextSequence++; records[i].Sequence != nextSequence-1 {
				f.Fatalf("a record has the sequence %d, expected %d", records[i].Sequence, nextSequence-1)
			}
		}
		require.Equal(f, nextSequence, response.GetNextSequence())
		if visit(response); nextSequence > lastSequence {
			return errCaughtUp
		}
		return nil
	}), errCaughtUp)
}

func ignoreResponse(*bcrv1.StreamSweepResponse) {}

func TestSubscribersShareThePagesOfABacklog(t *testing.T) {
	f := newBacklogFixture(t, 5*maxSweepRecords)
	f.catchUp(1, ignoreResponse)
	for _, firstSequence := range []uint64{2, 700, maxSweepRecords + 1} {
		f.readCount = 0
		f.catchUp(firstSequence, ignoreResponse)
		require.Equal(t, 3, f.readCount, "the subscription, its first page and its last one")
	}
}

func TestSharedPageNamesALaterUnfreeze(t *testing.T) {
	f := newBacklogFixture(t, 2*maxSweepRecords)
	f.catchUp(1, func(response *bcrv1.StreamSweepResponse) { require.Zero(t, response.GetUnfreezeEpoch()) })
	f.state.Freeze()
	f.state.Unfreeze(9)
	f.waitForBatch(func(batch *sweepBatch) bool { return batch.unfreezeEpoch > 0 })
	f.catchUp(1, func(response *bcrv1.StreamSweepResponse) {
		require.Equal(t, f.state.View().UnfreezeEpoch(), response.GetUnfreezeEpoch())
	})
}

func TestResumedStreamAnnouncesTheRefutationsBeforeItsFirstSeal(t *testing.T) {
	f := newBacklogFixture(t, 1)
	f.state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	omitted := ledger.Position{Height: 10}
	require.Nil(t, f.state.Refute(f.state.Seal(f.state.NewClaim(0, 10), omitted), omitted).Err)
	for range 2 { // The first subscriber resumes after the last seal, and the second one before it.
		f.waitForBatch(func(batch *sweepBatch) bool {
			return batch.commitIndex == f.state.View().CommitIndex() && len(batch.refutedSequences) == 0
		})
		var refutedSequences []uint64
		f.catchUp(3, func(response *bcrv1.StreamSweepResponse) {
			refutedSequences = append(refutedSequences, response.GetRefutedSequences()...)
		})
		require.Equal(t, []uint64{2}, refutedSequences)
		f.state.Seal(f.state.NewClaim(0, 9))
	}
}

// BenchmarkCatchUp has 60 subscribers, the watchers of a failed replica, read a backlog of 100,000 claims, and decode it.
func BenchmarkCatchUp(b *testing.B) {
	const subscriberCount, claimCount = 60, 100_000
	for b.Loop() {
		b.StopTimer()
		f := newBacklogFixture(b, claimCount)
		b.StartTimer()
		for i := range uint64(subscriberCount) {
			f.catchUp(1+7*i, ignoreResponse)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*subscriberCount*claimCount), "ns/record")
}
