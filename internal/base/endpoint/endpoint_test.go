package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/endpoint"
)

func TestEarlierFieldOfARankOutweighsAllLaterOnes(t *testing.T) {
	ranks := []endpoint.Rank{{FailureCost: 1}, {Penalty: 1}, {Load: 1}, {LastCallTime: time.Hour}, {LastCallTime: time.Hour}, {Load: 1000, LastCallTime: time.Hour}}
	getRank := func(index int) endpoint.Rank { return ranks[index] }
	indexes := []int{0, 1, 2, 3, 4, 5}
	require.Equal(t, 3, endpoint.Select(indexes, getRank))
	endpoint.Sort(indexes, getRank)
	require.Equal(t, []int{3, 4, 2, 5, 1, 0}, indexes)
	slices.Reverse(indexes)
	require.Equal(t, 4, endpoint.Select(indexes, getRank), "the first of two equal ranks")
}

func TestDemotionIsRenewedOnlyUntilItIsCleared(t *testing.T) {
	var demotion endpoint.Demotion
	startTime := time.Now()
	demotion.Start(startTime, time.Minute)
	require.Equal(t, 40*time.Second, demotion.GetRemaining(startTime.Add(20*time.Second)))

	laterTime := startTime.Add(time.Hour)
	require.Zero(t, demotion.GetRemaining(laterTime))
	require.True(t, demotion.HasFailure())
	demotion.Renew(laterTime, time.Second)
	require.Equal(t, time.Second, demotion.GetRemaining(laterTime))

	demotion.Clear()
	demotion.Renew(laterTime, time.Second)
	require.Zero(t, demotion.GetRemaining(laterTime))
	require.False(t, demotion.HasFailure())
}
