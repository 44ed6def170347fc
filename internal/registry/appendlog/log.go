// Package appendlog stores values that are written once, in order, and read by their sequence.
//
// A log is two files, each stored in segments. PATH.values holds the values without separators, and PATH.offsets holds one entry for each sequence:
//
//	offset of the value (uint64), size of the value (uint32), checksum (uint32)
//
// The checksum is the CRC-32C of the offset, the size and the value, and starts from the sequence.
//
// The files do not say where the log ends. The owner stores the last sequence elsewhere, and calls Sync before that becomes
// durable. Whatever a crash leaves after that sequence is never read, and later appends overwrite it.
package appendlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

const (
	sizeOffset, checksumOffset, entrySize = 8, 12, 16
	// maxValueBytes bounds what a corrupt entry can make a read allocate.
	maxValueBytes = 32 << 20
	// targetReadBytes is the size after which ReadValues adds no further value.
	targetReadBytes = 1 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Config configures a Log.
type Config struct {
	FS vfs.FS
	// Path is that of the files without their extensions. After Open, the caller syncs their directory.
	Path string
	// The log holds the sequences after BaseSequence and through LastSequence.
	BaseSequence, LastSequence uint64
	// The segments of the values through EvictedSequence may have been deleted.
	EvictedSequence uint64
	// BufferBytes is the size of the newest values that stay in memory.
	BufferBytes int
	// SegmentBytes is 0, except in tests.
	SegmentBytes int64
}

// Log is an open log. One goroutine calls Append, and the other methods are safe for concurrent use. An error that wraps
// failstop.ErrCorrupt means that a file is damaged. After any error the log must be closed.
type Log struct {
	path            string
	baseSequence    uint64
	values, offsets bufferedFile
	syncMutex       sync.Mutex
	// evictionMutex serializes EvictSegments and LinkFiles. cacheMutex keeps a segment open during ReadEvictedValue.
	evictionMutex sync.Mutex
	cacheMutex    sync.RWMutex

	// The goroutine that appends owns these.
	lastSequence uint64
	entry        [entrySize]byte
}

// Open opens or creates a log. It reads only the last value.
func Open(config Config) (*Log, error) {
	const minBufferBytes = 4096
	l := &Log{path: config.Path, baseSequence: config.BaseSequence, lastSequence: config.LastSequence}
	l.values.buffer, l.offsets.buffer = make([]byte, max(config.BufferBytes, minBufferBytes)), make([]byte, max(config.BufferBytes/8, minBufferBytes))
	if err := l.openFiles(config); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func (l *Log) openFiles(config Config) error {
	err := errors.Join(l.values.file.openSegments(config, ".values"), l.offsets.file.openSegments(config, ".offsets"))
	if err != nil || l.lastSequence == l.baseSequence {
		return err
	}
	l.offsets.setSize(l.locateEntry(l.lastSequence + 1))
	l.values.setSize(math.MaxInt64) // Only the last entry, once verified, gives the size.
	if _, err := l.ReadValues(l.lastSequence, 1); err != nil {
		return err
	}
	entry, err := l.offsets.readBytes(l.locateEntry(l.lastSequence), entrySize)
	if err != nil {
		return err
	}
	size := decodeOffset(entry) + decodeSize(entry)
	if l.values.setSize(size); size > 0 {
		_, err = l.values.readBytes(size-1, 1) // The last value may be empty, and an append must not follow a lost segment.
	}
	if first := max(config.EvictedSequence, l.baseSequence) + 1; err == nil && config.EvictedSequence > 0 && first <= l.lastSequence {
		err = l.checkPresence(first)
	}
	return err
}

func (l *Log) locateEntry(sequence uint64) int64 { return int64(sequence-l.baseSequence-1) * entrySize }

func decodeOffset(entry []byte) int64 { return int64(binary.BigEndian.Uint64(entry)) }

func decodeSize(entry []byte) int64 { return int64(binary.BigEndian.Uint32(entry[sizeOffset:])) }

func computeChecksum(sequence uint64, entry, value []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(sequence), checksumTable, entry[:checksumOffset]), checksumTable, value)
}

// SetBase replaces Config.BaseSequence of a log that is empty.
func (l *Log) SetBase(sequence uint64) { l.baseSequence, l.lastSequence = sequence, sequence }

// Append copies value to the end of the log. Sequences that it skips get an empty value.
func (l *Log) Append(sequence uint64, value []byte) error {
	if sequence <= l.lastSequence || len(value) > maxValueBytes {
		return fmt.Errorf("%s: cannot append %d bytes with sequence %d after sequence %d", l.path, len(value), sequence, l.lastSequence)
	}
	for l.lastSequence < sequence-1 {
		if err := l.appendNext(nil); err != nil {
			return err
		}
	}
	return l.appendNext(value)
}

