package watcher

import "math"

// Weights approximate the bytes of a task, of a claim, and of a decoded filter with its terms.
const (
	taskWeight, claimWeight, filterWeight, termWeight = 320, 192, 1024, 256
	// A packed claim is a record of about 30 bytes and a pointer. So maxBackupWeight is 5 s of 60,000 claims a second.
	packedClaimWeight = 48
	// With open claims of maxOpenWeight unresolved, the watcher stops reading the feed.
	maxOpenWeight = 64 << 20
	// From maxBackupWeight, a watcher without a key keeps only the range of the further claims that are not assigned to it.
	maxBackupWeight = 16 << 20
	// With settled claims of maxSettledWeight unresolved, it keeps only the range of the sequences of further ones.
	maxSettledWeight = 8 << 20
)

// sequenceRange is the sequences from first to end-1.
type sequenceRange struct{ first, end uint64 }

func (r sequenceRange) isEmpty() bool { return r.first >= r.end }

// includeRange extends r to contain other.
func (r *sequenceRange) includeRange(other sequenceRange) {
	if r.isEmpty() {
		*r = other
	} else if !other.isEmpty() {
		*r = sequenceRange{min(r.first, other.first), max(r.end, other.end)}
	}
}

// backlog holds the claims that are not yet resolved. Only the coordinator's goroutine uses it.
//
// Invariant: a claim before received is complete or settled, unless it is in a task of openTasks or, for a watcher without a
// key, in deferred or a task of settledWork. If it is settled, its omissions are stored, unless it is in a task or in deferred.
// The watermark and the cursor follow from that alone.
type backlog struct {
	tasks map[*task]struct{}
	// openTasks is ordered by the commit index of each task's first claim.
	openTasks                 taskHeap
	openWeight, settledWeight int
	// refutations has the refutation tasks by sequence.
	refutations map[uint64]*task
	announced   announcements
	// deferred contains the claims that were skipped or did not fit, and that must be read from the feed again.
	deferred sequenceRange
	// No settled claim before startSequence needs work.
	startSequence uint64

	// The position of the feed.
	registryEpoch, received, commitIndex, clockMs uint64
}

func newBacklog(start cursor) *backlog {
	return &backlog{
		tasks: map[*task]struct{}{}, refutations: map[uint64]*task{}, announced: newAnnouncements(),
		registryEpoch: start.RegistryEpoch, received: start.OpenSequence, deferred: sequenceRange{start.Sequence, start.OpenSequence},
		startSequence: start.Sequence,
	}
}

func (b *backlog) addTask(added *task) {
	b.tasks[added] = struct{}{}
	if added.kind == settledWork {
		b.settledWeight += added.weight
		return
	}
	b.openWeight += added.weight
	b.openTasks.insertTask(&added.watermarkEntry, added, added.firstCommitIndex)
	if added.kind.isRefutation() {
		b.refutations[added.firstSequence] = added
	}
}

func (b *backlog) hasTask(candidate *task) bool {
	_, isPresent := b.tasks[candidate]
	return isPresent
}

func (b *backlog) removeTask(removed *task) {
	delete(b.tasks, removed)
	removed.queueEntry.removeFromHeap()
	removed.watermarkEntry.removeFromHeap()
	if removed.kind == settledWork {
		b.settledWeight -= removed.weight
		return
	}
	b.openWeight -= removed.weight
	if removed.kind.isRefutation() {
		delete(b.refutations, removed.firstSequence)
	}
}

// getWatermark returns a commit index at or before which every claim of the feed is complete or settled.
func (b *backlog) getWatermark() uint64 {
	if len(b.openTasks) == 0 {
		return b.commitIndex
	}
	return min(b.commitIndex, b.openTasks[0].key-1)
}

// backlogSummary is what the gauges and the cursor file show of a backlog.
type backlogSummary struct {
	cursor
	unresolvedCount int
	// remainingMs is the least window left on an open claim that is unresolved, or +Inf.
	remainingMs float64
}

func (b *backlog) getSummary() backlogSummary {
	summary := backlogSummary{cursor: cursor{b.registryEpoch, max(b.received, b.startSequence), b.received}, remainingMs: math.Inf(1)}
	if !b.deferred.isEmpty() {
		summary.Sequence = b.deferred.first
	}
	for unresolved := range b.tasks {
		summary.unresolvedCount += unresolved.claimCount
		summary.Sequence = min(summary.Sequence, unresolved.firstSequence)
		if unresolved.kind != settledWork {
			summary.OpenSequence = min(summary.OpenSequence, unresolved.firstSequence)
			summary.remainingMs = min(summary.remainingMs, float64(unresolved.deadlineClockMs)-float64(b.clockMs))
		}
	}
	return summary
}

// pruneAnnouncements forgets the announcements that no task needs.
func (b *backlog) pruneAnnouncements() {
	firstUndecided, disputedSequences := b.received, map[uint64]bool{}
	for unresolved := range b.tasks {
		if unresolved.kind <= backupCount || unresolved.kind == backupWait {
			firstUndecided = min(firstUndecided, unresolved.firstSequence)
		} else {
			disputedSequences[unresolved.firstSequence] = true
		}
	}
	b.announced.pruneBefore(firstUndecided, disputedSequences)
}
