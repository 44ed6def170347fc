package packstore

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// maxGarbagePercent is the share of a segment that may stay allocated to unsealed packs.
const maxGarbagePercent = 20

// CollectNextSegment deletes the unsealed packs of one closed segment whose keep_until_index is below markedIndex, and reports
// whether there was one. Every pack that was sealed through markedIndex must have passed MarkSealed in generation.
//
// A retry of a seal stores a new copy under a later keep_until_index, so it does not depend on the one that is deleted.
func (s *Store) CollectNextSegment(generation Generation, markedIndex uint64) (hasCollected bool, _ error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var segment segmentNumber
	if err := s.updateIndex(generation, func() error {
		segment = s.index.findExpiredSegment(markedIndex)
		return nil
	}); err != nil || segment == 0 {
		return false, err
	}
	state := s.getSegment(segment)
	content, isIntact := s.listRecords(segment, state.IndexedBytes)
	var sealed []int // indexes in content
	garbageBytes := state.IndexedBytes
	err := updateInChunks(content.names, func(start int, chunk []common.Hash) error {
		return s.updateIndex(generation, func() error {
			return s.index.updateEntries(chunk, func(i int, entry *indexEntry) {
				if stored := content.copies[start+i]; entry.sealedNumber != 0 {
					sealed, garbageBytes = append(sealed, start+i), garbageBytes-recordHeaderBytes-int64(stored.Size)
				} else {
					entry.removeCopy(stored)
				}
			})
		})
	})
	if err != nil {
		return false, err
	}
	// A damaged segment is kept, because it may have the last copy of a part of a pack.
	if isIntact && garbageBytes*100 >= state.IndexedBytes*maxGarbagePercent {
		if isMoved, err := s.movePacks(content, sealed, markedIndex); err != nil {
			return false, err
		} else if isMoved {
			return true, s.removeSegment(segment, content)
		}
	}
	state.IsCollected = true
	return true, s.updateIndex(generation, func() error { return s.index.setSegment(segment, state) })
}

// findExpiredSegment returns the lowest segment that can be collected, or 0.
func (x *index) findExpiredSegment(markedIndex uint64) (lowest segmentNumber) {
	for segment, state := range x.segments {
		isExpired := !state.IsCollected && state.KeepUntilIndex < markedIndex && state.IndexedBytes > 0
		if isExpired && !state.HasReadError && segment != x.activeSegment && (lowest == 0 || segment < lowest) && !slices.Contains(x.queuedSegments, segment) {
			lowest = segment
		}
	}
	return lowest
}

// listRecords reads only the headers of a segment. isIntact means that they lead to the end of the file, which has expectedSize.
// A crash can have torn the last record.
func (s *Store) listRecords(segment segmentNumber, expectedSize int64) (content segmentContent, isIntact bool) {
	file, err := s.config.FS.Open(s.getSegmentPath(segment))
	if err != nil {
		return content, false
	}
	defer file.Close()
	buffer := make([]byte, recordHeaderBytes)
	for offset := int64(0); offset+recordHeaderBytes <= expectedSize; {
		_, err := file.ReadAt(buffer, offset)
		header, isValid := decodeHeader(buffer)
		if err != nil || !isValid {
			return content, false
		}
		content.names = append(content.names, header.name)
		content.copies = append(content.copies, packCopy{Segment: segment, Offset: uint32(offset), Size: header.contentBytes})
		offset += header.getRecordBytes()
	}
	info, err := file.Stat()
	return content, err == nil && info.Size() == expectedSize
}

// movePacks appends the records of content with the indexes selected to the active segment, unless one is damaged.
func (s *Store) movePacks(content segmentContent, selected []int, keepUntilIndex uint64) (isMoved bool, _ error) {
	var group []Record
	groupBytes := 0
	for position, i := range selected {
		pack, err := s.readCopy(content.names[i], content.copies[i], Range{})
		if err != nil {
			return false, nil // The scrub repairs it.
		}
		group, groupBytes = append(group, Record{Name: content.names[i], Content: pack, KeepUntilIndex: keepUntilIndex}), groupBytes+len(pack)
		if groupBytes >= maxGroupBytes || position == len(selected)-1 {
			if err := s.Put(PriorityRepair, group...); err != nil {
				return false, err
			}
			group, groupBytes = nil, 0
		}
	}
	return true, nil
}

// removeSegment makes the index durable before it removes the file. After a crash between the two, the file is indexed and collected again.
func (s *Store) removeSegment(segment segmentNumber, content segmentContent) error {
	err := updateInChunks(content.names, func(start int, chunk []common.Hash) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.index.updateEntries(chunk, func(i int, entry *indexEntry) { entry.removeCopy(content.copies[start+i]) })
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	err = s.index.deleteSegment(segment)
	s.mutex.Unlock()
	if err := errors.Join(err, s.flushIndex()); err != nil {
		return err
	}
	if err := s.config.FS.Remove(s.getSegmentPath(segment)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return filesystem.SyncDirectory(s.config.FS.OpenDir, s.config.Directory)
}
