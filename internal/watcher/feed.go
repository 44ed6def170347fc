package watcher

import (
	"context"
	"errors"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var errPageComplete = errors.New("the page is complete")

// followFeed sends the sweeper's claims from start to messages. It skips settled claims that precede every open one.
func (s *sweeper) followFeed(ctx context.Context, start cursor, messages chan<- feedMessage) error {
	filters := filterTable{}
	for isIdentified := false; ; {
		var err error
		if !isIdentified { // The client names the registry in every later request.
			err = s.checkRegistryID(ctx)
		}
		if isIdentified = err == nil; isIdentified {
			request := &bcrv1.StreamSweepRequest{
				RegistryEpoch: start.RegistryEpoch, FromSequence: start.OpenSequence, SeriesOnly: s.isSeries, SkipSettled: true,
			}
			err = s.Registry.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
				message, err := s.prepareMessage(response, filters)
				if err != nil {
					return err
				}
				// The oldest open claim changes, so the file must name it before the watcher is ready. No other
				// goroutine writes the file until the coordinator has a message.
				if start.OpenSequence == 0 && !s.isSeries {
					s.saveCursor(cursor{response.GetRegistryEpoch(), message.getFirstSequence(), message.getFirstSequence()})
				}
				s.recordResponse()
				start.RegistryEpoch, start.OpenSequence = response.GetRegistryEpoch(), response.GetNextSequence()
				select {
				case messages <- message:
				case <-ctx.Done():
				}
				return ctx.Err()
			})
		}
		// The client has already backed off between its attempts.
		if !apierror.IsRetryable(err) || wait.Sleep(ctx, minRetryDelay) != nil {
			return err
		}
		s.feedStatus.failure.Store(&err)
		s.logWarning("the registry is unavailable", err)
	}
}

func (s *sweeper) recordResponse() {
	s.feedStatus.responseTime.Store(new(time.Now()))
	s.feedStatus.failure.Store(nil)
	if !s.isSeries {
		s.metrics.feedTime.SetToCurrentTime()
	}
}

func (w *Watcher) checkRegistryID(ctx context.Context) error {
	registry, err := w.readRegistry(ctx)
	if expected := w.Genesis.RegistryID.Hex(); err == nil && registry.GetRegistryId() != expected {
		return apierror.New(apierror.WrongRegistry, "the replica serves registry %s, but genesis names %s", registry.GetRegistryId(), expected)
	}
	return err
}

// newDeferredReadTask returns a task that reads the first claims of sequences from the feed, to have them counted.
func (s *sweeper) newDeferredReadTask(registryEpoch uint64, sequences sequenceRange) *task {
	read := s.newTask(settledWork, func(_ *sweeper, ctx context.Context, _ *task) outcome {
		claims, err := s.readSettledPage(ctx, registryEpoch, sequences)
		if err != nil {
			return outcome{err: err}
		}
		return outcome{successors: []*task{s.newCountTask(settledWork, claims)}, unread: sequenceRange{sequences.first + uint64(len(claims)), sequences.end}}
	}, nil)
	read.firstSequence = sequences.first
	return read
}

// readSettledPage returns as many of the first claims of sequences as one response holds.
func (w *Watcher) readSettledPage(ctx context.Context, registryEpoch uint64, sequences sequenceRange) (claims []sealedClaim, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	filters := filterTable{}
	request := &bcrv1.StreamSweepRequest{RegistryEpoch: registryEpoch, FromSequence: sequences.first}
	err = w.Registry.FollowSweep(ctx, request, func(response *bcrv1.StreamSweepResponse) error {
		var buffer recordBuffer
		message, err := filters.decodeMessage(response, &buffer)
		if err != nil || len(buffer.records) == 0 {
			return err
		}
		claims = message.appendClaims(nil, buffer.records[:min(uint64(len(buffer.records)), sequences.end-sequences.first)], 0)
		for i := range claims {
			claims[i].status, claims[i].isAssigned = statusUnknown, false
		}
		for _, sequence := range response.GetRefutedSequences() {
			if offset := sequence - sequences.first; offset < uint64(len(claims)) {
				claims[offset].status = statusRefuted
			}
		}
		for _, omission := range message.omissions {
			if offset := omission.Sequence - sequences.first; offset < uint64(len(claims)) {
				claims[offset].stored = addPositions(claims[offset].stored, omission.Position)
			}
		}
		return errPageComplete
	})
	if !errors.Is(err, errPageComplete) {
		return nil, err
	}
	return claims, nil
}
