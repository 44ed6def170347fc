package index

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	// lookaheadBytes is about how much is encoded ahead of the partition being written. The partition of a very busy
	// address takes far longer than the others, and the workers continue meanwhile.
	lookaheadBytes = 1 << 30
	// releaseInterval is the number of output bytes after which a merge unmaps the input pages that it has read.
	releaseInterval = 256 << 20
	// maxRetainedLists bounds the buffers that a worker keeps. Every worker meets a very busy address sooner or later,
	// and would otherwise hold hundreds of megabytes from then on.
	maxRetainedLists = 1 << 19
)

// merger combines segments of adjacent height ranges into one.
type merger struct {
	format  inputFormat
	inputs  []*segment
	summary segmentSummary
	keys    []tableKey
	// outputKeyIDs maps the key ids of each input to those of the output.
	outputKeyIDs [][]uint32
	encodedBytes atomic.Int64
}

// partitionJob asks a worker for one partition. result has capacity 1.
type partitionJob struct {
	partitionIndex uint64
	result         chan encodedPartition
}

// newMerger merges the summaries and key tables of inputs, which are in ascending order of height.
func newMerger(format inputFormat, inputs []*segment) (*merger, error) {
	merged := &merger{format: format, inputs: inputs, summary: inputs[0].Summary, outputKeyIDs: make([][]uint32, len(inputs))}
	for _, input := range inputs[1:] {
		if err := input.checkIdentity(merged.summary.SourceID, merged.summary.Shard); err != nil {
			return nil, err
		}
		if input.Summary.From != merged.summary.Through+1 {
			return nil, fmt.Errorf("index segment %s does not follow height %d", input.name, merged.summary.Through)
		}
		merged.summary.Through = input.Summary.Through
		merged.summary.EventCount += input.Summary.EventCount
		merged.summary.PostingCount += input.Summary.PostingCount
	}
	var err error
	if merged.keys, err = mergeKeys(format, inputs, merged.outputKeyIDs); err != nil {
		return nil, err
	}
	assignKeyIDs(merged.keys)
	keyIDs := make([]uint32, len(merged.keys))
	for keyIndex, key := range merged.keys {
		keyIDs[keyIndex] = key.keyID
	}
	translateKeyIDs(merged.outputKeyIDs, keyIDs)
	return merged, nil
}

// writeSegment encodes the partitions on workerCount goroutines and writes the merged segment to output.
func (m *merger) writeSegment(ctx context.Context, output io.Writer, workerCount int, onProgress progressFunc) error {
	partitionCount := uint64(1) << computePartitionBits(m.summary.PostingCount)
	var inputBytes uint64
	for _, input := range m.inputs {
		inputBytes += uint64(len(input.data))
	}
	lookaheadCount := min(partitionCount*lookaheadBytes/inputBytes+1, partitionCount)
	// Both channels get every job: workers take from jobs, and this goroutine awaits the results in the order of pending.
	jobs, pending := make(chan partitionJob, lookaheadCount), make(chan partitionJob, lookaheadCount)
	ctx, cancel := context.WithCancelCause(ctx)
	var workers sync.WaitGroup
	defer func() {
		cancel(nil)
		close(jobs)
		workers.Wait()
	}()
	for range min(uint64(workerCount), partitionCount) {
		workers.Go(func() { cancel(m.newWorker().runJobs(ctx, jobs)) })
	}
	encoder := segmentEncoder{output: output}
	var startedCount uint64
	for writtenCount := range partitionCount {
		for ; startedCount < min(partitionCount, writtenCount+lookaheadCount); startedCount++ {
			job := partitionJob{startedCount, make(chan encodedPartition, 1)}
			jobs <- job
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
		onProgress.report(Progress{PhaseMerge, writtenCount + 1, partitionCount})
	}
	return encoder.finish(m.keys, &m.summary)
}

// mergeWorker encodes partitions of a merge. It belongs to one goroutine.
type mergeWorker struct {
	*merger
	encoder *partitionEncoder
	readers []segmentReader
	records []owned[inputRecord]
	sorter  ownerSorter[inputRecord]
	// visitList is addList, bound once because a method value allocates.
	visitList listVisitor

	// The fields below describe the current record. inputIndex is the input whose lists are being added.
	inputIndex   int
	postingCount uint64
	lists        []inputList
	// listKeys has the output key id and the index of each element of lists, and sortedKeys has them in order.
	listKeys, sortedKeys []keyedValue
}

func (m *merger) newWorker() *mergeWorker {
	worker := &mergeWorker{merger: m, encoder: newPartitionEncoder(len(m.keys), &m.summary)}
	for _, input := range m.inputs {
		worker.readers = append(worker.readers, segmentReader{segment: input})
	}
	worker.visitList = worker.addList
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
		if cap(w.lists) > maxRetainedLists {
			w = w.newWorker()
		}
	}
	return nil
}

