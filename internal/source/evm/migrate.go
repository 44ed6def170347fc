package evm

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

// Through v0.2.0, blocksDirectory was a Pebble database that maps a big-endian height to databaseFormat and the packed block.
const (
	databaseFormat     = 1
	migrationBatchSize = 2048
	// copiedMarkerFile exists from when every block is copied until the database's files are deleted.
	copiedMarkerFile = "COPIED"
)

// errorOnlyLogger drops Pebble's informational messages.
type errorOnlyLogger struct{ pebble.Logger }

func (errorOnlyLogger) Infof(string, ...any) {}

// migrateDatabase copies the blocks of the database in directory, if there is one, and then deletes it. After an
// interruption, another call resumes.
func (c *Chain) migrateDatabase(ctx context.Context, directory string) error {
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
		if err := c.copyDatabase(ctx, directory); err != nil {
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

func (c *Chain) copyDatabase(ctx context.Context, directory string) error {
	database, err := pebble.Open(directory, &pebble.Options{ReadOnly: true, Logger: errorOnlyLogger{pebble.DefaultLogger}})
	if err != nil {
		return err
	}
	defer database.Close()
	iterator, err := database.NewIter(nil)
	if err != nil {
		return err
	}
	endHeight := c.firstHeight
	if iterator.Last() {
		endHeight = binary.BigEndian.Uint64(iterator.Key()) + 1
	}
	progressLogs := rate.Sometimes{Interval: 10 * time.Second}
	for err = iterator.Close(); err == nil && c.records.NextHeight() < endHeight; {
		fromHeight := c.records.NextHeight()
		progressLogs.Do(func() {
			slog.Info("migrating blocks", "done", fromHeight-c.firstHeight, "total", endHeight-c.firstHeight)
		})
		err = c.appendRecords(ctx, c.records.NextHeight(), int(min(endHeight-fromHeight, migrationBatchSize)), func(index int) (*ledger.Block, error) {
			return readDatabaseBlock(database, fromHeight+uint64(index))
		})
	}
	return err
}

func readDatabaseBlock(database *pebble.DB, height uint64) (*ledger.Block, error) {
	value, closer, err := database.Get(binary.BigEndian.AppendUint64(nil, height))
	if err != nil {
		return nil, wrapReadError(height, err)
	}
	defer closer.Close()
	packed, ok := bytes.CutPrefix(value, []byte{databaseFormat})
	if !ok {
		return nil, fmt.Errorf("stored block %d does not have format version %d", height, databaseFormat)
	}
	block := new(ledger.Block)
	return block, wrapReadError(height, block.Decode(bytes.Clone(packed)))
}
