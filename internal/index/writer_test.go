package index

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/internal/testkit/indextest"
	"github.com/wuyan-lending/bcr/ledger"
)

// writeSegments stores one segment for each range, and returns their paths.
func (c *randomChain) writeSegments(t *testing.T, directory string, ranges ...HeightRange) (paths []string) {
	for _, heights := range ranges {
		path := filepath.Join(directory, segment.FormatName(heights, segmentExtension))
		require.NoError(t, os.WriteFile(path, c.buildRun(t, heights).Data, 0o600))
		paths = append(paths, path)
	}
	return paths
}

func corruptFirstPage(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[0] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestReaderCoversEachBlockOnceAppendReturns(t *testing.T) {
	chain, directory := newRandomChain(1, indextest.DefaultShape), t.TempDir()
	reader := openTestReader(t, directory)
	writer := openTestWriter(t, directory, Shard{})
	writer.tuning = smallTuning
	scope := chain.DrawNonEmptyScope(t, 1000, 1199)
	for i := range chain.Blocks {
		require.NoError(t, writer.Append(&chain.Blocks[i]))
		scope.ThroughHeight = chain.Blocks[i].Height
		count, err := CountScope(t.Context(), reader, scope)
		require.NoError(t, err)
		require.Equal(t, chain.ScanCount(scope), count)
	}
}

func TestQueriesStayCorrectWhileSegmentsAreReplaced(t *testing.T) {
	chain := newRandomChain(2, indextest.DefaultShape)
	writer := openTestWriter(t, t.TempDir(), Shard{})
	writer.tuning = smallTuning
	require.NoError(t, writer.ExtendIndex(t.Context(), 1019, chain.ScanBlocks, nil))
	scope := chain.DrawNonEmptyScope(t, 1000, 1019)
	expected := chain.ScanCount(scope)
	var group errgroup.Group
	var isDone atomic.Bool
	group.Go(func() error {
		defer isDone.Store(true)
		return chain.ScanBlocks(t.Context(), 1020, chain.GetHead(), writer.Append)
	})
	for !isDone.Load() {
		count, err := CountScope(t.Context(), writer, scope)
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
	require.NoError(t, group.Wait())
}

func TestBackgroundMergesBoundTheSegmentCount(t *testing.T) {
	chain, directory := newRandomChain(3, indextest.DefaultShape), t.TempDir()
	writer := openTestWriter(t, directory, Shard{})
	writer.tuning = smallTuning
	require.NoError(t, chain.ScanBlocks(t.Context(), 1000, chain.GetHead(), writer.Append))
	require.Eventually(t, func() bool {
		current, superseded, err := listSegmentFiles(directory)
		return err == nil && len(current) <= 2 && len(superseded) == 0
	}, time.Minute, time.Millisecond)
	chain.requireAnswers(t, writer)
}

func TestAppendRefusesABlockOutOfOrder(t *testing.T) {
	writer := openTestWriter(t, t.TempDir(), Shard{})
	require.ErrorContains(t, writer.Append(&ledger.Block{Height: 1001}), "got block 1001, expected block 1000")
}

func TestBuildRefusesAScanThatEndsEarly(t *testing.T) {
	chain, writer := newRandomChain(4, indextest.DefaultShape), openTestWriter(t, t.TempDir(), Shard{})
	err := writer.Build(t.Context(), 1010, func(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error {
		return chain.ScanBlocks(ctx, from, through-1, visit)
	}, nil)
	require.ErrorContains(t, err, "ended before block 1010")
	require.Equal(t, indextest.Source.FirstHeight, writer.NextHeight())
}

func TestInterruptedBuildResumesWithoutRescanning(t *testing.T) {
	chain, directory := newRandomChain(5, indextest.Shape{BlockCount: 6000, MaxBlockEvents: 10, AddressCount: 40, TopicCount: 5}), t.TempDir()
	writer := openTestWriter(t, directory, Shard{})
	writer.tuning = smallTuning
	writer.tuning.batchBytes = 100_000
	errInterrupted := errors.New("interrupted")
	err := writer.Build(t.Context(), chain.GetHead(), func(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error {
		if through == chain.GetHead() {
			return errInterrupted
		}
		return chain.ScanBlocks(ctx, from, through, visit)
	}, nil)
	require.ErrorIs(t, err, errInterrupted)
	require.NoError(t, writer.Close())

	writer = openTestWriter(t, directory, Shard{})
	resumedHeight := writer.NextHeight()
	require.Greater(t, resumedHeight, indextest.Source.FirstHeight)
	var scannedCount atomic.Uint64
	lastProgress := map[string]Progress{}
	require.NoError(t, writer.Build(t.Context(), chain.GetHead(), func(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error {
		scannedCount.Add(through - from + 1)
		return chain.ScanBlocks(ctx, from, through, visit)
	}, func(progress Progress) { lastProgress[progress.Phase] = progress }))
	require.Equal(t, chain.GetHead()+1-resumedHeight, scannedCount.Load())
	require.Equal(t, Progress{PhaseScan, 6000, 6000}, lastProgress[PhaseScan])
	chain.requireAnswers(t, writer)
}

func TestBuildFillsAGap(t *testing.T) {
	chain, directory := newRandomChain(6, indextest.DefaultShape), t.TempDir()
	chain.writeSegments(t, directory, HeightRange{From: 1010, Through: 1049}, HeightRange{From: 1100, Through: 1149})
	chain.requireAnswers(t, chain.buildIndex(t, directory, Shard{}))
}

func TestOpenWriterDiscardsADamagedTail(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, string){
		"corrupt": corruptFirstPage,
		"empty":   func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			chain, directory := newRandomChain(7, indextest.DefaultShape), t.TempDir()
			chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1099})
			require.NoError(t, chain.buildIndex(t, directory, Shard{}).Close())
			damage(t, filepath.Join(directory, segment.FormatName(HeightRange{From: 1100, Through: 1199}, tailExtension)))
			require.EqualValues(t, 1100, openTestWriter(t, directory, Shard{}).NextHeight())
		})
	}
}