// releaseInputPages counts an encoded partition, and keeps the mapped inputs from accumulating in the resident set.
func (m *merger) releaseInputPages(partitionBytes int64) {
	if m.encodedBytes.Add(partitionBytes)%releaseInterval < partitionBytes {
		for _, input := range m.inputs {
			input.advise(unix.MADV_DONTNEED)
		}
	}
}

func (w *mergeWorker) mergePartition(partitionIndex uint64) error {
	w.records = append(w.records[:0], w.format.listMovedRecords(partitionIndex)...)
	for inputIndex := range w.readers {
		reader := &w.readers[inputIndex]
		if w.records = reader.appendRecords(w.records, inputIndex, partitionIndex, w.encoder.partitionBits); reader.err != nil {
			return reader.err
		}
	}
	for records := w.sorter.sortStably(w.records, w.encoder.partitionBits); len(records) > 0; {
		end := 1
		for end < len(records) && records[end].owner.compare(records[0].owner) == 0 {
			end++
		}
		if err := w.mergeRecord(records[:end]); err != nil {
			return err
		}
		records = records[end:]
	}
	return nil
}

// mergeRecord concatenates the lists of one address. records is in order of input, and thus of height.
func (w *mergeWorker) mergeRecord(records []owned[inputRecord]) error {
	w.lists, w.listKeys, w.postingCount = w.lists[:0], w.listKeys[:0], 0
	for i := range records {
		w.inputIndex = records[i].value.inputIndex
		reader := &w.readers[w.inputIndex]
		if w.format.visitLists(reader, records[i].value.offset, w.visitList); reader.err != nil {
			return reader.err
		}
	}
	if len(w.lists) == 0 {
		return nil // A migration has moved all lists of the record.
	}
	w.sortedKeys = w.encoder.sortByKey(w.listKeys, w.encoder.keyWidth)
	for _, key := range w.sortedKeys {
		w.encoder.addCount(key.keyID(), w.lists[key.value()].postingCount)
	}
	err := w.encoder.addRecord(records[0].owner, w)
	for i := 0; i < len(records) && err == nil; i++ {
		err = w.readers[records[i].value.inputIndex].err
	}
	return err
}

func (w *mergeWorker) addList(keyID uint64, list inputList) {
	if w.postingCount += list.postingCount; w.postingCount > w.summary.PostingCount {
		w.readers[w.inputIndex].fail("a record's posting count is out of range")
	}
	list.inputIndex = uint32(w.inputIndex)
	w.listKeys = append(w.listKeys, newKeyedValue(w.outputKeyIDs[w.inputIndex][keyID], uint32(len(w.lists))))
	w.lists = append(w.lists, list)
}

// readHeights implements heightSource. Each list of an input is a part.
func (w *mergeWorker) readHeights(stream *listStream) {
	if stream.partCount == 0 {
		list := &w.lists[w.sortedKeys[stream.nextPart].value()]
		group := listGroup{list.start, list.groupPostingCount, uint64(list.groupLength)}
		stream.reader, stream.partCount, stream.nextPart = &w.readers[list.inputIndex], list.postingCount, stream.nextPart+1
		stream.cursor.seek(stream.reader, group, 1<<list.tag, 0)
	}
	stream.heights = stream.buffer[:min(stream.partCount, uint64(len(stream.buffer)))]
	stream.partCount -= uint64(len(stream.heights))
	stream.cursor.readHeights(stream.reader, stream.heights, stream.reader.Summary.From-w.summary.From)
}
