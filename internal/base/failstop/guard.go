// Package failstop lets a process survive the disk errors of a Pebble database whose write-ahead log is elsewhere.
//
// Pebble exits on a manifest error, panics on a directory sync error, and retries a flush for ever, even inside
// Open. A Guard therefore tells it that every write succeeds. The first error fails the database permanently, and
// every later write is discarded, so the directory stays as a crash at that moment would leave it. Reading a
// discarded file fails explicitly. The owner closes a failed database, opens it again and replays its log.
package failstop

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// failedRetryDelay paces Pebble, which retries a failed compaction without a backoff until it is closed.
const failedRetryDelay = 10 * time.Millisecond

// ErrCorrupt marks a failure after which the files of a database cannot be trusted. Discard them.
var ErrCorrupt = errors.New("database files are corrupt")

// IsCorruption reports whether err is ErrCorrupt or one of Pebble's own corruption errors.
func IsCorruption(err error) bool { return errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err) }

// Guard holds the health of one open database. It is safe for concurrent use.
type Guard struct {
	logger *slog.Logger
	// health is cancelled with the first failure as its cause.
	health       context.Context
	cancelHealth context.CancelCauseFunc
}

// NewGuard changes options, whose FS must be set, so that the database opened with them reports to the Guard.
func NewGuard(options *pebble.Options, logger *slog.Logger) *Guard {
	guard := &Guard{logger: logger}
	guard.health, guard.cancelHealth = context.WithCancelCause(context.Background())
	options.DisableWAL = true
	options.FS = guardedFS{FS: options.FS, guard: guard}
	options.Logger = pebbleLogger{logger}
	options.EventListener = &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			guard.Fail(fmt.Errorf("%w: %s: %w", ErrCorrupt, info.Path, info.Details))
		},
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				guard.Fail(err)
				time.Sleep(failedRetryDelay)
			}
		},
	}
	return guard
}

// Fail fails the database, unless cause is nil.
func (g *Guard) Fail(cause error) {
	if cause != nil && g.Err() == nil {
		g.logger.Error("database failed", "error", cause.Error())
		g.cancelHealth(cause)
	}
}

// Err returns the first failure, or nil. Nothing is durable until Err has returned nil after its write.
func (g *Guard) Err() error {
	if g.health.Err() == nil {
		return nil
	}
	return context.Cause(g.health)
}

// WaitForFlush waits for the result of pebble.DB.AsyncFlush, and returns nil if the flush is durable.
func (g *Guard) WaitForFlush(flushed <-chan struct{}, err error) error {
	g.Fail(err)
	select {
	case <-flushed:
	case <-g.health.Done():
	}
	return g.Err()
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) { l.logger.Warn(fmt.Sprintf(format, args...)) }

// Fatalf panics. Behind a Guard, Pebble calls it only for a violated invariant.
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Errorf(format, args...)) }
