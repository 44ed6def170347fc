package index

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
)

// format2Directory has an index of newFormat2Chain, written by the last version with format 2.
const format2Directory = "testdata/format2"

var format2Names = []string{"000000000001000-000000000001296.segment", "000000000001297-000000000001299.tail"}

func newFormat2Chain() *randomChain {
	return newRandomChain(1, indextest.Shape{BlockCount: 300, MaxBlockEvents: 900, AddressCount: 8, TopicCount: 3})
}

func copyFormat2Index(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(format2Directory)))
	return directory
}

// requireMigrated requires that reader has the bytes of a new build of the heights of format2Directory.
func requireMigrated(t *testing.T, reader *Reader) {
	chain := newFormat2Chain()
	require.Len(t, reader.segments, len(format2Names))
	for _, migrated := range reader.segments {
		require.True(t, bytes.Equal(chain.buildRun(t, migrated.Summary.HeightRange).Data, migrated.Data), migrated.Name)
	}
}

func TestOpenWriterMigratesFormat2(t *testing.T) {
	requireMigrated(t, openTestWriter(t, copyFormat2Index(t), Shard{}).Reader)
}

func TestConcurrentReadersWaitForOneMigration(t *testing.T) {
	directory, readers := copyFormat2Index(t), make([]*Reader, 4)
	var group errgroup.Group
	for i := range readers {
		group.Go(func() (err error) { readers[i], err = OpenReader(t.Context(), directory); return err })
	}
	require.NoError(t, group.Wait())
	for _, reader := range readers {
		requireMigrated(t, reader)
		require.NoError(t, reader.Close())
	}
}

func TestWriterWaitsForAMigrationThatHasReplacedItsLastSegment(t *testing.T) {
	directory := copyFormat2Index(t)
	migrationLock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, migrationLock.Lock())
	writerLock, err := lockDirectory(directory, slog.Default())
	require.NoError(t, err)
	require.NoError(t, migrateSegments(t.Context(), directory, slog.Default()))
	time.AfterFunc(100*time.Millisecond, func() { _, _ = writerLock.Close(), migrationLock.Close() })
	openTestWriter(t, directory, Shard{})
}

func TestCanceledOpenStopsWaitingForAnotherMigration(t *testing.T) {
	directory := copyFormat2Index(t)
	migrationLock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, migrationLock.Lock())
	defer migrationLock.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := OpenReader(ctx, directory)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

// cancelingWriter cancels a context at its first write.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(data []byte) (int, error) {
	cancel()
	return len(data), nil
}

func TestCanceledOpenStopsItsMigration(t *testing.T) {
	directory := copyFormat2Index(t)
	ctx, cancel := context.WithCancel(t.Context())
	_, err := OpenWriter(ctx, WriterConfig{Directory: directory, Logger: slog.New(slog.NewTextHandler(cancelingWriter(cancel), nil))})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, format2Names, listFormat2Segments(directory))
	requireMigrated(t, openTestReader(t, directory))
}

func TestInterruptedMigrationResumes(t *testing.T) {
	directory := copyFormat2Index(t)
	newFormat2Chain().writeSegments(t, directory, HeightRange{From: 1000, Through: 1296})
	require.NoError(t, os.WriteFile(filepath.Join(directory, temporaryPrefix+format2Names[1]), []byte("partial"), 0o600))
	requireMigrated(t, openTestReader(t, directory))
}

func TestMigrationLeavesTheDirectoryOfAnotherWriterUnchanged(t *testing.T) {
	directory := copyFormat2Index(t)
	lock, err := lockDirectory(directory, slog.Default())
	require.NoError(t, err)
	defer lock.Close()
	_, err = OpenReader(t.Context(), directory)
	require.ErrorContains(t, err, "in use by another process")
	require.Equal(t, format2Names, listFormat2Segments(directory))
}

func TestMigrationKeepsACorruptSegment(t *testing.T) {
	directory := copyFormat2Index(t)
	corruptFirstPage(t, filepath.Join(directory, format2Names[0]))
	_, err := OpenReader(t.Context(), directory)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	require.Equal(t, format2Names, listFormat2Segments(directory))
}

func TestFormat2SegmentThatAppearsAfterOpeningIsAGap(t *testing.T) {
	directory := t.TempDir()
	reader := openTestReader(t, directory)
	require.NoError(t, os.CopyFS(directory, os.DirFS(format2Directory)))
	requireRefusal(t, reader, newFormat2Chain().DrawScope(t), apierror.RangeNotCovered, "has format version 2")
}

// format2Peer serves format2Directory.
type format2Peer struct{}

func (format2Peer) GetCoverage(context.Context) (Coverage, error) {
	segments := []SegmentInfo{{Name: format2Names[0]}, {Name: format2Names[1]}}
	return Coverage{SourceID: indextest.Source.ID, Shard: Shard{Count: 1}, Segments: segments}, nil
}

func (format2Peer) CopySegment(_ context.Context, info SegmentInfo, output io.Writer) error {
	data, err := os.ReadFile(filepath.Join(format2Directory, info.Name))
	if err == nil {
		_, err = output.Write(data)
	}
	return err
}

func TestDownloadMigratesTheSegmentsOfAnOlderPeer(t *testing.T) {
	reader := openTestReader(t, t.TempDir())
	_, err := Download(t.Context(), reader.directory, format2Peer{}, nil)
	require.NoError(t, err)
	require.NoError(t, reader.refreshSegments())
	requireMigrated(t, reader)
}
