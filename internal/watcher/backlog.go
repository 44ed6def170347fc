package watcher

import (
	"cmp"
	"context"
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common/prque"
	"golang.org/x/sync/semaphore"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxBacklogClaims bounds a watcher's memory: with this many unresolved claims it stops reading the feed.
const maxBacklogClaims = 1 << 18

// task is unresolved claims in seal order: a batch to count, or disputed claims. Whoever took it from the
// backlog owns it, and changes claims only through the backlog.
type task struct {
	claims       []sealedClaim
	priority     uint64
	failureCount int
	// isAssigned reports that the replica sent the claims to this watcher first.
	isAssigned bool
	// buffer, if not nil, holds claims. The backlog recycles it.
	buffer *claimBuffer
}

// backlog holds every claim that was received and is not yet resolved.
//
// Invariant: a received claim that is in no task is complete, or is settled with its omissions stored. The
// watermark and the cursor are derived from that alone.
type backlog struct {
	capacity *semaphore.Weighted

	mutex                sync.Mutex
	tasks                map[*task]int64 // The value is the capacity that the task holds.
	assigned, unassigned *batchQueue
	// settled holds the statuses of the claims that are known to be no longer open.
	settled map[uint64]bcrv1.ClaimStatus
	// disputed holds, for each open claim in dispute, the function to call when it is settled.
	disputed    map[uint64]func()
	received    cursor
	commitIndex uint64
	sealIndex   uint64
	clockMs     uint64
}

// batchQueue is the batches that wait for one counting goroutine. The backlog's mutex guards batches.
type batchQueue struct {
	batches *prque.Prque[int64, *task]
	wakeup  chan struct{}
}

func newBatchQueue() *batchQueue {
	return &batchQueue{batches: prque.New[int64, *task](nil), wakeup: make(chan struct{}, 1)}
}

// progress is a snapshot of a backlog.
type progress struct {
	// received is the next claim of the feed, and resolved is the oldest one that still needs work.
	received, resolved cursor
	// watermark is a commit index at or before which every sealed claim is complete or settled.
	watermark uint64
	// sealIndex is at least the commit index of the latest seal received.
	sealIndex       uint64
	unresolvedCount int
	// remainingMs is the least window left on an open claim that is unresolved, or +Inf.
	remainingMs float64
}

func newBacklog(start cursor) *backlog {
	return &backlog{
		capacity:   semaphore.NewWeighted(maxBacklogClaims),
		tasks:      map[*task]int64{},
		assigned:   newBatchQueue(),
		unassigned: newBatchQueue(),
		settled:    map[uint64]bcrv1.ClaimStatus{},
		disputed:   map[uint64]func(){},
		received:   start,
	}
}

// receive records one response of the feed, whose claims are in batches. It blocks while the backlog is full.
func (b *backlog) receive(ctx context.Context, response *bcrv1.StreamSweepResponse, batches []*task) error {
	for _, batch := range batches {
		if err := b.capacity.Acquire(ctx, int64(len(batch.claims))); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, batch := range batches {
		b.tasks[batch] = int64(len(batch.claims))
		b.enqueue(batch)
		b.sealIndex = max(b.sealIndex, batch.claims[len(batch.claims)-1].CommitIndex)
	}
	if b.commitIndex == 0 {
		// The claims before the starting cursor were resolved earlier, but may not have been reported.
		b.sealIndex = max(b.sealIndex, response.GetCommitIndex())
	}
	for _, sequence := range response.GetRefutedSequences() {
		b.markSettled(sequence, statusRefuted)
	}
	b.received = cursor{RegistryEpoch: response.GetRegistryEpoch(), Sequence: response.GetNextSequence()}
	b.commitIndex = max(b.commitIndex, response.GetCommitIndex())
	b.clockMs = max(b.clockMs, response.GetClockMs())
	return nil
}

// takeNext blocks until queue has a batch, and returns the one with the lowest priority value.
func (b *backlog) takeNext(ctx context.Context, queue *batchQueue) (*task, error) {
	for ctx.Err() == nil {
		b.mutex.Lock()
		if !queue.batches.Empty() {
			defer b.mutex.Unlock()
			return queue.batches.PopItem(), nil
		}
		b.mutex.Unlock()
		select {
		case <-queue.wakeup:
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}

// split gives some claims of parent a task of their own, which is not queued.
func (b *backlog) split(parent *task, claims ...sealedClaim) *task {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	child := &task{claims: claims}
	b.tasks[child] = int64(len(claims))
	b.tasks[parent] -= int64(len(claims))
	return child
}

// finish resolves every claim of a task.
func (b *backlog) finish(finished *task) {
	b.requeue(finished, nil)
}

// requeue resolves every claim of a task but remaining, and queues those again.
func (b *backlog) requeue(current *task, remaining []sealedClaim) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.capacity.Release(b.tasks[current] - int64(len(remaining)))
	if current.buffer != nil {
		claimBufferPool.Put(current.buffer)
		current.buffer = nil
	}
	if len(remaining) == 0 {
		delete(b.tasks, current)
		return
	}
	current.claims, b.tasks[current] = remaining, int64(len(remaining))
	b.enqueue(current)
}

func (b *backlog) enqueue(batch *task) {
	queue := b.unassigned
	if batch.isAssigned {
		queue = b.assigned
	}
	queue.batches.Push(batch, -int64(batch.priority))
	select {
	case queue.wakeup <- struct{}{}:
	default:
	}
}

// setStatus records that a claim is settled, so that it no longer holds the watermark.
func (b *backlog) setStatus(sequence uint64, status bcrv1.ClaimStatus) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.markSettled(sequence, status)
}

func (b *backlog) markSettled(sequence uint64, status bcrv1.ClaimStatus) {
	b.settled[sequence] = status
	if onSettled, ok := b.disputed[sequence]; ok {
		delete(b.disputed, sequence)
		onSettled()
	}
}

// notifyWhenSettled calls onSettled, with the mutex held, once the claim is known to be settled.
func (b *backlog) notifyWhenSettled(sequence uint64, onSettled func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isSettled := b.settled[sequence]; isSettled {
		onSettled()
	} else {
		b.disputed[sequence] = onSettled
	}
}

// getStatus returns the last known status of an unresolved claim.
func (b *backlog) getStatus(sequence uint64) bcrv1.ClaimStatus {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return cmp.Or(b.settled[sequence], statusOpen)
}

// getProgress also forgets the statuses of resolved claims.
func (b *backlog) getProgress() progress {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	result := progress{received: b.received, resolved: b.received, watermark: b.commitIndex, sealIndex: b.sealIndex, remainingMs: math.Inf(1)}
	stillSettled := map[uint64]bcrv1.ClaimStatus{}
	for unresolved := range b.tasks {
		result.unresolvedCount += len(unresolved.claims)
		result.resolved.Sequence = min(result.resolved.Sequence, unresolved.claims[0].Sequence)
		for _, sealed := range unresolved.claims {
			if status, ok := b.settled[sealed.Sequence]; ok {
				stillSettled[sealed.Sequence] = status
				continue
			}
			result.watermark = min(result.watermark, sealed.CommitIndex-1)
			result.remainingMs = min(result.remainingMs, float64(sealed.DeadlineClockMs)-float64(b.clockMs))
		}
	}
	// A feed that is catching up announces refutations before their claims.
	for sequence, status := range b.settled {
		if sequence >= b.received.Sequence {
			stillSettled[sequence] = status
		}
	}
	b.settled = stillSettled
	return result
}
