package core

import (
	"cmp"
	"time"
)

const (
	slackInterval = 500 * time.Millisecond
	// minHealthyRateShare is the least share of the peak rate at which a lagging replica counts as healthy.
	minHealthyRateShare = 2.0 / 3
	// rateRetention is the least share of a lagging replica's rate that counts in the next interval, so that one garbage collection or
	// mass settlement does not release the queued commands.
	rateRetention = 0.85
	// The leader appends at the rate that lets such a replica catch up within catchUpDuration, and later within minCatchUpDuration.
	catchUpDuration, minCatchUpDuration = 6 * time.Second, slackInterval
	// That rate is within these shares of the replica's.
	minCatchUpShare, maxCatchUpShare = 0.2, 0.8
	// maxUrgentLagSeconds is the lag above which only maxCatchUpShare applies, since a lower rate would last until requests time out.
	maxUrgentLagSeconds = 10
	// The log that a silent voter misses approaches catchUpDuration of Apply with absenceTimeConstant, but at no less than minAbsenceShare of the
	// capacity of Apply.
	absenceTimeConstant, minAbsenceShare = 4 * time.Second, 0.25
	// maxThrottledIntervals is the number of consecutive intervals after which the leader measures an unthrottled one.
	maxThrottledIntervals = 4
	// peakRetention is how long a peak rate counts.
	peakRetention = 30 * time.Second
)

// slack keeps a healthy replica in service at the highest load. The fastest majority sets the rate, so a replica that is only
// slightly slower would fall behind for as long as the load lasts, and a failure would find the cluster without it.
//
// A replica that lags throughout a slackInterval works at its capacity, which the leader thus learns. If that is at least
// minHealthyRateShare of the recent peak, the leader appends normal commands more slowly until the replica has caught up. The
// commands that queue meanwhile then raise the peak toward the majority's capacity, which disqualifies a replica that is really slow.
//
// No later limit can shorten the time in which a restarted voter applies what it has missed. So the leader also limits that amount, for as
// long as it retains the log for a restart (maxRetainedLag). That has no effect below minAbsenceShare.
//
// Each limit is a rate, so a replica that stalls stops no write. See journal/rate-of-the-log.md and journal/catch-up.md.
type slack struct {
	// The current interval began at startedAt, with the commit index startIndex.
	startedAt  time.Duration
	startIndex uint64
	// Rates are in bytes a second, because an entry's claims become more when the log slows.
	// maxRate is 0 unless the leader throttles.
	peakRate, maxRate      float64
	peakAt, throttledUntil time.Duration
	throttledCount         int
	// catchUpRates has the recent rate of each voter that lags, and 0 for the others.
	catchUpRates map[uint64]float64
}

func (s *slack) recordAppend(now time.Duration, batchBytes uint64) {
	if s.maxRate > 0 {
		s.throttledUntil = max(s.throttledUntil, now-TimerInterval) + time.Duration(float64(batchBytes)/s.maxRate*float64(time.Second))
	}
}

// adjustSlack sets maxRate at the end of each interval.
func (l *leadership) adjustSlack(now time.Duration) {
	s, log := &l.slack, l.core.log
	if now-s.startedAt < slackInterval {
		return
	}
	seconds := (now - s.startedAt).Seconds()
	committedBytes := l.getLagBytes(s.startIndex)
	if rate := committedBytes / seconds; rate > s.peakRate || now-s.peakAt > peakRetention {
		s.peakRate, s.peakAt = rate, now
	}
	// A replica stays ready up to four times this lag, and becomes ready again at this one.
	minLagBytes := float64(l.core.getMaxLagBytes() / 4)
	l.getFollower(l.core.config.ID).appliedIndex = l.core.state.applied.Index
	isLoaded := s.peakRate > minLagBytes // No healthy replica lags behind a slower log.
	s.maxRate = 0
	catchUpRates := map[uint64]float64{}
	for _, id := range l.core.state.membership.GetVoters() {
		voter := l.getFollower(id)
		startLagBytes, lagBytes := l.getLagBytes(voter.startAppliedIndex), l.getLagBytes(voter.appliedIndex)
		isBusy := voter.startAppliedIndex != 0 && startLagBytes-committedBytes > minLagBytes && lagBytes > minLagBytes
		rate := (startLagBytes - lagBytes) / seconds
		if !isBusy || rate <= 0 {
			voter.laggingSince, rate = 0, 0
		} else {
			voter.laggingSince, rate = cmp.Or(voter.laggingSince, s.startedAt), max(rate, rateRetention*s.catchUpRates[id])
		}
		if catchUpRates[id] = rate; isLoaded && rate > minHealthyRateShare*s.peakRate {
			s.limitForCatchUp(rate, lagBytes/rate, max(voter.laggingSince+catchUpDuration-now, minCatchUpDuration))
		}
		if isLoaded && id != l.core.config.ID && now < voter.retention.expiresAt && now-l.core.quorum.heardAt[id] > slackInterval {
			s.limitForAbsence(l.core.pacer.getApplyCapacity(), l.getLagBytes(max(voter.retention.afterIndex, voter.appliedIndex)))
		}
		voter.startAppliedIndex = voter.appliedIndex
	}
	s.startedAt, s.startIndex, s.catchUpRates = now, log.CommitIndex, catchUpRates
	if s.throttledCount++; s.maxRate == 0 || s.throttledCount > maxThrottledIntervals {
		s.maxRate, s.throttledUntil, s.throttledCount = 0, 0, 0
	}
}

// getLagBytes returns the size of the committed entries after index. It estimates the compacted ones.
func (l *leadership) getLagBytes(index uint64) float64 {
	log := l.core.log
	compactedCount := max(log.GetBase().Index, index) - index
	return float64(log.GetSizeBetween(min(index, log.CommitIndex), log.CommitIndex) + compactedCount*l.core.getMeanEntryBytes())
}

// limitForCatchUp lowers maxRate for a replica that applies at replicaRate, needs lagSeconds for the committed entries, and should have
// caught up after remaining.
func (s *slack) limitForCatchUp(replicaRate, lagSeconds float64, remaining time.Duration) {
	share := maxCatchUpShare
	if lagSeconds <= maxUrgentLagSeconds {
		share = min(max(1-lagSeconds/remaining.Seconds(), minCatchUpShare), maxCatchUpShare)
	}
	if share < maxCatchUpShare {
		s.throttledCount = 0 // The queued commands of an unthrottled interval would undo most of the gain.
	}
	s.lowerMaxRate(share * replicaRate)
}

// limitForAbsence lowers maxRate for a silent voter that lacks lagBytes. applyCapacity is the leader's, in bytes a second.
func (s *slack) limitForAbsence(applyCapacity, lagBytes float64) {
	remainingBytes := applyCapacity*catchUpDuration.Seconds() - lagBytes
	if rate := max(remainingBytes/absenceTimeConstant.Seconds(), minAbsenceShare*applyCapacity); rate > 0 && rate < s.peakRate {
		s.throttledCount = 0
		s.lowerMaxRate(rate)
	}
}

func (s *slack) lowerMaxRate(rate float64) { s.maxRate = min(cmp.Or(s.maxRate, rate), rate) }
