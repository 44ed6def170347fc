package watcher

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// stepWallClockBack returns instant with an earlier wall clock reading and the same monotonic one, which package time cannot
// construct. The seconds of the wall clock start at bit 30 of a time.Time's first word.
func stepWallClockBack(instant time.Time, seconds uint64) time.Time {
	*(*uint64)(unsafe.Pointer(&instant)) -= seconds << 30
	return instant
}

func TestDelayedTasksKeepTheirOrderAfterABackwardClockStep(t *testing.T) {
	queue, now := newCoordinator(&sweeper{Watcher: new(Watcher)}, cursor{}), time.Now()
	earlier, later := &task{startTime: now}, &task{startTime: stepWallClockBack(now.Add(time.Second), 3600)}
	require.Equal(t, time.Second, later.startTime.Sub(earlier.startTime))
	require.Less(t, later.startTime.Unix(), earlier.startTime.Unix())
	queue.enqueueTask(earlier)
	queue.enqueueTask(later)
	require.Same(t, earlier, queue.delayed.popTask())
}
