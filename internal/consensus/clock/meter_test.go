package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// testLeader proposes ticks to the voters 1, 2 and 3.
type testLeader struct {
	meter    Meter
	now      time.Duration
	creditMs uint64
	// reportedCount is the last sequence on which runWithLatency has reported.
	reportedCount uint64
}

// createTick advances the time by one interval, proposes a tick, and lets reporters answer immediately.
func (l *testLeader) createTick(reporters ...uint64) (sequence uint64) {
	l.now += TickInterval
	sequence, tick := l.meter.CreateTick(l.now)
	l.creditMs += tick.CreditMs
	l.addReports(sequence, reporters...)
	return sequence
}

func (l *testLeader) addReports(sequence uint64, reporters ...uint64) {
	for _, reporter := range reporters {
		l.meter.AddReport(l.now, sequence, reporter, []uint64{1, 2, 3})
	}
}

func TestIntervalNeedsSameMajorityAtBothEnds(t *testing.T) {
	for name, scenario := range map[string]struct {
		first, second []uint64
		expectedMs    uint64
	}{
		"all voters":           {[]uint64{1, 2, 3}, []uint64{1, 2, 3}, 100},
		"same majority":        {[]uint64{1, 2}, []uint64{3, 2, 1}, 100},
		"different majorities": {[]uint64{1, 2}, []uint64{2, 3}, 0},
		"repeated report":      {[]uint64{1, 2}, []uint64{1, 1}, 0},
		"learner":              {[]uint64{1, 4}, []uint64{1, 4}, 0},
	} {
		var leader testLeader
		leader.createTick(scenario.first...)
		leader.createTick(scenario.second...)
		leader.createTick()
		require.Equal(t, scenario.expectedMs, leader.creditMs, name)
	}
}

func TestPauseOfLeaderIsNotCredited(t *testing.T) {
	var leader testLeader
	leader.createTick(1, 2)
	leader.now += MaxReportDelay
	leader.createTick(1, 2)
	leader.createTick(1, 2)
	leader.createTick()
	require.Equal(t, uint64(100), leader.creditMs)
}

func TestEndOfOutageIsNotCreditedAlthoughItsReportsAreInTime(t *testing.T) {
	var leader testLeader
	first := leader.createTick(1, 2) + 1
	for range 10 {
		leader.createTick()
	}
	for i := range uint64(10) {
		leader.addReports(first+i, 1, 2)
	}
	leader.createTick()
	require.Zero(t, leader.creditMs)
}

func TestIntervalInWhichOutageEndsIsNotCredited(t *testing.T) {
	var leader testLeader
	sequence := leader.createTick()
	leader.now += TickInterval / 2
	leader.addReports(sequence, 1, 2)
	leader.createTick(1, 2)
	leader.createTick()
	require.Zero(t, leader.creditMs)
}

func TestStartDelayCoversTimeThatIsStillToBeCredited(t *testing.T) {
	var leader testLeader
	leader.createTick(1, 2)
	leader.createTick()
	_, tick := leader.meter.CreateTick(leader.now + TickInterval)
	require.Equal(t, MaxReportDelay+2*TickInterval, time.Duration(tick.StartDelayMs)*time.Millisecond)
}

// runWithLatency proposes ticks for duration. A majority reports each one after getLatency, and in order. It returns the last tick.
func (l *testLeader) runWithLatency(duration time.Duration, getLatency func(proposedAt time.Duration) time.Duration) (tick statemachine.Tick) {
	for endTime := l.now + duration; l.now < endTime; {
		l.now += TickInterval
		var sequence uint64
		sequence, tick = l.meter.CreateTick(l.now)
		l.creditMs += tick.CreditMs
		for l.reportedCount < sequence {
			if proposedAt := time.Duration(l.reportedCount+1) * TickInterval; proposedAt+getLatency(proposedAt) > l.now {
				break
			}
			l.reportedCount++
			l.addReports(l.reportedCount, 1, 2)
		}
	}
	return tick
}

func newConstantLatency(latency time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return latency }
}

func TestSteadyLatencyIsCreditedUpToItsLimitAndDelaysWindows(t *testing.T) {
	for latency, expectedMs := range map[time.Duration]uint64{time.Second: 10_000, MaxSteadyLatency: 10_000, MaxSteadyLatency + TickInterval: 0} {
		var leader testLeader
		leader.runWithLatency(20*time.Second, newConstantLatency(latency))
		leader.creditMs = 0
		tick := leader.runWithLatency(10*time.Second, newConstantLatency(latency))
		require.Equal(t, expectedMs, leader.creditMs, latency)
		if expectedMs > 0 {
			require.Greater(t, time.Duration(tick.StartDelayMs)*time.Millisecond, 2*latency, "the pending credit, and the time until the tick is applied")
		}
	}
}

func TestRepeatedOutagesDoNotCountAsSteadyLatency(t *testing.T) {
	for _, outage := range []time.Duration{600 * time.Millisecond, 2 * time.Second, MaxSteadyLatency, 4 * time.Second} {
		var leader testLeader
		leader.runWithLatency(time.Minute, func(proposedAt time.Duration) time.Duration { return (outage - proposedAt%outage) % outage })
		require.Zero(t, leader.creditMs, outage)
	}
}

func TestClockDoesNotCatchUpWhenLatencyFalls(t *testing.T) {
	var leader testLeader
	leader.runWithLatency(20*time.Second, newConstantLatency(2*time.Second))
	leader.creditMs = 0
	leader.runWithLatency(10*time.Second, newConstantLatency(0))
	require.InDelta(t, 10_000, leader.creditMs, float64(TickInterval.Milliseconds()))
}
