package logarchive

import (
	"cmp"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
)

const (
	// maxWriterLag is the age of its log's end above which a writer lags. It leaves a successor the rest of 5 s.
	maxWriterLag = 2 * time.Second
	// takeoverDelay is how long the head stays unchanged before the first candidate takes over. Each later one waits another rankDelay.
	takeoverDelay, rankDelay = 1500 * time.Millisecond, pollInterval
	// A candidate whose Apply is over maxCandidateApplyDelay behind withdraws, unless the head has been unchanged for maxVacancy.
	maxCandidateApplyDelay, maxVacancy = time.Second, 4 * time.Second
	// trialDuration is the time that a new writer has to pass a lagging one.
	trialDuration = 2 * time.Second
	// The grace period doubles between these bounds, and ends once no head has lagged for graceResetDelay.
	minGracePeriod, maxGracePeriod, graceResetDelay = 1500 * time.Millisecond, 5 * time.Minute, 10 * time.Second
)

// succession decides from the heads that one replica sees whether it starts an upload. It compares no clocks of different hosts.
//
// A candidate starts if the writer has stopped or lags. A lagging writer continues meanwhile, and the two contest the role: the one
// that reads a better head than its own stops. The upload thus moves to a faster replica, and never pauses for a slower one. If the
// archive or a backlog is the cause, a contest only repeats writes, so each is followed by a longer grace period.
type succession struct {
	// lastHead is the last one that this replica read or wrote, and changeTime is when it first did.
	lastHead   head
	changeTime time.Time
	// laggingTime is when lastHead last lagged, and currentTime when it last did not.
	laggingTime, currentTime time.Time
	// The grace period began at the last change of the writer or failure of the archive, and last grew at doublingTime.
	graceStartTime, doublingTime time.Time
	gracePeriod                  time.Duration
	previousWriterID             uint64
}

func (s *succession) recordHead(current head, now time.Time) {
	if current.WriterID != s.lastHead.WriterID {
		s.previousWriterID = s.lastHead.WriterID
		s.startGracePeriod(now)
	}
	if current != s.lastHead {
		s.lastHead, s.changeTime = current, now
	}
	if current.isLagging() {
		s.laggingTime = now
	} else if s.currentTime = now; now.Sub(s.laggingTime) > graceResetDelay {
		s.gracePeriod = 0
	}
}

// recordFailure keeps the candidates from all starting at the end of an outage.
func (s *succession) recordFailure(now time.Time) {
	s.changeTime = now
	s.startGracePeriod(now)
}

func (s *succession) startGracePeriod(now time.Time) {
	if now.Sub(s.doublingTime) > trialDuration+2*pollInterval { // The writer's id changes several times in one contest.
		s.gracePeriod, s.doublingTime = min(2*s.gracePeriod, maxGracePeriod), now
	}
	s.gracePeriod, s.graceStartTime = max(s.gracePeriod, minGracePeriod), now
}

func (s *succession) hasWriterStopped(status core.Status, now time.Time) bool {
	delay := time.Duration(s.getRank(status)) * rankDelay
	if !s.lastHead.IsVacant {
		delay += takeoverDelay
	}
	return now.Sub(s.changeTime) >= delay
}

func (s *succession) isTakeoverDue(status core.Status, now time.Time) bool {
	delay := time.Duration(s.getRank(status)) * rankDelay
	return s.hasWriterStopped(status, now) || s.lastHead.isLagging() && now.Sub(s.currentTime) > delay && now.Sub(s.graceStartTime) > s.gracePeriod+delay
}

// getRank prefers the followers, whose links have capacity to spare, and puts the last two writers behind them.
func (s *succession) getRank(status core.Status) int {
	candidates := status.Membership.GetVoters()
	for _, demoted := range []uint64{s.previousWriterID, status.LeaderID, s.lastHead.WriterID} {
		if index := slices.Index(candidates, demoted); index >= 0 {
			candidates = append(slices.Delete(candidates, index, index+1), demoted)
		}
	}
	if rank := slices.Index(candidates, status.ID); rank >= 0 {
		return rank
	}
	return len(candidates)
}

// isLagging is false until the log begins.
func (h *head) isLagging() bool {
	return h.LogEndMs != 0 && h.WriteMs-h.LogEndMs > maxWriterLag.Milliseconds()
}

// losesTo reports whether the writer of h stops after reading other. If neither lags, the earlier one continues, and so keeps its checkpoint.
func (h head) losesTo(other head) bool {
	order := cmp.Or(cmp.Compare(h.WriterStartMs, other.WriterStartMs), cmp.Compare(h.WriterID, other.WriterID))
	switch {
	case other.WriterID == 0 || other.WriterID == h.WriterID || other.IsVacant:
		return false
	case h.isLagging() != other.isLagging():
		return h.isLagging()
	case h.isLagging():
		order = cmp.Or(other.LogEnd.Compare(h.LogEnd), cmp.Compare(other.PackNumber, h.PackNumber), order)
		return order > 0 && h.WriteMs-h.WriterStartMs >= trialDuration.Milliseconds()
	default:
		return order > 0
	}
}
