package clock

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureGain runs a leader for a minute, in steps of 1 ms. A majority applies and reports each tick after getLatency, and in
// order. It returns the highest gain on real time between two readings of the applied clock, and the last reading.
func measureGain(getLatency func(proposedAt time.Duration) time.Duration) (maxGain, reading time.Duration) {
	type proposedTick struct {
		tickCredit
		appliedAt time.Duration
	}
	var leader testLeader
	var inFlight []proposedTick
	for minLead := time.Duration(math.MaxInt32); leader.now < time.Minute; leader.now += time.Millisecond {
		if leader.now%TickInterval == 0 {
			sequence, tick := leader.meter.CreateTick(leader.now)
			inFlight = append(inFlight, proposedTick{tickCredit{sequence, time.Duration(tick.CreditMs) * time.Millisecond}, leader.now + getLatency(leader.now)})
		}
		for ; len(inFlight) > 0 && inFlight[0].appliedAt <= leader.now; inFlight = inFlight[1:] {
			reading += inFlight[0].credit
			leader.addReports(inFlight[0].sequence, 1, 2)
		}
		minLead = min(minLead, reading-leader.now)
		maxGain = max(maxGain, reading-leader.now-minLead)
	}
	return maxGain, reading
}

// newPeriodicLatency returns a latency of high in every second second, and otherwise of 0.
func newPeriodicLatency(high time.Duration) func(time.Duration) time.Duration {
	return func(proposedAt time.Duration) time.Duration { return proposedAt / time.Second % 2 * high }
}

func TestClockGainIsLimitedAfterLateReports(t *testing.T) {
	for latency := time.Duration(0); latency <= 2*MaxReportDelay; latency += 10 * time.Millisecond {
		gain, _ := measureGain(newPeriodicLatency(latency))
		require.LessOrEqual(t, gain, MaxGain, "periodic latency of %v", latency)

		random := rand.New(rand.NewPCG(1, uint64(latency)))
		gain, _ = measureGain(func(time.Duration) time.Duration { return time.Duration(random.Int64N(int64(latency) + 1)) })
		require.LessOrEqual(t, gain, MaxGain, "random latency of up to %v", latency)
	}
}

func TestClockLosesNoTimeWhileItsGainIsBelowTheLimit(t *testing.T) {
	_, reading := measureGain(newPeriodicLatency(2 * TickInterval))
	require.Greater(t, reading, time.Minute-time.Second)
}

// Expected to fail: the clock gains at most MaxGain, even if a steady latency of 2 s ends at once. The ticks in flight commit together.
func TestKnownIssueClockGainsTheCreditInFlightWhenASteadyLatencyEnds(t *testing.T) {
	gain, _ := measureGain(func(proposedAt time.Duration) time.Duration {
		return min(2*time.Second, max(30*time.Second-proposedAt, 0))
	})
	require.Greater(t, gain, MaxGain)
}
