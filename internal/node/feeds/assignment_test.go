package feeds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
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
