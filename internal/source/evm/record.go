package evm

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/treehash"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/source/recordlog"
	"github.com/wuyan-lending/bcr/ledger"
)

// A record is a packed block, split into frames that can be read separately: one of the fields before the events,
// and one for each eventsPerFrame events. A frame is its size u32, a checksum u32 of the height and the rest, and an S2 block.
// A group's cursor is the offset in the record and the size of its frame, 32 bits each.
const (
	// eventsPerFrame trades disk space for proving time: see journal/proving.md.
	eventsPerFrame = 64

	frameHeaderSize = 8
	// The factor covers the frame header and the growth of incompressible input.
	maxFrameSize  = 2 * eventsPerFrame * ledger.MaxPackedEventSize
	maxRecordSize = (1 + ledger.MaxBlockEvents/eventsPerFrame) * maxFrameSize
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	errCorruptFrame = errors.New("a frame has a wrong size or checksum")
	packedBuffers   = sync.Pool{New: func() any { return new([]byte) }}
)

func encodeRecord(block *ledger.Block) []byte {
	var record []byte
	appendFrame := func(content []byte) {
		record = slices.Grow(record, maxFrameSize)
		frame := record[len(record):cap(record)]
		compressed := s2.EncodeBetter(frame[frameHeaderSize:], content)
		binary.BigEndian.PutUint32(frame, uint32(frameHeaderSize+len(compressed)))
		binary.BigEndian.PutUint32(frame[4:], crc32.Update(uint32(block.Height), castagnoliTable, compressed))
		record = record[:len(record)+frameHeaderSize+len(compressed)]
	}
	content := block.AppendPrefix(nil)
	appendFrame(content)
	if isSkipped(*block) {
		return slices.Clone(record)
	}
	for events := range slices.Chunk(block.Events, eventsPerFrame) {
		content = content[:0]
		for i := range events {
			content = events[i].AppendPacked(content)
		}
		appendFrame(content)
	}
	return slices.Clone(record)
}

// appendFrameContent verifies a frame of the block at height, and appends its decompressed content.
func appendFrameContent(dst []byte, height uint64, frame []byte) ([]byte, error) {
	if len(frame) < frameHeaderSize || binary.BigEndian.Uint32(frame[4:]) != crc32.Update(uint32(height), castagnoliTable, frame[frameHeaderSize:]) {
		return nil, errCorruptFrame
	}
	size, err := s2.DecodedLen(frame[frameHeaderSize:])
	if err != nil || size > maxFrameSize {
		return nil, errCorruptFrame
	}
	dst = slices.Grow(dst, size)
	_, err = s2.Decode(dst[len(dst):][:size], frame[frameHeaderSize:])
	return dst[:len(dst)+size], err
}

func wrapReadError(height uint64, err error) error {
	if err == nil {
		return nil
	}
	return apierror.New(apierror.StorageFailure, "read stored block %d: %v", height, err)
}

// visitFrames reads the record at height, and visits each frame with its offset in the record.
func (c *Chain) visitFrames(height uint64, visit func(offset int, frame []byte) error) error {
	recordOffset, recordSize, err := c.records.LocateRecord(height, maxRecordSize)
	if err != nil {
		return err
	}
	record := make([]byte, recordSize)
	_, err = c.records.Data.ReadAt(record, recordOffset)
	for err == nil && len(record) > 0 {
		if len(record) < frameHeaderSize {
			return errCorruptFrame
		}
		size := int(binary.BigEndian.Uint32(record))
		if size < frameHeaderSize || size > len(record) {
			return errCorruptFrame
		}
		err = visit(recordSize-len(record), record[:size])
		record = record[size:]
	}
	return err
}

// ReadBlock implements ledger.BlockReader.
func (c *Chain) ReadBlock(height uint64, block *ledger.Block) error {
	packed := packedBuffers.Get().(*[]byte)
	defer packedBuffers.Put(packed)
	*packed = (*packed)[:0]
	err := c.visitFrames(height, func(_ int, frame []byte) (err error) {
		*packed, err = appendFrameContent(*packed, height, frame)
		return err
	})
	if err == nil {
		err = block.Decode(slices.Clone(*packed))
	}
	return wrapReadError(height, err)
}

