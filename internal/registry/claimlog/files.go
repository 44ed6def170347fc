// Package claimlog stores what is written once for each claim or pack, in append-only files, and indexes the claims by id and
// by address.
//
// The files do not say where they end. The owner stores their Extents, and calls Sync before those become durable. So after a
// crash the files hold at least the recovered extents, and the replay overwrites the rest.
package claimlog

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/registry/appendlog"
	"github.com/wuyan-lending/bcr/internal/registry/hashindex"
)

// Sequence numbers the claims in seal order, from 1 and without gaps.
type Sequence uint64

// Range is the claims from First through Last.
type Range struct{ First, Last Sequence }

// PackNumber numbers the packs that hold a sealed claim's body in seal order, from 1 and without gaps.
type PackNumber uint64

// Kind is one of the logs. The values of Packs are keyed by pack number, and the others by Sequence.
type Kind int

// The order of the kinds is part of the format.
const (
	// InlineBodies has the bodies that rules versions 0 to 4 carried in the log.
	InlineBodies Kind = iota
	// Records has a registrypb.Claim for every claim.
	Records
	// Packs has a registrypb.Pack for every pack.
	Packs
	// Positions has a sealcodec.Positions.
	Positions
	// WalletNodes has the nodes of package walletrecord.
	WalletNodes
	KindCount
)

// kinds has the file name of each log, and the sixty-fourths of Config.BufferBytes that hold its newest values.
var kinds = [KindCount]struct {
	name        string
	bufferShare int
}{{"inline-bodies", 1}, {"claims", 20}, {"packs", 1}, {"positions", 24}, {"wallet-nodes", 18}}

// Extent says that a log has values for the numbers after Base and through Last. Every other number has an empty value.
type Extent struct{ Base, Last uint64 }

// Contains reports whether the log has a value for number.
func (e Extent) Contains(number uint64) bool { return number > e.Base && number <= e.Last }

// Include advances e as an append of number does.
func (e *Extent) Include(number uint64) {
	if e.Last == 0 {
		e.Base = number - 1
	}
	e.Last = number
}

// Extents describes the logs at one commit position. It is stored with encoding/binary.
type Extents [KindCount]Extent

// Config configures Files.
type Config struct {
	FS        vfs.FS
	Directory string
	// BufferBytes is the memory of all logs. IndexEntryCount is hashindex.Config.TableEntryCount.
	BufferBytes, IndexEntryCount int
	// The positions of the claims through EvictedThrough may have been deleted.
	EvictedThrough Sequence
	// SegmentBytes is as in appendlog.Config.
	SegmentBytes int64
	// ReportFailure receives the error of a background write.
	ReportFailure func(error)
}

// Files is the open logs and their index. One goroutine at a time appends to each log or to the index, and the other
// methods are safe for concurrent use.
// An error that wraps failstop.ErrCorrupt means that a file is damaged. After any error the files must be closed.
type Files struct {
	logs  [KindCount]*appendlog.Log
	Index *hashindex.Index
}

// Open opens or creates the files with extents. It indexes the newest claims again, and reads no others.
func Open(config Config, extents Extents) (*Files, error) {
	f := new(Files)
	if err := f.openFiles(config, &extents); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *Files) openFiles(config Config, extents *Extents) (err error) {
	for kind, described := range kinds {
		logConfig := appendlog.Config{
			FS: config.FS, Path: config.FS.PathJoin(config.Directory, described.name), SegmentBytes: config.SegmentBytes,
			BaseSequence: extents[kind].Base, LastSequence: extents[kind].Last, BufferBytes: config.BufferBytes / 64 * described.bufferShare,
		}
		if Kind(kind) == Positions {
			logConfig.EvictedSequence = uint64(config.EvictedThrough)
		}
		if f.logs[kind], err = appendlog.Open(logConfig); err != nil {
			return err
		}
	}
	var indexedSequence uint64
	f.Index, indexedSequence, err = hashindex.Open(hashindex.Config{
		FS: config.FS, Directory: config.Directory, LastSequence: extents[Records].Last, TableEntryCount: config.IndexEntryCount, ReportFailure: config.ReportFailure,
	})
	if err != nil {
		return err
	}
	return cmp.Or(f.ScanValues(extents, Records, indexedSequence+1, f.IndexEncodedClaim), filesystem.SyncDirectory(config.FS.OpenDir, config.Directory))
}

