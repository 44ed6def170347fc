// Package encode writes index segments, from blocks or by merging others.
package encode

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// writeSize is the size of a huge page. Aligned writes of this size let the page cache use huge pages, which spares
// queries most page faults and TLB misses.
const writeSize = 2 << 20

// segmentEncoder writes the sections of a segment in order. After a failed write it discards its input, and finish
// returns the error.
type segmentEncoder struct {
	output         io.Writer
	pending        []byte
	size           uint64
	checksums      []byte
	partitionTable []byte
	err            error
}

// addPartition must be called once for each partition, in order.
func (e *segmentEncoder) addPartition(encoded encodedPartition) error {
	encoded.Offset = e.size
	e.partitionTable = encoded.AppendEntry(e.partitionTable)
	e.writeData(encoded.data)
	return e.err
}

// finishSegment writes everything that follows the partitions.
func (e *segmentEncoder) finishSegment(keys []segment.TableKey, summary *segment.Summary) error {
	if len(keys) > segment.MaxKeyCount {
		return fmt.Errorf("a segment with %d keys exceeds the limit of %d", len(keys), segment.MaxKeyCount)
	}
	fields := segment.Footer{Summary: *summary, KeyCount: uint64(len(keys)), Magic: segment.Magic, Version: segment.FormatVersion}
	fields.KeysOffset = e.size
	for _, key := range keys {
		entry := segment.EncodeKeyEntry(key)
		e.writeData(entry[:])
	}
	fields.PartitionsOffset = e.size
	e.writeData(e.partitionTable)
	fields.DataSize = e.size
	if e.flushBuffer(); e.err != nil {
		return e.err
	}
	encodedFooter, err := binary.Append(nil, binary.LittleEndian, &fields)
	if err != nil {
		return err
	}
	_, err = e.output.Write(segment.AppendChecksum(append(e.checksums, encodedFooter...), encodedFooter))
	return err
}

func (e *segmentEncoder) writeData(data []byte) {
	e.size += uint64(len(data))
	for len(data) > 0 {
		length := min(len(data), writeSize-len(e.pending))
		e.pending, data = append(e.pending, data[:length]...), data[length:]
		if len(e.pending) == writeSize {
			e.flushBuffer()
		}
	}
}

func (e *segmentEncoder) flushBuffer() {
	for page := range slices.Chunk(e.pending, segment.PageSize) {
		e.checksums = segment.AppendChecksum(e.checksums, page)
	}
	if e.err == nil {
		_, e.err = e.output.Write(e.pending)
	}
	e.pending = e.pending[:0]
}
