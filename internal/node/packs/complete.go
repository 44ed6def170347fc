package packs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const completeRetryDelay = 50 * time.Millisecond

// CopyMissing returns once this replica, or a majority of the voters without it, has met a packcore.Completion for its applied index.
// Either way the loss of this replica's disk no longer counts against any pack. In the second case the copy continues in the
// background, and reads fall back to the peers.
//
// On a nearly full disk and without that majority, it copies the packs into the disk reserve, as far as Host.CheckReserveSpace allows.
func (s *Service) CopyMissing(ctx context.Context) error {
	progress, err := s.config.State.GetProgress()
	if err != nil {
		return err
	}
	request, voters := packcore.Completion{CommitIndex: progress.AppliedIndex}, s.config.Host.GetVoters()
	otherVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == s.config.Transport.ID() })
	raceCtx, endRace := context.WithCancel(ctx)
	defer endRace()
	majorityResult := make(chan error, 1)
	go func() {
		err := s.waitForCompletions(raceCtx, otherVoters, len(voters)/2+1, request)
		if majorityResult <- err; err == nil {
			endRace()
		}
	}()
	localErr := s.completeLocally(raceCtx, 0, request)
	isFull := errors.Is(localErr, packcore.ErrNoSpace)
	if isFull {
		defer time.AfterFunc(s.config.Timeout, endRace).Stop()
	} else {
		endRace()
	}
	majorityErr := <-majorityResult
	switch {
	case majorityErr == nil:
		return nil
	case !isFull:
		return localErr
	}
	if err := s.completeLocally(ctx, 0, packcore.Completion{CommitIndex: request.CommitIndex, UsesReserve: true}); err != nil {
		return fmt.Errorf("%w; %w", err, majorityErr)
	}
	return nil
}

// WaitComplete returns once requiredCount of the replicas have every pack sealed up to commitIndex, and retries
// until ctx ends. Each copies the packs that it lacks, and does not count if it has no space for them. It fails with
// apierror.OutcomeUnknown once too many of them have been unreachable or unable to copy for StallTimeout.
func (s *Service) WaitComplete(ctx context.Context, replicaIDs []uint64, requiredCount int, commitIndex statemachine.CommitIndex) error {
	return s.waitForCompletions(ctx, replicaIDs, requiredCount, packcore.Completion{CommitIndex: commitIndex})
}

// WaitVerified is WaitComplete, but each replica first reads all of its packs, and replaces the damaged ones. It does so
// once for each startIndex, which must be from 1 to commitIndex.
func (s *Service) WaitVerified(ctx context.Context, replicaIDs []uint64, requiredCount int, commitIndex, startIndex statemachine.CommitIndex) error {
	return s.waitForCompletions(ctx, replicaIDs, requiredCount, packcore.Completion{CommitIndex: commitIndex, VerifyIndex: startIndex})
}

func (s *Service) waitForCompletions(ctx context.Context, replicaIDs []uint64, requiredCount int, request packcore.Completion) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		replicaID uint64
		err       error
	}
	results := make(chan result)
	for _, replicaID := range replicaIDs {
		go func() {
			for {
				err := s.requestCompletion(ctx, replicaID, request)
				select {
				case results <- result{replicaID, err}:
				case <-ctx.Done():
				}
				if err == nil || wait.Sleep(ctx, completeRetryDelay) != nil {
					return
				}
			}
		}()
	}
	detector := newStallDetector(replicaIDs, requiredCount, s.config.StallTimeout, time.Now())
	var lastFailure error
	for checks, completeCount := time.Tick(packcore.TimerInterval), 0; completeCount < requiredCount; {
		select {
		case finished := <-results:
			if detector.recordResult(finished.replicaID, time.Now(), finished.err); finished.err == nil {
				completeCount++
			} else {
				lastFailure = finished.err
			}
		case <-checks:
			if err := detector.checkProgress(time.Now(), s.isConnected); err != nil {
				return err
			}
		case <-ctx.Done():
			return fmt.Errorf("wait until %d of replicas %v have every pack: %w; last failure: %v", requiredCount, replicaIDs, context.Cause(ctx), lastFailure) //nolint:errorlint // Its reason must not become the caller's.
		}
	}
	return nil
}

func (s *Service) requestCompletion(ctx context.Context, replicaID uint64, request packcore.Completion) error {
	if replicaID == s.config.Transport.ID() {
		return s.completeLocally(ctx, replicaID, request)
	}
	encoded, _ := binary.Append(nil, binary.BigEndian, request) // Only a value without a fixed size fails.
	_, err := s.config.Transport.Call(ctx, replicaID, lanes.Body, methodComplete, encoded)
	return err
}

func (s *Service) handleComplete(ctx context.Context, callerID uint64, encoded []byte) ([]byte, error) {
	var request packcore.Completion
	if _, err := binary.Decode(encoded, binary.BigEndian, &request); err != nil {
		return nil, err
	}
	return nil, s.completeLocally(ctx, callerID, request)
}

// completeLocally takes the callerID 0 for this replica's start.
func (s *Service) completeLocally(ctx context.Context, callerID uint64, request packcore.Completion) error {
	_, err := s.callCore(ctx, func(done func([]byte, error)) func() {
		return s.core.RequestCompletion(callerID, request, func(err error) { done(nil, err) })
	})
	return err
}

// isConnected accepts any lane, and overdue heartbeats, because a copy that saturates a link delays them and drops connections.
func (s *Service) isConnected(replicaID uint64) bool {
	for lane := range lanes.Count {
		if s.config.Transport.IsConnected(replicaID, lane) {
			return true
		}
	}
	return replicaID == s.config.Transport.ID()
}