// readWithoutEvents returns the other fields of the block at height, which may be skipped.
func (c *Chain) readWithoutEvents(height uint64) (block ledger.Block, _ error) {
	const eventCountSize = 4
	var prefix []byte
	err := c.visitFrames(height, func(offset int, frame []byte) (err error) {
		if offset == 0 {
			prefix, err = appendFrameContent(nil, height, frame)
		}
		return err
	})
	if err == nil {
		clear(prefix[max(len(prefix)-eventCountSize, 0):])
		err = block.Decode(prefix)
	}
	return block, wrapReadError(height, err)
}

// AppendCursors implements groups.Reader.
func (c *Chain) AppendCursors(dst []uint64, block *ledger.Block, size treehash.GroupSize) ([]uint64, error) {
	endIndex := len(dst) + size.CountGroups(len(block.Events))
	err := c.visitFrames(block.Height, func(offset int, frame []byte) error {
		for i := 0; offset > 0 && i < eventsPerFrame/int(size) && len(dst) < endIndex; i++ {
			dst = append(dst, uint64(offset)<<32|uint64(len(frame)))
		}
		return nil
	})
	return dst, wrapReadError(block.Height, err)
}

// frameCache is the last frame that ReadGroup decompressed, which often holds the next group too.
type frameCache struct {
	height, cursor uint64
	// content is empty after an error.
	frame, content []byte
}

// ReadGroup implements groups.Reader.
func (c *Chain) ReadGroup(location groups.Location, group *groups.Group) (err error) {
	height, cursor := location.Height, location.Cursor
	cache, ok := group.Cache.(*frameCache)
	if !ok {
		cache = new(frameCache)
		group.Cache = cache
	}
	if len(cache.content) == 0 || cache.height != height || cache.cursor != cursor {
		cache.height, cache.cursor = height, cursor
		if cache.content, err = c.readFrame(cache); err != nil {
			cache.content = nil
		}
	}
	unread := skipEvents(cache.content, location.FirstLogIndex%eventsPerFrame)
	group.Packed = unread[:len(unread)-len(skipEvents(unread, int(location.Size)))]
	return wrapReadError(height, err)
}

// skipEvents returns what follows the first count events of packed.
func skipEvents(packed []byte, count int) []byte {
	for ; count > 0; count-- {
		packed = packed[ledger.GetPackedSize(packed):]
	}
	return packed
}

// PrefetchGroups starts to read the frames of locations. ReadGroup reports any error.
func (c *Chain) PrefetchGroups(locations []groups.Location) {
	heights := make([]uint64, len(locations))
	for i := range locations {
		heights[i] = locations[i].Height
	}
	var view recordlog.View
	if c.records.LocateRecords(&view, heights, maxRecordSize) != nil {
		return
	}
	for i, location := range locations {
		view.Extents[i] = recordlog.Extent{Offset: view.Extents[i].Offset + int64(location.Cursor>>32), Size: int(uint32(location.Cursor))}
	}
	c.records.Data.Prefetch(view.Extents)
}

// readFrame returns the packed events at the height and cursor of cache, in its memory.
func (c *Chain) readFrame(cache *frameCache) ([]byte, error) {
	recordOffset, _, err := c.records.LocateRecord(cache.height, maxRecordSize)
	if err != nil {
		return nil, err
	}
	size := min(int(uint32(cache.cursor)), maxFrameSize)
	cache.frame = slices.Grow(cache.frame[:0], size)[:size]
	if err := c.records.Data.ReadMapped(cache.frame, recordOffset+int64(cache.cursor>>32)); err != nil {
		return nil, err
	}
	return appendFrameContent(cache.content[:0], cache.height, cache.frame)
}
