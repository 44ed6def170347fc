package index

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/wuyan-lending/bcr/internal/index/encode"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

const migrationPollInterval = 50 * time.Millisecond

// migrateDirectory locks directory and migrates it, if it has segments of format 2. Processes that open it together wait
// for the first one, on a lock of the directory itself.
func migrateDirectory(ctx context.Context, directory string, logger *slog.Logger) error {
	migrationLock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	defer migrationLock.Close()
	_, err := migrationLock.TryLockContext(ctx, migrationPollInterval)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || len(listFormat2Segments(directory)) == 0 {
		return err
	}
	writerLock, err := lockDirectory(directory, logger)
	if err != nil {
		return fmt.Errorf("migrate index %s from format version 2: %w", directory, err)
	}
	defer writerLock.Close()
	return migrateSegments(ctx, directory, logger)
}

// listFormat2Segments omits what it cannot read, which the Reader reports.
func listFormat2Segments(directory string) []string {
	names, _, _ := listSegmentFiles(directory)
	return slices.DeleteFunc(names, func(name string) bool {
		opened, err := segment.Open(directory, name)
		return err != nil || opened.Close() != nil || opened.Version != segment.Format2Version
	})
}

// migrateSegments replaces each segment of format 2 atomically. The caller is the writer of directory.
func migrateSegments(ctx context.Context, directory string, logger *slog.Logger) error {
	for _, name := range listFormat2Segments(directory) {
		logger.Info("migrating an index segment", "directory", directory, "name", name, "format_version", segment.FormatVersion)
		input, err := segment.Open(directory, name)
		if err == nil {
			err = errors.Join(segment.CatchPageFaults(func() error { return migrateSegment(ctx, directory, input) }, input), input.Close())
		}
		if err != nil {
			return fmt.Errorf("migrate index segment %s from format version 2: %w", name, err)
		}
	}
	return nil
}

func migrateSegment(ctx context.Context, directory string, input *segment.Segment) error {
	// A segment of 3B events grows by 1%, and a small one by up to about 13%.
	if err := checkFreeBytes(directory, uint64(len(input.Data))*5/4); err != nil {
		return err
	}
	merged, err := encode.NewFormat2Merger(ctx, input)
	if err != nil {
		return err
	}
	return publishSegment(directory, input.Name, func(output *os.File) error {
		return merged.WriteSegment(ctx, output, runtime.GOMAXPROCS(0), nil)
	})
}

// openMigratedSegment is Open for queries and merges, which read only the current format.
func openMigratedSegment(directory, name string) (*segment.Segment, error) {
	opened, err := segment.Open(directory, name)
	if err == nil && opened.Version != segment.FormatVersion {
		err = fmt.Errorf("index segment %s has format version %d; opening the directory again migrates it", name, opened.Version)
		return nil, errors.Join(err, opened.Close())
	}
	return opened, err
}
