package index

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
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
	inputs  []*segment
	summary segmentSummary
	keys    []*listKey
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
func newMerger(inputs []*segment) (*merger, error) {
	merged := &merger{inputs: inputs, summary: inputs[0].Summary, outputKeyIDs: make([][]uint32, len(inputs))}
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
	merged.keys, err = mergeKeys(inputs, merged.outputKeyIDs)
	return merged, err
}

// mergeKeys returns the union of the inputs' keys, and sets keyIDs[i] to the index in it of each key of inputs[i].
func mergeKeys(inputs []*segment, keyIDs [][]uint32) (merged []*listKey, err error) {
	if len(inputs) == 1 {
		reader := segmentReader{segment: inputs[0]}
		merged, keyIDs[0] = make([]*listKey, reader.KeyCount), make([]uint32, reader.KeyCount)
		for keyID := range reader.KeyCount {
			merged[keyID] = reader.readKey(keyID)
			keyIDs[0][keyID] = uint32(keyID)
		}
		return merged, reader.err
	}
	middle := len(inputs) / 2
	var left, right []*listKey
	var group errgroup.Group
	group.Go(func() (err error) { left, err = mergeKeys(inputs[:middle], keyIDs[:middle]); return err })
	group.Go(func() (err error) { right, err = mergeKeys(inputs[middle:], keyIDs[middle:]); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	merged, leftIDs, rightIDs := mergeKeyPair(left, right)
	translateKeyIDs(keyIDs[:middle], leftIDs)
	translateKeyIDs(keyIDs[middle:], rightIDs)
	return merged, nil
}

// mergeKeyPair returns the union of two sorted key tables, and the index in it of each of their entries.
func mergeKeyPair(left, right []*listKey) (merged []*listKey, leftIDs, rightIDs []uint32) {
	merged = make([]*listKey, 0, len(left)+len(right))
	leftIDs, rightIDs = make([]uint32, 0, len(left)), make([]uint32, 0, len(right))
	for len(left) > 0 || len(right) > 0 {
		order := len(right) - len(left)
		if len(left) > 0 && len(right) > 0 {
			order = left[0].compare(right[0])
		}
		var key *listKey
		if order <= 0 {
			key, left, leftIDs = left[0], left[1:], append(leftIDs, uint32(len(merged)))
		}
		if order >= 0 {
			key, right, rightIDs = right[0], right[1:], append(rightIDs, uint32(len(merged)))
		}
		merged = append(merged, key)
	}
	return merged, leftIDs, rightIDs
}

func translateKeyIDs(keyIDs [][]uint32, translation []uint32) {
	for _, inputIDs := range keyIDs {
		for i, keyID := range inputIDs {
			inputIDs[i] = translation[keyID]
		}
	}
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

// inputRecord locates a record in an input of a merge.
type inputRecord struct {
	inputIndex int
	offset     uint64
}

// inputList locates a list in an input of a merge.
type inputList struct {
	inputIndex int
	start      uint64
	count      uint64
}

// mergeWorker encodes partitions of a merge. It belongs to one goroutine.
type mergeWorker struct {
	*merger
	encoder *partitionEncoder
	readers []segmentReader
	records []owned[inputRecord]
	sorter  ownerSorter[inputRecord]
	lists   []inputList
	// listKeys has the output key id and the index of each element of lists.
	listKeys []keyedValue
}

func (m *merger) newWorker() *mergeWorker {
	worker := &mergeWorker{merger: m, encoder: newPartitionEncoder(len(m.keys), &m.summary)}
	for _, input := range m.inputs {
		worker.readers = append(worker.readers, segmentReader{segment: input})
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
	w.records = w.records[:0]
	for inputIndex := range w.readers {
		if err := w.collectRecords(inputIndex, partitionIndex); err != nil {
			return err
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

// collectRecords adds to w.records the records of one input that belong to a partition of the output. They are all in
// one partition of the input, because an input never has more partitions than the output.
func (w *mergeWorker) collectRecords(inputIndex int, partitionIndex uint64) error {
	reader := &w.readers[inputIndex]
	firstHash := partitionIndex << (64 - w.encoder.partitionBits)
	partitions := reader.readPartitionTable()
	if reader.err != nil {
		return reader.err
	}
	table := partitions.getEntry(selectPartition(firstHash, reader.partitionBits))
	slotIndex := selectHomeSlot(firstHash, reader.partitionBits, table.homeSlotCount)
	for ; slotIndex < table.slotCount && reader.err == nil; slotIndex++ {
		current := reader.readSlot(table, slotIndex)
		if current.isEmpty() {
			continue
		}
		owner := newHashedAddress(current.address())
		if selectPartition(owner.hash, w.encoder.partitionBits) > partitionIndex {
			break
		}
		if owner.hash >= firstHash {
			w.records = append(w.records, owned[inputRecord]{owner, inputRecord{inputIndex, table.locateRecord(current)}})
		}
	}
	return reader.err
}

// mergeRecord concatenates the lists of one address. records is in order of input, and thus of height.
func (w *mergeWorker) mergeRecord(records []owned[inputRecord]) error {
	w.lists, w.listKeys = w.lists[:0], w.listKeys[:0]
	for i := range records {
		if err := w.collectLists(records[i].value); err != nil {
			return err
		}
	}
	listKeys := w.encoder.sortByKey(w.listKeys, w.encoder.keyWidth)
	for _, key := range listKeys {
		w.encoder.addCount(key.keyID(), w.lists[key.value()].count)
	}
	if err := w.encoder.beginRecord(records[0].owner); err != nil {
		return err
	}
	for _, key := range listKeys {
		list := &w.lists[key.value()]
		reader := &w.readers[list.inputIndex]
		heightShift := reader.Summary.From - w.summary.From
		cursor := listCursor{postingList: layOutList(list.start, list.count, reader.heightCount)}
		for cursor.seek(reader, 0); cursor.index < list.count; {
			w.encoder.appendPosting(cursor.readValue(reader) + heightShift)
		}
		if reader.err != nil {
			return reader.err
		}
	}
	return nil
}

func (w *mergeWorker) collectLists(input inputRecord) error {
	reader, outputKeyIDs := &w.readers[input.inputIndex], w.outputKeyIDs[input.inputIndex]
	var layout record
	var postingCount uint64
	layout.open(reader, input.offset)
	for groupIndex := uint64(0); groupIndex < layout.groupCount && reader.err == nil; groupIndex++ {
		keyID, groupOffset := reader.readTableEntry(layout.tableStart+groupIndex*(reader.keyWidth+layout.offsetWidth), layout.offsetWidth)
		group := reader.openGroup(layout.groupsStart+groupOffset, layout.listCount-groupIndex*groupLength)
		for i, start := uint64(0), group.locateLists(); i < group.length; i, keyID = i+1, keyID+1 {
			keyID += group.readKeyGap(reader.data, i)
			count := group.readCount(reader.data, i)
			if keyID >= reader.KeyCount || count > reader.Summary.PostingCount {
				reader.fail("a list's key id or count is out of range")
				break
			}
			w.listKeys = append(w.listKeys, newKeyedValue(outputKeyIDs[keyID], uint32(len(w.lists))))
			w.lists = append(w.lists, inputList{input.inputIndex, start, count})
			start, postingCount = start+computeListSize(count, reader.heightCount), postingCount+count
		}
	}
	if postingCount == 0 || postingCount > reader.Summary.PostingCount {
		reader.fail("a record's posting count is out of range")
	}
	return reader.err
}
