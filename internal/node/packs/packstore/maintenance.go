package packstore

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// CheckSegments opens a failed index again, and queues for IndexNextSegment each segment that is new, missing, of another size
// or had a read error. Concurrent calls share one check that began after each of them.
func (s *Store) CheckSegments() error {
	earlierCount := s.checkCount.Load()
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.checkCount.CompareAndSwap(earlierCount, earlierCount+1) {
		if s.checkErr = s.repairIndex(); s.checkErr == nil {
			s.checkErr = s.queueChangedSegments()
		}
	}
	return s.checkErr
}

// CheckIndex returns an error while the store needs CheckSegments to work again.
func (s *Store) CheckIndex() error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.index.checkHealth(); err != nil || s.index.isListed {
		return err
	}
	return s.index.describeGap()
}

func (s *Store) repairIndex() error {
	s.mutex.RLock()
	failure := s.index.checkHealth()
	s.mutex.RUnlock()
	if failure == nil {
		return nil
	}
	defer s.writer.pauseWrites()()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.index.reopenDatabase(); err != nil {
		return err
	}
	_ = s.config.FS.RemoveAll(s.config.FS.PathJoin(s.config.Directory, legacyIndexDirectory)) // A failure costs only space.
	return nil
}

func (s *Store) queueChangedSegments() error {
	// The writer extends a file before its state, so the states are copied first.
	s.mutex.RLock()
	states, activeSegment := maps.Clone(s.index.segments), s.index.activeSegment
	s.mutex.RUnlock()
	sizes, err := s.listSegmentSizes()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index.isListed = err == nil; err != nil {
		return err
	}
	for segment := range sizes {
		if _, isKnown := s.index.segments[segment]; !isKnown {
			s.index.queueSegment(segment)
			s.index.lastSegment = max(s.index.lastSegment, segment)
		}
	}
	for segment, state := range states {
		if size := sizes[segment]; size < state.IndexedBytes || size > state.IndexedBytes && segment != activeSegment || state.HasReadError {
			s.index.queueSegment(segment)
		}
	}
	return nil
}

func (s *Store) listSegmentSizes() (map[segmentNumber]int64, error) {
	names, err := s.config.FS.List(s.config.Directory)
	sizes := make(map[segmentNumber]int64, len(names))
	for _, name := range names {
		if segment := parseSegmentName(name); segment != 0 {
			if info, err := s.config.FS.Stat(s.getSegmentPath(segment)); err == nil {
				sizes[segment] = info.Size()
			} else if !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	return sizes, err
}

func (s *Store) getSegment(segment segmentNumber) segmentState {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if state, isKnown := s.index.segments[segment]; isKnown {
		return state
	}
	return segmentState{FailedOffset: noOffset}
}

// IndexNextSegment reads one queued segment, and returns the number of those that remain. If the segment has lost a counted
// copy, the cursor reverts to the start of the table.
func (s *Store) IndexNextSegment() (remainingCount int, _ error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.RLock()
	queued, activeSegment := slices.Clone(s.index.queuedSegments), s.index.activeSegment
	s.mutex.RUnlock()
	if len(queued) == 0 {
		return 0, nil
	}
	segment := queued[len(queued)-1] // The newest packs are read most.
	if segment == activeSegment {
		s.writer.pauseWrites()()
	}
	previous := s.getSegment(segment)
	content := s.scanSegment(segment, previous.FailedOffset)
	state := segmentState{
		Version: previous.Version + 1, IndexedBytes: content.size, Digest: content.computeDigest(content.size), FailedOffset: previous.FailedOffset,
		KeepUntilIndex: max(content.keepUntilIndex, previous.KeepUntilIndex), HasReadError: content.readErr != nil,
	}
	err := updateInChunks(content.names, func(start int, chunk []common.Hash) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.index.updateEntries(chunk, func(i int, entry *indexEntry) {
			content.copies[start+i].Version = state.Version
			entry.addCopy(content.copies[start+i])
		})
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if content.computeDigest(previous.IndexedBytes) != previous.Digest {
		s.config.Logger.Warn("a pack segment is missing, truncated or damaged",
			"path", s.getSegmentPath(segment), "size", content.size, "expected_size", previous.IndexedBytes, "error", content.readErr)
		s.index.generation++
		err = errors.Join(err, s.index.lowerCursor(0))
	}
	if err != nil {
		return len(queued), err
	}
	if delete(s.index.readErrors, segment); content.readErr != nil {
		s.index.readErrors[segment] = content.readErr
	}
	s.index.queuedSegments = slices.DeleteFunc(s.index.queuedSegments, func(other segmentNumber) bool { return other == segment })
	return len(s.index.queuedSegments), s.index.setSegment(segment, state)
}

// FlushIndex makes the index durable, which bounds the segments that the next start reads.
func (s *Store) FlushIndex() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.flushIndex()
}

// flushIndex requires maintenanceMutex, which keeps the database open.
func (s *Store) flushIndex() error {
	s.mutex.Lock()
	err, hasUpdates := s.index.checkHealth(), s.index.hasUnflushedUpdates
	s.index.hasUnflushedUpdates = false
	s.mutex.Unlock()
	if err != nil || !hasUpdates {
		return err
	}
	return s.index.guard.WaitForFlush(s.index.database.AsyncFlush())
}
