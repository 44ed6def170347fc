package hashindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/progress"
)

// bytesPerSync keeps a large merge from accumulating dirty pages, whose sync would delay other writers of the disk.
const bytesPerSync = 2 << 20

// pageWriter writes consecutive buckets or blocks.
type pageWriter struct {
	file vfs.File
	// offset is that of the start of pending.
	offset  uint64
	pending []byte
	// err is the first error, from which on nothing is written.
	err error
}

// addPage sets the checksum of page, copies it and clears it.
func (w *pageWriter) addPage(ctx context.Context, page []byte) {
	binary.BigEndian.PutUint32(page[len(page)-checksumSize:], computeChecksum(page, w.offset+uint64(len(w.pending))))
	w.pending = append(w.pending, page...)
	if clear(page); len(w.pending) >= bytesPerSync {
		w.err = cmp.Or(w.writePending(), ctx.Err())
		progress.GetListener(ctx)()
	}
}

// writePending makes the added pages durable.
func (w *pageWriter) writePending() error {
	content, offset := w.pending, w.offset
	if w.offset, w.pending = offset+uint64(len(content)), content[:0]; w.err != nil {
		return w.err
	}
	if _, err := w.file.WriteAt(content, int64(offset)); err != nil {
		return err
	}
	return w.file.SyncData()
}

// runWriter fills the file of a run with ascending entries.
type runWriter struct {
	*run
	buckets, blocks         pageWriter
	bucket                  [bucketSize]byte
	block                   [blockSize]byte
	bucketIndex, addedCount uint64
}

func (w *runWriter) addEntry(ctx context.Context, added entry) error {
	w.finishBuckets(ctx, w.findBucket(added.key))
	for _, bitIndex := range listFilterBits(added.key) {
		w.bucket[bitIndex/8] |= 1 << (bitIndex % 8)
	}
	encoded := w.block[w.addedCount%entriesPerBlock*entrySize:]
	binary.BigEndian.PutUint64(encoded, added.key)
	binary.BigEndian.PutUint64(encoded[8:], added.sequence)
	if w.addedCount++; w.addedCount%entriesPerBlock != 0 && w.addedCount != w.entryCount {
		return nil
	}
	w.blocks.addPage(ctx, w.block[:])
	return errors.Join(w.buckets.err, w.blocks.err)
}

// finishBuckets writes the buckets before endIndex.
func (w *runWriter) finishBuckets(ctx context.Context, endIndex uint64) {
	for ; w.bucketIndex < endIndex; w.bucketIndex++ {
		binary.BigEndian.PutUint64(w.bucket[8:], w.addedCount)
		w.buckets.addPage(ctx, w.bucket[:])
		binary.BigEndian.PutUint64(w.bucket[:], w.addedCount)
	}
}

// writeRun durably creates and opens the file of created. fill must add created.entryCount entries.
func (c *Config) writeRun(ctx context.Context, created *run, fill func(*runWriter) error) (err error) {
	path := c.FS.PathJoin(c.Directory, created.formatName())
	temporaryPath := path + ".tmp"
	file, err := c.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := &runWriter{run: created, buckets: pageWriter{file: file}, blocks: pageWriter{file: file, offset: created.locateBlock(0)}}
	if err = fill(writer); err == nil {
		writer.finishBuckets(ctx, created.countBuckets())
		err = errors.Join(writer.buckets.writePending(), writer.blocks.writePending())
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, c.FS.Remove(temporaryPath))
	}
	if err := c.FS.Rename(temporaryPath, path); err != nil {
		return err
	}
	if err := filesystem.SyncDirectory(c.FS.OpenDir, c.Directory); err != nil {
		return err
	}
	return c.openRun(created)
}

func (c *Config) openRun(opened *run) (err error) {
	opened.file, err = c.FS.Open(c.FS.PathJoin(c.Directory, opened.formatName()), vfs.RandomReadsOption)
	return err
}

// addRuns adds the entries of inputs, which are in sequence order.
func (w *runWriter) addRuns(ctx context.Context, inputs []*run) error {
	type cursor struct {
		head      entry
		headIndex uint64
		reader    *runReader
	}
	var cursors []cursor
	for _, input := range inputs {
		reader := &runReader{run: input, blocksPerRead: pagesPerScanRead}
		cursors = append(cursors, cursor{head: reader.readEntry(0), reader: reader})
	}
	for len(cursors) > 0 {
		lowestIndex := 0
		for i := range cursors {
			if cursors[i].head.key < cursors[lowestIndex].head.key {
				lowestIndex = i
			}
		}
		lowest := &cursors[lowestIndex]
		if lowest.reader.err != nil {
			return lowest.reader.err
		}
		if err := w.addEntry(ctx, lowest.head); err != nil {
			return err
		}
		if lowest.headIndex++; lowest.headIndex < lowest.reader.entryCount {
			lowest.head = lowest.reader.readEntry(lowest.headIndex)
		} else {
			cursors = slices.Delete(cursors, lowestIndex, lowestIndex+1)
		}
	}
	return nil
}
