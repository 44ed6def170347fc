// Package progress reports the progress of long commands.
package progress

import (
	"cmp"
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

const logInterval = 2 * time.Second

// Func receives how many of a phase's units of work are done. total is an estimate, or 0 if it is unknown.
type Func func(phase string, done, total uint64)

// Report calls f unless it is nil.
func (f Func) Report(phase string, done, total uint64) {
	if f != nil {
		f(phase, done, total)
	}
}

// NewLogger returns a Func that logs message at its first call and then at intervals. It is safe for concurrent use.
func NewLogger(message string) Func { return NewLoggerTo(nil, message) }

// NewLoggerTo is NewLogger for destination. nil is the default logger at the time of each call.
func NewLoggerTo(destination *slog.Logger, message string) Func {
	throttle := rate.Sometimes{Interval: logInterval}
	return func(phase string, done, total uint64) {
		throttle.Do(func() {
			logger := cmp.Or(destination, slog.Default()).With("phase", phase, "done", done)
			if total > 0 {
				logger = logger.With("total", total, "percent", min(100, 100*done/total))
			}
			logger.Info(message)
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
