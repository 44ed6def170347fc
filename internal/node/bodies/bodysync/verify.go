package bodysync

import (
	"context"
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// verifyState is the progress of reading every stored body. It outlasts a call, so that a repeated one continues.
type verifyState struct {
	// startIndex is that of the WaitVerified call that began the verification.
	startIndex uint64
	// sequence is the last claim whose body was read.
	sequence uint64
	// hasReachedEnd reports that only newly sealed claims are left, which are no progress.
	hasReachedEnd bool
}

// WaitVerified is WaitComplete, but each replica first reads all of its bodies, and replaces the damaged ones. It does so
// once for each startIndex, which must not exceed commitIndex.
func (s *Syncer) WaitVerified(ctx context.Context, replicaIDs []uint64, requiredCount int, commitIndex, startIndex statemachine.CommitIndex) error {
	request := binary.BigEndian.AppendUint64(nil, uint64(commitIndex))
	return s.requestCompletion(ctx, replicaIDs, requiredCount, binary.BigEndian.AppendUint64(request, uint64(startIndex)))
}

// verifyBodies makes the next copy treat every damaged body as missing. It does not take copyLock, because it can last for hours.
//
// It ends at the claims sealed before the call, because a load may outrun the reads. The body of a later claim was written and
// synced for that seal, so it has had about as little time to be damaged as the first body that this call reads.
func (s *Syncer) verifyBodies(ctx context.Context, startIndex uint64) error {
	endSequence, err := s.config.State.GetLastSequence()
	if err != nil {
		return err
	}
	for {
		if isAtEnd, err := s.verifyNextBodies(ctx, startIndex, endSequence); err != nil || isAtEnd {
			return err
		}
	}
}

func (s *Syncer) verifyNextBodies(ctx context.Context, startIndex, endSequence uint64) (isAtEnd bool, err error) {
	if err := s.verifyLock.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.verifyLock.Release(1)
	if startIndex > s.verifier.startIndex {
		s.verifier = verifyState{startIndex: startIndex}
	}
	references, lastSequence, err := s.config.State.ListBodies(s.verifier.sequence)
	if err != nil || lastSequence <= s.verifier.sequence {
		s.verifier.hasReachedEnd = s.verifier.hasReachedEnd || err == nil
		return true, err
	}
	claimIDs := make([]common.Hash, len(references))
	for i, reference := range references {
		claimIDs[i] = reference.ClaimID
	}
	if err := s.config.Store.VerifyBodies(ctx, claimIDs); err != nil {
		return false, err
	}
	s.verifier.sequence = lastSequence
	if !s.verifier.hasReachedEnd {
		s.copiedCount.Add(1)
	}
	isAtEnd = lastSequence >= endSequence
	s.verifier.hasReachedEnd = s.verifier.hasReachedEnd || isAtEnd
	return isAtEnd, nil
}
