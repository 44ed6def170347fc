package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	slackInterval = 500 * time.Millisecond
	// minHealthyRateShare is the least share of the peak rate at which a lagging replica counts as healthy.
	minHealthyRateShare = 2.0 / 3
	// catchUpRateShare is the share of that replica's rate at which the leader appends for it.
	catchUpRateShare = 0.8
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
// The limit is a rate, so a replica that stalls stops no write. See journal/flow-control.md.
type slack struct {
	// The current interval began at startedAt, with the commit index startIndex.
	startedAt  time.Duration
	startIndex uint64
	// Rates are in bytes a second. maxRate is 0 unless the leader throttles.
	peakRate, maxRate      float64
	peakAt, throttledUntil time.Duration
	throttledCount         int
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
	committedBytes := float64(log.GetSizeBetween(s.startIndex, log.CommitIndex))
	if rate := committedBytes / seconds; rate > s.peakRate || now-s.peakAt > peakRetention {
		s.peakRate, s.peakAt = rate, now
	}
	// A replica stays ready up to four times this lag, and becomes ready again at this one.
	minLagBytes, slowestRate := l.core.getMaxLagBytes()/4, 0.0
	l.core.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		observed, lagBytes := l.getFollower(id), l.getLagBytes(id, progress.Match)
		rate := (committedBytes + float64(observed.lagBytes) - float64(lagBytes)) / seconds
		isMeasured := id == l.core.config.ID || l.core.quorum.heardAt[id] > s.startedAt && progress.Match >= log.GetBase().Index
		isBusy := min(observed.lagBytes, lagBytes) > minLagBytes
		if kind != raft.ProgressTypeLearner && isMeasured && isBusy && rate >= minHealthyRateShare*s.peakRate && (slowestRate == 0 || rate < slowestRate) {
			slowestRate = rate
		}
		observed.lagBytes = lagBytes
	})
	s.startedAt, s.startIndex, s.maxRate = now, log.CommitIndex, catchUpRateShare*slowestRate
	if s.throttledCount++; s.maxRate == 0 || s.throttledCount > maxThrottledIntervals {
		s.maxRate, s.throttledUntil, s.throttledCount = 0, 0, 0
	}
}
