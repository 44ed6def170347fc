package feeds

import (
	"context"
	"errors"
	"fmt"
	"github.com/wuyan-lending/bcr/internal/base/exp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const relayRetryDelay = 100 * time.Millisecond

var (
	errJoined       = errors.New("the subscriber has reached the relay's batches")
	errRelayStopped = apierror.New(apierror.Unavailable, "the gateway is shutting down")
)

// Upstream is the part of client.Client that a Relay uses.
type Upstream interface {
	GetRegistry(context.Context, *bcrv1.GetRegistryRequest) (*bcrv1.GetRegistryResponse, error)
	FollowSweep(context.Context, *bcrv1.StreamSweepRequest, func(*bcrv1.StreamSweepResponse) error) error
}

// Relay serves the sweep feed to many watchers from one subscription to a replica. It keeps no backlog: each subscriber first has a
// subscription of its own, until it has reached the shared one. The claims that replicas assign to the relay go to its first
// subscriber, so the shared subscription exists only while there is one. See journal/sweep-relay.md.
type Relay struct {
	// ctx ends every stream.
	ctx      context.Context
	upstream Upstream

	mutex sync.Mutex
	// session is nil without subscribers.
	session *relaySession
}

// relaySession is the shared subscription.
type relaySession struct {
	feed *sweepFeed
	// assignedEnd is the sequence after the latest claim that a replica has assigned to the relay.
	assignedEnd atomic.Uint64
	stop        func()
}

// NewRelay returns a Relay that serves until ctx ends.
func NewRelay(ctx context.Context, upstream Upstream) *Relay {
	return &Relay{ctx: ctx, upstream: upstream}
}

// joinSession counts a subscriber until it calls leave.
func (r *Relay) joinSession() (feed *sweepFeed, leave func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session == nil {
		ctx, cancel := context.WithCancel(r.ctx)
		var publishing sync.WaitGroup
		started := &relaySession{feed: newSweepFeed(nil, false), stop: func() { cancel(); publishing.Wait() }}
		started.feed.assignsSequences = func(first, _ registry.Sequence) bool { return uint64(first) < started.assignedEnd.Load() }
		publishing.Go(func() {
			for ; ctx.Err() == nil; _ = wait.Sleep(ctx, relayRetryDelay) {
				started.feed.publishBatch(&sweepBatch{err: started.publishResponses(ctx, r.upstream)})
			}
		})
		r.session = started
	}
	joined := r.session
	joined.feed.subscriberCount.Add(1)
	return joined.feed, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if joined.feed.subscriberCount.Add(-1) == 0 {
			joined.stop()
			r.session = nil
		}
	}
}

// publishResponses publishes consecutive batches from the newest claim, and returns the error that ends the subscribers' streams.
func (s *relaySession) publishResponses(ctx context.Context, upstream Upstream) error {
	state, err := upstream.GetRegistry(ctx, &bcrv1.GetRegistryRequest{Consistency: &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}})
	if err == nil {
		filters := map[uint64]filterDefinition{}
		request := &bcrv1.StreamSweepRequest{RegistryEpoch: state.GetRegistryEpoch(), FromSequence: state.GetClaimCount() + 1}
		err = upstream.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
			batch, err := convertResponse(response, filters)
			if err != nil {
				return err
			}
			if response.GetAssignedCount() > 0 {
				s.assignedEnd.Store(response.GetNextSequence())
			}
			if batch.assignedCount = response.GetAssignedCount(); batch.assignedCount > 0 {
				exp.Trace("G", response.GetNextSequence(), batch.assignedCount, s.feed.subscriberCount.Load())
			}
			s.feed.publishBatch(batch)
			return nil
		})
	}
	return apierror.New(apierror.Unavailable, "the gateway lost the replicas' sweep feed: %v", err)
}

