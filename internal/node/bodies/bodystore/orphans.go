package bodystore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
)

const (
	// maxGarbagePercent is the share of a segment that may stay allocated to deleted and superseded records.
	maxGarbagePercent   = 20
	maxConcurrentCopies = 16
)

// SealedFunc reports whether a claim is sealed in the replica's current state.
type SealedFunc func(claimID common.Hash) (bool, error)

// segmentUsage is what remains in a segment after its orphans are deleted.
type segmentUsage struct {
	segment      segmentNumber
	sealedIDs    []common.Hash
	totalBytes   int64
	garbageBytes int64
}

// DeleteOrphans deletes the bodies of unsealed claims in the closed segments whose keep_until_index is below
// appliedIndex. isSealed must reflect at least appliedIndex. Calls must not overlap.
func (s *Store) DeleteOrphans(ctx context.Context, appliedIndex uint64, isSealed SealedFunc) error {
	for ctx.Err() == nil {
		usage, err := s.collectOldestSegment(appliedIndex, isSealed)
		if usage.segment == 0 {
			return err
		}
		if err == nil && usage.garbageBytes*100 >= usage.totalBytes*maxGarbagePercent {
			err = s.reclaimSegment(ctx, usage)
		}
		if errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
			// The index may still reach intact records in the file, so it is kept.
			s.config.Logger.Warn("cannot reclaim a damaged body segment", "segment", usage.segment, "error", err)
		} else if err != nil {
			return err
		}
		if err := s.index.writeUpdates(indexUpdate{key: encodeSegmentKey(usage.segment)}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// collectOldestSegment removes one expired segment's orphans from the index. The result names segment 0 if
// none has expired.
func (s *Store) collectOldestSegment(appliedIndex uint64, isSealed SealedFunc) (usage segmentUsage, err error) {
	s.recoveryMutex.RLock()
	defer s.recoveryMutex.RUnlock()
	segment, keepUntilIndex, err := s.index.findUncollectedSegment()
	if err != nil || segment == 0 || keepUntilIndex >= appliedIndex || uint32(segment) >= s.firstMutableSegment.Load() {
		return usage, err
	}
	usage.segment = segment
	if hasReadError, err := s.index.hasReadError(segment); err != nil || hasReadError {
		return usage, cmp.Or(err, ErrCorrupt) // replayUnreadableSegment queues it again.
	}
	file, err := s.config.FS.Open(s.getSegmentPath(segment))
	if err != nil {
		return usage, err
	}
	defer file.Close()
	err = scanRecords(file, 0, func(offset int64, header recordHeader) error {
		isLive, err := s.deleteIfOrphan(header.claimID, location{segment, offset}, isSealed)
		if isLive {
			usage.sealedIDs = append(usage.sealedIDs, header.claimID)
		} else {
			usage.garbageBytes += header.recordBytes()
		}
		usage.totalBytes += header.recordBytes()
		return err
	})
	return usage, err
}

// deleteIfOrphan cannot race a retried seal. The retry appends a new record and points the index to it under
// locationMutex, either before the comparison here or after the deletion.
func (s *Store) deleteIfOrphan(claimID common.Hash, record location, isSealed SealedFunc) (isLive bool, err error) {
	s.locationMutex.Lock()
	defer s.locationMutex.Unlock()
	newest, err := s.index.findBody(claimID)
	if err != nil {
		return false, err
	}
	isSuperseded := newest != record && newest.Segment != 0
	if isSuperseded {
		if _, err := s.readRecord(claimID, newest); err == nil {
			return false, nil
		}
	}
	if isLive, err = isSealed(claimID); isLive && newest != record {
		err = s.indexRecord(claimID, record) // It may be the only intact copy.
	}
	if err != nil || isLive || isSuperseded {
		return isLive, err
	}
	return false, s.index.writeUpdates(indexUpdate{key: encodeBodyKey(claimID)})
}

// reclaimSegment copies a segment's sealed bodies to the current segment and removes its file. It first waits
// for the index to be durable, so that no entry of a deleted orphan returns after a crash.
func (s *Store) reclaimSegment(ctx context.Context, usage segmentUsage) error {
	var copies errgroup.Group
	copies.SetLimit(maxConcurrentCopies)
	for _, claimID := range usage.sealedIDs {
		copies.Go(func() error {
			body, err := s.Get(claimID)
			if err != nil {
				return err
			}
			return s.Put(ctx, claimID, body, 0)
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	if err := s.index.writeUpdates(indexUpdate{key: usage.segment.encodeKey(endKeyPrefix)}); err != nil {
		return err
	}
	if err := s.index.flushUpdates(); err != nil {
		return err
	}
	return s.config.FS.Remove(s.getSegmentPath(usage.segment))
}
