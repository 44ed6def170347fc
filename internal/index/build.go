package index

import (
	"cmp"
	"context"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// maxAppendedBlocks is the longest backlog that ExtendIndex indexes block by block.
	maxAppendedBlocks = 32
	// minScanHeights keeps a short build from splitting into ranges that are mostly overhead.
	minScanHeights = 64
	// buildGCPercent is the garbage collector's target during a long build. The heap is then gigabytes of buffers
	// without pointers, which are cheap to collect but would double the peak memory at the default of 100.
	buildGCPercent = 25
)

// The values of Progress.Phase.
const (
	// PhaseScan counts the blocks of the whole build.
	PhaseScan = "scan"
	// PhaseMerge counts the partitions of the last merge.
	PhaseMerge = "merge"
	// PhaseDownload counts the bytes of a download.
	PhaseDownload = "download"
)

// ScanFunc calls visit for each block from from to through, in order, and may reuse the block afterwards. It passes
// only blocks that match their attested events root. It is called concurrently for disjoint ranges.
type ScanFunc func(ctx context.Context, from, through uint64, visit func(*ledger.Block) error) error

// Progress is the state of one phase of a build or download.
type Progress struct {
	Phase       string
	Done, Total uint64
}

type progressFunc func(Progress)

func (f progressFunc) reportProgress(progress Progress) {
	if f != nil {
		f(progress)
	}
}

// ExtendIndex indexes every missing height up to throughHeight: a short backlog by Append, which never waits for a merge,
// and a long one by Build.
func (w *Writer) ExtendIndex(ctx context.Context, throughHeight uint64, scan ScanFunc, onProgress func(Progress)) error {
	gaps := w.getMappedCoverage().listGaps(HeightRange{From: w.config.Source.FirstHeight, Through: throughHeight})
	if len(gaps) == 1 && gaps[0].CountHeights() <= maxAppendedBlocks {
		return scan(ctx, gaps[0].From, gaps[0].Through, w.Append)
	}
	return w.Build(ctx, throughHeight, scan, onProgress)
}

// Build indexes every missing height up to throughHeight, on all cores. It writes a durable segment for each batch of
// blocks, so another call resumes an interrupted build. onProgress may be nil, and is never called concurrently.
func (w *Writer) Build(ctx context.Context, throughHeight uint64, scan ScanFunc, onProgress func(Progress)) error {
	scanners := make([]RunScanner, runtime.GOMAXPROCS(0))
	return w.buildBatches(ctx, throughHeight, &batchScanner{
		workerCount: len(scanners), onProgress: onProgress,
		getRuns: func(ctx context.Context, workerIndex int, heights HeightRange) ([]*segment.Segment, error) {
			runs, err := scanners[workerIndex].scanRuns(ctx, w.config.Source.ID, []Shard{w.config.Shard}, heights, scan, w.tuning.runPostings)
			return runs[0], err
		},
	})
}

// BuildFromRuns is Build for runs that other processes have scanned. It has workerCount calls of fetch in progress. The range
// of each lies within one aligned interval of rangeLength heights, counted from the source's first height.
func (w *Writer) BuildFromRuns(ctx context.Context, throughHeight, rangeLength uint64, workerCount int, fetch FetchRunsFunc, onProgress func(Progress)) error {
	return w.buildBatches(ctx, throughHeight, &batchScanner{
		workerCount: workerCount, alignment: rangeLength, onProgress: onProgress,
		getRuns: func(ctx context.Context, _ int, heights HeightRange) ([]*segment.Segment, error) {
			encoded, err := fetch(ctx, heights)
			if err != nil {
				return nil, err
			}
			return w.decodeRuns(encoded, heights)
		},
	})
}

func (w *Writer) buildBatches(ctx context.Context, throughHeight uint64, scanner *batchScanner) error {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	scanner.writer = w
	heights := HeightRange{From: w.config.Source.FirstHeight, Through: throughHeight}
	scanner.progress = Progress{PhaseScan, heights.CountHeights(), heights.CountHeights()}
	gaps := w.getMappedCoverage().listGaps(heights)
	for _, gap := range gaps {
		scanner.progress.Done -= gap.CountHeights()
	}
	if scanner.progress.Total-scanner.progress.Done >= defaultTuning.scanHeights {
		// An idle process would keep gigabytes of the build's garbage for minutes.
		defer debug.FreeOSMemory()
	}
	for _, gap := range gaps {
		if err := scanner.fillGap(ctx, gap); err != nil {
			return err
		}
	}
	scanner.getRuns = nil // It holds the workers' buffers.
	return w.compactSegments(ctx, selectByRatio, runtime.GOMAXPROCS(0), scanner.onProgress)
}

