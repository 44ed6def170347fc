package migration

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/ledger"
)

// Through v0.2.0, an EVM source's blocks were a Pebble database that maps a big-endian height to databaseFormat and the packed block.
const (
	databaseFormat = 1
	blockBatchSize = 2048
	// copiedMarkerFile exists from when every block is copied until the database's files are deleted.
	copiedMarkerFile = "COPIED"
)

// errorOnlyLogger drops Pebble's informational messages.
type errorOnlyLogger struct{ pebble.Logger }

func (errorOnlyLogger) Infof(string, ...any) {}

// BlockStore is the destination of MoveBlocks.
type BlockStore struct {
	// NextHeight follows the blocks that are stored already, which begin at FirstHeight.
	FirstHeight, NextHeight uint64
	// AppendBlocks durably stores blockCount blocks from fromHeight. It may call getBlock concurrently.
	AppendBlocks func(ctx context.Context, fromHeight uint64, blockCount int, getBlock func(index int) (*ledger.Block, error)) error
}

// MoveBlocks copies the blocks of the database in directory, if there is one, to store, and then deletes it. After an
// interruption, another call resumes.
func MoveBlocks(ctx context.Context, directory string, store BlockStore) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.IsDir() || entry.Name() == copiedMarkerFile })
	hasManifest := slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return strings.HasPrefix(entry.Name(), "MANIFEST-") })
	markerPath := filepath.Join(directory, copiedMarkerFile)
	if _, err := os.Stat(markerPath); err != nil {
		if !hasManifest {
			return nil
		}
		if err := copyBlocks(ctx, directory, store); err != nil {
			return err
		}
		if err := filesystem.ReplaceFile(markerPath, nil, 0o644); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		if err := os.RemoveAll(filepath.Join(directory, entry.Name())); err != nil {
			return err
		}
	}
	return os.Remove(markerPath)
}

func copyBlocks(ctx context.Context, directory string, store BlockStore) error {
	database, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: errorOnlyLogger{pebble.DefaultLogger}})
	if err != nil {
		return err
	}
	defer database.Close()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	endHeight := store.FirstHeight
	if iterator.Last() {
		endHeight = binary.BigEndian.Uint64(iterator.Key()) + 1
	}
	progressLogs := rate.Sometimes{Interval: 10 * time.Second}
	err = iterator.Close()
	for fromHeight := store.NextHeight; err == nil && fromHeight < endHeight; fromHeight += blockBatchSize {
		progressLogs.Do(func() {
			slog.Info("migrating blocks", "done", fromHeight-store.FirstHeight, "total", endHeight-store.FirstHeight)
		})
		err = store.AppendBlocks(ctx, fromHeight, int(min(endHeight-fromHeight, blockBatchSize)), func(index int) (*ledger.Block, error) {
			return readDatabaseBlock(database, fromHeight+uint64(index))
		})
	}
	return err
}

func readDatabaseBlock(database *pebble.DB, height uint64) (*ledger.Block, error) {
	value, closer, err := database.Get(binary.BigEndian.AppendUint64(nil, height))
	if err != nil {
		return nil, fmt.Errorf("read stored block %d: %w", height, err)
	}
	defer closer.Close()
	packed, ok := bytes.CutPrefix(value, []byte{databaseFormat})
	if !ok {
		return nil, fmt.Errorf("stored block %d does not have format version %d", height, databaseFormat)
	}
	block := new(ledger.Block)
	if err := block.Decode(bytes.Clone(packed)); err != nil {
		return nil, fmt.Errorf("decode stored block %d: %s", height, err.Error()) // The reason of err would blame a request.
	}
	return block, nil
}
