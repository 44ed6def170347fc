package watcher

import (
	"container/heap"
	"context"
	"time"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// taskKind selects a task's queue. Each queue has its own workers, so no kind waits behind another.
type taskKind int

const (
	// The first count of the claims that the replica sent to this watcher first, and of the others.
	assignedCount taskKind = iota
	backupCount
	// repeatedCount is for open claims that an earlier count could not check.
	repeatedCount
	// comparisonWait holds the claims of a first count that were exact, until the comparison of their index's checkpoint ends.
	comparisonWait
	// backupWait holds false claims while the watcher leaves them to others, who usually refute them all.
	backupWait
	assignedRefutation
	backupRefutation
	// repeatedRefutation keeps refutations that cannot succeed from starving new ones.
	repeatedRefutation
	// settledWork is every task on settled or deferred claims: reading them again, counting them, and submitting evidence.
	settledWork
	taskKindCount
)

// firstAttemptKinds are the queues that must be empty before a task of settledWork starts.
var firstAttemptKinds = []taskKind{assignedCount, backupCount, backupWait, assignedRefutation, backupRefutation}

func (k taskKind) isRefutation() bool { return k >= assignedRefutation && k <= repeatedRefutation }

// task is one step of the work on some claims. The coordinator owns it, except that a worker owns claims during run.
type task struct {
	kind taskKind
	run  func(*sweeper, context.Context, *task) outcome
	// claims are in seal order. A refutation or a submission of evidence has one.
	claims []sealedClaim
	// packed, unless nil, is the message whose records are the claims: the first claimCount, or in a backupWait those at recordIndexes.
	packed        *feedMessage
	recordIndexes []int
	// unannounced has the sequences of a backupWait from the first whose refutation it has not seen announced.
	unannounced []uint64
	// decoded has the records of packed, or is nil once the task has been queued behind maxDecodedCounts, or unpacked.
	decoded *recordBuffer
	// parts is nil, or has the tasks that a merged count replaces.
	parts []*task
	// startTime, unless zero, is the earliest time of the next call of run.
	creationTime, startTime time.Time
	backoff                 wait.Backoff
	// holdsWatermark is set for a run of the oldest task of a designated watcher.
	holdsWatermark bool

	// These describe the claims, so that the coordinator need not read them.
	firstSequence, firstCommitIndex, deadlineClockMs uint64
	claimCount, weight                               int
	// weighedFilters is a direct-mapped set of filters that weight includes.
	weighedFilters [8]*claim.Filter
	// queueEntry is in the heap that the task waits in, and watermarkEntry in the heap of tasks on open claims.
	queueEntry, watermarkEntry heapEntry
}

// includeRecord adds a claim to the description of the task's claims.
func (t *task) includeRecord(record *claim.SweepRecord, filter *claim.Filter) {
	if t.claimCount++; t.claimCount == 1 {
		t.firstSequence, t.firstCommitIndex, t.deadlineClockMs = record.Sequence, record.CommitIndex, record.DeadlineClockMs
		t.weight = taskWeight
	}
	t.deadlineClockMs = min(t.deadlineClockMs, record.DeadlineClockMs)
	if t.weight += claimWeight; t.packed != nil {
		t.weight -= claimWeight - packedClaimWeight
	}
	if weighed := &t.weighedFilters[record.FilterID%uint64(len(t.weighedFilters))]; *weighed != filter {
		*weighed, t.weight = filter, t.weight+filterWeight+termWeight*len(filter.Terms())
	}
}

// appendClaims appends the task's claims to claims.
func (t *task) appendClaims(claims []sealedClaim) []sealedClaim {
	if t.packed == nil {
		return append(claims, t.claims...)
	}
	if t.decoded == nil {
		t.decoded = recordBufferPool.Get().(*recordBuffer)
		t.decoded.records, _ = claim.DecodeSweepRecords(t.decoded.records[:0], t.packed.GetRecords()) // decodeMessage has succeeded.
	}
	defer t.releaseRecords()
	return t.packed.appendClaims(claims, t.decoded.records[:t.claimCount], 0)
}

func (t *task) releaseRecords() {
	if t.decoded != nil {
		recordBufferPool.Put(t.decoded)
		t.decoded = nil
	}
}

// outcome is the result of running a task. The claims of a count that it does not list are resolved.
type outcome struct {
	// err, if set, makes the task run again after a backoff.
	err error
	// successors count the claims that have no result yet.
	successors []*task
	// waits are packed, and hold claims with a surplus that disputed lacks.
	waits []*task
	// countDuration is the time of the slowest index in a count.
	countDuration time.Duration
	failure       countFailure
	// disputed has the claims with a surplus, and settled those that were settled before an index could count them.
	disputed, settled []sealedClaim
	// lackingEvidence has the settled claims whose stored omissions do not suffice.
	lackingEvidence []sealedClaim
	// status is how the claim of a refutation is settled, and isWon whether this watcher refuted it.
	status bcrv1.ClaimStatus
	isWon  bool
	// attemptDuration is 0 unless the registry has answered a refutation.
	attemptDuration time.Duration
	// isComplete ends a refutation whose claim has no surplus after all.
	isComplete bool
	// releasesWatermark lets the watermark pass the claim of a refutation that runs again, because the first index has passed it.
	releasesWatermark bool
	// unread is the part of a range of deferred claims that the task did not read.
	unread sequenceRange
}

// heapEntry is the position of a task in at most one taskHeap.
type heapEntry struct {
	task  *task
	key   uint64
	owner *taskHeap
	index int
}

func (e *heapEntry) removeFromHeap() {
	if e.owner != nil {
		heap.Remove(e.owner, e.index)
	}
}

// taskHeap has the entry with the lowest key at index 0.
type taskHeap []*heapEntry

func (h *taskHeap) insertTask(entry *heapEntry, inserted *task, key uint64) {
	*entry = heapEntry{task: inserted, key: key, owner: h, index: len(*h)}
	heap.Push(h, entry)
}

func (h *taskHeap) popTask() *task { return heap.Pop(h).(*task) }

func (h *taskHeap) Len() int           { return len(*h) }
func (h *taskHeap) Less(i, j int) bool { return (*h)[i].key < (*h)[j].key }
func (h *taskHeap) Push(entry any)     { *h = append(*h, entry.(*heapEntry)) }

func (h *taskHeap) Swap(i, j int) {
	entries := *h
	entries[i], entries[j] = entries[j], entries[i]
	entries[i].index, entries[j].index = i, j
}

func (h *taskHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	last.owner, (*h)[lastIndex], *h = nil, nil, (*h)[:lastIndex]
	return last.task
}
