package bodystore

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/ethereum/go-ethereum/common"
)

// listLocations returns the offset that each segment has under prefix.
func (x *index) listLocations(prefix byte) (starts []location, err error) {
	err = x.scanPrefix(prefix, func(key, value []byte) {
		starts = append(starts, location{segmentNumber(binary.BigEndian.Uint32(key)), int64(binary.BigEndian.Uint64(value))})
	})
	return starts, err
}

// replayUnreadableSegments repeats the replay of each segment from its first read error, which may have been an outage of the disk.
func (s *Store) replayUnreadableSegments() error {
	s.recoveryMutex.RLock()
	defer s.recoveryMutex.RUnlock()
	starts, err := s.index.listLocations(readErrorKeyPrefix)
	for _, start := range starts {
		err = errors.Join(err, s.replayUnreadableSegment(start))
	}
	return err
}

func (s *Store) replayUnreadableSegment(start location) error {
	readErrorKey := start.Segment.encodeKey(readErrorKeyPrefix)
	file, err := s.config.FS.Open(s.getSegmentPath(start.Segment))
	if errors.Is(err, fs.ErrNotExist) {
		return s.index.writeUpdates(indexUpdate{key: readErrorKey})
	} else if err != nil {
		return err
	}
	defer file.Close()
	var replayed progress
	if err := s.index.readValue([]byte(progressKey), &replayed); err != nil {
		return err
	}
	hasReadError, keepUntilIndex := false, replayed.MaxKeepUntilIndex
	err = scanRecords(file, start.Offset, func(offset int64, header recordHeader) error {
		keepUntilIndex = max(keepUntilIndex, header.keepUntilIndex)
		err := s.addMissingRecord(header.claimID, location{start.Segment, offset})
		if errors.Is(err, ErrCorrupt) {
			hasReadError = hasReadError || isDiskFailure(err)
			return nil
		}
		return err
	})
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	if hasReadError || isDiskFailure(err) {
		return nil
	}
	return s.index.writeUpdates(indexUpdate{key: readErrorKey}, indexUpdate{encodeSegmentKey(start.Segment), keepUntilIndex})
}

// addMissingRecord verifies and indexes the record at start, unless the index has a body for its claim.
func (s *Store) addMissingRecord(claimID common.Hash, start location) error {
	s.locationMutex.Lock()
	defer s.locationMutex.Unlock()
	if indexed, err := s.index.findBody(claimID); err != nil || indexed.Segment != 0 {
		return err
	}
	return s.indexRecord(claimID, start)
}

// indexRecord verifies the record at start, and makes it the body of its claim. The caller holds locationMutex.
func (s *Store) indexRecord(claimID common.Hash, start location) error {
	body, err := s.readRecord(claimID, start)
	if err != nil {
		return err
	}
	endKey, end := start.Segment.encodeKey(endKeyPrefix), int64(0)
	if err := s.index.readValue(endKey, &end); err != nil {
		return err
	}
	return s.index.writeUpdates(indexUpdate{encodeBodyKey(claimID), start}, indexUpdate{endKey, max(end, start.Offset+recordHeaderBytes+int64(len(body)))})
}

// hasReadError reports whether the index may lack intact records of segment.
func (x *index) hasReadError(segment segmentNumber) (bool, error) {
	offset := int64(-1)
	err := x.readValue(segment.encodeKey(readErrorKeyPrefix), &offset)
	return offset >= 0, err
}
