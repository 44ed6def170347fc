package feeds

import (
	"context"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxSubscriberLag bounds the age, and thus the memory, of the batches that a slow subscriber retains.
const maxSubscriberLag = 5 * time.Second

// maxStreamFilterWeight bounds the filter definitions that a stream and its subscriber remember.
const maxStreamFilterWeight = 1 << 20

// sweepSubscriber is the state of one StreamSweep call.
type sweepSubscriber struct {
	send         func(*bcrv1.StreamSweepResponse) error
	feed         *sweepFeed
	nextSequence registry.Sequence
	// sentFilters has the ids of the filters that the subscriber must remember, and sentWeight their weight.
	sentFilters map[uint64]bool
	sentWeight  int
	// missed is nil, or has the announcements that the next message begins with.
	missed *sweepBatch
	// records is the buffer of a message's records.
	records []byte
	// hasFullAssignment reports that sweepFeed.endsAssignment ended the latest message.
	hasFullAssignment bool
	isDesignated      bool
}

func newSweepSubscriber(feed *sweepFeed, firstSequence registry.Sequence, send func(*bcrv1.StreamSweepResponse) error) *sweepSubscriber {
	return &sweepSubscriber{send: send, feed: feed, nextSequence: firstSequence, sentFilters: map[uint64]bool{}}
}

// StreamSweep serves one subscription.
func (f *Feeds) StreamSweep(
	ctx context.Context, request *bcrv1.StreamSweepRequest, send func(*bcrv1.StreamSweepResponse) error,
) error {
	if err := f.checkStream(ctx); err != nil {
		return err
	}
	feed := f.fullFeed
	if request.GetSeriesOnly() {
		feed = f.seriesFeed
	}
	batch := feed.latest.Load() // It precedes the view, so no announcement lies between the two.
	subscriber, err := readState(ctx, f, func(view *registry.View) (*sweepSubscriber, error) {
		firstSequence, err := getFirstSequence(view, request)
		started := newSweepSubscriber(feed, firstSequence, send)
		if err == nil && !feed.isSeries {
			started.missed, err = readMissedAnnouncements(view, registry.Sequence(request.GetFromSequence()))
		}
		return started, err
	})
	if err != nil {
		return err
	}
	if _, subscriber.isDesignated = admission.GetAccount(ctx); subscriber.isDesignated {
		feed.designatedCount.Add(1)
		defer feed.designatedCount.Add(-1)
	}
	feed.subscriberCount.Add(1)
	defer feed.subscriberCount.Add(-1)
	for {
		if err := f.checkStream(ctx); err != nil {
			return err
		}
		if subscriber.needsBacklog(batch) {
			if err := f.sendBacklog(ctx, subscriber, batch); err != nil {
				return err
			}
			if subscriber.nextSequence < batch.nextSequence {
				batch = feed.latest.Load()
			}
			continue
		}
		if batch, err = subscriber.sendLive(ctx, batch); err != nil {
			return err
		}
	}
}

func getFirstSequence(view *registry.View, request *bcrv1.StreamSweepRequest) (registry.Sequence, error) {
	epoch, sequence := request.GetRegistryEpoch(), request.GetFromSequence()
	if epoch != view.Epoch() && (epoch != 0 || sequence > 1) {
		refusal := apierror.New(apierror.WrongEpoch, "registry_epoch is %d, but the registry is in epoch %d", epoch, view.Epoch())
		refusal.CommitIndex = uint64(view.CommitIndex())
		return 0, refusal
	}
	if sequence == 0 || request.GetSkipSettled() {
		return max(registry.Sequence(sequence), view.OldestOpenSequence()), nil
	}
	return registry.Sequence(sequence), nil
}

// needsBacklog reports whether the subscriber lacks seals through batch, and cannot continue with its records.
func (s *sweepSubscriber) needsBacklog(batch *sweepBatch) bool {
	return s.nextSequence < batch.nextSequence && s.nextSequence != batch.firstSequence
}

// sendLive sends one message of published batches from first. It returns the next batch when that is due.
func (s *sweepSubscriber) sendLive(ctx context.Context, first *sweepBatch) (*sweepBatch, error) {
	if first.err != nil {
		return nil, first.err
	}
	latest, dueTime := s.feed.latest.Load(), time.Now().Add(s.feed.drawSendInterval())
	last, err := s.sendBatches(first, latest)
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return last, nil
	case <-last.superseded:
	}
	if lag := time.Since(last.next.publishTime); lag > maxSubscriberLag {
		return nil, apierror.New(apierror.Overloaded, "the subscriber is %v behind the feed", lag.Round(time.Millisecond))
	}
	if last == latest || s.hasFullAssignment {
		_ = wait.Sleep(ctx, time.Until(dueTime)) // The caller checks ctx.
	}
	return last.next, nil
}

// sendBatches sends as many of the batches from first through limit as one message holds, and returns the last
// of them. It leaves out the records that the subscriber is already past.
func (s *sweepSubscriber) sendBatches(first, limit *sweepBatch) (last *sweepBatch, err error) {
	response, firstSequence, recordCount := &bcrv1.StreamSweepResponse{}, s.nextSequence, 0
	if response.ResetsFilters = s.sentWeight >= maxStreamFilterWeight; response.GetResetsFilters() {
		clear(s.sentFilters)
		s.sentWeight = 0
	}
	weightLimit := s.sentWeight + maxMessageFilterWeight
	s.records = s.records[:0]
	isSpared := xSpare == 1 && s.isDesignated && s.feed.refutationRate.isHigh.Load() && s.feed.subscriberCount.Load() > s.feed.designatedCount.Load()
	if s.missed != nil {
		response.RefutedSequences, response.StoredOmissions, s.missed = s.missed.refutedSequences, s.missed.storedOmissions, nil
	}
	for last = first; ; last = last.next {
		response.RefutedSequences = append(response.RefutedSequences, last.refutedSequences...)
		response.StoredOmissions = append(response.StoredOmissions, last.storedOmissions...)
		if s.nextSequence == last.firstSequence {
			s.records, s.nextSequence = append(s.records, last.records...), last.nextSequence
			recordCount += last.recordCount
			s.addNewFilters(response, last.filters)
		}
		s.hasFullAssignment = !isSpared && s.feed.endsAssignment(last)
		isFull := recordCount >= maxSweepRecords || s.sentWeight >= weightLimit || s.hasFullAssignment
		if last == limit || isFull || last.next.err != nil || s.needsBacklog(last.next) {
			break
		}
	}
	response.CommitIndex, response.ClockMs = uint64(last.commitIndex), uint64(last.clockMs)
	response.RegistryEpoch, response.UnfreezeEpoch = last.registryEpoch, last.unfreezeEpoch
	response.Records, response.NextSequence = s.records, uint64(s.nextSequence)
	if isSpared {
		return last, s.send(response)
	}
	response.AssignedCount = min(s.feed.assignClaims(firstSequence, s.nextSequence), uint32(recordCount))
	if s.feed.state == nil && xRelay == 1 {
		response.AssignedCount = min(response.AssignedCount, last.assignedCount)
	}
	return last, s.send(response)
}

// addNewFilters adds to response the filters that the subscriber lacks.
func (s *sweepSubscriber) addNewFilters(response *bcrv1.StreamSweepResponse, filters []filterDefinition) {
	for _, filter := range filters {
		if !s.sentFilters[filter.GetFilterId()] {
			s.sentFilters[filter.GetFilterId()] = true
			s.sentWeight += filter.weight
			response.Filters = append(response.Filters, filter.SweepFilter)
		}
	}
}
