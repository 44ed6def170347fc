package encode

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

const (
	// lookaheadBytes is about how much is encoded ahead of the partition being written. The partition of a very busy
	// address takes far longer than the others, and the workers continue meanwhile.
	lookaheadBytes = 1 << 30
	// A partition is long from 1/longPartitionDivisor of a worker's share of the postings.
	longPartitionDivisor = 4
	// releaseInterval is the number of output bytes after which a merge unmaps the input pages that it has read.
	releaseInterval = 256 << 20
	// maxRetainedPostings bounds the buffers that a worker keeps. Every worker meets a very busy address sooner or later,
	// and would otherwise hold hundreds of megabytes from then on.
	maxRetainedPostings = 1 << 19
	// defaultWindowPostings is about the most postings that a worker holds decoded.
	defaultWindowPostings = 1 << 20
)

// Merger combines segments of adjacent height ranges into one.
type Merger struct {
	format  inputFormat
	inputs  []*segment.Segment
	Summary segment.Summary
	keys    []segment.TableKey
	// outputKeyIDs maps the key ids of each input to those of the output.
	outputKeyIDs [][]uint32
	// busyPostings has, by partition, the postings of the longest lists without a subject.
	busyPostings   map[uint64]uint64
	windowPostings uint64
	encodedBytes   atomic.Int64
	postingCount   atomic.Uint64
}

// partitionJob asks a worker for one partition. result has capacity 1.
type partitionJob struct {
	partitionIndex uint64
	result         chan encodedPartition
}

// NewMerger merges the summaries and key tables of inputs, which are in ascending order of height.
func NewMerger(inputs []*segment.Segment) (*Merger, error) {
	return newFormatMerger(currentFormat{}, inputs)
}

func newFormatMerger(format inputFormat, inputs []*segment.Segment) (*Merger, error) {
	merged := &Merger{
		format: format, inputs: inputs, Summary: inputs[0].Summary,
		outputKeyIDs: make([][]uint32, len(inputs)), windowPostings: defaultWindowPostings,
	}
	for _, input := range inputs[1:] {
		if err := input.CheckIdentity(merged.Summary.SourceID, merged.Summary.Shard); err != nil {
			return nil, err
		}
		if input.Summary.From != merged.Summary.Through+1 {
			return nil, fmt.Errorf("index segment %s does not follow height %d", input.Name, merged.Summary.Through)
		}
		merged.Summary.Through = input.Summary.Through
		merged.Summary.EventCount += input.Summary.EventCount
		merged.Summary.PostingCount += input.Summary.PostingCount
	}
	var err error
	if merged.keys, err = mergeKeys(format, inputs, merged.outputKeyIDs); err != nil {
		return nil, err
	}
	if err := segment.CatchPageFaults(func() error { assignKeyIDs(merged.keys); merged.countBusyLists(); return nil }, inputs...); err != nil {
		return nil, err
	}
	keyIDs := make([]uint32, len(merged.keys))
	for keyIndex, key := range merged.keys {
		keyIDs[keyIndex] = key.KeyID
	}
	translateKeyIDs(merged.outputKeyIDs, keyIDs)
	return merged, nil
}

// countBusyLists sets m.busyPostings.
func (m *Merger) countBusyLists() {
	m.busyPostings = map[uint64]uint64{}
	partitionBits := segment.ComputePartitionBits(m.Summary.PostingCount)
	for _, key := range m.keys {
		if key.GetSlots() == claim.NoSlot.Mask() && key.PostingCount > m.Summary.PostingCount>>partitionBits {
			m.busyPostings[segment.SelectPartition(segment.HashAddress(new(key.DeriveOwner())), partitionBits)] += key.PostingCount
		}
	}
}

// listLongPartitions returns fewer than workerCount partitions, longest first, that would leave the other workers idle if they
// started in their turn. See journal/source-shards.md.
func (m *Merger) listLongPartitions(workerCount int) []uint64 {
	partitions := slices.SortedFunc(maps.Keys(m.busyPostings), func(left, right uint64) int { return cmp.Compare(m.busyPostings[right], m.busyPostings[left]) })
	return slices.DeleteFunc(partitions[:min(len(partitions), max(workerCount-1, 0))], func(partitionIndex uint64) bool {
		return m.busyPostings[partitionIndex]*longPartitionDivisor*uint64(workerCount) < m.Summary.PostingCount
	})
}