// CheckFreeDisk returns an error unless there is enough free disk to build the writer's shard of a source with eventCount events.
func (w *Writer) CheckFreeDisk(eventCount uint64) error {
	return CheckFreeDisk(w.directory, EstimateBuildBytes(eventCount/uint64(w.config.Shard.Count)))
}

// batchScanner converts ranges of blocks into runs in parallel, a batch at a time.
type batchScanner struct {
	writer      *Writer
	workerCount int
	getRuns     func(ctx context.Context, workerIndex int, heights HeightRange) ([]*segment.Segment, error)
	onProgress  progressFunc
	// alignment, unless 0, replaces rangeLength: a range ends before its next multiple.
	rangeLength, alignment uint64

	// mutex guards the fields below while workers run.
	mutex      sync.Mutex
	unassigned HeightRange
	runs       []*segment.Segment
	runsSize   uint64
	progress   Progress
}

// fillGap scans one batch while it writes the previous one, which has serial phases and waits for the disk.
func (s *batchScanner) fillGap(ctx context.Context, gap HeightRange) error {
	s.unassigned = gap
	s.rangeLength = min(max(gap.CountHeights()/uint64(s.workerCount)+1, minScanHeights), s.writer.tuning.scanHeights)
	if s.rangeLength == defaultTuning.scanHeights {
		defer debug.SetGCPercent(debug.SetGCPercent(buildGCPercent))
	}
	batches := make(chan []*segment.Segment)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.writeBatches(ctx, batches) })
	group.Go(func() error {
		defer close(batches)
		for s.unassigned.From <= gap.Through {
			runs, err := s.scanBatch(ctx)
			if err != nil {
				return err
			}
			select {
			case batches <- runs:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *batchScanner) writeBatches(ctx context.Context, batches <-chan []*segment.Segment) error {
	for runs := range batches {
		if _, err := s.writer.commitRuns(ctx, runs); err != nil {
			return err
		}
		if err := s.writer.compactSegments(ctx, selectByFanIn, runtime.GOMAXPROCS(0), nil); err != nil {
			return err
		}
	}
	return nil
}

// scanBatch returns the runs of a non-empty prefix of s.unassigned, in order.
func (s *batchScanner) scanBatch(ctx context.Context) ([]*segment.Segment, error) {
	group, ctx := errgroup.WithContext(ctx)
	for i := range s.workerCount {
		group.Go(func() error {
			for heights, ok := s.assignRange(); ok; heights, ok = s.assignRange() {
				runs, err := s.getRuns(ctx, i, heights)
				if err != nil {
					return err
				}
				s.addRuns(runs)
			}
			return nil
		})
	}
	err := group.Wait()
	runs := s.runs
	s.runs, s.runsSize = nil, 0
	slices.SortFunc(runs, func(left, right *segment.Segment) int { return cmp.Compare(left.Summary.From, right.Summary.From) })
	return runs, err
}

// assignRange returns the next range of the batch, unless the batch is full or the gap has no more heights.
func (s *batchScanner) assignRange() (heights HeightRange, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unassigned.From > s.unassigned.Through || s.runsSize >= s.writer.tuning.batchBytes {
		return HeightRange{}, false
	}
	length := s.rangeLength
	if s.alignment != 0 {
		length = s.alignment - (s.unassigned.From-s.writer.config.Source.FirstHeight)%s.alignment
	}
	heights = HeightRange{From: s.unassigned.From, Through: min(s.unassigned.From+length-1, s.unassigned.Through)}
	s.unassigned.From = heights.Through + 1
	return heights, true
}

func (s *batchScanner) addRuns(runs []*segment.Segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runs = append(s.runs, runs...)
	for _, run := range runs {
		s.runsSize += uint64(len(run.Data))
		s.progress.Done += run.HeightCount
	}
	s.onProgress.reportProgress(s.progress)
}
