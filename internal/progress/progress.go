// Package progress reports the progress of long commands.
package progress

import (
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

const logInterval = 2 * time.Second

// Func receives how many of a phase's units of work are done.
type Func func(phase string, done, total uint64)

// Report calls f unless it is nil. It raises a total that was too low an estimate.
func (f Func) Report(phase string, done, total uint64) {
	if f != nil {
		f(phase, done, max(done, total))
	}
}

// NewLogger returns a Func that logs message at its first call and then at intervals. It is safe for concurrent use.
func NewLogger(message string) Func {
	throttle := rate.Sometimes{Interval: logInterval}
	return func(phase string, done, total uint64) {
		throttle.Do(func() {
			slog.Info(message, "phase", phase, "done", done, "total", total, "percent", 100*done/max(1, total))
		})
	}
}

// WrapReader returns a reader that reports how many of source's totalBytes it has read.
func (f Func) WrapReader(source io.Reader, totalBytes uint64) io.Reader {
	return &reader{source: source, progress: f, totalBytes: totalBytes}
}

type reader struct {
	source                io.Reader
	progress              Func
	readBytes, totalBytes uint64
}

func (r *reader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.readBytes += uint64(byteCount)
	r.progress.Report("bytes", r.readBytes, r.totalBytes)
	return byteCount, err
}
