// Package headerlog stores the headers of a source as an append-only RFC 6962 tree, from which it computes
// the checkpoint at any height and proofs against it.
//
// A header takes about 80 bytes. Its record omits the fields that its neighbor determines, and the tree is
// stored only from tileLevel up; lower nodes are recomputed from the records. The state file commits an
// append: records beyond its count are the remains of a crash, and Open discards them.
package headerlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// BytesPerHeader is the disk space of one header with its share of the tree, rounded up.
	BytesPerHeader = headerSize + checksumSize + 2*(tlog.HashSize+checksumSize)/tileSize + 1

	// headerSize is the size of a block hash, a timestamp and an events root.
	headerSize       = eventsRootOffset + common.HashLength
	eventsRootOffset = common.HashLength + 8
)

// state is the content of the state file. A published state is immutable.
type state struct {
	SourceID        common.Hash `json:"source_id"`
	FirstHeight     uint64      `json:"first_height"`
	FirstParentHash common.Hash `json:"first_parent_hash"`
	HeaderCount     int64       `json:"header_count"`
}

// Log is a header log, and a tlog.HashReader of its tree. One goroutine appends while any number read.
// Readers see a header only once it is durable.
type Log struct {
	source         ledger.Source
	statePath      string
	headers, nodes recordFile
	state          atomic.Pointer[state]
	// clockNextHeight is the nextHeight of the latest ExtendLog from a clock-driven chain, or nil.
	clockNextHeight atomic.Pointer[uint64]
}

