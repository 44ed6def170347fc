package packstore

import (
	"cmp"
	"errors"
	"io"
	"io/fs"

	"github.com/ethereum/go-ethereum/common"
)

// scanChunkBytes is the unit in which a scan reads.
const scanChunkBytes = 1 << 20

// segmentContent is the result of reading a whole segment.
type segmentContent struct {
	// names[i] is the name of copies[i]. They are in the order of their offsets, and have no Version.
	names  []common.Hash
	copies []packCopy

	size           int64
	keepUntilIndex uint64
	// readErr is the first failed read.
	readErr error
}

// scanSegment finds every record of a segment that the writer has closed. A missing file counts as empty.
//
// The records follow each other until a header is damaged. From there on the scan tries every offset, and suspects what it finds:
// a client may have chosen bytes that look like a record, and such a header must neither count nor make the scan skip another.
func (s *Store) scanSegment(segment segmentNumber, failedOffset int64) (content segmentContent) {
	path := s.getSegmentPath(segment)
	file, err := s.config.FS.Open(path)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			content.readErr = err
		}
		return content
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return segmentContent{readErr: err}
	}
	if file.SyncData() != nil { // After the crash of a process, records can be readable without being durable.
		failedOffset = min(failedOffset, s.getSegment(segment).IndexedBytes)
	}
	window := &fileWindow{file: file, size: info.Size()}
	for offset, isAligned := int64(0), true; offset+recordHeaderBytes <= window.size; {
		header, isValid := decodeHeader(window.getBytes(offset, recordHeaderBytes))
		if isAligned = isAligned && isValid; isValid {
			isCounted := isAligned && offset < failedOffset && header.isIntact(window.getBytes(offset+recordHeaderBytes, int64(header.contentBytes)))
			content.names = append(content.names, header.name)
			content.copies = append(content.copies, packCopy{Segment: segment, Offset: uint32(offset), Size: header.contentBytes, IsSuspect: !isCounted})
		}
		if !isAligned {
			offset++
			continue
		}
		offset, content.keepUntilIndex = offset+header.getRecordBytes(), max(content.keepUntilIndex, header.keepUntilIndex)
	}
	evictPages(file, window.size)
	if content.size = window.size; window.readErr != nil {
		content.readErr = &fs.PathError{Op: "scan", Path: path, Err: window.readErr}
	}
	return content
}

// fileWindow buffers the reads of a scan, whose offsets never decrease.
type fileWindow struct {
	file        io.ReaderAt
	size, start int64
	buffer      []byte
	readErr     error
}

// getBytes returns fewer than count bytes at the end of the file. They are valid until the next call.
func (w *fileWindow) getBytes(offset, count int64) []byte {
	if end := min(offset+count, w.size); end > w.start+int64(len(w.buffer)) {
		size := min(max(count, scanChunkBytes), w.size-offset)
		if int64(cap(w.buffer)) < size {
			w.buffer = make([]byte, size)
		}
		var err error
		w.buffer, err = readAvailablePages(w.file, w.buffer[:size], offset)
		w.start, w.readErr = offset, cmp.Or(w.readErr, err)
	}
	available := w.buffer[min(offset-w.start, int64(len(w.buffer))):]
	return available[:min(count, int64(len(available)))]
}

// computeDigest returns the digest of the counted records that end within the first byteCount bytes.
func (c *segmentContent) computeDigest(byteCount int64) (digest uint32) {
	for i, found := range c.copies {
		if !found.IsSuspect && int64(found.Offset)+recordHeaderBytes+int64(found.Size) <= byteCount {
			digest = extendDigest(digest, c.names[i])
		}
	}
	return digest
}
