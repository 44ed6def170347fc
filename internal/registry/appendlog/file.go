package appendlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
)

// writesPerBuffer is the number of background writes in which a bufferedFile empties its whole buffer.
const writesPerBuffer = 8

// bufferedFile is an append-only file whose newest bytes are in a ring buffer. Background goroutines write the buffer, so
// an append waits for the disk only if the buffer is full, and a read of recent bytes needs no system call.
type bufferedFile struct {
	file segmentedFile

	// The bytes from bufferStart to size are in buffer, each at its offset modulo the length of buffer. mutex guards
	// bufferStart, which never passes writtenSize. An append fills the rest of buffer without the lock, so that it rarely
	// waits for a reader.
	mutex       sync.RWMutex
	buffer      []byte
	bufferStart int64
	size        atomic.Int64

	// writeMutex serializes writes to file, and guards writeErr, which is permanent.
	writeMutex  sync.Mutex
	writeErr    error
	writtenSize atomic.Int64
	writers     sync.WaitGroup
}

// setSize makes size the offset of the next append. It must precede every append and every concurrent call.
func (f *bufferedFile) setSize(size int64) {
	f.bufferStart = size
	f.size.Store(size)
	f.writtenSize.Store(size)
}

// getBufferAt returns the buffer from the byte with offset to the point at which it wraps.
func (f *bufferedFile) getBufferAt(offset int64) []byte {
	return f.buffer[offset%int64(len(f.buffer)):]
}

// appendBytes may be called by one goroutine only.
func (f *bufferedFile) appendBytes(content []byte) error {
	capacity := int64(len(f.buffer))
	writeSize := capacity / writesPerBuffer
	for chunk := range slices.Chunk(content, int(writeSize)) {
		start := f.getSize()
		end := start + int64(len(chunk))
		if end-f.bufferStart > capacity {
			if err := f.evictBytes(writeSize); err != nil {
				return err
			}
		}
		copy(f.buffer, chunk[copy(f.getBufferAt(start), chunk):])
		f.size.Store(end)
		if start/writeSize != end/writeSize {
			f.writers.Go(func() { _ = f.writeBuffer() }) // The next sync returns the error.
		}
	}
	return nil
}

// evictBytes frees the oldest byteCount bytes of the buffer, once they are in the file.
func (f *bufferedFile) evictBytes(byteCount int64) error {
	if f.bufferStart+byteCount > f.writtenSize.Load() {
		if err := f.writeBuffer(); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.bufferStart += byteCount
	return nil
}

// writeBuffer writes every byte that was appended before the call.
func (f *bufferedFile) writeBuffer() error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for start, end := f.writtenSize.Load(), f.getSize(); start < end && f.writeErr == nil; {
		chunk := f.getBufferAt(start)
		chunk = chunk[:min(int64(len(chunk)), end-start)]
		var size int
		if size, f.writeErr = f.file.writeAt(chunk, start); f.writeErr == nil {
			start = f.writtenSize.Add(int64(size))
		}
	}
	return f.writeErr
}

// syncFile must not be called concurrently with itself.
func (f *bufferedFile) syncFile() error {
	err := f.writeBuffer()
	f.writeMutex.Lock()
	unsynced := f.file.takeUnsyncedSegments()
	f.writeMutex.Unlock()
	for _, segment := range unsynced {
		err = errors.Join(err, segment.SyncData())
	}
	return err
}

func (f *bufferedFile) getSize() int64 { return f.size.Load() }

// readBytes returns a copy of the size bytes at offset. A range outside the file is corruption.
func (f *bufferedFile) readBytes(offset, size int64) ([]byte, error) {
	content := make([]byte, size)
	return content, f.readAt(content, offset)
}

// readAt is readBytes into content.
func (f *bufferedFile) readAt(content []byte, offset int64) error {
	size := int64(len(content))
	f.mutex.RLock()
	isInFile, unbufferedSize := offset >= 0 && offset <= f.getSize()-size, min(max(f.bufferStart-offset, 0), size)
	if buffered := content[unbufferedSize:]; isInFile {
		copy(buffered[copy(buffered, f.getBufferAt(offset+unbufferedSize)):], f.buffer)
	}
	f.mutex.RUnlock()
	var err error
	if isInFile && unbufferedSize > 0 {
		err = f.file.readAt(content[:unbufferedSize], offset)
	}
	if !isInFile || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the %d bytes at offset %d are outside the file", failstop.ErrCorrupt, size, offset)
	}
	return err
}

func (f *bufferedFile) closeFile() error {
	f.writers.Wait()
	return f.file.closeSegments()
}