// WriteSegment encodes the partitions on workerCount goroutines and writes the merged segment to output.
func (m *Merger) WriteSegment(ctx context.Context, output io.Writer, workerCount int, onProgress func(writtenCount, partitionCount uint64)) error {
	partitionCount := uint64(1) << segment.ComputePartitionBits(m.Summary.PostingCount)
	var inputBytes uint64
	for _, input := range m.inputs {
		inputBytes += uint64(len(input.Data))
	}
	lookaheadCount := min(partitionCount*lookaheadBytes/inputBytes+1, partitionCount)
	// Both channels get every job: workers take from jobs, and this goroutine awaits the results in the order of pending.
	jobs, pending := make(chan partitionJob, lookaheadCount+uint64(workerCount)), make(chan partitionJob, lookaheadCount)
	ctx, cancel := context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	defer func() {
		cancel(nil)
		close(jobs)
		workers.Wait()
	}()
	for range min(uint64(workerCount), partitionCount) {
		workers.Go(func() {
			cancel(segment.CatchPageFaults(func() error { return m.newWorker().runJobs(ctx, jobs) }, m.inputs...))
		})
	}
	encoder := segmentEncoder{output: output}
	startJob := func(partitionIndex uint64) partitionJob {
		job := partitionJob{partitionIndex, make(chan encodedPartition, 1)}
		jobs <- job
		return job
	}
	earlyJobs := map[uint64]partitionJob{}
	for _, partitionIndex := range m.listLongPartitions(workerCount) {
		earlyJobs[partitionIndex] = startJob(partitionIndex)
	}
	var startedCount uint64
	for writtenCount := range partitionCount {
		for ; startedCount < min(partitionCount, writtenCount+lookaheadCount); startedCount++ {
			job, isStarted := earlyJobs[startedCount]
			if !isStarted {
				job = startJob(startedCount)
			}
			pending <- job
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case encoded := <-(<-pending).result:
			if err := encoder.addPartition(encoded); err != nil {
				return err
			}
		}
		if onProgress != nil {
			onProgress(writtenCount+1, partitionCount)
		}
	}
	if m.postingCount.Load() != m.Summary.PostingCount {
		return m.newInputError("the posting counts of the records and of the footer differ")
	}
	err := segment.CatchPageFaults(func() error { return encoder.finishSegment(m.keys, &m.Summary) }, m.inputs...)
	for _, input := range m.inputs { // m.keys alias the key tables of the inputs.
		err = cmp.Or(err, input.VerifyPagesFrom(input.KeysOffset))
	}
	return err
}

// newInputError reports a defect that may be in any of the inputs.
func (m *Merger) newInputError(cause string) error {
	return apierror.New(apierror.StorageFailure, "an index segment within %s is corrupt: %s", m.Summary.HeightRange, cause)
}

// mergeWorker encodes partitions of a merge. It belongs to one goroutine.
type mergeWorker struct {
	*Merger
	encoder *partitionEncoder
	readers []mergeInput
	tally   postingTally
	records []owned[inputRecord]
	sorter  ownerSorter[inputRecord]
	// groups are those of the current record, and postings those of its current window.
	groups   []inputGroup
	postings []keyedValue
}

func (m *Merger) newWorker() *mergeWorker {
	worker := &mergeWorker{Merger: m, encoder: newPartitionEncoder(len(m.keys), &m.Summary)}
	worker.tally = postingTally{total: &m.postingCount, limit: m.Summary.PostingCount}
	for i, input := range m.inputs {
		worker.readers = append(worker.readers, mergeInput{segment.Reader{Segment: input}, m.outputKeyIDs[i], input.Summary.From - m.Summary.From})
	}
	return worker
}

func (w *mergeWorker) runJobs(ctx context.Context, jobs <-chan partitionJob) error {
	for job := range jobs {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := w.mergePartition(job.partitionIndex); err != nil {
			return err
		}
		encoded := w.encoder.finishPartition()
		job.result <- encoded
		w.releaseInputPages(int64(len(encoded.data)))
		if cap(w.postings) > maxRetainedPostings {
			w = w.newWorker()
		}
	}
	return nil
}

// releaseInputPages counts an encoded partition, and keeps the mapped inputs from accumulating in the resident set.
func (m *Merger) releaseInputPages(partitionBytes int64) {
	if m.encodedBytes.Add(partitionBytes)%releaseInterval < partitionBytes {
		for _, input := range m.inputs {
			input.AdviseMemory(unix.MADV_DONTNEED)
		}
	}
}

func (w *mergeWorker) mergePartition(partitionIndex uint64) error {
	defer w.tally.flushPostings()
	w.records = append(w.records[:0], w.format.listMovedRecords(partitionIndex)...)
	for inputIndex := range w.readers {
		reader := &w.readers[inputIndex]
		if w.records = appendRecords(&reader.Reader, w.records, inputIndex, partitionIndex, w.encoder.partitionBits); reader.Err != nil {
			return reader.Err
		}
	}
	for records := w.sorter.sortStably(w.records, w.encoder.partitionBits); len(records) > 0; {
		end := 1
		for end < len(records) && records[end].owner.Compare(records[0].owner) == 0 {
			end++
		}
		if err := w.mergeRecord(records[:end]); err != nil {
			return err
		}
		records = records[end:]
	}
	for i := range w.readers {
		if err := w.readers[i].VerifyReadPages(); err != nil {
			return err
		}
	}
	return nil
}
