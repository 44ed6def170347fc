package core

import "time"

const (
	slackInterval = 500 * time.Millisecond
	// minHealthyRateShare is the least share of the peak rate at which a lagging replica counts as healthy.
	minHealthyRateShare = 2.0 / 3
	// The leader appends at these shares of that replica's rate: the lower, the further it is behind.
	minCatchUpShare, maxCatchUpShare = 0.5, 0.8
	// maxUrgentLagSeconds is the lag above which only maxCatchUpShare applies, since a lower one would last until requests time out.
	maxUrgentLagSeconds = 4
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
// The limit is a rate, so a replica that stalls stops no write. See journal/rate-of-the-log.md.
type slack struct {
	// The current interval began at startedAt, with the commit index startIndex.
	startedAt  time.Duration
	startIndex uint64
	// Rates are in entries a second. maxRate is 0 unless the leader throttles.
	peakRate, maxRate      float64
	peakAt, throttledUntil time.Duration
	throttledCount         int
}

func (s *slack) recordAppend(now time.Duration, entryCount int) {
	if s.maxRate > 0 {
		s.throttledUntil = max(s.throttledUntil, now-TimerInterval) + time.Duration(float64(entryCount)/s.maxRate*float64(time.Second))
	}
}

// adjustSlack sets maxRate at the end of each interval.
func (l *leadership) adjustSlack(now time.Duration) {
	s, log := &l.slack, l.core.log
	if now-s.startedAt < slackInterval {
		return
	}
	seconds, committedCount := (now - s.startedAt).Seconds(), float64(log.CommitIndex-s.startIndex)
	if rate := committedCount / seconds; rate > s.peakRate || now-s.peakAt > peakRetention {
		s.peakRate, s.peakAt = rate, now
	}
	// A replica stays ready up to four times this lag, and becomes ready again at this one.
	minLagCount := l.core.getMaxLagBytes() / 4 / l.core.getMeanEntryBytes()
	l.getFollower(l.core.config.ID).appliedIndex = l.core.state.applied.Index
	isLoaded := s.peakRate > float64(minLagCount) // No healthy replica lags behind a slower log.
	s.maxRate = 0
	for _, id := range l.core.state.membership.GetVoters() {
		voter := l.getFollower(id)
		isBusy := voter.startAppliedIndex != 0 && voter.startAppliedIndex+minLagCount < s.startIndex && voter.appliedIndex+minLagCount < log.CommitIndex
		rate := (float64(voter.appliedIndex) - float64(voter.startAppliedIndex)) / seconds
		if isLoaded && isBusy && rate > minHealthyRateShare*s.peakRate {
			s.limitRate(rate, float64(log.CommitIndex-voter.appliedIndex)/rate)
		}
		voter.startAppliedIndex = voter.appliedIndex
	}
	s.startedAt, s.startIndex = now, log.CommitIndex
	if s.throttledCount++; s.maxRate == 0 || s.throttledCount > maxThrottledIntervals {
		s.maxRate, s.throttledUntil, s.throttledCount = 0, 0, 0
	}
}

// limitRate lowers maxRate for a replica that applies at replicaRate, and needs lagSeconds for the committed entries.
func (s *slack) limitRate(replicaRate, lagSeconds float64) {
	share := maxCatchUpShare
	if lagSeconds <= maxUrgentLagSeconds {
		share = min(max(1-lagSeconds, minCatchUpShare), maxCatchUpShare)
	}
	if s.maxRate == 0 || share*replicaRate < s.maxRate {
		s.maxRate = share * replicaRate
	}
}
