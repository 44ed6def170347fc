package server

import (
	"context"
	"math/big"
	"time"

	"connectrpc.com/connect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/admission"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// sweepSubscriber is the state of one StreamSweep call.
type sweepSubscriber struct {
	stream       *connect.ServerStream[bcrv1.StreamSweepResponse]
	nextSequence uint64
	// sentFilters has one bit for each filter id, which are dense.
	sentFilters big.Int
}

// StreamSweep implements RegistryService.
func (s *Server) StreamSweep(
	ctx context.Context, request *bcrv1.StreamSweepRequest, stream *connect.ServerStream[bcrv1.StreamSweepResponse],
) error {
	firstSequence, err := readLocal(s, func(view *registry.View) (uint64, error) { return getFirstSequence(view, request) })
	if err != nil {
		return err
	}
	subscriber := &sweepSubscriber{stream: stream, nextSequence: firstSequence}
	for batch := s.sweepFeed.latest.Load(); ; {
		if err := s.checkStream(ctx); err != nil {
			return err
		}
		if subscriber.nextSequence < batch.nextSequence && subscriber.nextSequence != batch.firstSequence {
			if err := s.sendBacklog(ctx, subscriber, batch.nextSequence); err != nil {
				return err
			}
			if subscriber.nextSequence < batch.nextSequence {
				batch = s.sweepFeed.latest.Load()
			}
			continue
		}
		if batch, err = subscriber.sendLive(ctx, batch); err != nil {
			return err
		}
	}
}

func getFirstSequence(view *registry.View, request *bcrv1.StreamSweepRequest) (uint64, error) {
	epoch, sequence := request.GetRegistryEpoch(), request.GetFromSequence()
	if epoch != view.Epoch() && (epoch != 0 || sequence > 1) {
		refusal := apierror.New(apierror.WrongEpoch, "registry_epoch is %d, but the registry is in epoch %d", epoch, view.Epoch())
		return 0, tagError(refusal, view.CommitIndex())
	}
	if sequence == 0 {
		return view.OldestOpenSequence(), nil
	}
	return sequence, nil
}

// sendBacklog sends one message of the seals before endSequence, read from the state.
func (s *Server) sendBacklog(ctx context.Context, subscriber *sweepSubscriber, endSequence uint64) error {
	page, err := compute(ctx, s.config.Classes.streams, func() (*sweepBatch, error) {
		return readLocal(s, func(view *registry.View) (*sweepBatch, error) {
			return readSweepBatch(view, subscriber.nextSequence, endSequence)
		})
	})
	if err != nil {
		return err
	}
	return subscriber.sendBatch(page)
}

// sendLive sends a published batch and returns the next one.
func (s *sweepSubscriber) sendLive(ctx context.Context, batch *sweepBatch) (*sweepBatch, error) {
	if batch.err != nil {
		return nil, batch.err
	}
	if err := s.sendBatch(batch); err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return batch, nil
	case <-batch.superseded:
	}
	if lag := time.Since(batch.next.publishTime); lag > admission.StallTimeout {
		return nil, apierror.New(apierror.Overloaded, "the subscriber is %v behind the feed", lag.Round(time.Millisecond))
	}
	return batch.next, nil
}

// sendBatch sends batch, without its records if the subscriber is already past them.
func (s *sweepSubscriber) sendBatch(batch *sweepBatch) error {
	response := &bcrv1.StreamSweepResponse{
		CommitIndex:      batch.commitIndex,
		RegistryEpoch:    batch.registryEpoch,
		ClockMs:          batch.clockMs,
		UnfreezeEpoch:    batch.unfreezeEpoch,
		RefutedSequences: batch.refutedSequences,
	}
	if s.nextSequence == batch.firstSequence {
		response.Records, s.nextSequence = batch.records, batch.nextSequence
		for _, filter := range batch.filters {
			if id := int(filter.GetFilterId()); s.sentFilters.Bit(id) == 0 {
				s.sentFilters.SetBit(&s.sentFilters, id, 1)
				response.Filters = append(response.Filters, filter)
			}
		}
	}
	response.NextSequence = s.nextSequence
	return s.stream.Send(response)
}
