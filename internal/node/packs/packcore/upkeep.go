package packcore

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// The index is flushed after flushInterval or flushBytes, which bounds what a start after a crash reads.
	flushInterval, flushBytes = 10 * time.Second, 64 << 20
	collectionInterval        = 5 * time.Second
	// CacheSlackBytes is the free space beyond the disk's reserve that a cache of archived data gives way to. It lasts for one
	// collectionInterval at the highest load.
	CacheSlackBytes = 2 << 30
	// scrubInterval is the pause between two passes of the scrub.
	scrubInterval = 10 * time.Second
	// The scrub shares the disk with the Raft log, so a pack counts as one read, and as a further one for each scrubReadBytes.
	scrubReadDuration, scrubReadBytes = 10 * time.Millisecond, 64 << 10
)

// periodicTask has at most one job.
type periodicTask struct {
	isRunning bool
	nextTime  time.Duration
}

// upkeep flushes the index, collects unsealed packs, evicts archived ones, and scrubs: it rereads every pack, slowly, so that damage is repaired while
// intact copies remain.
type upkeep struct {
	core                     *Core
	flush, collection, scrub periodicTask
	unflushedBytes           int
	scrubbedNumber           registry.PackNumber
}

func (u *upkeep) startTasks() {
	c := u.core
	if u.unflushedBytes >= flushBytes {
		u.flush.nextTime = 0
	}
	if u.claimTask(&u.flush) {
		u.unflushedBytes = 0
		c.jobs.startJob(c.config.Store.FlushIndex, func(err error) { u.finishTask(&u.flush, "flush", flushInterval, err) })
	}
	if c.copier.generation == 0 || c.environment.IsRecovering() {
		return
	}
	if u.claimTask(&u.collection) {
		u.collectSegment()
	}
	if u.claimTask(&u.scrub) {
		u.scrubPacks()
	}
}

func (u *upkeep) claimTask(task *periodicTask) bool {
	isDue := !task.isRunning && u.core.environment.Now() >= task.nextTime
	task.isRunning = task.isRunning || isDue
	return isDue
}

func (u *upkeep) finishTask(task *periodicTask, name string, delay time.Duration, err error) {
	u.core.logFailure(name, err)
	*task = periodicTask{nextTime: u.core.environment.Now() + delay}
}

func (u *upkeep) collectSegment() {
	c := u.core
	generation, markedIndex, delay := c.copier.generation, c.copier.markedIndex, collectionInterval
	progress, _ := c.config.State.GetProgress() // Without a state, nothing is evicted.
	c.jobs.startJob(func() error {
		hasCollected, err := c.config.Store.CollectNextSegment(generation, uint64(markedIndex))
		if !hasCollected && err == nil && progress.AllowsEviction {
			hasCollected, err = c.evictSegment(generation, progress.ArchivedNumber)
		}
		if hasCollected && err == nil {
			delay = 0
		}
		return err
	}, func(err error) { u.finishTask(&u.collection, "collect", delay, err) })
}

// evictSegment runs in a job.
func (c *Core) evictSegment(generation packstore.Generation, archivedNumber registry.PackNumber) (hasAdvanced bool, _ error) {
	lostNumbers, err := c.config.State.ListLostPacks()
	if err != nil {
		return false, err
	}
	cacheBytes := c.config.CacheBytes
	if c.environment.CheckReserveSpace(CacheSlackBytes) != nil {
		cacheBytes = 0
	}
	isLost := func(number uint64) bool { return slices.Contains(lostNumbers, registry.PackNumber(number)) }
	return c.config.Store.EvictNextSegment(generation, uint64(archivedNumber), cacheBytes, isLost)
}

func (u *upkeep) scrubPacks() {
	after := u.scrubbedNumber
	// A state that has reverted is behind the cursor.
	if progress, err := u.core.config.State.GetProgress(); err != nil || after >= min(u.core.copier.scannedNumber, progress.PackCount) {
		if after >= u.core.copier.scannedNumber {
			u.scrubbedNumber = 0
		}
		u.finishTask(&u.scrub, "scrub", scrubInterval, nil)
		return
	}
	u.core.readPacks(after, func(lastNumber registry.PackNumber, byteCount int, err error) {
		u.scrubbedNumber = lastNumber
		u.finishTask(&u.scrub, "scrub", time.Duration(int(lastNumber-after)+byteCount/scrubReadBytes)*scrubReadDuration, err)
	})
}
