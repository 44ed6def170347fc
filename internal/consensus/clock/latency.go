package clock

import (
	"slices"
	"time"
)

// MaxSteadyLatency is the longest time from a tick to a majority's reports at which the clock runs. A refutation takes as
// long, and a client abandons its attempt after 3 s.
const MaxSteadyLatency = 2500 * time.Millisecond

// latencyEstimator tells a slow path from an interrupted one. The steady latency is the lowest of all ticks of a period
// of MaxSteadyLatency, each of which a majority must have reported within that time. The ticks that an outage holds back
// are reported together, so their latencies differ by the length of the period, and cannot raise it.
type latencyEstimator struct {
	// pending holds the ticks that a majority has not reported, oldest first.
	pending       []pendingTick
	steadyLatency time.Duration
	// The current period has the consecutive ticks from periodStart through lastSequence. It is empty while that is 0.
	periodStart, periodMinLatency time.Duration
	lastSequence                  uint64
}

type pendingTick struct {
	sequence   uint64
	proposedAt time.Duration
	reporters  []uint64
}

// getExtension returns how much longer than MaxReportDelay a report may take. An interruption of over MaxReportDelay
// still misses a deadline, because it delays some tick by all but TickInterval of its length.
func (e *latencyEstimator) getExtension() time.Duration {
	return max(e.steadyLatency.Truncate(time.Millisecond)-TickInterval, 0)
}

func (e *latencyEstimator) addTick(sequence uint64, now time.Duration) {
	for len(e.pending) > 0 && now-e.pending[0].proposedAt > MaxSteadyLatency {
		e.pending = e.pending[1:]
	}
	e.pending = append(e.pending, pendingTick{sequence: sequence, proposedAt: now})
}

func (e *latencyEstimator) addReport(now time.Duration, sequence, replicaID uint64, voters []uint64) {
	index := slices.IndexFunc(e.pending, func(tick pendingTick) bool { return tick.sequence == sequence })
	if index < 0 {
		return
	}
	tick := &e.pending[index]
	tick.reporters = append(tick.reporters, replicaID)
	latency := now - tick.proposedAt
	if latency > MaxSteadyLatency || !isMajorityInBoth(voters, tick.reporters, tick.reporters) {
		return
	}
	if e.lastSequence == 0 || sequence != e.lastSequence+1 {
		e.periodStart, e.periodMinLatency = tick.proposedAt, latency
	}
	e.lastSequence, e.periodMinLatency, e.steadyLatency = sequence, min(e.periodMinLatency, latency), min(e.steadyLatency, latency)
	if tick.proposedAt-e.periodStart >= MaxSteadyLatency {
		e.steadyLatency, e.lastSequence = e.periodMinLatency, 0
	}
	e.pending = e.pending[index+1:]
}