// AppendValue copies value to a log and advances extents. number must follow the log's extent, and the numbers between get empty values.
func (f *Files) AppendValue(extents *Extents, kind Kind, number uint64, value []byte) error {
	if extents[kind].Last == 0 {
		f.logs[kind].SetBase(number - 1)
	}
	extents[kind].Include(number)
	return f.logs[kind].Append(number, value)
}

// ReadValues returns the values of from 1 to maxCount consecutive numbers, beginning with first.
func (f *Files) ReadValues(extents *Extents, kind Kind, first uint64, maxCount int) ([][]byte, error) {
	extent := extents[kind]
	if !extent.Contains(first) {
		return [][]byte{nil}, nil
	}
	return f.logs[kind].ReadValues(first, int(min(uint64(maxCount), extent.Last-first+1)))
}

// ReadValue returns the value of number, in buffer if that is large enough.
func (f *Files) ReadValue(buffer []byte, extents *Extents, kind Kind, number uint64) ([]byte, error) {
	if !extents[kind].Contains(number) {
		return buffer[:0], nil
	}
	return f.logs[kind].ReadValue(buffer, number)
}

// ScanValues calls visit for each value from first on that is not empty.
func (f *Files) ScanValues(extents *Extents, kind Kind, first uint64, visit func(number uint64, value []byte) error) error {
	return f.logs[kind].ScanValues(max(first, extents[kind].Base+1), extents[kind].Last, visit)
}

// ReadEvictedPositions returns the positions of a claim that EvictPositions may delete, or nothing if the files lack them.
func (f *Files) ReadEvictedPositions(extents *Extents, sequence Sequence) ([]byte, error) {
	if !extents[Positions].Contains(uint64(sequence)) {
		return nil, nil
	}
	return f.logs[Positions].ReadEvictedValue(uint64(sequence))
}

// EvictPositions deletes positions through sequence, except about the newest keptBytes of them. extents must be durable.
func (f *Files) EvictPositions(extents *Extents, through Sequence, keptBytes uint64) error {
	if !extents[Positions].Contains(uint64(through)) {
		return nil
	}
	return f.logs[Positions].EvictSegments(uint64(through), keptBytes)
}

// GetEvictedBytes returns the size of the positions through sequence that the files still have.
func (f *Files) GetEvictedBytes(extents *Extents, through Sequence) (uint64, error) {
	if !extents[Positions].Contains(uint64(through)) {
		return 0, nil
	}
	return f.logs[Positions].GetBytesBefore(uint64(through))
}

// Sync makes durable every AppendValue that returned before the call.
func (f *Files) Sync() (err error) {
	for _, log := range f.logs {
		err = errors.Join(err, log.Sync())
	}
	return err
}

// LinkFiles makes directory share the files that no longer change, and gives it copies of the others. Open can then continue there,
// with the present extents. No append may be concurrent.
func (f *Files) LinkFiles(directory string) error {
	for _, log := range f.logs {
		if err := log.LinkFiles(directory); err != nil {
			return err
		}
	}
	return f.Index.LinkRuns(directory)
}

// GetSizeBytes returns the size of all files.
func (f *Files) GetSizeBytes() uint64 {
	size := f.Index.GetSizeBytes()
	for _, log := range f.logs {
		size += log.GetSizeBytes()
	}
	return size
}

// Close closes the files without syncing them.
func (f *Files) Close() (err error) {
	if f.Index != nil {
		err = f.Index.Close()
	}
	for _, log := range f.logs {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}
