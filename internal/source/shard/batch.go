package shard

import (
	"context"
	"sync"

	"github.com/wuyan-lending/bcr/internal/base/multiplex"
)

// The limits of a batch. The measurements are in journal/source-shards.md.
const (
	// maxBatchedMembers bounds a proof in a batch, so that the others wait for it less than a millisecond.
	maxBatchedMembers = multiplex.MaxBatchMembers / multiplex.MaxShardQueries
	// maxBatcherCalls is the number of calls in progress from which a further one waits.
	maxBatcherCalls = 1
)

// batcher combines the small queries of one kind for one shard. It has no timer: a query waits only while an earlier call is
// in progress, and all that wait then share the next call. So batches grow with the load, and an idle source adds no delay.
type batcher[Query, Result any] struct {
	// send returns a result for each query, which is nil if that query failed. It fails only if no replica answers.
	send func(ctx context.Context, queries []*Query) ([]*Result, error)

	mutex     sync.Mutex
	callCount int
	waiting   []*pendingQuery[Query, Result]
}

// pendingQuery is a query whose result and err are set once done is closed.
type pendingQuery[Query, Result any] struct {
	query  *Query
	result *Result
	err    error
	done   chan struct{}
}

// submitQuery returns nil without an error if the query failed. The caller then repeats it alone, for failover and the cause.
func (b *batcher[Query, Result]) submitQuery(ctx context.Context, query *Query) (*Result, error) {
	pending := &pendingQuery[Query, Result]{query: query, done: make(chan struct{})}
	b.mutex.Lock()
	if b.waiting = append(b.waiting, pending); b.callCount < maxBatcherCalls {
		b.callCount++
		go b.sendBatches()
	}
	b.mutex.Unlock()
	select {
	case <-pending.done:
		return pending.result, pending.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// sendBatches returns once no query waits. A failed call also fails those that wait, so a silent shard accumulates none.
func (b *batcher[Query, Result]) sendBatches() {
	for batch := b.takeBatch(nil); len(batch) > 0; {
		queries := make([]*Query, len(batch))
		for i, pending := range batch {
			queries[i] = pending.query
		}
		results, err := b.send(context.Background(), queries)
		for i, pending := range batch {
			if pending.err = err; i < len(results) {
				pending.result = results[i]
			}
			close(pending.done)
		}
		batch = b.takeBatch(err)
	}
}

// takeBatch ends the caller's count in callCount if its result is empty.
func (b *batcher[Query, Result]) takeBatch(previousErr error) (batch []*pendingQuery[Query, Result]) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for ; previousErr != nil && len(b.waiting) > 0; b.waiting = b.waiting[1:] {
		b.waiting[0].err = previousErr
		close(b.waiting[0].done)
	}
	length := min(len(b.waiting), multiplex.MaxShardQueries)
	if batch, b.waiting = b.waiting[:length], b.waiting[length:]; length == 0 {
		b.callCount, b.waiting = b.callCount-1, nil
	}
	return batch
}
