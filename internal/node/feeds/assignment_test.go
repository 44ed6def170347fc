package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestBusyFeedsAssignEachClaimOnTwoReplicas(t *testing.T) {
	const voterCount, claimCount = 5, 100_000
	for subscriberCount, expectedCount := range map[int64]int{busyFeedThreshold - 1: voterCount, busyFeedThreshold: assigningVoterCount} {
		assignmentCounts, totalCount := make([]int, 2*claimCount), 0
		for index := range voterCount {
			feed := &sweepFeed{getVoterIndex: func() (int, int) { return index, voterCount }}
			feed.subscriberCount.Store(subscriberCount)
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
