package harness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
)

func TestLatencyUsesNearestRank(t *testing.T) {
	var samples []time.Duration
	for milliseconds := 200; milliseconds > 0; milliseconds-- {
		samples = append(samples, time.Duration(milliseconds)*time.Millisecond)
	}
	require.Equal(t, latency.Summary{P50: 100, P99: 198, Max: 200, Count: 200}, latency.Summarize(samples))
}

func TestMaxGapIncludesGapsThatOnlyOverlapTheRange(t *testing.T) {
	times := []float64{0, 50, 51, 60, 61, 100}
	require.Equal(t, 9.0, findMaxGap(times, 55, 56))
	require.Equal(t, 39.0, findMaxGap(times, 55, 62))
}

func TestSentRateCountsFirstAttemptsUntilTheLastOne(t *testing.T) {
	buildWrite := func(target int, start time.Duration) history.Write {
		return history.Write{Target: target, Call: history.Call{Interval: history.Interval{Start: start}}}
	}
	var report Report
	report.addSends(&checker.Analysis{History: &history.History{
		Claims:     make([]history.Claim, 2),
		SealWrites: []history.Write{buildWrite(0, 0), buildWrite(1, 4*time.Second), buildWrite(0, 8*time.Second)},
	}}, time.Second)
	require.Equal(t, 0.5, report.SentClaimsPerSecond)
	require.Equal(t, 4000.0, report.SendDelay.Max)
}

func TestSettledRateIgnoresABacklogThatDrainsAfterTheLoad(t *testing.T) {
	var settlementTimes []time.Duration
	for second := 10; second < 60; second++ {
		settlementTimes = append(settlementTimes, time.Duration(second)*time.Second, 61*time.Second)
	}
	require.Equal(t, 1.0, measureSettledRate(settlementTimes, 10*time.Second, time.Minute))
}

func TestSettledRateOfALoadShorterThanItsWindowCountsEverySettlement(t *testing.T) {
	require.Equal(t, 0.5, measureSettledRate([]time.Duration{10 * time.Second, 14 * time.Second}, 10*time.Second, time.Second))
}

func buildWrite(target int, start, end time.Duration, reason apierror.Reason) history.Write {
	return history.Write{Target: target, Call: history.Call{Interval: history.Interval{Start: start, End: end}, Scheduled: start, Reason: reason}}
}

func TestSurgeEndsWithTheLastRefusedOrSlowSeal(t *testing.T) {
	writes := []history.Write{
		buildWrite(0, 0, time.Second, 0), buildWrite(1, time.Second, 3*time.Second, 0), buildWrite(2, 9*time.Second, 9*time.Second, 0),
		buildWrite(3, 4*time.Second, 4*time.Second, apierror.Overloaded),
	}
	for writeCount, expectedMs := range map[int]float64{3: 1000, 4: 2000} {
		actual := newSurgeReport(&checker.Analysis{History: &history.History{SealWrites: writes[:writeCount]}}, 2*time.Second)
		require.Equal(t, &SurgeReport{SentPerSecond: 1, SealedPerSecond: 0.5, RecoveryMs: expectedMs, Overtaking: latency.Summary{Count: 3}}, actual)
	}
}

func TestOvertakingCountsFromTheFirstAttempt(t *testing.T) {
	writes := []history.Write{
		buildWrite(0, 0, 1, apierror.Overloaded), buildWrite(1, 2, 4, 0), buildWrite(2, 3, 3, apierror.Overloaded), buildWrite(3, 4, 6, 0), buildWrite(0, 5, 9, 0),
	}
	require.Equal(t, []time.Duration{0, 0, 5}, measureOvertaking(writes))
}