// convertResponse moves the definitions of response to filters, and returns a batch that defines each of its own filters.
func convertResponse(response *bcrv1.StreamSweepResponse, filters map[uint64]filterDefinition) (*sweepBatch, error) {
	if response.GetResetsFilters() {
		clear(filters)
	}
	for _, definition := range response.GetFilters() {
		filter, err := claim.DecodeFilter(definition.GetEncoded())
		if err != nil {
			return nil, err
		}
		filters[definition.GetFilterId()] = filterDefinition{definition, getFilterWeight(filter)}
	}
	records, err := claim.DecodeSweepRecords(nil, response.GetRecords())
	if err != nil {
		return nil, err
	}
	nextSequence := registry.Sequence(response.GetNextSequence())
	batch := &sweepBatch{
		commitIndex: registry.CommitIndex(response.GetCommitIndex()), clockMs: registry.ClockReading(response.GetClockMs()),
		registryEpoch: response.GetRegistryEpoch(), unfreezeEpoch: response.GetUnfreezeEpoch(),
		firstSequence: nextSequence - registry.Sequence(len(records)), nextSequence: nextSequence, records: response.GetRecords(), recordCount: len(records),
		refutedSequences: response.GetRefutedSequences(), storedOmissions: response.GetStoredOmissions(),
	}
	hasFilter := map[uint64]bool{}
	for i := range records {
		if id := records[i].FilterID; !hasFilter[id] {
			if filters[id].SweepFilter == nil {
				return nil, fmt.Errorf("claim %d has the undefined filter_id %d", records[i].Sequence, id)
			}
			hasFilter[id], batch.filters = true, append(batch.filters, filters[id])
		}
	}
	return batch, nil
}

// StreamSweep serves one subscription.
func (r *Relay) StreamSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, send func(*bcrv1.StreamSweepResponse) error) error {
	if request.GetSeriesOnly() {
		return apierror.New(apierror.Unavailable, "a gateway does not relay series_only: send this request to a replica")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	feed, leave := r.joinSession()
	defer leave()
	batch, nextSequence, err := r.forwardBacklog(ctx, feed, request, send)
	subscriber := newSweepSubscriber(feed, nextSequence, send)
	subscriber.sentWeight = maxStreamFilterWeight // The subscriber forgets the filters of its own subscription.
	for err == nil && ctx.Err() == nil {
		if subscriber.needsBacklog(batch) {
			err = subscriber.sendRest(batch)
		} else {
			batch, err = subscriber.sendLive(ctx, batch)
		}
	}
	if ctx.Err() != nil {
		return errRelayStopped
	}
	return err
}

// forwardBacklog passes the responses of a subscription of its own to send, until they have reached the returned batch of feed.
func (r *Relay) forwardBacklog(
	ctx context.Context, feed *sweepFeed, request *bcrv1.StreamSweepRequest, send func(*bcrv1.StreamSweepResponse) error,
) (reached *sweepBatch, nextSequence registry.Sequence, err error) {
	reached = feed.latest.Load()
	err = r.upstream.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
		if err := send(response); err != nil {
			return err
		}
		// The latest batch may always be ahead of a paced subscription, so the goal is one that was the latest a moment ago.
		isUsable := func() bool { return reached.err == nil && reached.registryEpoch == response.GetRegistryEpoch() }
		if !isUsable() || time.Since(reached.publishTime) > maxSubscriberLag/4 {
			reached = feed.latest.Load()
		}
		// Refutations can follow the last seal, so an equal sequence does not show that the subscriber has every earlier announcement.
		nextSequence = registry.Sequence(response.GetNextSequence())
		if isUsable() && nextSequence >= reached.firstSequence && response.GetCommitIndex() >= uint64(reached.commitIndex) {
			return errJoined
		}
		return nil
	})
	if errors.Is(err, errJoined) {
		err = nil
	}
	return reached, nextSequence, err
}

// sendRest sends the records of batch that the subscriber lacks.
func (s *sweepSubscriber) sendRest(batch *sweepBatch) error {
	if s.nextSequence < batch.firstSequence {
		return apierror.New(apierror.Unavailable, "the relayed feed skips from sequence %d to %d", s.nextSequence, batch.firstSequence)
	}
	records, err := claim.DecodeSweepRecords(nil, batch.records)
	if err != nil {
		return err
	}
	records = records[s.nextSequence-batch.firstSequence:]
	rest := &sweepBatch{
		commitIndex: batch.commitIndex, clockMs: batch.clockMs, registryEpoch: batch.registryEpoch, unfreezeEpoch: batch.unfreezeEpoch,
		firstSequence: s.nextSequence, nextSequence: batch.nextSequence, records: claim.AppendSweepRecords(nil, records), recordCount: len(records), filters: batch.filters,
	}
	_, err = s.sendBatches(rest, rest)
	return err
}
