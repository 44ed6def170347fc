package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/index/encode"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// tuning holds the size thresholds of a Writer. Tests lower them to reach every path with few blocks.
type tuning struct {
	// tailPostings and tailHeights are the sizes at which the tail, which each Append rewrites, becomes a segment.
	tailPostings, tailHeights uint64
	// scanHeights is the length of the longest range that one call of a ScanFunc gets.
	scanHeights uint64
	// runPostings ends a run early on a dense chain, and so bounds the memory of one worker.
	runPostings uint64
	// batchBytes is the total size at which a build merges the runs on its heap into a file.
	batchBytes uint64
}

var defaultTuning = tuning{
	tailPostings: 1 << 15,
	tailHeights:  1 << 12,
	scanHeights:  1 << 13,
	runPostings:  1 << 21,
	batchBytes:   3 << 29,
}

// WriterConfig configures OpenWriter.
type WriterConfig struct {
	Directory string
	Source    ledger.Source
	Shard     Shard
	// Logger gets the failures of background merges. The default is slog.Default().
	Logger *slog.Logger
}

// Writer extends an index directory, of which it is the only writer, and answers queries through its Reader.
//
// The latest blocks are in the tail: an ordinary small segment that each Append replaces, without fsync. A tail that a
// power loss damaged is discarded, and Build indexes its blocks again.
type Writer struct {
	*Reader
	config WriterConfig
	tuning tuning
	lock   *flock.Flock
	// checkpoint is the content of checkpointName, or nil.
	checkpoint atomic.Pointer[boundCheckpoint]
	// suspensionMutex serializes the changes of suspensionName.
	suspensionMutex sync.Mutex

	// appendMutex is held while heights are added. It guards builder and the tail.
	appendMutex sync.Mutex
	builder     encode.RunBuilder
	// mergeMutex is held while segment files are merged. It is acquired after appendMutex.
	mergeMutex sync.Mutex

	mergeRequests chan struct{}
	stopMerges    context.CancelFunc
	mergeLoop     sync.WaitGroup
}

