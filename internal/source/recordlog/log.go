// Package recordlog stores one variable-length record for each height in append-only files, for random reads.
package recordlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
)

const offsetSize = 8

// state is the content of the state file. A published state is immutable.
type state struct {
	FirstHeight uint64 `json:"first_height"`
	NextHeight  uint64 `json:"next_height"`
	DataSize    int64  `json:"data_size"`
}

// locateOffset returns the position in the offsets file of the offset of the record at height.
func (s *state) locateOffset(height uint64) int64 { return int64(height-s.FirstHeight) * offsetSize }

// Log has the records of consecutive heights. One goroutine appends while any number read. The state file commits an
// append, and Open discards what lies beyond it. Records have no checksum, so callers verify what they read.
type Log struct {
	// Data is the concatenated records.
	Data *File
	// offsets has the offset in Data of each record, and then the size of Data.
	offsets   *File
	statePath string
	state     atomic.Pointer[state]
}

// Open opens or creates the log in directory, to which the caller has exclusive access.
func Open(directory string, firstHeight uint64) (_ *Log, err error) {
	if err := filesystem.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	log := &Log{statePath: filepath.Join(directory, "state.json")}
	if log.Data, err = OpenFile(filepath.Join(directory, "data")); err != nil {
		return nil, err
	}
	if log.offsets, err = OpenFile(filepath.Join(directory, "offsets")); err != nil {
		return nil, errors.Join(err, log.Data.Close())
	}
	if err := log.recoverState(firstHeight); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (l *Log) recoverState(firstHeight uint64) error {
	dataSize, err := l.Data.getSize()
	if err != nil {
		return err
	}
	stored := state{FirstHeight: firstHeight, NextHeight: firstHeight}
	// The state file precedes all data, so that its loss is an error and discards no record.
	if err = statefile.Load(l.statePath, &stored); errors.Is(err, fs.ErrNotExist) && dataSize == 0 {
		err = errors.Join(l.offsets.WriteDurably(0, make([]byte, offsetSize)), statefile.Save(l.statePath, stored))
	}
	if err != nil {
		return err
	}
	if stored.FirstHeight != firstHeight {
		return fmt.Errorf("%s has the first height %d; expected %d", l.statePath, stored.FirstHeight, firstHeight)
	}
	l.state.Store(&stored)
	return errors.Join(l.Data.discardAfter(stored.DataSize), l.offsets.discardAfter(stored.locateOffset(stored.NextHeight+1)))
}

// Close closes the log's files.
func (l *Log) Close() error { return errors.Join(l.Data.Close(), l.offsets.Close()) }

// NextHeight returns the height of the next record to append.
func (l *Log) NextHeight() uint64 { return l.state.Load().NextHeight }

// LocateRecord returns the range of the record at height. It lies within Data and has at most maxSize bytes, also
// if the stored offsets are corrupt.
func (l *Log) LocateRecord(height uint64, maxSize int) (offset int64, size int, err error) {
	view := View{Extents: make([]Extent, 0, 1)}
	if err := l.LocateRecords(&view, []uint64{height}, maxSize); err != nil {
		return 0, 0, err
	}
	return view.Extents[0].Offset, view.Extents[0].Size, nil
}

// PruneRecords frees the disk space of the records from fromHeight to endHeight, which must not be read again. It ignores
// heights that the log lacks.
func (l *Log) PruneRecords(fromHeight, endHeight uint64) error {
	current := l.state.Load()
	if endHeight = min(endHeight, current.NextHeight); fromHeight >= endHeight {
		return nil
	}
	encoded := make([]byte, (endHeight-fromHeight+1)*offsetSize)
	if _, err := l.offsets.ReadAt(encoded, current.locateOffset(fromHeight)); err != nil {
		return err
	}
	var offsets []int64
	for entry := range slices.Chunk(encoded, offsetSize) {
		if offset := int64(binary.BigEndian.Uint64(entry)); offset != 0 { // A skipped height has none.
			offsets = append(offsets, offset)
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	// A corrupt offset must not free other records. The order does not vouch for the outer two, so their records stay.
	if !slices.IsSorted(offsets) || offsets[0] < 0 || offsets[len(offsets)-1] > current.DataSize {
		return apierror.New(apierror.StorageFailure, "%s is corrupt at heights %d to %d", l.offsets.Name(), fromHeight, endHeight)
	}
	return l.Data.PunchHole(offsets[min(1, len(offsets)-1)], offsets[max(len(offsets)-2, 0)])
}

// AppendAt durably adds the records from fromHeight, which is at least NextHeight. The skipped heights take no disk space,
// and must not be read. After an error the log is unchanged.
func (l *Log) AppendAt(fromHeight uint64, records [][]byte) error {
	current := l.state.Load()
	if len(records) == 0 && fromHeight == current.NextHeight {
		return nil
	}
	next, offsets := *current, binary.BigEndian.AppendUint64(make([]byte, 0, (1+len(records))*offsetSize), uint64(current.DataSize))
	next.NextHeight = fromHeight
	for _, record := range records {
		next.NextHeight, next.DataSize = next.NextHeight+1, next.DataSize+int64(len(record))
		offsets = binary.BigEndian.AppendUint64(offsets, uint64(next.DataSize))
	}
	err := errors.Join(l.Data.WriteDurably(current.DataSize, records...), l.offsets.WriteDurably(current.locateOffset(fromHeight), offsets))
	if err == nil {
		err = statefile.Save(l.statePath, next)
	}
	if err != nil {
		return fmt.Errorf("store height %d: %w", fromHeight, err)
	}
	l.state.Store(&next)
	return nil
}
