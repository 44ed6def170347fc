package watcher

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/claim"
)

// A backupWait holds false claims while a backup leaves them to other watchers, who nearly always refute them all. It is packed if
// each of its claims has one omission, so that the announcement of a refutation ends all work on it. It then holds only its message,
// because in a market crash a copy of each claim would cost a fifth of the backup's time.

// newPackedWaits returns waits for the claims of a packed count at recordIndexes, which have a counted surplus of 1 and no splitCount.
func (s *sweeper) newPackedWaits(count *task, recordIndexes []int) (waits []*task) {
	for indexes := range slices.Chunk(recordIndexes, maxClaimsPerWait) {
		waiting := s.newTask(backupWait, nil, nil)
		waiting.packed, waiting.recordIndexes, waiting.unannounced = count.packed, indexes, make([]uint64, len(indexes))
		for i, recordIndex := range indexes {
			disputed := &count.claims[recordIndex]
			waiting.includeRecord(&disputed.SweepRecord, disputed.filter)
			waiting.unannounced[i] = disputed.Sequence
		}
		waiting.weight += packedClaimWeight * count.claimCount * len(indexes) / len(recordIndexes) // Its share of the message.
		waits = append(waits, waiting)
	}
	return waits
}

func (s *sweeper) newUnpackedWait(claims []sealedClaim) *task {
	waiting := s.newTask(backupWait, nil, claims)
	for i := range claims {
		waiting.unannounced = append(waiting.unannounced, claims[i].Sequence)
	}
	return waiting
}

// listWaitingClaims returns the claims of a backupWait.
func (t *task) listWaitingClaims() []sealedClaim {
	if t.packed == nil {
		return t.claims
	}
	buffer := recordBufferPool.Get().(*recordBuffer)
	defer recordBufferPool.Put(buffer)
	buffer.records, _ = claim.DecodeSweepRecords(buffer.records[:0], t.packed.GetRecords()) // decodeMessage has succeeded.
	claims := make([]sealedClaim, 0, len(t.recordIndexes))
	for i, recordIndex := range t.recordIndexes {
		claims = t.packed.appendClaims(claims, buffer.records[:recordIndex+1], recordIndex)
		claims[i].surplus, claims[i].isCounted = 1, true
	}
	return claims
}

func (c *coordinator) scheduleWait(waiting *task) {
	waiting.startTime = time.Now().Add((c.pacer.getDelay(waiting.firstSequence) + c.pacer.getExtraDelay()) / time.Duration(c.pacer.concurrency))
	c.scheduleTask(waiting)
	c.endAnnouncedWait(waiting)
}

// endDueWaits replaces the waits that are due with the refutations that are still needed, as far as workers will soon be free.
func (c *coordinator) endDueWaits() {
	for len(c.queues[backupWait]) > 0 && len(c.queues[backupRefutation]) < c.pacer.concurrency {
		ended := c.queues[backupWait].popTask()
		c.removeTask(ended)
		for _, disputed := range ended.listWaitingClaims() {
			if c.announced.isRefuted(disputed.Sequence) {
				c.scheduleEvidence(&disputed, statusRefuted)
			} else {
				c.scheduleRefutation(backupRefutation, disputed, time.Time{})
			}
		}
	}
}

// endAnnouncedWaits calls endAnnouncedWait for each backupWait in tasks.
func (c *coordinator) endAnnouncedWaits(tasks taskHeap) {
	for _, entry := range slices.Clone(tasks) {
		if entry.task.kind == backupWait {
			c.endAnnouncedWait(entry.task)
		}
	}
}

// endAnnouncedWait ends a wait if the feed has announced the refutation of all its claims. Such a wait needs no worker, and behind a
// paused refutation its weight would count toward maxBackupWeight. See journal/bug-missed-announcements-stop-a-backups-counts.md.
func (c *coordinator) endAnnouncedWait(waiting *task) (hasEnded bool) {
	for ; len(waiting.unannounced) > 0; waiting.unannounced = waiting.unannounced[1:] {
		if !c.announced.isRefuted(waiting.unannounced[0]) {
			return false
		}
	}
	c.removeTask(waiting)
	for i := range waiting.claims {
		c.scheduleEvidence(&waiting.claims[i], statusRefuted)
	}
	return true
}
