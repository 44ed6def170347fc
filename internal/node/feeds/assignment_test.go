package feeds

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestBusyFeedsAssignEachClaimOnTwoReplicasAndInACrashOnOne(t *testing.T) {
	const voterCount, claimCount = 5, 100_000
	for sealCount, expectedCount := range map[int]int{minBusySeals - 1: voterCount, minBusySeals: assigningVoterCount, minCrashRefutations: 1} {
		assignmentCounts, totalCount := make([]int, 2*claimCount), 0
		for index := range voterCount {
			feed := new(sweepFeed)
			feed.assignsSequences = feed.newVoterAssignment(func() (int, int) { return index, voterCount })
			feed.sealRate.addEvents(sealCount, minBusySeals)
			feed.refutationRate.addEvents(sealCount, minCrashRefutations)
			for first, messageSize := registry.Sequence(0), registry.Sequence(100+index); first < claimCount; first += messageSize {
				for offset := range registry.Sequence(feed.assignClaims(first, first+messageSize)) {
					assignmentCounts[first+messageSize-1-offset]++
					totalCount++
				}
			}
		}
		for _, count := range assignmentCounts[:claimCount] {
			require.GreaterOrEqual(t, count, expectedCount)
		}
		require.InEpsilon(t, expectedCount*claimCount, totalCount, 0.05)
	}
}

func TestMarketCrashDividesABurstOfSealsBetweenSubscribers(t *testing.T) {
	const burstCount = 3*sequencesPerAssignment + 10
	synctest.Test(t, func(t *testing.T) {
		state := registrytest.New(t)
		state.AddBlocks(10)
		feed := newSweepFeed(state.Store, false)
		feed.refutationRate.addEvents(minCrashRefutations, minCrashRefutations)
		publishNext := func() *sweepBatch {
			batch, _, err := feed.readNextBatch(feed.latest.Load())
			require.NoError(t, err)
			feed.publishBatch(batch)
			return batch
		}
		batches := []*sweepBatch{publishNext()}
		state.Append(state.BuildSealEntries(state.NewClaim(0, 9), burstCount, func(*claim.Claim) {})...)
		for feed.latest.Load().nextSequence <= burstCount {
			batches = append(batches, publishNext())
		}
		for _, expectedCount := range []uint32{sequencesPerAssignment - 1, sequencesPerAssignment} {
			require.Equal(t, expectedCount, sendSweepMessage(t, feed, batches).GetAssignedCount())
		}
		time.Sleep(maxAssignmentDelay)
		response := sendSweepMessage(t, feed, batches)
		require.EqualValues(t, sequencesPerAssignment+11, response.GetAssignedCount(), "a late subscriber takes all that is left")
		require.EqualValues(t, burstCount+1, response.GetNextSequence())
	})
}

func TestMarketCrashLeavesAssignmentsToUndesignatedSubscribers(t *testing.T) {
	for name, test := range map[string]struct{ refutationCount, undesignatedCount, expectedCount int }{
		"no crash":            {minCrashRefutations - 1, 1, 10},
		"no other subscriber": {minCrashRefutations, 0, 10},
		"crash":               {minCrashRefutations, 1, 0},
	} {
		feed, batches := new(sweepFeed), linkSweepBatches(10, 20)
		feed.refutationRate.addEvents(test.refutationCount, minCrashRefutations)
		feed.undesignatedCount.Store(int64(test.undesignatedCount))
		var sent *bcrv1.StreamSweepResponse
		designated := newSweepSubscriber(feed, 10, func(response *bcrv1.StreamSweepResponse) error {
			sent = response
			return nil
		})
		designated.isDesignated = true
		_, err := designated.sendBatches(batches[0], batches[0])
		require.NoError(t, err)
		require.EqualValues(t, 20, sent.GetNextSequence(), name)
		require.EqualValues(t, test.expectedCount, sent.GetAssignedCount(), name)
		require.EqualValues(t, 10-test.expectedCount, sendSweepMessage(t, feed, batches).GetAssignedCount(), name)
	}
}
