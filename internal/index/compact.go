package index

import (
	"context"
	"runtime"
)

const (
	// sizeRatio is the factor by which each segment is kept larger than all later ones together. A query visits every
	// segment of its range, so the ratio is high: it trades rewriting for a small segment count.
	sizeRatio = 16
	// buildFanIn is the number of similar files that a build merges before it continues. Merged files are smaller than
	// their inputs, so this lowers the peak disk use of the last merge.
	buildFanIn = 8
	// backgroundCoreDivisor limits a background merge to this fraction of the cores.
	backgroundCoreDivisor = 4
)

// mergePolicy returns the suffix of adjacent files that is to be merged.
type mergePolicy func(files []SegmentInfo) []SegmentInfo

// selectByRatio returns the shortest suffix whose merge restores sizeRatio.
func selectByRatio(files []SegmentInfo) (selected []SegmentInfo) {
	var laterSize uint64
	for i := len(files) - 1; i >= 0; i-- {
		if files[i].Size < laterSize*sizeRatio {
			selected = files[i:]
		}
		laterSize += files[i].Size
	}
	return selected
}

// selectByFanIn returns the last buildFanIn files if they are of similar size.
func selectByFanIn(files []SegmentInfo) []SegmentInfo {
	if first := len(files) - buildFanIn; first >= 0 && files[first].Size < 2*files[len(files)-1].Size {
		return files[first:]
	}
	return nil
}

// listMergeCandidates returns the files after the last gap, except a final tail, which belongs to Append.
func (w *Writer) listMergeCandidates() []SegmentInfo {
	files := w.getMappedCoverage().Segments
	if len(files) > 0 && isTail(files[len(files)-1].Name) {
		files = files[:len(files)-1]
	}
	for i := len(files) - 1; i > 0; i-- {
		if files[i].From != files[i-1].Through+1 {
			return files[i:]
		}
	}
	return files
}

func (w *Writer) compactSegments(ctx context.Context, policy mergePolicy, workerCount int, onProgress progressFunc) error {
	w.mergeMutex.Lock()
	defer w.mergeMutex.Unlock()
	files := policy(w.listMergeCandidates())
	if len(files) == 0 {
		return nil
	}
	_, err := w.writeMerged(ctx, mergeTask{files: files, workerCount: workerCount, onProgress: onProgress})
	return err
}

// runMerges is the background goroutine. A failed merge leaves its inputs, and the next new segment retries it.
func (w *Writer) runMerges(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.mergeRequests:
		}
		workerCount := max(runtime.GOMAXPROCS(0)/backgroundCoreDivisor, 1)
		if err := w.compactSegments(ctx, selectByRatio, workerCount, nil); err != nil && ctx.Err() == nil {
			w.config.Logger.Error("index merge failed", "directory", w.directory, "error", err)
		}
	}
}
