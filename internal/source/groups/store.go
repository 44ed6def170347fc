// Package groups proves members without reading or hashing their whole blocks.
//
// A group is 1, 2 or 4 consecutive events. Each block has a stored table: its events root, the differences of its tree's siblings from
// the groups upward, Bloom filters of its events, and for each group a cursor with which the chain reads it. A proof reads only the groups
// that may hold a member.
//
// A table's root is compared with the header when the table is computed. Nothing else in it is trusted: every proof must lead to that
// root, and a block must have as many members as the index counts. Otherwise the table is computed again from its block.
// journal/proving.md and journal/proving-cost.md have the alternatives.
package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/recordlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// BatchSize is the most tables that AppendBatch adds.
const BatchSize = 1 << 14

const (
	// formatFile holds a format. A directory without it has format 1.
	formatFile    = "format.json"
	formatVersion = 4
)

type format struct {
	Version   int                `json:"version"`
	GroupSize treehash.GroupSize `json:"group_size"`
}

// Reader reads the blocks of a chain, whole or by group. It is safe for concurrent use.
type Reader interface {
	ledger.BlockReader
	// AppendCursors appends the cursor of each group of block, which ReadBlock has returned.
	AppendCursors(dst []uint64, block *ledger.Block, size treehash.GroupSize) ([]uint64, error)
	// ReadGroup sets group.Packed. With a wrong location, it fails or sets any events.
	ReadGroup(location Location, group *Group) error
}

// prefetcher is a Reader whose groups are on disk.
type prefetcher interface {
	// PrefetchGroups starts to read groups that ReadGroup is about to be called for.
	PrefetchGroups(locations []Location)
}

// Location identifies a group.
type Location struct {
	Height        uint64
	FirstLogIndex int
	Size          treehash.GroupSize
	Cursor        uint64
}

// Group is the events of one group. Consecutive calls of one Reader reuse its memory.
type Group struct {
	// Packed concatenates the packed events. Most are only hashed, so they are not decoded.
	Packed []byte
	// Cache belongs to the Reader.
	Cache any
}

// Store has the tables of the owned blocks of a prefix of a header log. One goroutine appends while any number prove.
type Store struct {
	tables    *recordlog.Log
	groupSize treehash.GroupSize
	directory string
	chain     Reader
	headers   *headerlog.Log
	logger    *slog.Logger

	corruptionWarnings rate.Sometimes
	// batches holds *proofBatch values.
	batches sync.Pool
}

// Open opens the store in directory, to which the caller has exclusive access, or creates one with groups of newSize. It discards
// a store that is unreadable, of an earlier format, or not of headers.
func Open(directory string, newSize treehash.GroupSize, chain Reader, headers *headerlog.Log, logger *slog.Logger) (*Store, error) {
	store := &Store{
		directory: directory, chain: chain, headers: headers, logger: logger,
		corruptionWarnings: rate.Sometimes{Interval: time.Minute},
		batches:            sync.Pool{New: func() any { return new(proofBatch) }},
	}
	if filesystem.MayExist(directory) {
		err := store.openTables()
		if err == nil {
			return store, nil
		}
		logger.Warn("discarding the group tables, so proofs are slower until they are built again", "directory", directory, "cause", err)
	}
	if err := cmp.Or(os.RemoveAll(directory), filesystem.CreateDirectory(directory, 0o755)); err != nil {
		return nil, err
	}
	if err := statefile.Save(filepath.Join(directory, formatFile), format{formatVersion, newSize}); err != nil {
		return nil, err
	}
	return store, store.openTables()
}

func (s *Store) openTables() (err error) {
	stored := format{Version: 1}
	if err := statefile.Load(filepath.Join(s.directory, formatFile), &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if s.groupSize = stored.GroupSize; stored.Version != formatVersion || s.groupSize < minGroupSize || maxGroupSize%s.groupSize != 0 {
		return fmt.Errorf("they have format %d; expected %d with a power of two from %d to %d as the group size", stored.Version, formatVersion, minGroupSize, maxGroupSize)
	}
	if s.tables, err = recordlog.Open(s.directory, s.headers.Source().FirstHeight); err != nil {
		return err
	}
	if err := s.checkLastTable(); err != nil {
		return errors.Join(err, s.tables.Close())
	}
	return nil
}

// checkLastTable returns an error if the tables are ahead of the header log, or end on another chain.
func (s *Store) checkLastTable() error {
	nextHeight := s.NextHeight()
	if nextHeight > s.headers.NextHeight() {
		return fmt.Errorf("block %d has no header", s.headers.NextHeight())
	}
	if nextHeight == s.headers.Source().FirstHeight || !s.headers.GetLayout().IsOwned(nextHeight-1) {
		return nil
	}
	var view recordlog.View
	heights := []uint64{nextHeight - 1}
	return s.tables.ViewRecords(&view, heights, maxTableSize, func() error { return s.checkRoots(heights, view.Records) })
}

// checkRoots returns an error unless each of tables has the events root of the header at that element of heights.
func (s *Store) checkRoots(heights []uint64, tables [][]byte) error {
	roots := make([]common.Hash, len(tables))
	for i, encoded := range tables {
		roots[i] = getRoot(encoded)
	}
	return s.headers.CheckEventsRoots(heights, roots)
}

// Close closes the store's files.
func (s *Store) Close() error { return s.tables.Close() }

// NextHeight returns the end of that prefix.
func (s *Store) NextHeight() uint64 { return s.tables.NextHeight() }

// AppendBatch computes the next tables of blocks that have a header, on all cores, and stores them durably.
func (s *Store) AppendBatch(ctx context.Context) error {
	fromHeight, endHeight := s.NextHeight(), s.headers.NextHeight()
	if layout := s.headers.GetLayout(); layout.IsDivided() {
		for fromHeight < endHeight && !layout.IsOwned(fromHeight) {
			fromHeight = min(layout.GetEnd(fromHeight), endHeight)
		}
		endHeight = min(layout.GetEnd(fromHeight), endHeight)
	}
	tables := make([][]byte, min(endHeight-fromHeight, BatchSize))
	heights := make([]uint64, len(tables))
	err := parallel.ForEachWithBuffer(ctx, len(tables), func(index int, encoder *tableEncoder) (err error) {
		heights[index] = fromHeight + uint64(index)
		tables[index], err = encoder.encodeTable(s.chain, s.groupSize, heights[index])
		return err
	})
	if err == nil {
		err = s.checkRoots(heights, tables)
	}
	if err != nil {
		return err
	}
	return s.tables.AppendAt(fromHeight, tables)
}
