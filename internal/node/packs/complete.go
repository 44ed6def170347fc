package packs

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const completeRetryDelay = 50 * time.Millisecond

// errCovered ends the copies of CopyMissing that a packcore.Coverage has made unnecessary.
var errCovered = errors.New("each pack is on this replica or on a majority of the voters")

// CopyMissing returns once each pack through the applied index is on this replica or on a majority of the voters, so that the loss of this
// replica's disk no longer counts against any pack. The copy continues in the background, and reads fall back to the peers.
//
// It asks each voter for an inventory and then for a packcore.Completion. The wait ends when the inventories suffice, or when this replica or a
// majority without it is complete. Failing that on a nearly full disk, it copies the packs into the disk reserve, as far as Host.CheckReserveSpace allows.
func (s *Service) CopyMissing(ctx context.Context) error {
	progress, err := s.config.State.GetProgress()
	if err != nil {
		return err
	}
	s.runInCore(func() { s.core.RecordStart(progress.PackCount) })
	localID, voters := s.config.Transport.ID(), s.config.Host.GetVoters()
	request, coverage := packcore.Completion{CommitIndex: progress.AppliedIndex}, packcore.NewCoverage(localID, voters, progress.PackCount)
	raceCtx, endRace := context.WithCancelCause(ctx)
	defer endRace(nil)
	var coverageMutex sync.Mutex
	recordInventory := func(ctx context.Context, replicaID uint64) error {
		inventory, err := s.callReplica(ctx, replicaID, methodInventory, s.handleInventory, request)
		if err != nil {
			return err
		}
		coverageMutex.Lock()
		defer coverageMutex.Unlock()
		if err = coverage.RecordInventory(replicaID, inventory); coverage.IsComplete() {
			endRace(errCovered)
		}
		return cmp.Or(err, ctx.Err())
	}
	majorityResult := make(chan error, 1)
	go func() {
		otherVoters := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool { return voter == localID })
		err := s.waitForReplicas(raceCtx, otherVoters, len(voters)/2+1, func(ctx context.Context, replicaID uint64) error {
			if err := recordInventory(ctx, replicaID); err != nil {
				return err
			}
			return s.requestCompletion(ctx, replicaID, request)
		})
		if majorityResult <- err; err == nil {
			endRace(nil)
		}
	}()
	localErr := recordInventory(raceCtx, localID)
	if localErr == nil {
		localErr = s.completeLocally(raceCtx, 0, request)
	}
	isFull := errors.Is(localErr, packcore.ErrNoSpace)
	if isFull {
		defer time.AfterFunc(s.config.Timeout, func() { endRace(nil) }).Stop()
	} else {
		endRace(nil)
	}
	majorityErr := <-majorityResult
	switch {
	case majorityErr == nil || errors.Is(context.Cause(raceCtx), errCovered):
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
	return s.waitForReplicas(ctx, replicaIDs, requiredCount, func(ctx context.Context, replicaID uint64) error { return s.requestCompletion(ctx, replicaID, request) })
}

// waitForReplicas repeats complete for each of replicaIDs, until it has succeeded for requiredCount of them.
func (s *Service) waitForReplicas(ctx context.Context, replicaIDs []uint64, requiredCount int, complete func(ctx context.Context, replicaID uint64) error) error {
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
				err := complete(ctx, replicaID)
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
	_, err := s.callReplica(ctx, replicaID, methodComplete, s.handleComplete, request)
	return err
}

// callReplica calls handle, the handler of method, directly if replicaID is this replica.
func (s *Service) callReplica(ctx context.Context, replicaID uint64, method string, handle transport.CallHandler, request packcore.Completion) ([]byte, error) {
	encoded, _ := binary.Append(nil, binary.BigEndian, request) // Only a value without a fixed size fails.
	if replicaID == s.config.Transport.ID() {
		return handle(ctx, replicaID, encoded)
	}
	return s.config.Transport.Call(ctx, replicaID, lanes.Body, method, encoded)
}

func (s *Service) handleInventory(ctx context.Context, _ uint64, encoded []byte) ([]byte, error) {
	var request packcore.Completion
	if _, err := binary.Decode(encoded, binary.BigEndian, &request); err != nil {
		return nil, err
	}
	return s.callCore(ctx, func(done func([]byte, error)) func() { return s.core.RequestInventory(request.CommitIndex, done) })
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
