package packstore

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// EvictNextSegment deletes the oldest segment if the store exceeds maxBytes and the segment has no pack above archivedNumber. It reports
// whether to call it again at once. Only a collected segment qualifies, because the marks of its packs are then final. It keeps one with
// a pack that the archive lacks, for which isLost is true.
func (s *Store) EvictNextSegment(generation Generation, archivedNumber, maxBytes uint64, isLost func(number uint64) bool) (hasAdvanced bool, _ error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var segment segmentNumber
	if err := s.updateIndex(generation, func() error {
		segment = s.findEvictionCandidate(maxBytes)
		return nil
	}); err != nil || segment == 0 {
		return false, err
	}
	content, isIntact := s.listRecords(segment, s.getSegment(segment).IndexedBytes)
	var maxNumber uint64
	err := updateInChunks(content.names, func(_ int, chunk []common.Hash) error {
		return s.updateIndex(generation, func() error {
			return s.index.updateEntries(chunk, func(_ int, entry *indexEntry) {
				maxNumber, isIntact = max(maxNumber, entry.sealedNumber), isIntact && (len(entry.copies) == 0 || s.index.isHeld(entry) && !isLost(entry.sealedNumber))
			})
		})
	})
	// The records after a damaged header are unknown. A damaged pack may be lost, and so have the only copy of its intact bodies.
	if err == nil && !isIntact {
		s.unevictableSegments = append(s.unevictableSegments, segment)
		return true, nil
	}
	if err != nil || maxNumber > archivedNumber {
		return false, err
	}
	return true, s.removeSegment(segment, content)
}

// findEvictionCandidate returns 0 if there is none. It requires both locks.
func (s *Store) findEvictionCandidate(maxBytes uint64) segmentNumber {
	var totalBytes uint64
	for _, state := range s.index.segments {
		totalBytes += uint64(state.IndexedBytes)
	}
	if totalBytes <= maxBytes {
		return 0
	}
	for _, segment := range slices.Sorted(maps.Keys(s.index.segments)) {
		state := s.index.segments[segment]
		isExcluded := segment == s.index.activeSegment || slices.Contains(s.index.queuedSegments, segment) || slices.Contains(s.unevictableSegments, segment)
		if state.IsCollected && !state.HasReadError && !isExcluded {
			return segment
		}
	}
	return 0
}
