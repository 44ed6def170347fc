package watcher

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// deadlineSpreadMs is how far rendezvous hashing may reorder the deadlines of a backlog.
	deadlineSpreadMs   = 1000
	typicalRecordBytes = 30
)

// sealedClaim is a sweep record with its filter.
type sealedClaim struct {
	*claim.SweepRecord
	filter *claim.Filter
	// unfreezeEpoch is the lowest attestor epoch of an index that can show the claim complete.
	unfreezeEpoch uint64
}

func (c sealedClaim) getScope(sourceID common.Hash) claim.Scope {
	scope := claim.Scope{SourceID: sourceID, FromHeight: c.FromHeight, ThroughHeight: c.ThroughHeight, Filter: c.filter}
	if c.HasSubject {
		scope.Subject = &c.Subject
	}
	return scope
}

// clone returns a copy that does not point into a claimBuffer.
func (c sealedClaim) clone() sealedClaim {
	c.SweepRecord = new(*c.SweepRecord)
	return c
}

// claimBuffer holds the claims of one response until they are counted. A claim that is needed for longer must be
// cloned.
type claimBuffer struct {
	records []claim.SweepRecord
	claims  []sealedClaim
}

var claimBufferPool = sync.Pool{New: func() any { return new(claimBuffer) }}

// resizeBuffer returns length elements with unspecified values, in the memory of buffer if they fit.
func resizeBuffer[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}

// decodeClaims adds the response's filters to filters, and replaces the buffer's claims with those of response.
func (b *claimBuffer) decodeClaims(response *bcrv1.StreamSweepResponse, filters map[uint64]*claim.Filter) (err error) {
	for _, definition := range response.GetFilters() {
		if filters[definition.GetFilterId()], err = claim.DecodeFilter(definition.GetEncoded()); err != nil {
			return err
		}
	}
	packed := response.GetRecords()
	if b.records, err = claim.DecodeSweepRecords(slices.Grow(b.records[:0], len(packed)/typicalRecordBytes), packed); err != nil {
		return err
	}
	if int(response.GetAssignedCount()) > len(b.records) {
		return fmt.Errorf("assigned_count %d exceeds the record count %d", response.GetAssignedCount(), len(b.records))
	}
	b.claims = resizeBuffer(b.claims, len(b.records))
	for i := range b.records {
		record := &b.records[i]
		filter := filters[record.FilterID]
		if filter == nil {
			return fmt.Errorf("claim %d has the undefined filter_id %d", record.Sequence, record.FilterID)
		}
		b.claims[i] = sealedClaim{record, filter, response.GetUnfreezeEpoch()}
	}
	return nil
}

// followFeed adds every sealed claim to the backlog.
func (w *watcher) followFeed(ctx context.Context) error {
	filters := map[uint64]*claim.Filter{}
	for {
		err := w.checkRegistryID(ctx)
		if err == nil {
			next := w.backlog.getProgress().received
			request := &bcrv1.StreamSweepRequest{RegistryEpoch: next.RegistryEpoch, FromSequence: next.Sequence}
			err = w.Registry.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
				w.metrics.feedTime.SetToCurrentTime()
				buffer := claimBufferPool.Get().(*claimBuffer)
				if err := buffer.decodeClaims(response, filters); err != nil {
					return fmt.Errorf("decode the sweep feed: %w", err)
				}
				return w.backlog.receive(ctx, response, w.createBatches(buffer, int(response.GetAssignedCount())))
			})
		}
		if !apierror.IsRetryable(err) || wait.Sleep(ctx, minRetryDelay) != nil {
			return err
		}
		w.warn("the registry is unavailable", err)
	}
}

func (c Config) checkRegistryID(ctx context.Context) error {
	registry, err := c.readRegistry(ctx)
	if expected := c.Genesis.RegistryID.Hex(); err == nil && registry.GetRegistryId() != expected {
		return apierror.New(apierror.WrongRegistry, "the replica serves registry %s, but genesis names %s", registry.GetRegistryId(), expected)
	}
	return err
}

// createBatches takes ownership of buffer. It returns a task for its last assignedCount claims and one for the
// others, unless they would be empty.
func (w *watcher) createBatches(buffer *claimBuffer, assignedCount int) (batches []*task) {
	unassignedCount := len(buffer.claims) - assignedCount
	if assignedCount > 0 {
		assigned := &task{claims: make([]sealedClaim, assignedCount), isAssigned: true}
		for i, sealed := range buffer.claims[unassignedCount:] {
			assigned.claims[i] = sealed.clone()
		}
		batches = append(batches, assigned)
	}
	if unassignedCount > 0 {
		batches = append(batches, &task{claims: buffer.claims[:unassignedCount], buffer: buffer})
	} else {
		claimBufferPool.Put(buffer)
	}
	for _, batch := range batches {
		batch.priority = w.getPriority(batch)
	}
	return batches
}

// getPriority orders a queue of the backlog, lowest first. A watcher that can sign works in seal order, so that its
// watermark advances. The others take the earliest deadline first, offset by their rendezvous rank, so that
// they cover different claims first.
func (w *watcher) getPriority(batch *task) uint64 {
	if w.Key != nil {
		return batch.claims[0].Sequence
	}
	deadline := uint64(math.MaxUint64)
	for _, sealed := range batch.claims {
		deadline = min(deadline, sealed.DeadlineClockMs)
	}
	return deadline + uint64(w.stagger.getRank(batch.claims[0].Sequence)*deadlineSpreadMs)
}
