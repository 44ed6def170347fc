package appendlog

import (
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

// readOffset returns the offset of the value of sequence, which the log must hold. No checksum verifies it.
func (l *Log) readOffset(sequence uint64) (int64, error) {
	entry, err := l.offsets.readBytes(l.locateEntry(sequence), entrySize)
	return decodeOffset(entry), err
}

// checkPresence fails if the value of sequence begins in a deleted segment.
func (l *Log) checkPresence(sequence uint64) error {
	offset, err := l.readOffset(sequence)
	if err == nil && offset < l.values.file.getFirstOffset() {
		return fmt.Errorf("%w: the segment of %s with sequence %d is missing", failstop.ErrCorrupt, l.path, sequence)
	}
	return err
}

// ReadEvictedValue is ReadValue for a sequence that EvictSegments may delete at any time. It returns nil once that has happened.
func (l *Log) ReadEvictedValue(sequence uint64) ([]byte, error) {
	l.cacheMutex.RLock()
	defer l.cacheMutex.RUnlock()
	if offset, err := l.readOffset(sequence); err != nil || offset < l.values.file.getFirstOffset() {
		return nil, err
	}
	return l.ReadValue(nil, sequence)
}

// GetBytesBefore returns the size of the remaining values before sequence, which the log must hold.
func (l *Log) GetBytesBefore(sequence uint64) (uint64, error) {
	offset, err := l.readOffset(sequence)
	return uint64(max(min(offset, l.values.getSize())-l.values.file.getFirstOffset(), 0)), err
}

// EvictSegments deletes the segments that end more than keptBytes before the value of sequence. That value must be durable, and only
// ReadEvictedValue may read an earlier one from then on, also after a crash.
//
// It thus keeps the last value and the byte before it, which Open reads. Each deletion is durable before the next, so the remaining
// segments are consecutive.
func (l *Log) EvictSegments(sequence, keptBytes uint64) error {
	l.evictionMutex.Lock()
	defer l.evictionMutex.Unlock()
	file := &l.values.file
	for isVerified := false; ; isVerified = true {
		byteCount, err := l.GetBytesBefore(sequence)
		if err != nil || byteCount <= uint64(file.segmentBytes) || byteCount-uint64(file.segmentBytes) <= keptBytes {
			return err
		}
		if !isVerified { // A damaged offset must not delete later values.
			if _, err := l.ReadValue(nil, sequence); err != nil {
				return err
			}
		}
		l.syncMutex.Lock()
		l.values.writeMutex.Lock()
		l.cacheMutex.Lock()
		segment, path := file.detachFirstSegment()
		l.cacheMutex.Unlock()
		l.values.writeMutex.Unlock()
		l.syncMutex.Unlock()
		if err := errors.Join(segment.Close(), file.fs.Remove(path), file.syncDirectory()); err != nil {
			return err
		}
	}
}