// OpenWriter creates or migrates config.Directory, locks it, removes what a crash left there, and starts background
// merges, which outlive ctx.
func OpenWriter(ctx context.Context, config WriterConfig) (*Writer, error) {
	config.Shard.Count = max(config.Shard.Count, 1)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if err := migrateDirectory(ctx, config.Directory, config.Logger); err != nil {
		return nil, err
	}
	lock, err := lockDirectory(config.Directory, config.Logger)
	if err != nil {
		return nil, err
	}
	reader, err := OpenReader(ctx, config.Directory)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	checkpoint, err := loadCheckpoint(config.Directory)
	err = cmp.Or(err, reader.openErr)
	for _, opened := range reader.segments {
		err = cmp.Or(err, opened.CheckIdentity(config.Source.ID, config.Shard))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open index %s: %w", config.Directory, err), reader.Close(), lock.Close())
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	writer := &Writer{
		Reader: reader, config: config, tuning: defaultTuning, lock: lock,
		mergeRequests: make(chan struct{}, 1), stopMerges: cancel,
	}
	writer.checkpoint.Store(checkpoint)
	writer.mergeLoop.Go(func() { writer.runMerges(ctx) })
	return writer, nil
}

// lockDirectory makes the caller the only writer of directory, and removes the files that a crash left incomplete.
func lockDirectory(directory string, logger *slog.Logger) (*flock.Flock, error) {
	lock, err := filesystem.LockDirectory(directory, lockName)
	if err != nil {
		return nil, err
	}
	if err := removeIncompleteFiles(directory, logger); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func removeIncompleteFiles(directory string, logger *slog.Logger) error {
	// Glob fails only for a malformed pattern.
	names, _ := fs.Glob(os.DirFS(directory), temporaryPrefix+"[0-9]*")
	tailNames, _ := fs.Glob(os.DirFS(directory), "*"+tailExtension)
	for _, name := range tailNames {
		if _, ok := segment.ParseName(name); !ok {
			continue
		}
		tail, err := segment.Open(directory, name)
		if err == nil {
			err = errors.Join(tail.VerifyChecksums(), tail.Close())
		}
		if err != nil {
			logger.Warn("discarding an unreadable index tail", "error", err)
			names = append(names, name)
		}
	}
	return errors.Join(removeFiles(directory, names), removeSupersededFiles(directory))
}

func removeSupersededFiles(directory string) error {
	_, superseded, err := listSegmentFiles(directory)
	return errors.Join(err, removeFiles(directory, superseded))
}

// Close stops background merges and releases the directory. No Append or Build may be running.
func (w *Writer) Close() error {
	w.stopMerges()
	w.mergeLoop.Wait()
	return errors.Join(w.Reader.Close(), w.lock.Close())
}

// NextHeight returns the lowest height of the source that the index lacks.
func (w *Writer) NextHeight() uint64 {
	return w.getMappedCoverage().listGaps(HeightRange{From: w.config.Source.FirstHeight, Through: math.MaxUint64})[0].From
}

// Append indexes the block at NextHeight, which the caller has verified. Every Reader of the directory covers the
// block once Append returns. Build is much faster for many blocks.
func (w *Writer) Append(block *ledger.Block) error {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	w.builder.BeginRun(w.config.Source.ID, w.config.Shard, w.NextHeight())
	if err := w.builder.AddBlock(block); err != nil {
		return err
	}
	run, err := w.builder.FinishRun()
	if err != nil {
		return err
	}
	name, err := w.commitRuns(context.Background(), []*segment.Segment{run})
	if err == nil && !isTail(name) {
		select {
		case w.mergeRequests <- struct{}{}:
		default:
		}
	}
	return err
}

// commitRuns writes consecutive runs, and the tail before them if there is one, as one file, and returns its name.
func (w *Writer) commitRuns(ctx context.Context, runs []*segment.Segment) (name string, err error) {
	var tails []SegmentInfo
	for _, info := range w.getMappedCoverage().Segments {
		if isTail(info.Name) && info.Through+1 == runs[0].Summary.From {
			tails = append(tails, info)
		}
	}
	return w.writeMerged(ctx, mergeTask{files: tails, runs: runs, workerCount: runtime.GOMAXPROCS(0)})
}

// mergeTask names the inputs of a merge: files and then runs, all adjacent.
type mergeTask struct {
	files       []SegmentInfo
	runs        []*segment.Segment
	workerCount int
	onProgress  progressFunc
}

// writeMerged replaces the task's files with the merged one, and returns its name.
func (w *Writer) writeMerged(ctx context.Context, task mergeTask) (name string, err error) {
	// The merge has its own mappings, so that it can release their pages without slowing queries.
	var inputs []*segment.Segment
	defer func() { err = errors.Join(err, segment.CloseAll(inputs)) }()
	var inputNames []string
	for _, info := range task.files {
		input, err := openMigratedSegment(w.directory, info.Name)
		if err != nil {
			return "", err
		}
		inputs, inputNames = append(inputs, input), append(inputNames, info.Name)
	}
	inputs = append(inputs, task.runs...)
	merged, err := encode.NewMerger(inputs)
	if err != nil {
		return "", err
	}
	extension, summary := segmentExtension, &merged.Summary
	if len(task.runs) > 0 && summary.PostingCount < w.tuning.tailPostings && summary.CountHeights() < w.tuning.tailHeights {
		extension = tailExtension
	}
	name = segment.FormatName(summary.HeightRange, extension)
	err = publishSegment(w.directory, name, func(output *os.File) error {
		return merged.WriteSegment(ctx, output, task.workerCount, func(writtenCount, partitionCount uint64) {
			task.onProgress.reportProgress(Progress{PhaseMerge, writtenCount, partitionCount})
		})
	})
	if err != nil {
		return "", err
	}
	return name, errors.Join(w.refreshSegments(), removeFiles(w.directory, inputNames))
}
