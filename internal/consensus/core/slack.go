package core

import (
	"cmp"
	"slices"
	"time"
)

const (
	slackInterval = 500 * time.Millisecond
	// A lagging replica counts as slow from slowRateShare of the reference rate down, and as healthy again from healthyRateShare up.
	slowRateShare, healthyRateShare = 0.55, 0.75
	// Below minRateShare of the peak rate, a replica is slow whatever the reference rate.
	minRateShare = 0.25
	// intervalWeight is the weight of one interval in a replica's rate, so that one garbage collection or mass settlement does not release
	// the queued commands. That rate counts for rateRetention after the replica has caught up.
	intervalWeight, rateRetention = 0.25, 5 * time.Second
	// The leader appends at the rate that lets such a replica catch up within catchUpDuration, and later within minCatchUpDuration.
	catchUpDuration, minCatchUpDuration = 6 * time.Second, slackInterval
	// That rate is within these shares of the replica's.
	minCatchUpShare, maxCatchUpShare = 0.2, 0.8
	// maxUrgentLagSeconds is the lag above which only maxCatchUpShare applies, since a lower rate would last until requests time out.
	maxUrgentLagSeconds = 10
	// maxThrottledIntervals is the number of consecutive intervals after which the leader measures an unthrottled one.
	maxThrottledIntervals = 4
	// peakRetention is how long a peak rate counts.
	peakRetention = 30 * time.Second
)

// slack keeps a healthy replica in service at the highest load. The fastest majority sets the rate, so a replica that is only
// slightly slower would fall behind for as long as the load lasts, and a failure would find the cluster without it.
//
// A replica that lags throughout a slackInterval works at its capacity, which the leader thus learns. Unless that is slow beside
// the recent peak, the leader appends normal commands more slowly until the replica has caught up. The commands that queue meanwhile then
// raise the peak toward the majority's capacity, which disqualifies a replica that is really slow. If so many lag that no voter is
// spare, the fastest of them replaces the peak: one further failure would stop all writes until it had caught up.
//
// A voter that was silent is judged by its absence instead, because the queue of an election also raises the peak.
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
}

// catchUp is the progress of one voter's Apply, as the leader measured it at the end of the last slackInterval.
type catchUp struct {
	// appliedIndex is 0 if it is unknown.
	appliedIndex uint64
	lagBytes     float64
	// isBusy reports that the voter lagged throughout the interval, in which it applied intervalRate.
	isBusy       bool
	intervalRate float64
	// laggingSince is the start of the consecutive intervals in which it has been busy, or 0.
	laggingSince time.Duration
	// rate is the moving average of such intervals, or 0. The last one ended at measuredAt.
	rate       float64
	measuredAt time.Duration
	isSlow     bool
}

func (s *slack) recordAppend(now time.Duration, batchBytes uint64) {
	if s.maxRate > 0 {
		s.throttledUntil = max(s.throttledUntil, now-TimerInterval) + time.Duration(float64(batchBytes)/s.maxRate*float64(time.Second))
	}
}

// adjustSlack sets maxRate at the end of each interval.
func (l *leadership) adjustSlack(now time.Duration) {
	s := &l.slack
	if now-s.startedAt < slackInterval {
		return
	}
	if rate := l.getLagBytes(s.startIndex) / (now - s.startedAt).Seconds(); rate > s.peakRate || now-s.peakAt > peakRetention {
		s.peakRate, s.peakAt = rate, now
	}
	l.getFollower(l.core.config.ID).appliedIndex = l.core.state.applied.Index
	isLoaded := s.peakRate > l.getMinLagBytes() // No healthy replica lags behind a slower log.
	voterIDs := l.core.state.membership.GetVoters()
	for _, id := range voterIDs {
		l.measureCatchUp(l.getFollower(id), now)
		l.observeAbsence(id, now)
	}
	s.maxRate = 0
	referenceRate := l.getReferenceRate(voterIDs)
	for _, id := range voterIDs {
		voter := l.getFollower(id)
		progress := &voter.catchUp
		progress.judgeRate(referenceRate, s.peakRate)
		switch {
		case !isLoaded:
		case voter.absence != nil:
			s.limitForAbsence(voter.absence, now)
		case progress.isBusy && progress.intervalRate > 0 && !progress.isSlow:
			s.limitForCatchUp(progress.rate, progress.lagBytes, progress.laggingSince+catchUpDuration-now)
		}
	}
	s.startedAt, s.startIndex = now, l.core.log.CommitIndex
	if s.throttledCount++; s.maxRate == 0 || s.throttledCount > maxThrottledIntervals {
		s.maxRate, s.throttledUntil, s.throttledCount = 0, 0, 0
	}
}

