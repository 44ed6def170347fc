package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/parallel"
)

// Format 2 is read only to migrate it. It differs from the current format as follows:
//
//   - An entry of the key table is only the key, and a key's id is its index.
//   - The list of all events of a (topic 0, contract) is in the record of the contract.
//   - A record's header has no group count. Every group but the last has maxGroupLength lists, which are not merged. It
//     holds the widths of a key gap and of a count, for each list its key gap and count - 1, and then each postingList.
const format2Version = 2

var errFormat2 = errors.New("it has format version 2, and is not migrated yet")

// migrateSegments rewrites each current segment of format 2. The caller has locked directory.
func migrateSegments(directory string, logger *slog.Logger) error {
	names, _, err := listSegmentFiles(directory)
	for _, name := range names {
		input, openErr := openSegment(directory, name)
		if openErr != nil {
			continue // The Reader reports it.
		}
		if input.Version == format2Version {
			logger.Info("migrating an index segment", "directory", directory, "name", name, "format_version", formatVersion)
			err = migrateSegment(directory, input)
		}
		if err = errors.Join(err, input.close()); err != nil {
			return fmt.Errorf("migrate index segment %s from format version 2: %w", name, err)
		}
	}
	return err
}

func migrateSegment(directory string, input *segment) error {
	if err := checkFreeBytes(directory, uint64(len(input.data))*9/8); err != nil {
		return err
	}
	merged, err := newFormat2Merger(input)
	if err != nil {
		return err
	}
	return publishSegment(directory, input.name, func(output *os.File) error {
		return merged.writeSegment(context.Background(), output, runtime.GOMAXPROCS(0), nil)
	})
}

// format2 is the inputFormat of one segment.
type format2 struct {
	// postingCounts and contractLists have an element for each key id. A key with a subject has no contract list.
	postingCounts []atomic.Uint64
	contractLists []inputList
	// movedRecords has for each partition a record for each contract list that moves there. Its offset is the data
	// size plus the key id.
	movedRecords [][]owned[inputRecord]
}

func newFormat2Merger(input *segment) (*merger, error) {
	format := &format2{
		postingCounts: make([]atomic.Uint64, input.KeyCount), contractLists: make([]inputList, input.KeyCount),
		movedRecords: make([][]owned[inputRecord], 1<<input.partitionBits),
	}
	err := parallel.ForEach(context.Background(), len(format.movedRecords), func(partitionIndex int) error {
		return format.scanPartition(&segmentReader{segment: input}, uint64(partitionIndex))
	})
	if err != nil {
		return nil, err
	}
	reader := segmentReader{segment: input}
	for keyID, list := range format.contractLists {
		if list.postingCount > 0 {
			// newMerger reads every key again, and returns the error of a corrupt one.
			owner := newHashedAddress(new(readFormat2Key(&reader, uint64(keyID)).deriveOwner()))
			moved := &format.movedRecords[selectPartition(owner.hash, input.partitionBits)]
			*moved = append(*moved, owned[inputRecord]{owner, inputRecord{offset: input.DataSize + uint64(keyID)}})
		}
	}
	return newMerger(format, []*segment{input})
}

// scanPartition adds the lists of one partition to f.postingCounts and f.contractLists.
func (f *format2) scanPartition(reader *segmentReader, partitionIndex uint64) error {
	for _, current := range reader.appendRecords(nil, 0, partitionIndex, reader.partitionBits) {
		visitFormat2Record(reader, current.value.offset, func(keyID uint64, list inputList) {
			f.postingCounts[keyID].Add(list.postingCount)
			if key := readFormat2Key(reader, keyID); key.slots() == claim.NoSlot.Mask() && *key.contract() == *current.owner.address {
				f.contractLists[keyID] = list
			}
		})
	}
	if partitionIndex%64 == 0 {
		reader.advise(unix.MADV_DONTNEED) // The mapped input would accumulate in the resident set.
	}
	return reader.err
}

func readFormat2Key(reader *segmentReader, keyID uint64) *listKey {
	return (*listKey)(reader.readBytes(reader.KeysOffset+keyID*keySize, keySize))
}

func (f *format2) readKey(reader *segmentReader, keyIndex uint64) tableKey {
	return tableKey{readFormat2Key(reader, keyIndex), f.postingCounts[keyIndex].Load(), uint32(keyIndex)}
}

func (f *format2) listMovedRecords(partitionIndex uint64) []owned[inputRecord] {
	return f.movedRecords[partitionIndex]
}

func (f *format2) visitLists(reader *segmentReader, offset uint64, visit listVisitor) {
	if keyID := offset - reader.DataSize; keyID < reader.KeyCount { // scanPartition has refused a slot with such an offset.
		visit(keyID, f.contractLists[keyID])
		return
	}
	visitFormat2Record(reader, offset, func(keyID uint64, list inputList) {
		if f.contractLists[keyID].postingCount == 0 {
			visit(keyID, list)
		}
	})
}

// visitFormat2Record presents each list of the record at a byte offset as a group of one list.
func visitFormat2Record(reader *segmentReader, offset uint64, visit listVisitor) {
	listCountWidth, offsetWidth := unpackWidths(reader.readBits(offset*8, widthPairSize))
	listCount := min(reader.readBits(offset*8+widthPairSize, listCountWidth), reader.KeyCount)
	layout := record{groupCount: (listCount + maxGroupLength - 1) / maxGroupLength, offsetWidth: offsetWidth}
	layout.locateSections(offset*8+widthPairSize+listCountWidth, layout.groupCount*maxGroupLength, reader.keyWidth)
	reader.verifyBits(layout.tableStart, layout.groupsStart-layout.tableStart)
	for groupIndex := uint64(0); groupIndex < layout.groupCount && reader.err == nil; groupIndex++ {
		keyID, position := layout.locateGroup(reader.segment, groupIndex)
		gapWidth, countWidth := unpackWidths(reader.readBits(position, widthPairSize))
		entry, length := position+widthPairSize, min(listCount-groupIndex*maxGroupLength, maxGroupLength)
		start := entry + length*(gapWidth+countWidth)
		for range length {
			keyID += reader.readBits(entry, gapWidth)
			count := reader.readBits(entry+gapWidth, countWidth) + 1
			if !reader.checkList(keyID, count) {
				return
			}
			visit(keyID, inputList{start: start, groupPostingCount: count, groupLength: 1, postingCount: count})
			keyID, entry, start = keyID+1, entry+gapWidth+countWidth, start+computeListSize(count, reader.heightCount)
		}
	}
}