// Open opens or creates the log of source in directory, to which the caller has exclusive access.
func Open(directory string, source ledger.Source) (*Log, error) {
	if err := filesystem.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	log := &Log{source: source, statePath: filepath.Join(directory, "state.json")}
	stored := state{SourceID: source.ID, FirstHeight: source.FirstHeight}
	err := statefile.Load(log.statePath, &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored.SourceID != source.ID || stored.FirstHeight != source.FirstHeight {
		return nil, fmt.Errorf("%s holds the headers of source %s from height %d; expected source %s from height %d",
			directory, stored.SourceID, stored.FirstHeight, source.ID, source.FirstHeight)
	}
	log.state.Store(&stored)
	if log.headers, err = openRecordFile(filepath.Join(directory, "headers"), headerSize, stored.HeaderCount); err != nil {
		return nil, err
	}
	if log.nodes, err = openRecordFile(filepath.Join(directory, "tree"), tlog.HashSize, countNodes(stored.HeaderCount)); err != nil {
		log.headers.Close()
		return nil, err
	}
	return log, nil
}

// Close closes the log's files.
func (l *Log) Close() error { return errors.Join(l.headers.Close(), l.nodes.Close()) }

// Source returns the source whose headers the log holds.
func (l *Log) Source() ledger.Source { return l.source }

// NextHeight returns the height of the next header to append.
func (l *Log) NextHeight() uint64 { return l.source.FirstHeight + uint64(l.state.Load().HeaderCount) }

// CheckCovered returns a RangeNotCovered error if the log has yet to reach height.
func (l *Log) CheckCovered(height uint64) error {
	if nextHeight := l.NextHeight(); height >= nextHeight {
		return apierror.New(apierror.RangeNotCovered, "headers %d through %d are not available yet", nextHeight, height)
	}
	return nil
}

// CheckRange returns an error unless the log holds the nonempty range [fromHeight, throughHeight].
func (l *Log) CheckRange(fromHeight, throughHeight uint64) error {
	if fromHeight > throughHeight {
		return apierror.New(apierror.InvalidArgument, "from_height %d is above through_height %d", fromHeight, throughHeight)
	}
	if err := l.CheckCovered(throughHeight); err != nil {
		return err
	}
	return l.source.CheckHeight(fromHeight, throughHeight)
}

// BuildCheckpoint returns the checkpoint at height.
func (l *Log) BuildCheckpoint(attestorEpoch, height uint64) (ledger.Checkpoint, error) {
	if err := l.CheckCovered(height); err != nil {
		return ledger.Checkpoint{}, err
	}
	return l.source.BuildCheckpoint(l, attestorEpoch, height)
}

// ReadHeader returns the header at height.
func (l *Log) ReadHeader(height uint64) (ledger.Header, error) {
	headers, err := l.ReadHeaders(height, height)
	if err != nil {
		return ledger.Header{}, err
	}
	return headers[0], nil
}

// ReadHeaders returns the headers of [fromHeight, throughHeight].
func (l *Log) ReadHeaders(fromHeight, throughHeight uint64) ([]ledger.Header, error) {
	if err := l.CheckRange(fromHeight, throughHeight); err != nil {
		return nil, err
	}
	// The preceding record, if there is one, supplies the first parent hash.
	firstIndex, count := int64(fromHeight-l.source.FirstHeight), int64(throughHeight-fromHeight+1)
	precedingCount := min(firstIndex, 1)
	payloads, err := l.headers.readPayloads(firstIndex-precedingCount, count+precedingCount)
	if err != nil {
		return nil, err
	}
	parentHash := l.state.Load().FirstParentHash
	if precedingCount > 0 {
		parentHash, payloads = common.Hash(payloads), payloads[headerSize:]
	}
	headers := make([]ledger.Header, 0, count)
	for payload := range slices.Chunk(payloads, headerSize) {
		headers = append(headers, ledger.Header{
			SourceID:   l.source.ID,
			Height:     fromHeight + uint64(len(headers)),
			ParentHash: parentHash,
			BlockHash:  common.Hash(payload),
			Timestamp:  binary.BigEndian.Uint64(payload[common.HashLength:]),
			EventsRoot: common.Hash(payload[eventsRootOffset:]),
		})
		parentHash = common.Hash(payload)
	}
	return headers, nil
}

// CheckEventsRoots returns an error unless the header at each of heights, which the log holds, has that element of roots.
func (l *Log) CheckEventsRoots(heights []uint64, roots []common.Hash) error {
	const recordSize = headerSize + checksumSize
	// All reads precede the comparisons, so that their cache misses overlap.
	records := make([]byte, len(heights)*recordSize)
	for i, height := range heights {
		if err := l.headers.ReadMapped(records[i*recordSize:][:recordSize], int64(height-l.source.FirstHeight)*recordSize); err != nil {
			return err
		}
	}
	for i, height := range heights {
		if record := records[i*recordSize:][:recordSize]; common.Hash(record[eventsRootOffset:]) != roots[i] {
			return cmp.Or[error](l.headers.verifyRecord(int64(height-l.source.FirstHeight), record),
				apierror.New(apierror.StorageFailure, "block %d differs from its stored header", height))
		}
	}
	return nil
}

// Append durably adds headers, which must continue the log, each the child of the one before. After an error
// the log is unchanged.
func (l *Log) Append(headers []ledger.Header) error {
	if len(headers) == 0 {
		return nil
	}
	if err := l.checkContinuation(headers); err != nil {
		return err
	}
	next := *l.state.Load()
	payloads := make([]byte, 0, len(headers)*headerSize)
	for i := range headers {
		payloads = append(payloads, headers[i].BlockHash[:]...)
		payloads = binary.BigEndian.AppendUint64(payloads, headers[i].Timestamp)
		payloads = append(payloads, headers[i].EventsRoot[:]...)
	}
	if err := l.headers.writePayloads(next.HeaderCount, payloads); err != nil {
		return err
	}
	if err := l.writeNodes(next.HeaderCount, headers); err != nil {
		return err
	}
	if next.HeaderCount == 0 {
		next.FirstParentHash = headers[0].ParentHash
	}
	next.HeaderCount += int64(len(headers))
	if err := statefile.Save(l.statePath, next); err != nil {
		return err
	}
	l.state.Store(&next)
	return nil
}

func (l *Log) checkContinuation(headers []ledger.Header) error {
	height, parentHash := l.NextHeight(), headers[0].ParentHash
	if height > l.source.FirstHeight {
		last, err := l.ReadHeader(height - 1)
		if err != nil {
			return err
		}
		parentHash = last.BlockHash
	}
	for i := range headers {
		header := &headers[i]
		if header.SourceID != l.source.ID || header.Height != height {
			return fmt.Errorf("header has source %s and height %d; expected %s and %d", header.SourceID, header.Height, l.source.ID, height)
		}
		if header.ParentHash != parentHash {
			return fmt.Errorf("block %d has parent hash %s; expected %s", height, header.ParentHash, parentHash)
		}
		height, parentHash = height+1, header.BlockHash
	}
	return nil
}
