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
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/source/stripe"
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
	// Layout is zero unless the log is a shard's. ImportedEndHeight is the end of the last stripe that came from another shard.
	Layout            stripe.Layout `json:"layout,omitzero"`
	ImportedEndHeight uint64        `json:"imported_end_height,omitzero"`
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

	layout       stripe.Layout
	fetch        FetchFunc
	fetchedTiles *cache.Cache[uint64, []ledger.Header]
}

// Open opens or creates the log of source in directory, to which the caller has exclusive access.
func Open(directory string, source ledger.Source) (*Log, error) {
	return OpenShard(directory, source, stripe.Layout{}, nil)
}

// OpenShard is Open for the shard of layout. An undivided log can become any shard's, and a shard's can become no other.
func OpenShard(directory string, source ledger.Source, layout stripe.Layout, fetch FetchFunc) (*Log, error) {
	if err := filesystem.CreateDirectory(directory, 0o755); err != nil {
		return nil, err
	}
	log := &Log{
		source: source, statePath: filepath.Join(directory, "state.json"),
		layout: layout, fetch: fetch, fetchedTiles: cache.New[uint64, []ledger.Header](maxCachedHeaders),
	}
	stored := state{SourceID: source.ID, FirstHeight: source.FirstHeight}
	err := statefile.Load(log.statePath, &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored.SourceID != source.ID || stored.FirstHeight != source.FirstHeight {
		return nil, fmt.Errorf("%s holds the headers of source %s from height %d; expected source %s from height %d",
			directory, stored.SourceID, stored.FirstHeight, source.ID, source.FirstHeight)
	}
	if stored.Layout.IsDivided() && stored.Layout != layout {
		return nil, fmt.Errorf("%s holds only the headers of %s: set that --shard, and --peers", directory, stored.Layout)
	}
	stored.Layout = layout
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

// GetLayout returns the division of the log's heights.
func (l *Log) GetLayout() stripe.Layout { return l.layout }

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
	if l.layout.IsDivided() {
		return l.readStripes(fromHeight, throughHeight)
	}
	return l.readRecords(fromHeight, throughHeight)
}

func (l *Log) readRecords(fromHeight, throughHeight uint64) ([]ledger.Header, error) {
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
	return l.decodePayloads(fromHeight, parentHash, payloads), nil
}

func (l *Log) decodePayloads(fromHeight uint64, parentHash common.Hash, payloads []byte) []ledger.Header {
	headers := make([]ledger.Header, 0, len(payloads)/headerSize)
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
	return headers
}

// CheckEventsRoots returns an error unless the header at each of heights, which are covered and held, has that element of roots.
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
	next := *l.state.Load()
	firstIndex := next.HeaderCount
	parentHash, err := l.readLastHash(headers[0].ParentHash)
	if err := cmp.Or(err, l.checkLinks(headers, l.NextHeight(), parentHash)); err != nil {
		return err
	}
	if err := l.headers.writePayloads(firstIndex, appendPayloads(make([]byte, 0, len(headers)*headerSize), headers)); err != nil {
		return err
	}
	if firstIndex == 0 {
		next.FirstParentHash = parentHash
	}
	next.HeaderCount += int64(len(headers))
	if partialCount := uint64(firstIndex % tileSize); partialCount > 0 {
		partialTile, err := l.ReadHeaders(headers[0].Height-partialCount, headers[0].Height-1)
		if err != nil {
			return err
		}
		headers = append(partialTile, headers...)
	}
	return l.commitAppend(next, firstIndex, hashTiles(headers))
}

// commitAppend publishes next, whose records from firstIndex are written and complete the tiles of tileHashes.
func (l *Log) commitAppend(next state, firstIndex int64, tileHashes []tlog.Hash) error {
	if err := cmp.Or(l.headers.Sync(), l.writeNodes(firstIndex, tileHashes)); err != nil {
		return err
	}
	if err := statefile.Save(l.statePath, next); err != nil {
		return err
	}
	l.state.Store(&next)
	return nil
}

// readLastHash returns the block hash of the last header, or firstParentHash if there is none.
func (l *Log) readLastHash(firstParentHash common.Hash) (common.Hash, error) {
	if l.NextHeight() == l.source.FirstHeight {
		return firstParentHash, nil
	}
	last, err := l.ReadHeader(l.NextHeight() - 1)
	return last.BlockHash, err
}

// checkLinks returns an error unless headers start at height with parentHash, and each is the child of the one before.
func (l *Log) checkLinks(headers []ledger.Header, height uint64, parentHash common.Hash) error {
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