// getReferenceRate returns the highest rate at which a majority and one further voter can follow the log. That spare voter is never the
// slowest of all, which must not set the rate.
func (l *leadership) getReferenceRate(voterIDs []uint64) float64 {
	var rates []float64
	for _, id := range voterIDs {
		if voter := l.getFollower(id); voter.catchUp.rate > 0 && voter.absence == nil {
			rates = append(rates, voter.catchUp.rate)
		}
	}
	slices.Sort(rates)
	if spareIndex := (len(voterIDs)-1)/2 - 1; spareIndex > 0 && spareIndex < len(rates) {
		return min(rates[spareIndex], l.slack.peakRate)
	}
	return l.slack.peakRate
}

func (l *leadership) measureCatchUp(voter *follower, now time.Duration) {
	progress, minLagBytes := &voter.catchUp, l.getMinLagBytes()
	startLagBytes, lagBytes := l.getLagBytes(progress.appliedIndex), l.getLagBytes(voter.appliedIndex)
	progress.intervalRate = max(startLagBytes-lagBytes, 0) / (now - l.slack.startedAt).Seconds()
	progress.isBusy = progress.appliedIndex != 0 && startLagBytes-l.getLagBytes(l.slack.startIndex) > minLagBytes && lagBytes > minLagBytes
	progress.appliedIndex, progress.lagBytes = voter.appliedIndex, lagBytes
	if !progress.isBusy {
		if progress.laggingSince = 0; now-progress.measuredAt > rateRetention {
			progress.rate = 0
		}
		return
	}
	progress.rate = averageRate(cmp.Or(progress.rate, progress.intervalRate), progress.intervalRate)
	progress.laggingSince, progress.measuredAt = cmp.Or(progress.laggingSince, l.slack.startedAt), now
}

func (c *catchUp) judgeRate(referenceRate, peakRate float64) {
	share := slowRateShare
	if c.isSlow {
		share = healthyRateShare
	}
	c.isSlow = c.rate > 0 && c.rate < max(share*referenceRate, minRateShare*peakRate)
}

func averageRate(rate, intervalRate float64) float64 {
	return rate + intervalWeight*(intervalRate-rate)
}

// getMinLagBytes returns the lag at which a replica becomes ready again. It stays ready up to four times that.
func (l *leadership) getMinLagBytes() float64 { return float64(l.core.getMaxLagBytes() / 4) }

// getLagBytes returns the size of the committed entries after index. It estimates the compacted ones.
func (l *leadership) getLagBytes(index uint64) float64 {
	log := l.core.log
	compactedCount := max(log.GetBase().Index, index) - index
	return float64(log.GetSizeBetween(min(index, log.CommitIndex), log.CommitIndex) + compactedCount*l.core.getMeanEntryBytes())
}

// limitForCatchUp lowers maxRate for a replica that applies at replicaRate, lacks lagBytes, and should have caught up after remaining.
func (s *slack) limitForCatchUp(replicaRate, lagBytes float64, remaining time.Duration) {
	share := maxCatchUpShare
	if lagSeconds := lagBytes / replicaRate; lagSeconds <= maxUrgentLagSeconds {
		share = min(max(1-lagSeconds/max(remaining, minCatchUpDuration).Seconds(), minCatchUpShare), maxCatchUpShare)
	}
	if share < maxCatchUpShare {
		s.throttledCount = 0 // The queued commands of an unthrottled interval would undo most of the gain.
	}
	s.lowerMaxRate(share * replicaRate)
}

func (s *slack) lowerMaxRate(rate float64) { s.maxRate = min(cmp.Or(s.maxRate, rate), rate) }
