package bodysync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodystore"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	defaultFetchTimeout = 10 * time.Second
	// maxRepairTimeoutDoublings is below maxTimeoutDoublings, whose fetches share the link with each other.
	maxRepairTimeoutDoublings = 5
	maxTimedOutRepairs        = 1 << 14
	maxQueuedRepairs          = 256
	// repairWriteTimeout bounds how long a stalled local disk delays a read that a peer has answered.
	repairWriteTimeout = 250 * time.Millisecond
	// The scrub shares the disk with the Raft log, so a body counts as one read for each scrubReadBytes or part of it.
	scrubReadsPerSecond = 100
	scrubReadBytes      = 64 << 10
	// scrubReadsPerListing covers the claim records that one listing scans, whether or not they have a body.
	scrubReadsPerListing = 16
)

var (
	// errNoReachableCopy means that a majority of the replicas supply no body, and one of them has a read error or another is disconnected.
	errNoReachableCopy = errors.New("no reachable replica has the body")
	// errNoMajority means that too few replicas are connected to tell whether a body exists.
	errNoMajority = errors.New("no majority")
	// errPossibleCopy means that a connected replica may have a body, because of a read error or an incomplete search.
	errPossibleCopy = fmt.Errorf("%w", errNoReachableCopy)
	// errStoreNotOpen means that a connected replica is starting, and does not answer methodGet yet.
	errStoreNotOpen = errors.New("its body store is not open yet")
	// errNoCopy means that every replica lacks a body.
	errNoCopy = fmt.Errorf("%w, and all are reachable", errNoReachableCopy)
)

// GetBody returns the compressed members of a sealed claim. If the local body is missing or corrupt, it fetches
// and stores a peer's. It fails with apierror.Unavailable if no peer supplies one. If ctx ends first, Run repeats
// the fetch, so that a caller whose deadline is shorter than the transfer succeeds with a later call.
func (s *Syncer) GetBody(ctx context.Context, reference Reference) ([]byte, error) {
	body, err := s.GetLocalBody(reference.ClaimID)
	if err == nil {
		return body, nil
	}
	return s.RepairBody(ctx, reference, err)
}

// RepairBody is GetBody after GetLocalBody has failed with localErr.
func (s *Syncer) RepairBody(ctx context.Context, reference Reference, localErr error) ([]byte, error) {
	body, err := s.fetchAndStoreBody(ctx, reference, localErr)
	if err == nil {
		return body, nil
	}
	if ctx.Err() != nil {
		select {
		case s.queuedRepairs <- reference:
		default: // The caller's next attempt queues it.
		}
	}
	return nil, apierror.New(apierror.Unavailable, "%v", err)
}

// GetLocalBody is GetBody without the fetch.
func (s *Syncer) GetLocalBody(claimID common.Hash) ([]byte, error) {
	return s.config.Store.Get(claimID)
}

// repairQueuedBodies empties queuedRepairs. A body that is queued repeatedly is fetched until it is stored, and then only read.
func (s *Syncer) repairQueuedBodies(ctx context.Context) (lastFailure error) {
	for range len(s.queuedRepairs) {
		if reference := <-s.queuedRepairs; ctx.Err() == nil && s.config.CheckDiskSpace() == nil {
			_, err := s.getOrRepairBody(ctx, reference)
			lastFailure = cmp.Or(err, lastFailure)
		}
	}
	return lastFailure
}

func (s *Syncer) getOrRepairBody(ctx context.Context, reference Reference) ([]byte, error) {
	body, err := s.config.Store.Get(reference.ClaimID)
	if err == nil {
		return body, nil
	}
	return s.fetchAndStoreBody(ctx, reference, err)
}

func (s *Syncer) fetchAndStoreBody(ctx context.Context, reference Reference, localErr error) ([]byte, error) {
	if errors.Is(localErr, bodystore.ErrCorrupt) {
		s.corruptBodies.Inc()
		s.config.Logger.Warn("repairing a corrupt body", "claim_id", reference.ClaimID, "error", localErr)
	}
	body, err := s.fetchForRepair(ctx, reference)
	if err != nil {
		return nil, err
	}
	if s.config.CheckDiskSpace() != nil {
		return body, nil
	}
	ctx, cancel := context.WithTimeout(ctx, repairWriteTimeout)
	defer cancel()
	if err := s.config.Store.Put(ctx, reference.ClaimID, body, s.config.State.GetAppliedIndex()); err != nil {
		s.config.Logger.Debug("cannot store a fetched body", "claim_id", reference.ClaimID, "error", err)
	}
	return body, nil
}

