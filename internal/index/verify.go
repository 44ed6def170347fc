package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// Verify rebuilds each mapped segment from the blocks of scan, and compares the bytes. It returns the verified coverage,
// or an error that names the first gap or differing segment. Meanwhile r does not follow changes of the directory.
func (r *Reader) Verify(ctx context.Context, source ledger.Source, scan ScanFunc, onProgress func(Progress)) (Coverage, error) {
	r.refreshMutex.Lock()
	defer r.refreshMutex.Unlock()
	coverage := r.getMappedCoverage()
	if r.openErr != nil || len(coverage.Segments) == 0 {
		return Coverage{}, cmp.Or(r.openErr, fmt.Errorf("%s has no index segments", r.directory))
	}
	head := coverage.Segments[len(coverage.Segments)-1].Through
	if gaps := coverage.listGaps(HeightRange{From: source.FirstHeight, Through: head}); len(gaps) > 0 {
		return Coverage{}, newGapError(gaps[0])
	}
	for _, original := range r.segments {
		if err := original.CheckIdentity(source.ID, coverage.Shard); err != nil {
			return Coverage{}, err
		}
		if err := verifySegment(ctx, r.directory, original.Segment, scan, onProgress); err != nil {
			return Coverage{}, err
		}
	}
	return coverage, nil
}

// RemoveDifferingSegments deletes the segments whose bytes differ from a rebuild from scan. Unlike Verify, it blocks no query.
func (w *Writer) RemoveDifferingSegments(ctx context.Context, scan ScanFunc, onProgress func(Progress)) error {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	w.mergeMutex.Lock()
	defer w.mergeMutex.Unlock()
	for _, info := range w.getMappedCoverage().Segments {
		original, err := openMigratedSegment(w.directory, info.Name)
		if err != nil {
			return err
		}
		err = errors.Join(verifySegment(ctx, w.directory, original, scan, onProgress), original.Close())
		if errors.As(err, new(mismatchError)) {
			w.config.Logger.Warn("discarding an index segment", "directory", w.directory, "cause", err)
			err = errors.Join(removeFilesDurably(w.directory, info.Name), w.refreshSegments())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mismatchError distinguishes a segment that differs from its blocks from a failure to compare the two.
type mismatchError struct{ error }

func (e mismatchError) Unwrap() error { return e.error }

func verifySegment(ctx context.Context, directory string, original *segment.Segment, scan ScanFunc, onProgress progressFunc) (err error) {
	summary := &original.Summary
	if err := checkFreeBytes(directory, EstimateBuildBytes(summary.EventCount/uint64(summary.Shard.Count))); err != nil {
		return err
	}
	rebuildDirectory, err := os.MkdirTemp(directory, temporaryPrefix)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(rebuildDirectory)) }()
	source := ledger.Source{ID: summary.SourceID, FirstHeight: summary.From}
	writer, err := OpenWriter(ctx, WriterConfig{Directory: rebuildDirectory, Source: source, Shard: summary.Shard})
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := writer.Build(ctx, summary.Through, scan, onProgress); err != nil {
		return err
	}
	if files := writer.getMappedCoverage().Segments; len(files) > 1 {
		if _, err := writer.writeMerged(ctx, mergeTask{files: files, workerCount: runtime.GOMAXPROCS(0)}); err != nil {
			return err
		}
	}
	rebuilt := writer.segments[0]
	var isEqual bool
	err = segment.CatchPageFaults(func() error { isEqual = bytes.Equal(rebuilt.Data, original.Data); return nil }, rebuilt.Segment, original)
	if err != nil || isEqual {
		return err
	}
	var detail string
	if expectedCount := rebuilt.Summary.PostingCount; summary.PostingCount != expectedCount {
		detail = fmt.Sprintf(": it has %d postings, expected %d", summary.PostingCount, expectedCount)
	}
	return mismatchError{apierror.New(apierror.StorageFailure, "index segment %s differs from the attested blocks of %s%s",
		original.Name, summary.HeightRange, detail)}
}
