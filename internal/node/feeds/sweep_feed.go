package feeds

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// A batch ends at the record that reaches either limit, and a message at the batch that does.
const (
	maxSweepRecords     = 2048
	maxSweepFilterBytes = 128 << 10
)

// maxLiveBacklog is the most seals that the feed publishes at once. More appear when a snapshot is installed.
const maxLiveBacklog = 32 * maxSweepRecords

const (
	// sweepBatchInterval is the least time between two published batches.
	sweepBatchInterval = 10 * time.Millisecond
	// sweepIdleInterval is the time before a batch without seals or refutations. These are the largest part of an
	// idle follower's CPU time, and the API promises a message every 500 ms.
	sweepIdleInterval = 450 * time.Millisecond
	// The mean time between the messages to one subscriber is sendIntervalPerSubscriber for each subscriber of
	// the replica, up to maxSendInterval. See journal/sweep-feed.md.
	sendIntervalPerSubscriber = 2 * time.Millisecond
	maxSendInterval           = 100 * time.Millisecond
)

// sweepBatch is the seals with sequences from firstSequence to nextSequence-1, and the state that they were
// read in. It is immutable once published, except for its link to the next batch.
type sweepBatch struct {
	commitIndex, registryEpoch, clockMs uint64
	unfreezeEpoch                       uint64
	firstSequence, nextSequence         uint64
	// firstCommitIndex is that of the first seal, or 0.
	firstCommitIndex uint64
	records          []byte
	filters          []*bcrv1.SweepFilter
	refutedSequences []uint64
	// isPartial reports that the state had later seals.
	isPartial bool

	// err, if set, replaces the fields above and ends every stream.
	err         error
	publishTime time.Time
	// next is set before superseded is closed.
	next       *sweepBatch
	superseded chan struct{}
}

// sweepFeed reads and encodes new seals once for all subscribers. The batches form a linked list of which the
// feed holds only the end, so a batch is garbage once every subscriber has passed it, and the feed never
// waits for a subscriber.
type sweepFeed struct {
	state *registry.Store
	// The goroutine in run is the only writer of latest, and owns announcedIndex: the commit index through
	// which refutations have been published.
	latest         atomic.Pointer[sweepBatch]
	announcedIndex uint64

	subscriberCount atomic.Int64
	// unassignedSequence is the lowest sequence above all those that were sent to a subscriber.
	unassignedSequence atomic.Uint64
}

func newSweepFeed(state *registry.Store) *sweepFeed {
	feed := &sweepFeed{state: state}
	feed.latest.Store(&sweepBatch{err: apierror.New(apierror.Recovering, "the replica is starting"), superseded: make(chan struct{})})
	return feed
}

// drawSendInterval returns the time until a subscriber's next message. The jitter spreads the subscribers
// evenly, so that one of them is due soon after every batch, and each is assigned an equal share.
func (f *sweepFeed) drawSendInterval() time.Duration {
	mean := min(time.Duration(f.subscriberCount.Load())*sendIntervalPerSubscriber, maxSendInterval)
	return mean*3/4 + rand.N(mean/2)
}

// assignClaims returns how many of the sequences from firstSequence to nextSequence-1, counted from the last,
// no earlier call has covered.
func (f *sweepFeed) assignClaims(firstSequence, nextSequence uint64) uint32 {
	for {
		unassigned := f.unassignedSequence.Load()
		if unassigned >= nextSequence || firstSequence == nextSequence {
			return 0
		}
		if f.unassignedSequence.CompareAndSwap(unassigned, nextSequence) {
			return uint32(nextSequence - max(unassigned, firstSequence))
		}
	}
}

func (f *sweepFeed) run(ctx context.Context) {
	for ctx.Err() == nil {
		previous := f.latest.Load()
		batch, stateSuperseded, err := f.readNextBatch(previous)
		if err != nil {
			batch = &sweepBatch{err: err}
		}
		hasChanges := batch.nextSequence != previous.nextSequence || len(batch.refutedSequences) > 0
		if hasChanges || time.Since(previous.publishTime) >= sweepIdleInterval {
			batch.publishTime, batch.superseded = time.Now(), make(chan struct{})
			previous.next = batch
			f.latest.Store(batch)
			close(previous.superseded)
		}
		if !batch.isPartial {
			waitForNextBatch(ctx, sweepBatchInterval, sweepIdleInterval-time.Since(f.latest.Load().publishTime), stateSuperseded)
		}
	}
}

// readNextBatch reads the seals since previous. At the start, or if they are more than maxLiveBacklog, the
// batch is empty and subscribers read the gap from the state.
func (f *sweepFeed) readNextBatch(previous *sweepBatch) (batch *sweepBatch, stateSuperseded <-chan struct{}, err error) {
	view, err := f.state.View()
	if err != nil {
		return nil, nil, err
	}
	defer view.Release()
	firstSequence, endSequence := previous.nextSequence, view.ClaimCount()+1
	if previous.err != nil || firstSequence > endSequence || endSequence-firstSequence > maxLiveBacklog {
		firstSequence, f.announcedIndex = endSequence, view.CommitIndex()
	}
	if batch, err = readSweepBatch(view, firstSequence, endSequence); err != nil {
		return nil, nil, err
	}
	batch.refutedSequences, err = view.ListRefutedSequences(f.announcedIndex, view.CommitIndex())
	f.announcedIndex = view.CommitIndex()
	return batch, view.Superseded(), err
}

// readSweepBatch reads as many of the seals from firstSequence to endSequence-1 as one message holds. view must
// contain all of them.
func readSweepBatch(view *registry.View, firstSequence, endSequence uint64) (*sweepBatch, error) {
	records, err := view.AppendSweepRecords(nil, firstSequence, int(min(endSequence-firstSequence, maxSweepRecords)))
	if err != nil {
		return nil, err
	}
	batch := &sweepBatch{
		commitIndex: view.CommitIndex(), registryEpoch: view.Epoch(), clockMs: view.ClockMs(),
		unfreezeEpoch: view.UnfreezeEpoch(), firstSequence: firstSequence,
	}
	filterBytes, hasFilter := 0, map[uint64]bool{}
	for i, record := range records {
		if hasFilter[record.FilterID] {
			continue
		}
		filter, err := view.GetFilter(record.FilterID)
		if err != nil {
			return nil, err
		}
		hasFilter[record.FilterID] = true
		batch.filters = append(batch.filters, &bcrv1.SweepFilter{FilterId: record.FilterID, Encoded: filter.Encode()})
		if filterBytes += len(filter.Encode()); filterBytes >= maxSweepFilterBytes {
			records = records[:i+1]
			break
		}
	}
	if len(records) > 0 {
		batch.firstCommitIndex = records[0].CommitIndex
	}
	batch.records = claim.AppendSweepRecords(nil, records)
	batch.nextSequence = firstSequence + uint64(len(records))
	if batch.isPartial = batch.nextSequence <= view.ClaimCount(); batch.isPartial {
		// Each log entry seals at most one claim, so the claims left out have higher commit indexes.
		batch.commitIndex = records[len(records)-1].CommitIndex
	}
	return batch, nil
}