// fetchForRepair is fetchBody with a timeout that doubles after each timeout for the same body, for a slow link.
func (s *Syncer) fetchForRepair(ctx context.Context, reference Reference) ([]byte, error) {
	timeoutCount, _ := s.repairTimeoutCounts.Get(reference.ClaimID)
	body, err := s.fetchBody(ctx, reference, s.config.FetchTimeout<<timeoutCount)
	if err == nil {
		s.repairTimeoutCounts.Remove(reference.ClaimID)
	} else if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		s.repairTimeoutCounts.Add(reference.ClaimID, min(timeoutCount+1, maxRepairTimeoutDoublings))
	}
	return body, err
}

// fetchBody returns a body that matches the members root. Only if the indexes of a majority lack it, the replicas search their segments.
func (s *Syncer) fetchBody(ctx context.Context, reference Reference, timeout time.Duration) ([]byte, error) {
	peers := s.config.Transport.ListPeers()
	body, lackingIDs, err := s.askPeers(ctx, peers, reference, timeout, []byte{indexOnlyPrefix})
	if errors.Is(err, errNoReachableCopy) {
		return s.searchReplicas(ctx, peers, reference, timeout)
	}
	if err == nil || ctx.Err() != nil || len(lackingIDs)+1 <= (len(peers)+1)/2 {
		return body, err
	}
	// A connected peer has failed, so the search of the others cannot show an absence, and err remains the result. That peer
	// may delay each call by timeout, so the search continues for as long.
	for deadline := time.Now().Add(timeout); ; {
		body, searchErr := s.searchReplicas(ctx, lackingIDs, reference, timeout)
		switch {
		case searchErr == nil:
			return body, nil
		case !errors.Is(searchErr, bodystore.ErrSearchIncomplete):
			return nil, err
		case ctx.Err() != nil || time.Now().After(deadline):
			return nil, addIncompleteSearch(err, true)
		}
	}
}

// searchReplicas advances the search of this replica and of peers by one step. Its error includes
// bodystore.ErrSearchIncomplete while one of them has a further step.
func (s *Syncer) searchReplicas(ctx context.Context, peers []uint64, reference Reference, timeout time.Duration) ([]byte, error) {
	body, localErr := s.findLastCopy(reference)
	if localErr == nil {
		return body, nil
	}
	body, _, err := s.askPeers(ctx, peers, reference, timeout, nil)
	if errors.Is(err, errNoReachableCopy) && !errors.Is(err, errPossibleCopy) && errors.Is(localErr, errPossibleCopy) {
		return nil, localErr
	}
	return body, addIncompleteSearch(err, errors.Is(localErr, bodystore.ErrSearchIncomplete))
}

// addIncompleteSearch makes a non-nil err include bodystore.ErrSearchIncomplete if isIncomplete.
func addIncompleteSearch(err error, isIncomplete bool) error {
	if err == nil || !isIncomplete || errors.Is(err, bodystore.ErrSearchIncomplete) {
		return err
	}
	return fmt.Errorf("%w; %w", err, bodystore.ErrSearchIncomplete)
}

// askPeers asks peers one at a time until one returns the body. Its errors assume that this replica lacks it.
// lackingIDs are the peers that answered without it, including those with a read error or an incomplete search.
func (s *Syncer) askPeers(
	ctx context.Context, peers []uint64, reference Reference, timeout time.Duration, requestPrefix []byte,
) (body []byte, lackingIDs []uint64, err error) {
	var failure, readErr error
	isIncomplete := false
	var disconnectedIDs []uint64
	remaining := slices.Clone(peers)
	rand.Shuffle(len(remaining), func(i, j int) { remaining[i], remaining[j] = remaining[j], remaining[i] })
	for len(remaining) > 0 {
		peerID := s.peers.startFetch(remaining)
		remaining = slices.DeleteFunc(remaining, func(id uint64) bool { return id == peerID })
		body, err := s.fetchFromPeer(ctx, peerID, reference, timeout, requestPrefix)
		s.peers.finishFetch(peerID, err == nil || apierror.ReasonOf(err) == apierror.NotFound)
		switch {
		case err == nil:
			s.fetchedBodies.Inc()
			return body, nil, nil
		case apierror.ReasonOf(err) == apierror.NotFound:
			lackingIDs = append(lackingIDs, peerID)
		case apierror.ReasonOf(err) == apierror.StorageFailure:
			lackingIDs, readErr = append(lackingIDs, peerID), describeReadError(peerID, err)
		case bodystore.IsSearchIncomplete(err):
			lackingIDs, readErr, isIncomplete = append(lackingIDs, peerID), cmp.Or(readErr, describeIncompleteSearch(peerID)), true
		case apierror.ReasonOf(err) == apierror.Recovering:
			startingErr := fmt.Errorf("%w, but replica %d may have it: %w", errPossibleCopy, peerID, errStoreNotOpen)
			lackingIDs, readErr = append(lackingIDs, peerID), cmp.Or(readErr, startingErr)
		case ctx.Err() != nil || s.config.Transport.IsConnected(peerID, lanes.Body):
			failure = err
		default:
			disconnectedIDs = append(disconnectedIDs, peerID)
		}
	}
	slices.Sort(disconnectedIDs)
	switch lackingCount, replicaCount := len(lackingIDs)+1, len(peers)+1; {
	case failure != nil:
	case readErr != nil && lackingCount > replicaCount/2:
		failure = readErr
	case lackingCount == replicaCount:
		failure = errNoCopy
	case lackingCount > replicaCount/2:
		failure = fmt.Errorf("%w, and replicas %v are unreachable", errNoReachableCopy, disconnectedIDs)
	default:
		failure = fmt.Errorf("%w: only %d of %d replicas are reachable, and replicas %v are not", errNoMajority, lackingCount, replicaCount, disconnectedIDs)
	}
	return nil, lackingIDs, fmt.Errorf("fetch the body of claim %s: %w", reference.ClaimID, addIncompleteSearch(failure, isIncomplete))
}

