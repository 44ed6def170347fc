package recordlog

import (
	"io"
	"os"
	"sync"
	"time"
)

const (
	loadChunkBytes = 1 << 20
	// After a pass, the next one waits for minLoadPause, and for loadPauseFactor times the duration of the last. That bounds the
	// waste if other files keep evicting this one.
	minLoadPause, loadPauseFactor = time.Minute, 10
)

// loader reads a whole file into the page cache, which takes a small part of the time that random reads would need for it. See
// journal/uncached-proofs.md. The zero value is ready for use.
type loader struct {
	// mutex is held during a pass, and guards nextStartTime.
	mutex         sync.Mutex
	nextStartTime time.Time
}

// startLoading starts a pass unless one is running or was recent, or file exceeds half of the memory. Closing file ends it.
func (l *loader) startLoading(file *os.File) {
	if !l.mutex.TryLock() {
		return
	}
	startTime := time.Now()
	if startTime.Before(l.nextStartTime) {
		l.mutex.Unlock()
		return
	}
	go func() {
		defer l.mutex.Unlock()
		if info, err := file.Stat(); err == nil && info.Size() <= getMemoryBytes()/2 {
			chunk := make([]byte, loadChunkBytes)
			for content := io.NewSectionReader(file, 0, info.Size()); err == nil; { // The reader of a record reports any error.
				_, err = content.Read(chunk)
			}
		}
		l.nextStartTime = time.Now().Add(max(minLoadPause, loadPauseFactor*time.Since(startTime)))
	}()
}