func (l *Log) appendNext(value []byte) error {
	l.lastSequence++
	entry := l.entry[:]
	binary.BigEndian.PutUint64(entry, uint64(l.values.getSize()))
	binary.BigEndian.PutUint32(entry[sizeOffset:], uint32(len(value)))
	binary.BigEndian.PutUint32(entry[checksumOffset:], computeChecksum(l.lastSequence, entry, value))
	if err := l.values.appendBytes(value); err != nil {
		return err
	}
	return l.offsets.appendBytes(entry)
}

// ReadValues returns from 1 to maxCount consecutive values from firstSequence on. The log must hold all maxCount of them.
func (l *Log) ReadValues(firstSequence uint64, maxCount int) ([][]byte, error) {
	values, err := l.readValues(firstSequence, maxCount)
	if err != nil {
		return nil, fmt.Errorf("read %s from sequence %d: %w", l.path, firstSequence, err)
	}
	return values, nil
}

func (l *Log) readValues(firstSequence uint64, maxCount int) ([][]byte, error) {
	entries, err := l.offsets.readBytes(l.locateEntry(firstSequence), int64(maxCount)*entrySize)
	if err != nil {
		return nil, err
	}
	count, totalSize := 0, int64(0)
	for ; count < maxCount && totalSize < targetReadBytes; count++ {
		totalSize += decodeSize(entries[count*entrySize:])
	}
	if totalSize > targetReadBytes+maxValueBytes {
		return nil, fmt.Errorf("%w: %d values have %d bytes", failstop.ErrCorrupt, count, totalSize)
	}
	content, err := l.values.readBytes(decodeOffset(entries), totalSize)
	if err != nil {
		return nil, err
	}
	values := make([][]byte, count)
	for i := range values {
		entry, sequence := entries[i*entrySize:], firstSequence+uint64(i)
		size := decodeSize(entry)
		values[i], content = content[:size:size], content[size:]
		if err := verifyChecksum(sequence, entry, values[i]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func verifyChecksum(sequence uint64, entry, value []byte) error {
	if computeChecksum(sequence, entry, value) != binary.BigEndian.Uint32(entry[checksumOffset:]) {
		return fmt.Errorf("%w: sequence %d has a wrong checksum", failstop.ErrCorrupt, sequence)
	}
	return nil
}

// ReadValue returns the value of sequence, which the log must hold. It allocates nothing if buffer is large enough.
func (l *Log) ReadValue(buffer []byte, sequence uint64) (value []byte, err error) {
	const minBufferBytes = 128
	entry := slices.Grow(buffer[:0], minBufferBytes)[:entrySize]
	if err = l.offsets.readAt(entry, l.locateEntry(sequence)); err == nil && decodeSize(entry) > maxValueBytes {
		err = fmt.Errorf("%w: the value has %d bytes", failstop.ErrCorrupt, decodeSize(entry))
	}
	if err == nil {
		// The entry moves behind the value, so that the caller can pass the value as its next buffer.
		size := decodeSize(entry)
		buffer = slices.Grow(entry, int(size))[:size+entrySize]
		copy(buffer[size:], buffer[:entrySize])
		if value, entry = buffer[:size], buffer[size:]; size > 0 {
			err = l.values.readAt(value, decodeOffset(entry))
		}
	}
	if err = cmp.Or(err, verifyChecksum(sequence, entry, value)); err != nil {
		return nil, fmt.Errorf("read %s at sequence %d: %w", l.path, sequence, err)
	}
	return value, nil
}

// ScanValues calls visit for each value from firstSequence through lastSequence that is not empty. The log must hold all of them.
func (l *Log) ScanValues(firstSequence, lastSequence uint64, visit func(sequence uint64, value []byte) error) error {
	const maxValuesPerRead = 256
	for sequence := firstSequence; sequence <= lastSequence; {
		values, err := l.ReadValues(sequence, int(min(maxValuesPerRead, lastSequence-sequence+1)))
		for i := 0; i < len(values) && err == nil; i, sequence = i+1, sequence+1 {
			if len(values[i]) > 0 {
				err = visit(sequence, values[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Sync makes durable every Append that returned before the call.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	return errors.Join(l.values.syncFile(), l.offsets.syncFile())
}

// LinkFiles puts a durable copy of the log into directory, which the caller syncs. It shares the full segments. No Append may be concurrent.
func (l *Log) LinkFiles(directory string) error {
	l.evictionMutex.Lock()
	defer l.evictionMutex.Unlock()
	if err := l.Sync(); err != nil {
		return err
	}
	return errors.Join(l.values.file.linkSegments(directory, l.values.getSize()), l.offsets.file.linkSegments(directory, l.offsets.getSize()))
}

// GetSizeBytes returns the size of both files.
func (l *Log) GetSizeBytes() uint64 {
	return uint64(l.values.getSize() - l.values.file.getFirstOffset() + l.offsets.getSize())
}

// Close closes the files without syncing them.
func (l *Log) Close() error { return errors.Join(l.values.closeFile(), l.offsets.closeFile()) }