// findLastCopy searches this replica's segments.
func (s *Syncer) findLastCopy(reference Reference) ([]byte, error) {
	body, err := s.config.Store.FindCopy(reference.ClaimID, reference.verifyBody)
	if err == nil {
		err = reference.verifyBody(body)
	}
	switch {
	case err == nil:
		return body, nil
	case errors.Is(err, bodystore.ErrNotFound):
	case errors.Is(err, bodystore.ErrSearchIncomplete):
		err = describeIncompleteSearch(s.config.Transport.ID())
	default:
		err = describeReadError(s.config.Transport.ID(), err)
	}
	return nil, fmt.Errorf("fetch the body of claim %s: %w", reference.ClaimID, err)
}

func (r Reference) verifyBody(body []byte) error { return bodystore.Verify(body, r.MembersRoot) }

func describeReadError(replicaID uint64, cause error) error {
	return fmt.Errorf("%w, but replica %d may have it: %w; if that error is permanent, move the file away", errPossibleCopy, replicaID, cause)
}

func describeIncompleteSearch(replicaID uint64) error {
	return fmt.Errorf("%w, but replica %d may have it: %w", errPossibleCopy, replicaID, bodystore.ErrSearchIncomplete)
}

func (s *Syncer) fetchFromPeer(ctx context.Context, peerID uint64, reference Reference, timeout time.Duration, requestPrefix []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := s.config.Transport.Call(ctx, peerID, lanes.Body, methodGet, slices.Concat(requestPrefix, reference.MembersRoot[:], reference.ClaimID[:]))
	if err != nil {
		return nil, err
	}
	if err := reference.verifyBody(body); err != nil {
		return nil, fmt.Errorf("the body from replica %d does not match members root: %w", peerID, err)
	}
	return body, nil
}

func (s *Syncer) handleGet(_ context.Context, _ uint64, request []byte) ([]byte, error) {
	reference := Reference{ClaimID: common.BytesToHash(request)}
	if len(request) == 1+2*common.HashLength && request[0] == indexOnlyPrefix {
		body, err := s.config.Store.Get(reference.ClaimID)
		if err != nil {
			return nil, apierror.New(apierror.NotFound, "%v", err)
		}
		return body, nil
	}
	verify := func([]byte) error { return nil } // An earlier build sends no members root.
	if len(request) == 2*common.HashLength {
		reference.MembersRoot = common.Hash(request)
		verify = reference.verifyBody
	}
	body, err := s.config.Store.FindCopy(reference.ClaimID, verify)
	if errors.Is(err, bodystore.ErrNotFound) {
		return nil, apierror.New(apierror.NotFound, "%v", err)
	}
	if errors.Is(err, bodystore.ErrSearchIncomplete) {
		return nil, apierror.New(apierror.Recovering, "%v", err)
	}
	if errors.Is(err, bodystore.ErrUnreadable) {
		return nil, apierror.New(apierror.StorageFailure, "%v", err)
	}
	return body, err
}

// scrubBodies reads every sealed body once, slowly, so that corruption is repaired while good copies remain.
func (s *Syncer) scrubBodies(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubReadsPerSecond, 1+bodystore.MaxBodyBytes/scrubReadBytes)
	cursor, err := s.config.Store.GetCursor()
	if err != nil {
		return err
	}
	var lastFailure error
	endSequence := max(cursor.Sequence, s.fetchedSequence.Load())
	for sequence := uint64(0); sequence < endSequence && limiter.WaitN(ctx, scrubReadsPerListing) == nil; {
		references, lastSequence, err := s.config.State.ListBodies(sequence)
		if err != nil || lastSequence <= sequence {
			return err
		}
		for _, reference := range references {
			body, err := s.getOrRepairBody(ctx, reference)
			lastFailure = cmp.Or(err, lastFailure)
			if err := limiter.WaitN(ctx, 1+len(body)/scrubReadBytes); err != nil {
				return err
			}
		}
		sequence = lastSequence
	}
	return lastFailure
}
