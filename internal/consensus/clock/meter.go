// Package clock decides how much of a leader's monotonic time the challenge clock may count.
//
// Each tick is also a health probe. A replica that applies a tick, and has accepted refutations since the previous
// one, reports so over the connection that carries its refutations. The time between two ticks is credited, by a
// later tick, once a majority has reported on both by their deadlines. Credit thus proves that the whole path of
// a refutation worked: forwarding, replication, fsync and apply.
//
// A tick's deadline is MaxReportDelay after its proposal, plus the extension that a steadily slow path needs. Such a path
// loses no refutation, because the report that credits a time follows the refutations that arrived until then.
package clock

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

const (
	// TickInterval is the usual time between ticks.
	TickInterval = 100 * time.Millisecond
	// MaxReportDelay bounds the time between two ticks and, with latencyEstimator.getExtension, the time from proposing
	// a tick to a report that counts. Anything slower is an outage, of which no part is credited.
	MaxReportDelay = 400 * time.Millisecond
)

// interval is the time between a tick and the one before it.
type interval struct {
	sequence   uint64 // of the tick at the end
	start, end time.Duration
	// deadline is the last time at which a report counts. It is never before that of an earlier interval.
	deadline  time.Duration
	reporters []uint64
	// isConfirmed is set once a majority has reported on the tick.
	isConfirmed bool
	// isCreditable is cleared once the interval is credited or is known to overlap an outage.
	isCreditable bool
}

// Meter measures the creditable time of one term of leadership. Its zero value is ready for use.
type Meter struct {
	intervals []interval // oldest first; the first serves only as the predecessor of the second
	latency   latencyEstimator
	gain      gainLimiter
	// credit is negative until later intervals have paid for a fall of the latency.
	credit time.Duration
	// isHealthy is false at first and after an outage, until a majority reports in time.
	isHealthy    bool
	healthySince time.Duration
}

// CreateTick returns the tick to propose at now, and its sequence number.
func (m *Meter) CreateTick(now time.Duration) (sequence uint64, tick statemachine.Tick) {
	m.expireIntervals(now)
	exactNow := now
	now = now.Truncate(time.Millisecond)
	next := interval{sequence: 1, start: now, end: now, deadline: now + MaxReportDelay + m.latency.getExtension()}
	if len(m.intervals) > 0 {
		previous := m.intervals[len(m.intervals)-1]
		next.sequence, next.start, next.deadline = previous.sequence+1, previous.end, max(next.deadline, previous.deadline)
		next.isCreditable = m.isHealthy && previous.end >= m.healthySince && now-previous.end <= MaxReportDelay
	}
	m.intervals = append(m.intervals, next)
	m.latency.addTick(next.sequence, now)

	// A window that this tick starts must count neither the past time that is still to be credited, nor the time
	// until a majority has applied the seal.
	startDelay := next.deadline - now
	for _, pending := range m.intervals {
		if pending.isCreditable {
			startDelay += pending.end - pending.start
		}
	}
	credit := m.gain.limitCredit(exactNow, next.sequence, m.credit, m.latency.steadyLatency) // The clock forfeits the rest.
	tick = statemachine.Tick{CreditMs: uint64(credit.Milliseconds()), StartDelayMs: uint64(startDelay.Milliseconds())}
	m.credit = min(m.credit, 0)
	return next.sequence, tick
}

// GetExtension returns the time that the steady latency adds to the deadline of a tick.
func (m *Meter) GetExtension() time.Duration { return m.latency.getExtension() }

// AddReport records that replicaID applied the tick with the given sequence number and accepts refutations.
func (m *Meter) AddReport(now time.Duration, sequence, replicaID uint64, voters []uint64) {
	m.expireIntervals(now)
	m.gain.addReport(now, sequence)
	// The clock lags by the latency. It forfeits a fall of that, or it would catch up faster than real time.
	previousExtension := m.latency.getExtension()
	m.latency.addReport(now, sequence, replicaID, voters)
	m.credit -= max(previousExtension-m.latency.getExtension(), 0)

	index := slices.IndexFunc(m.intervals, func(candidate interval) bool { return candidate.sequence == sequence })
	if index < 0 || now > m.intervals[index].deadline {
		return
	}
	current := &m.intervals[index]
	current.reporters = append(current.reporters, replicaID)
	if !isMajorityInBoth(voters, current.reporters, current.reporters) {
		return
	}
	if current.isConfirmed = true; !m.isHealthy {
		m.isHealthy, m.healthySince = true, now
	}
	if current.isCreditable && index > 0 && isMajorityInBoth(voters, m.intervals[index-1].reporters, current.reporters) {
		current.isCreditable = false
		m.credit += current.end - current.start
	}
}

// expireIntervals drops the intervals whose reports are overdue. If one of them is unconfirmed, the pending ones
// lose their credit too: they began during the outage, even if it ends before their own reports are due.
func (m *Meter) expireIntervals(now time.Duration) {
	for len(m.intervals) > 1 && now > m.intervals[1].deadline {
		m.intervals = m.intervals[1:]
		m.intervals[0].isCreditable = false
		if !m.intervals[0].isConfirmed {
			m.isHealthy = false
			for i := range m.intervals {
				m.intervals[i].isCreditable = false
			}
		}
	}
}

func isMajorityInBoth(voters, first, second []uint64) bool {
	count := 0
	for _, voter := range voters {
		if slices.Contains(first, voter) && slices.Contains(second, voter) {
			count++
		}
	}
	return count > len(voters)/2
}
