package registry

import (
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// Compactions pause while a replica catches up. It serves no reads then, the leader slows the log for it, and one late compaction of many
// flushes costs less than several early ones. See journal/returning-replica.md.
const (
	// A replica applies at most 1 MiB at a time, unless its backlog is twice the batch.
	minCatchUpBatchBytes = 2 << 20
	// catchUpTimeout exceeds the interval between the batches of a catch-up.
	catchUpTimeout = 500 * time.Millisecond
	// maxDeferredSublevelCount bounds the cost of a read. It allows for about 1 GiB of log.
	maxDeferredSublevelCount = 32
	catchUpPollInterval      = 50 * time.Millisecond
)

// recordBatch recognizes a catch-up by the size of the entries of one Apply.
func (d *database) recordBatch(entries []statemachine.Entry) {
	sizeBytes := 0
	for i := range entries {
		sizeBytes += len(entries[i].Command)
	}
	if sizeBytes >= minCatchUpBatchBytes && len(entries) > 1 {
		d.lastBacklogTime.Store(new(time.Now()))
	}
}

// waitForCatchUp blocks a compaction until the catch-up ends, level 0 reaches its limit, or d is being closed.
func (d *database) waitForCatchUp() {
	for {
		last := d.lastBacklogTime.Load()
		if last == nil || time.Since(*last) >= catchUpTimeout || d.references.Load() == 0 || d.pebble.Metrics().Levels[0].Sublevels >= maxDeferredSublevelCount {
			return
		}
		time.Sleep(catchUpPollInterval)
	}
}
