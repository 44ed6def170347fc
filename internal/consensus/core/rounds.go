package core

import (
	"slices"
	"time"
)

const (
	// maxBatchDelay is the longest that a batch grows while its predecessor is unanswered. Over short links the
	// answer comes first; over long ones several batches are in flight.
	maxBatchDelay = 5 * time.Millisecond
	// roundResendInterval is the time after which an unanswered round is regarded as lost.
	roundResendInterval = 250 * time.Millisecond
)

// rounds batches readers into requests for a read index. A reader never joins a round that was already sent, whose
// index could precede the read. The answer to a round also serves all earlier ones, so a lost round is repeated by
// starting another.
type rounds[Reader any] struct {
	unsent     []Reader
	sent       []round[Reader]
	lastSentAt time.Duration
	resendAt   time.Duration
}

type round[Reader any] struct {
	id      uint64
	sentAt  time.Duration
	readers []Reader
}

func (r *rounds[Reader]) addReader(reader Reader) { r.unsent = append(r.unsent, reader) }

// scheduleResend makes a new round due if any is unanswered.
func (r *rounds[Reader]) scheduleResend() { r.resendAt = 0 }

// getNextRoundTime returns when the next round is due, which may be in the past or never.
func (r *rounds[Reader]) getNextRoundTime() time.Duration {
	switch {
	case len(r.sent) == 0 && len(r.unsent) == 0:
		return never
	case len(r.sent) == 0:
		return 0
	case len(r.unsent) == 0:
		return r.resendAt
	default:
		return min(r.resendAt, r.lastSentAt+maxBatchDelay)
	}
}

// hasUnansweredRound reports whether a round with readers that was sent before cutoff has no answer.
func (r *rounds[Reader]) hasUnansweredRound(cutoff time.Duration) bool {
	index := slices.IndexFunc(r.sent, func(sent round[Reader]) bool { return len(sent.readers) > 0 })
	return index >= 0 && r.sent[index].sentAt < cutoff
}

// findSentTime returns when round id was sent, if it has no answer yet.
func (r *rounds[Reader]) findSentTime(id uint64) (sentAt time.Duration, found bool) {
	index := slices.IndexFunc(r.sent, func(sent round[Reader]) bool { return sent.id == id })
	if index < 0 {
		return 0, false
	}
	return r.sent[index].sentAt, true
}

// removeReaders keeps the rounds, so that a late answer still shows how long one takes.
func (r *rounds[Reader]) removeReaders() {
	r.unsent = nil
	for index := range r.sent {
		r.sent[index].readers = nil
	}
}

// removeEmptyRounds removes the rounds without readers that were sent before cutoff.
func (r *rounds[Reader]) removeEmptyRounds(cutoff time.Duration) {
	r.sent = slices.DeleteFunc(r.sent, func(sent round[Reader]) bool { return len(sent.readers) == 0 && sent.sentAt < cutoff })
}

func (r *rounds[Reader]) startRound(now time.Duration, id uint64) {
	r.sent, r.unsent = append(r.sent, round[Reader]{id: id, sentAt: now, readers: r.unsent}), nil
	r.lastSentAt, r.resendAt = now, now+roundResendInterval
}

// finishRound returns the readers that the answer to round id serves.
func (r *rounds[Reader]) finishRound(id uint64) []Reader {
	count := slices.IndexFunc(r.sent, func(sent round[Reader]) bool { return sent.id == id }) + 1
	var readers []Reader
	for _, finished := range r.sent[:count] {
		readers = append(readers, finished.readers...)
	}
	r.sent = slices.Delete(r.sent, 0, count)
	return readers
}
