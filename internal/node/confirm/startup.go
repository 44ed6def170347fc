package confirm

import (
	"sync"
	"sync/atomic"
	"time"
)

// startupTimeout outlasts a source's wait for a silent attestor, and ends before a client abandons its attempt.
const startupTimeout = 2 * time.Second

// startup is the wait for a replica's first confirmed head.
type startup struct {
	hasEnded  atomic.Bool
	start     sync.Once
	startTime time.Time
}

// IsStarting reports whether no head is confirmed only because the sources have not had the time to answer. That time runs
// from the first call that finds a checkpoint, so call it only on a replica that has caught up. It ends once for each process.
func (c *Confirmer) IsStarting() bool {
	if c.startup.hasEnded.Load() || len(c.config.Sources) == 0 {
		return false
	}
	view, err := c.getSettings()
	if err != nil {
		return false
	}
	if _, hasCheckpoint := view.LatestCheckpoint(); !hasCheckpoint {
		return false
	}
	c.startup.start.Do(func() { c.startup.startTime = time.Now() })
	if c.GetStatus().ConfirmedHeight != nil || time.Since(c.startup.startTime) >= startupTimeout {
		c.startup.hasEnded.Store(true)
	}
	return !c.startup.hasEnded.Load()
}
