package core

import (
	"cmp"
	"time"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	// A voter should serve returnDuration after its return, and is judged by its absence for at most maxReturnDuration. An earlier deadline would
	// cost writes, and a later one would leave no margin to the 10 s within which a restarted replica must serve.
	returnDuration, maxReturnDuration = 8 * time.Second, 11 * time.Second
	// silenceTimeout exceeds the longest time between two messages of a replica that copies the log.
	silenceTimeout = 2 * retainRequestInterval
	// The log that a silent voter misses approaches what it can apply in returnDuration with absenceTimeConstant, but grows by
	// no less than minAbsenceShare of its capacity.
	absenceTimeConstant, minAbsenceShare = 3 * time.Second, 0.25
	// A voter limits the log only if it was in service with minAbsentCapacityShare of the leader's capacity, and only while it returns at that
	// share of its own.
	minAbsentCapacityShare = 1.0 / 3
)

// absence is the leader's record of a voter from its silence until it has caught up.
//
// A voter that applies r bytes a second serves within returnDuration of its return exactly if the log has grown by at most
// r × returnDuration since it fell silent. The leader spends that budget as late as it can, because the voter may return early, or never.
// It limits the log for a silent voter only while it retains the log for its restart (maxRetainedLag). See journal/catch-up.md.
type absence struct {
	// capacity is that of the voter's Apply, and was capacityShare of the leader's when the voter fell silent.
	capacity, capacityShare float64
	// rate is capacity until the voter returns. It then follows the voter's progress, which includes its link and its disk.
	rate     float64
	lagBytes float64
	// returnedAt is 0 while the voter is silent.
	returnedAt time.Duration
}

// observeAbsence starts, updates or ends the absence of voter id. It follows measureCatchUp.
func (l *leadership) observeAbsence(id uint64, now time.Duration) {
	voter := l.getFollower(id)
	if id != l.core.config.ID && now-voter.lastMessageAt > silenceTimeout {
		l.observeSilence(id, now)
		return
	}
	record, progress := voter.absence, voter.catchUp
	if record == nil {
		return
	}
	record.returnedAt = cmp.Or(record.returnedAt, voter.firstMessageAt)
	if record.lagBytes = l.getLagBytes(cmp.Or(voter.appliedIndex, voter.retention.afterIndex)); progress.isBusy {
		record.rate = averageRate(record.rate, progress.intervalRate)
	}
	hasCaughtUp := now-l.core.quorum.heardAt[id] < slackInterval && record.lagBytes <= l.getMinLagBytes() // It runs Raft.
	if hasCaughtUp || now > record.returnedAt+maxReturnDuration {
		voter.absence = nil
	}
}

func (l *leadership) observeSilence(id uint64, now time.Duration) {
	voter, ownCapacity := l.getFollower(id), l.core.pacer.getApplyCapacity()
	if capacity := l.core.pacer.peerCapacities[id]; voter.absence == nil && capacity > minAbsentCapacityShare*ownCapacity && ownCapacity > 0 {
		voter.absence = &absence{capacity: capacity, capacityShare: capacity / ownCapacity}
	}
	record := voter.absence
	if record == nil || now >= voter.retention.expiresAt {
		voter.absence = nil
		return
	}
	// A capacity that was measured with little load is too low, because small batches cost more for each byte.
	record.capacity = max(record.capacity, min(record.capacityShare, 1)*ownCapacity)
	record.rate, record.returnedAt = record.capacity, 0
	replayBytes := float64(l.core.config.Limits.SyncIntervalBytes)
	record.lagBytes = l.getLagBytes(max(voter.retention.afterIndex, voter.appliedIndex)) + replayBytes
}

// recordMessage notes that message has arrived from the voter. A restart ends the measurement of its rate, so a crash loop gets no slack.
func (f *follower) recordMessage(now time.Duration, message *pb.Message) {
	if runID := message.GetProbe().GetRunId(); runID != 0 && runID != f.runID {
		f.runID, f.catchUp = runID, catchUp{}
	}
	if now-f.lastMessageAt > silenceTimeout {
		f.firstMessageAt = now
	}
	f.lastMessageAt = now
}

// limitForAbsence lowers maxRate for a voter that is silent or returns.
func (s *slack) limitForAbsence(record *absence, now time.Duration) {
	switch {
	case record.returnedAt == 0:
		remainingBytes := (1-minCatchUpShare)*record.rate*returnDuration.Seconds() - record.lagBytes
		if rate := max(remainingBytes/absenceTimeConstant.Seconds(), minAbsenceShare*record.rate); rate < s.peakRate {
			s.throttledCount = 0
			s.lowerMaxRate(rate)
		}
	case record.rate > minAbsentCapacityShare*record.capacity:
		s.limitForCatchUp(record.rate, record.lagBytes, record.returnedAt+returnDuration-now)
	}
}
