// Package logqueue keeps a blocked log destination, such as a full pipe or a frozen file system, from blocking the process.
package logqueue

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

const (
	// writeTimeout is how long a caller waits for an idle destination. Waiting keeps the last lines before a crash.
	writeTimeout   = 10 * time.Millisecond
	maxQueuedBytes = 1 << 20
)

// Writer passes lines to its destination in order. It queues them while that is busy, and drops and counts those past
// maxQueuedBytes. It is safe for concurrent use.
type Writer struct {
	destination io.Writer

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	// drained is closed when the queue is written. It is nil while the destination is idle.
	drained chan struct{}
}

// NewWriter returns a Writer for destination.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// Write never fails, and blocks for at most writeTimeout.
func (w *Writer) Write(line []byte) (int, error) {
	if wasIdle := w.enqueueLine(line); wasIdle {
		ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
		defer cancel()
		w.Flush(ctx)
	}
	return len(line), nil
}

// Flush returns once the queue is written or ctx ends.
func (w *Writer) Flush(ctx context.Context) {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

func (w *Writer) enqueueLine(line []byte) (wasIdle bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) >= maxQueuedBytes {
		w.droppedCount++
		return false
	}
	w.queued = append(w.queued, line...)
	if w.drained != nil {
		return false
	}
	w.drained = make(chan struct{})
	go func() {
		for lines := w.takeLines(); len(lines) > 0; lines = w.takeLines() {
			_, _ = w.destination.Write(lines) // A failure of the log cannot be logged.
		}
	}()
	return true
}

// takeLines empties the queue. If that is empty already, it marks the destination as idle.
func (w *Writer) takeLines() []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines := w.queued
	if w.droppedCount > 0 {
		lines = fmt.Appendf(lines, "WARN dropped log lines while the output was blocked count=%d\n", w.droppedCount)
	}
	w.queued, w.droppedCount = nil, 0
	if len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines
}
