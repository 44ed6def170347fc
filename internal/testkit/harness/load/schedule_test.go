package load

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// recordLateness runs a schedule whose requests each take a minute, and returns how late each one was sent.
func recordLateness(t *testing.T, requestCount int) []time.Duration {
	lateness := make([]time.Duration, requestCount)
	synctest.Test(t, func(t *testing.T) {
		schedule := Schedule{Start: time.Now(), Rate: 1000, RequestCount: requestCount}
		schedule.Run(t.Context(), func(index int, scheduled time.Duration) {
			lateness[index] = time.Since(schedule.Start) - scheduled
			time.Sleep(time.Minute)
		})
	})
	return lateness
}

func TestSlowResponsesDoNotDelayLaterRequests(t *testing.T) {
	require.Equal(t, make([]time.Duration, 100), recordLateness(t, 100))
}

func TestRequestPastTheConcurrencyLimitKeepsItsScheduledTime(t *testing.T) {
	require.Equal(t, time.Minute-maxWorkerCount*time.Millisecond, recordLateness(t, maxWorkerCount+1)[maxWorkerCount])
}

func TestSurgeMultipliesTheRateOnlyForItsDuration(t *testing.T) {
	times := make([]time.Duration, 6)
	synctest.Test(t, func(t *testing.T) {
		surge := workload.Surge{Duration: workload.Duration{Duration: time.Second}, Factor: 4}
		schedule := Schedule{Start: time.Now(), Rate: 1, RequestCount: len(times), Surge: surge}
		schedule.Run(t.Context(), func(index int, _ time.Duration) { times[index] = time.Since(schedule.Start) / time.Millisecond })
	})
	require.Equal(t, []time.Duration{0, 250, 500, 750, 1000, 2000}, times)
}

func TestScheduleInPartsSendsEachRequestOnce(t *testing.T) {
	sendCounts := make([]int, 1001)
	schedule := Schedule{Start: time.Now(), Rate: 100_000, RequestCount: len(sendCounts)}
	schedule.RunInParts(t.Context(), func(_ context.Context, index int, _ time.Duration) { sendCounts[index]++ })
	require.Equal(t, slices.Repeat([]int{1}, len(sendCounts)), sendCounts)
}
