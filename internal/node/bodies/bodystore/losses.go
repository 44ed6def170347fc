package bodystore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/ethereum/go-ethereum/common"
)

// CheckSegments finds the segments that were deleted or truncated. If there is a new one, the cursor reverts to 0 in a new
// generation, and Has reports only those of its bodies that it can read. It also indexes the records that have become readable,
// and makes FindCopy repeat its failed reads.
func (s *Store) CheckSegments() error {
	defer s.search.checkCount.Add(1)
	return errors.Join(s.replayUnreadableSegments(), s.findTruncatedSegments())
}

func (s *Store) findTruncatedSegments() error {
	ends := map[segmentNumber]int64{}
	s.recoveryMutex.RLock()
	err := s.index.scanPrefix(endKeyPrefix, func(key, value []byte) {
		ends[segmentNumber(binary.BigEndian.Uint32(key))] = int64(binary.BigEndian.Uint64(value))
	})
	s.recoveryMutex.RUnlock()
	if err != nil {
		return err
	}
	for segment, end := range ends {
		var size int64
		if info, err := s.config.FS.Stat(s.getSegmentPath(segment)); err == nil {
			size = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if size < end {
			s.config.Logger.Warn("a body segment is missing or truncated", "segment", segment, "size", size, "expected_size", end)
		} else if size == end || uint32(segment) >= s.firstMutableSegment.Load() {
			continue
		} else if isDamaged, err := s.index.isDamaged(segment); err != nil {
			return err
		} else if !isDamaged {
			continue
		}
		// A damaged segment that has grown was put back. Recording its size reveals a second loss.
		if err := s.recordTruncation(segment, size); err != nil {
			return err
		}
	}
	return nil
}

// recordTruncation keeps the segment's index entries, which are valid again if the operator puts the file back.
func (s *Store) recordTruncation(segment segmentNumber, size int64) error {
	if uint32(segment) >= s.firstMutableSegment.Load() {
		s.damagedSegment.Store(uint32(segment))
	}
	return s.resetCursor(indexUpdate{segment.encodeKey(damageKeyPrefix), true}, indexUpdate{segment.encodeKey(endKeyPrefix), size})
}

// VerifyBodies reads the indexed bodies of claimIDs. If one is damaged, the cursor reverts to 0 in a new generation, and Has
// reports only those bodies of its segment that it can read.
func (s *Store) VerifyBodies(ctx context.Context, claimIDs []common.Hash) error {
	var updates []indexUpdate
	for _, claimID := range claimIDs {
		found, err := s.index.findBody(claimID)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if found.Segment == 0 {
			continue
		}
		if _, err := s.readRecord(claimID, found); err != nil {
			s.damagedSegment.Store(uint32(found.Segment))
			updates = append(updates, indexUpdate{found.Segment.encodeKey(damageKeyPrefix), true})
		}
	}
	if len(updates) == 0 {
		return nil
	}
	s.config.Logger.Warn("found damaged bodies", "count", len(updates))
	if err := s.resetCursor(updates...); err != nil {
		return err
	}
	return s.index.flushUpdates() // Otherwise a reopened index could report the bodies again.
}

// resetCursor applies updates that void earlier results of Has.
func (s *Store) resetCursor(updates ...indexUpdate) error {
	s.recoveryMutex.Lock()
	defer s.recoveryMutex.Unlock()
	s.generation++
	return s.index.writeUpdates(append(updates, indexUpdate{key: []byte(cursorKey)})...)
}

func (x *index) isDamaged(segment segmentNumber) (isDamaged bool, err error) {
	err = x.readValue(segment.encodeKey(damageKeyPrefix), &isDamaged)
	return isDamaged, err
}

// addMissingEnds derives the ends of the segments in an index that an earlier release wrote. It also queues them for the
// collection of orphans again, which indexes the records that such a release skipped after a read error.
func (x *index) addMissingEnds() error {
	var hasEnds bool
	if err := x.readValue([]byte(hasEndsKey), &hasEnds); err != nil || hasEnds {
		return err
	}
	ends := map[segmentNumber]int64{}
	err := x.scanPrefix(bodyKeyPrefix, func(_, value []byte) {
		var start location
		_, _ = binary.Decode(value, binary.BigEndian, &start) // Pebble has verified the value's checksum.
		ends[start.Segment] = max(ends[start.Segment], start.Offset+recordHeaderBytes+1)
	})
	if err != nil {
		return err
	}
	var replayed progress
	if err := x.readValue([]byte(progressKey), &replayed); err != nil {
		return err
	}
	updates := []indexUpdate{{[]byte(hasEndsKey), true}}
	for segment, end := range ends {
		// A collected segment has no keep_until_index. With too low a value, a state that is being rebuilt would make its bodies orphans.
		keepUntilIndex := replayed.MaxKeepUntilIndex
		if err := x.readValue(encodeSegmentKey(segment), &keepUntilIndex); err != nil {
			return err
		}
		updates = append(updates, indexUpdate{segment.encodeKey(endKeyPrefix), end}, indexUpdate{encodeSegmentKey(segment), keepUntilIndex})
	}
	return x.writeUpdates(updates...)
}

func encodeLostKey(claimID common.Hash) []byte { return append([]byte{lostKeyPrefix}, claimID[:]...) }

// MarkLost records that every replica was found to lack the body of a claim. The record lasts until ClearLost, or until the index loses entries.
func (s *Store) MarkLost(claimID common.Hash) error {
	if s.IsLost(claimID) {
		return nil
	}
	return s.index.writeUpdates(indexUpdate{encodeLostKey(claimID), true})
}

// ClearLost deletes the record of MarkLost, if there is one.
func (s *Store) ClearLost(claimID common.Hash) error {
	if !s.IsLost(claimID) {
		return nil
	}
	return s.index.writeUpdates(indexUpdate{key: encodeLostKey(claimID)})
}

// IsLost reports whether the record of MarkLost exists and is readable.
func (s *Store) IsLost(claimID common.Hash) (isLost bool) {
	err := s.index.readValue(encodeLostKey(claimID), &isLost)
	return err == nil && isLost
}
