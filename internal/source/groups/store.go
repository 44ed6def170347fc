// Package groups proves members without reading or hashing their whole blocks.
//
// A group is treehash.GroupSize consecutive events. Each block has a stored table: its event count and, for each group,
// the group's tree node, a Bloom filter of its events, and a cursor with which the chain reads them. A proof reads only
// the groups that may hold a member.
//
// No table is trusted. Every proof must lead to the events root in the header log, and have as many members as the index
// counts. Otherwise the table is computed again from its block. journal/proving.md has the alternatives.
package groups

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/source/headerlog"
	"github.com/wuyan-lending/bcr/internal/source/recordlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// BatchSize is the most tables that AppendBatch adds.
const BatchSize = 1 << 14

// Reader reads the blocks of a chain, whole or by group. It is safe for concurrent use.
type Reader interface {
	ledger.BlockReader
	// AppendCursors appends the cursor of each group of block, which ReadBlock has returned.
	AppendCursors(dst []uint64, block *ledger.Block) ([]uint64, error)
	// ReadGroup sets group.Events. With a wrong groupIndex or cursor, it fails or sets any valid events.
	ReadGroup(height uint64, groupIndex int, cursor uint64, group *Group) error
}

// Group is the events of one group. Consecutive calls of one Reader reuse its memory.
type Group struct {
	Events []ledger.Event
	// Cache belongs to the Reader.
	Cache any
}

// Store has the tables of the owned blocks of a prefix of a header log. One goroutine appends while any number prove.
type Store struct {
	tables    *recordlog.Log
	directory string
	chain     Reader
	headers   *headerlog.Log
	logger    *slog.Logger

	corruptionWarnings rate.Sometimes
	// batches holds *proofBatch values.
	batches sync.Pool
}

// Open opens or creates the store in directory, to which the caller has exclusive access. It discards a store that is
// unreadable or ahead of headers.
func Open(directory string, chain Reader, headers *headerlog.Log, logger *slog.Logger) (*Store, error) {
	tables, err := recordlog.Open(directory, headers.Source().FirstHeight)
	if err == nil && tables.NextHeight() > headers.NextHeight() {
		err = errors.Join(fmt.Errorf("block %d has no header", headers.NextHeight()), tables.Close())
	}
	if err != nil {
		logger.Warn("discarding the group tables", "directory", directory, "error", err)
		if err := os.RemoveAll(directory); err != nil {
			return nil, err
		}
		if tables, err = recordlog.Open(directory, headers.Source().FirstHeight); err != nil {
			return nil, err
		}
	}
	return &Store{
		tables: tables, directory: directory, chain: chain, headers: headers, logger: logger,
		corruptionWarnings: rate.Sometimes{Interval: time.Minute},
		batches:            sync.Pool{New: func() any { return new(proofBatch) }},
	}, nil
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
	err := parallel.ForEachWithBuffer(ctx, len(tables), func(index int, encoder *tableEncoder) (err error) {
		tables[index], err = encoder.encodeTable(s.chain, fromHeight+uint64(index))
		return err
	})
	if err != nil {
		return err
	}
	return s.tables.AppendAt(fromHeight, tables)
}