func TestOpenWriterRemovesTheFilesOfAnInterruptedMerge(t *testing.T) {
	chain, directory := newRandomChain(8, indextest.DefaultShape), t.TempDir()
	paths := chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1199}, HeightRange{From: 1000, Through: 1099}, HeightRange{From: 1100, Through: 1199})
	require.NoError(t, os.WriteFile(filepath.Join(directory, temporaryPrefix+filepath.Base(paths[0])), nil, 0o600))
	chain.requireAnswers(t, openTestReader(t, directory))
	openTestWriter(t, directory, Shard{})
	remaining, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{paths[0], filepath.Join(directory, lockName)}, remaining)
}

func TestOpenWriterKeepsUnrelatedFiles(t *testing.T) {
	for _, name := range []string{"log.tail", "video.segment", "temporary-notes"} {
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		openTestWriter(t, filepath.Dir(path), Shard{})
		require.FileExists(t, path)
	}
}

func TestOpenWriterRefusesASecondWriter(t *testing.T) {
	writer := openTestWriter(t, t.TempDir(), Shard{})
	_, err := OpenWriter(t.Context(), writer.config)
	require.ErrorContains(t, err, "in use by another process")
}

func TestOpenWriterRefusesAnotherIndex(t *testing.T) {
	directory := t.TempDir()
	newRandomChain(9, indextest.DefaultShape).writeSegments(t, directory, HeightRange{From: 1000, Through: 1009})
	_, err := OpenWriter(t.Context(), WriterConfig{Directory: directory, Source: ledger.Source{ID: common.Hash{1}}})
	require.Equal(t, apierror.WrongSource, apierror.ReasonOf(err))
	_, err = OpenWriter(t.Context(), WriterConfig{Directory: directory, Source: indextest.Source, Shard: Shard{Index: 1, Count: 2}})
	require.ErrorContains(t, err, "is of shard 0/1, not 1/2")
}

func TestMergeKeepsItsInputsIfOneIsCorrupt(t *testing.T) {
	chain, directory := newRandomChain(10, indextest.DefaultShape), t.TempDir()
	paths := chain.writeSegments(t, directory, HeightRange{From: 1000, Through: 1099}, HeightRange{From: 1100, Through: 1199})
	corruptFirstPage(t, paths[1])
	writer := openTestWriter(t, directory, Shard{})
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(writer.Build(t.Context(), 1199, chain.ScanBlocks, nil)))
	remaining, err := filepath.Glob(filepath.Join(directory, "*"+segmentExtension))
	require.NoError(t, err)
	require.Equal(t, paths, remaining)
}

func TestCheckFreeDiskNamesTheRequiredSpace(t *testing.T) {
	require.NoError(t, CheckFreeDisk(t.TempDir(), 1))
	require.ErrorContains(t, CheckFreeDisk(t.TempDir(), 1e18), "needs 1000000000.0 GB of free disk")
}
