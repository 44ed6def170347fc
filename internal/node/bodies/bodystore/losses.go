package bodystore

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/ethereum/go-ethereum/common"
)

// CheckSegments finds the segments that were deleted or truncated. If there is a new one, the cursor reverts to 0 in a new
// generation, and Has reports only those of its bodies that it can read. It also indexes the records that have become readable.
func (s *Store) CheckSegments() error {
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
		if size >= end {
			continue
		}
		s.config.Logger.Warn("a body segment is missing or truncated", "segment", segment, "size", size, "expected_size", end)
		if err := s.recordTruncation(segment, size); err != nil {
			return err
		}
	}
	return nil
}

// recordTruncation keeps the segment's index entries, which are valid again if the operator puts the file back.
func (s *Store) recordTruncation(segment segmentNumber, size int64) error {
	s.recoveryMutex.Lock()
	defer s.recoveryMutex.Unlock()
	s.generation++
	if uint32(segment) >= s.firstMutableSegment.Load() {
		s.damagedSegment.Store(uint32(segment))
	}
	return s.index.writeUpdates(
		indexUpdate{segment.encodeKey(damageKeyPrefix), true}, indexUpdate{segment.encodeKey(endKeyPrefix), size}, indexUpdate{key: []byte(cursorKey)},
	)
}

// addMissingEnds derives the ends of the segments in an index that an earlier release wrote.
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
	updates := []indexUpdate{{[]byte(hasEndsKey), true}}
	for segment, end := range ends {
		updates = append(updates, indexUpdate{segment.encodeKey(endKeyPrefix), end})
	}
	return x.writeUpdates(updates...)
}

func encodeLostKey(claimID common.Hash) []byte { return append([]byte{lostKeyPrefix}, claimID[:]...) }

// MarkLost records that every replica was found to lack the body of a claim. The record lasts until the index loses entries.
func (s *Store) MarkLost(claimID common.Hash) error {
	if s.IsLost(claimID) {
		return nil
	}
	return s.index.writeUpdates(indexUpdate{encodeLostKey(claimID), true})
}

// IsLost reports whether the record of MarkLost exists and is readable.
func (s *Store) IsLost(claimID common.Hash) (isLost bool) {
	err := s.index.readValue(encodeLostKey(claimID), &isLost)
	return err == nil && isLost
}
