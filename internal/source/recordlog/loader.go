package recordlog

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A pass has at most loadWindowChunks in the disk's queue, where a proof's reads wait behind them. The kernel's own readahead can be 16 MiB.
	loadChunkBytes, loadWindowChunks = 256 << 10, 4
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
			var d time.Duration
			for offset := int64(0); offset < info.Size() && err == nil; offset += loadChunkBytes { // The reader of a record reports any error.
				t0 := time.Now()
				_ = unix.Fadvise(int(file.Fd()), offset, loadChunkBytes, unix.FADV_WILLNEED)
				if earlier := offset - loadWindowChunks*loadChunkBytes; earlier >= 0 {
					_, err = file.ReadAt(make([]byte, 1), earlier)
				}
				if d += time.Since(t0); d > 2*time.Millisecond {
					time.Sleep(2 * d)
					d = 0
				}
			}
		}
		l.nextStartTime = time.Now().Add(max(minLoadPause, loadPauseFactor*time.Since(startTime)))
	}()
}
