package hashindex

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/base/progress"
)

// A run is an immutable file with the entries of a range of sequences. Its name holds that range and the entry count, and
// its content is a directory of buckets followed by blocks:
//
//	bucket: index of its first entry (uint64), index after its last entry (uint64), Bloom filter, checksum
//	block:  entriesPerBlock pairs of a key (uint64) and a sequence (uint64) in ascending order, checksum
//
// The buckets divide the key space evenly, so one read of 64 bytes rules out most absent keys, and nothing is kept in
// memory. A checksum is the CRC-32C of its bucket or block, and starts from its offset. Zeros fill the last block.
const (
	runNameFormat = filePrefix + "%d-%d-%d.run"

	checksumSize = 4

	entriesPerBucket = 28
	bucketSize       = 64
	filterOffset     = 16
	filterBitCount   = (bucketSize - filterOffset - checksumSize) * 8
	filterProbeCount = 5

	entrySize       = 16
	entriesPerBlock = 64
	blockSize       = entriesPerBlock*entrySize + checksumSize

	// pagesPerScanRead is the number of buckets or blocks in one read of a sequential scan.
	pagesPerScanRead = 256
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type entry struct{ key, sequence uint64 }

func (e entry) isBefore(other entry) bool {
	return e.key < other.key || e.key == other.key && e.sequence < other.sequence
}

// sequenceRange is the sequences from first through last.
type sequenceRange struct{ first, last uint64 }

type run struct {
	sequenceRange
	entryCount uint64
	file       vfs.File
}

func (r *run) formatName() string { return fmt.Sprintf(runNameFormat, r.first, r.last, r.entryCount) }

func (r *run) countBuckets() uint64 { return r.entryCount/entriesPerBucket + 1 }

func (r *run) countBlocks() uint64 { return (r.entryCount + entriesPerBlock - 1) / entriesPerBlock }

func (r *run) locateBlock(blockIndex uint64) uint64 {
	return r.countBuckets()*bucketSize + blockIndex*blockSize
}

func (r *run) findBucket(key uint64) uint64 {
	bucketIndex, _ := bits.Mul64(key, r.countBuckets())
	return bucketIndex
}

// listFilterBits returns the indexes of the bits of a bucket that key sets.
func listFilterBits(key uint64) (indexes [filterProbeCount]uint64) {
	for i := range indexes {
		key *= 0x9e3779b97f4a7c15 // The keys of a bucket share their high bits, and this moves the others there.
		indexes[i] = filterOffset*8 + (key>>32)*filterBitCount>>32
	}
	return indexes
}

// computeChecksum returns the checksum of page, which is the bucket or block at offset.
func computeChecksum(page []byte, offset uint64) uint32 {
	return crc32.Update(uint32(offset), checksumTable, page[:len(page)-checksumSize])
}

// readPages fills content with the verified buckets or blocks at offset.
func (r *run) readPages(content []byte, offset uint64, pageSize int) error {
	if _, err := r.file.ReadAt(content, int64(offset)); errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s is truncated", failstop.ErrCorrupt, r.formatName())
	} else if err != nil {
		return err
	}
	for page := range slices.Chunk(content, pageSize) {
		if computeChecksum(page, offset) != binary.BigEndian.Uint32(page[pageSize-checksumSize:]) {
			return fmt.Errorf("%w: %s has a wrong checksum at offset %d", failstop.ErrCorrupt, r.formatName(), offset)
		}
		offset += uint64(pageSize)
	}
	return nil
}

// verifyPages reads the pageCount buckets or blocks at offset.
func (r *run) verifyPages(ctx context.Context, offset, pageCount, pageSize uint64) (err error) {
	content := make([]byte, pagesPerScanRead*pageSize)
	for pageIndex := uint64(0); pageIndex < pageCount && err == nil; pageIndex += pagesPerScanRead {
		size := min(pagesPerScanRead, pageCount-pageIndex) * pageSize
		err = errors.Join(r.readPages(content[:size], offset+pageIndex*pageSize, int(pageSize)), ctx.Err())
		progress.GetListener(ctx)()
	}
	return err
}

// runReader reads entries by their index, and keeps the blocks that it read last.
type runReader struct {
	*run
	blocksPerRead   uint64
	blocks          []byte
	firstBlockIndex uint64
	// err is the first error, from which on every entry is zero.
	err error
}

func (r *runReader) readEntry(index uint64) entry {
	blockIndex := index / entriesPerBlock
	if r.err == nil && blockIndex-r.firstBlockIndex >= uint64(len(r.blocks))/blockSize {
		size := int(min(r.blocksPerRead, r.countBlocks()-blockIndex)) * blockSize
		r.blocks, r.firstBlockIndex = slices.Grow(r.blocks[:0], size)[:size], blockIndex
		r.err = r.readPages(r.blocks, r.locateBlock(blockIndex), blockSize)
	}
	if r.err != nil {
		return entry{}
	}
	encoded := r.blocks[(blockIndex-r.firstBlockIndex)*blockSize+index%entriesPerBlock*entrySize:]
	return entry{binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint64(encoded[8:])}
}

// appendMatches appends the sequences that query selects, in its order, until dst has query.MaxCount.
func (r *run) appendMatches(dst []uint64, query Query) ([]uint64, error) {
	bucket := make([]byte, bucketSize)
	if err := r.readPages(bucket, r.findBucket(query.Key)*bucketSize, bucketSize); err != nil {
		return nil, err
	}
	for _, bitIndex := range listFilterBits(query.Key) {
		if bucket[bitIndex/8]>>(bitIndex%8)&1 == 0 {
			return dst, nil
		}
	}
	reader := runReader{run: r, blocksPerRead: 1}
	start, end := binary.BigEndian.Uint64(bucket), binary.BigEndian.Uint64(bucket[8:])
	searchSequence := func(sequence uint64) uint64 {
		return start + uint64(sort.Search(int(end-start), func(i int) bool {
			return !reader.readEntry(start + uint64(i)).isBefore(entry{query.Key, sequence})
		}))
	}
	start, end = searchSequence(query.FirstSequence), searchSequence(min(query.LastSequence, r.last)+1)
	for i := uint64(0); i < end-start && len(dst) < query.MaxCount && reader.err == nil; i++ {
		index := start + i
		if query.IsDescending {
			index = end - 1 - i
		}
		dst = append(dst, reader.readEntry(index).sequence)
	}
	return dst, reader.err
}
