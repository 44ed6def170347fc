package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// Never is later than every time in a history.
const Never = time.Duration(math.MaxInt64)

// Timeline bounds the time at which each log entry was committed, from the commit indexes in all responses.
type Timeline struct {
	// firstSeen is sorted by commit index. Each time is the earliest end of a call with that index or a higher one.
	firstSeen []observation
	// lastRead is sorted by commit index. Each time is the latest start of a read with that index or a lower one.
	lastRead []observation
}

type observation struct {
	commitIndex uint64
	time        time.Duration
}

// NewTimeline indexes the calls of a history.
func NewTimeline(history *History) *Timeline {
	var firstSeen, lastRead []observation
	for call := range history.YieldWrites {
		firstSeen = append(firstSeen, observation{call.CommitIndex, call.End})
	}
	for call := range history.YieldReads {
		firstSeen = append(firstSeen, observation{call.CommitIndex, call.End})
		if call.IsSuccess() {
			lastRead = append(lastRead, observation{call.CommitIndex, call.Start})
		}
	}
	for _, observations := range [][]observation{firstSeen, lastRead} {
		slices.SortFunc(observations, func(left, right observation) int { return cmp.Compare(left.commitIndex, right.commitIndex) })
	}
	for i := len(firstSeen) - 2; i >= 0; i-- {
		firstSeen[i].time = min(firstSeen[i].time, firstSeen[i+1].time)
	}
	for i := 1; i < len(lastRead); i++ {
		lastRead[i].time = max(lastRead[i].time, lastRead[i-1].time)
	}
	return &Timeline{firstSeen, lastRead}
}

// FindCommitInterval returns an interval within which the entry at commitIndex was committed. It starts with the
// last linearizable read that missed the entry, and ends with the first response that reflects it, or Never.
// An interval that ends before it starts proves a stale read.
func (t *Timeline) FindCommitInterval(commitIndex uint64) Interval {
	interval := Interval{Start: -Never, End: Never}
	if i := countBelow(t.lastRead, commitIndex); i > 0 {
		interval.Start = t.lastRead[i-1].time
	}
	if i := countBelow(t.firstSeen, commitIndex); i < len(t.firstSeen) {
		interval.End = t.firstSeen[i].time
	}
	return interval
}

func countBelow(observations []observation, commitIndex uint64) int {
	return sort.Search(len(observations), func(i int) bool { return observations[i].commitIndex >= commitIndex })
}

// YieldWrites yields every write attempt.
func (h *History) YieldWrites(yield func(*Call) bool) {
	_ = yieldCalls(h.SealWrites, yield) && yieldCalls(h.TransferWrites, yield) &&
		yieldCalls(h.RefutationWrites, yield) && yieldCalls(h.InvalidRefutationWrites, yield)
}

// YieldReads yields every linearizable read.
func (h *History) YieldReads(yield func(*Call) bool) {
	for read := range h.Verdicts {
		if !read.IsStale && !yield(&read.Call) {
			return
		}
	}
	_ = yieldCalls(h.ClaimReads, yield) && yieldCalls(h.MemberReads, yield) && yieldCalls(h.BalanceReads, yield) &&
		yieldCalls(h.SupplyReads, yield) && yieldCalls(h.ClockReads, yield)
}

// Verdicts yields every verdict read.
func (h *History) Verdicts(yield func(*VerdictRead) bool) {
	for _, reads := range [][]VerdictRead{h.VerdictReads, h.BookReads, h.ProbeReads} {
		for i := range reads {
			if !yield(&reads[i]) {
				return
			}
		}
	}
}

// FindAttestedHeight returns the highest checkpoint that is known to have been committed at a time.
func (h *History) FindAttestedHeight(at time.Duration) (height uint64, isKnown bool) {
	count := sort.Search(len(h.Checkpoints), func(i int) bool { return h.Checkpoints[i].Time > at })
	if count == 0 {
		return 0, false
	}
	return h.Checkpoints[count-1].Height, true
}

// CallRecord is a pointer to a record type that embeds Call.
type CallRecord[Record any] interface {
	*Record
	GetCall() *Call
}

// GetCall returns c, which gives generic code access to the Call that a record embeds.
func (c *Call) GetCall() *Call { return c }

func yieldCalls[Record any, Pointer CallRecord[Record]](records []Record, yield func(*Call) bool) bool {
	for i := range records {
		if !yield(Pointer(&records[i]).GetCall()) {
			return false
		}
	}
	return true
}
