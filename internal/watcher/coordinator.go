package watcher

import (
	"context"
	"errors"
	"fmt"
	"github.com/wuyan-lending/bcr/internal/base/exp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// deadlineSpreadMs is how far rendezvous hashing may reorder the deadlines of a queue.
	deadlineSpreadMs = 1000
	summaryInterval  = time.Second
	// maxDecodedCounts queued counts keep their decoded records, which take three times the memory. A busy feed sends that many at once.
	maxDecodedCounts = 3
	// The mean time between refutations while no replica has a quorum. A message of the feed ends the wait.
	minOutageDelay, maxOutageDelay = 500 * time.Millisecond, 10 * time.Second
)

// workerLimits has the most running tasks of each kind. backupPacer sets that of backupRefutation, and a backupWait never runs.
var workerLimits = [taskKindCount]int{
	assignedCount: 1, backupCount: 1, repeatedCount: 4, comparisonWait: 64, assignedRefutation: exp.Knob("WORKERS", 256), repeatedRefutation: 8, settledWork: 1,
}

type completion struct {
	task *task
	outcome
}

// coordinator schedules the tasks of one sweeper. Its goroutine owns all its fields, and never waits for I/O: each
// task runs on a goroutine of its own, which sends back the outcome.
type coordinator struct {
	*backlog
	sweeper         *sweeper
	pacer           backupPacer
	refutationGroup client.RefutationGroup
	// creationTime is the origin of computeTimeKey.
	creationTime time.Time
	// A task that is not running is in delayed until its startTime, and then in the queue of its kind.
	delayed       taskHeap
	queues        [taskKindCount]taskHeap
	runningCounts [taskKindCount]int
	workers       sync.WaitGroup
	completions   chan completion
	mergeLimits   [taskKindCount]mergeLimit
	// blockingIndex is the lowest watermark that passes another claim. It starts at 1, because the claims before the
	// starting cursor may not have been reported.
	blockingIndex uint64
	// deferredRead is the latest task that reads deferred claims.
	deferredRead *task
	// resendTime is the time of the next refutation while the registry is unavailable, and otherwise zero.
	resendTime    time.Time
	outageBackoff wait.Backoff
}

func newCoordinator(owner *sweeper, start cursor) *coordinator {
	return &coordinator{
		backlog: newBacklog(start), sweeper: owner, pacer: backupPacer{payee: owner.Payee, concurrency: 1}, creationTime: time.Now(),
		completions: make(chan completion), blockingIndex: 1, outageBackoff: wait.Backoff{Min: minOutageDelay, Max: maxOutageDelay},
	}
}

// runTasks resolves the claims of messages until ctx ends.
func (c *coordinator) runTasks(ctx context.Context, messages <-chan feedMessage) error {
	defer c.workers.Wait()
	defer func() { c.sweeper.summary.Store(new(c.getSummary())) }()
	summaryTicks, delayTimer := time.Tick(summaryInterval), time.NewTimer(0)
	for {
		c.startTasks(ctx)
		c.publishWatermark()
		if delayTimer.Stop(); len(c.delayed) > 0 {
			delayTimer.Reset(time.Until(c.delayed[0].task.startTime))
		}
		admitted := messages
		if c.openWeight >= maxOpenWeight {
			admitted = nil
		}
		select {
		case message := <-admitted:
			c.receiveMessage(message)
		case completed := <-c.completions:
			c.completeTask(completed.task, completed.outcome)
		case <-delayTimer.C:
		case <-summaryTicks:
			c.endAnnouncedWaits(c.queues[backupWait])
			c.pruneAnnouncements()
			c.sweeper.summary.Store(new(c.getSummary()))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// publishWatermark passes the watermark to reportWatermarks if it passes another claim, so an idle watcher writes nothing.
func (c *coordinator) publishWatermark() {
	watermark := c.getWatermark()
	if watermark >= c.blockingIndex {
		c.blockingIndex = math.MaxUint64
		c.sweeper.watermark.Store(&pendingWatermark{c.registryEpoch, watermark})
		select {
		case c.sweeper.watermarkChanges <- struct{}{}:
		default:
		}
	}
	if len(c.openTasks) > 0 {
		c.blockingIndex = min(c.blockingIndex, c.openTasks[0].key)
	}
}

func (c *coordinator) receiveMessage(message feedMessage) {
	if !c.sweeper.isSeries && message.GetAssignedCount() > 0 {
		exp.Trace("A", c.sweeper.name(), message.GetNextSequence(), message.GetAssignedCount(), c.sweeper.Key != nil)
	}
	if !c.sweeper.isSeries && c.sweeper.Key != nil {
		var seq uint64
		kind := taskKind(-1)
		if len(c.openTasks) > 0 {
			seq, kind = c.openTasks[0].task.firstSequence, c.openTasks[0].task.kind
		}
		exp.Trace("F", c.sweeper.name(), message.GetNextSequence(), seq, int(kind), c.runningCounts[assignedRefutation], len(c.queues[assignedRefutation]), c.pacer.getExtraDelay().Milliseconds(), len(c.queues[backupCount]))
	}
	if c.received != 0 && !c.sweeper.isSeries {
		c.deferred.includeRange(sequenceRange{max(c.received, c.startSequence), message.getFirstSequence()})
	}
	c.registryEpoch, c.received = message.GetRegistryEpoch(), message.GetNextSequence()
	c.commitIndex, c.clockMs = max(c.commitIndex, message.GetCommitIndex()), max(c.clockMs, message.GetClockMs())
	c.endOutage() // Only a replica with a quorum sends messages.
	c.announced.recordMessage(&message)
	for _, sequence := range message.GetRefutedSequences() {
		if refutation := c.refutations[sequence]; refutation != nil {
			c.removeTask(refutation)
			c.scheduleEvidence(&refutation.claims[0], statusRefuted)
		}
	}
	if len(message.GetRefutedSequences()) > 0 && c.sweeper.Key == nil { // Otherwise each wait would wake the coordinator.
		c.endAnnouncedWaits(c.delayed)
	}
	for _, count := range message.tasks {
		if len(c.queues[count.kind]) >= maxDecodedCounts {
			count.releaseRecords()
		}
		// A watcher that signs nothing defers what it is only a backup for, so that it stays current for its assigned claims.
		if count.kind == backupCount && c.sweeper.Key == nil && !c.sweeper.isSeries && c.openWeight >= maxBackupWeight {
			c.deferred.includeRange(sequenceRange{count.firstSequence, count.firstSequence + uint64(count.claimCount)})
		} else {
			c.scheduleTask(count)
		}
	}
}

func (c *coordinator) completeTask(completed *task, result outcome) {
	c.runningCounts[completed.kind]--
	c.mergeLimits[completed.kind].recordCount(completed, result)
	isSettlement := completed.kind.isRefutation() && result.err == nil && !result.isComplete
	if isSettlement {
		c.endOutage()
		c.pacer.recordResult(completed.claims[0], result.isWon)
	}
	if result.attemptDuration > 0 {
		c.pacer.recordAttemptDuration(result.attemptDuration)
	}
	if !c.hasTask(completed) { // The feed announced the refutation first.
		return
	}
	if result.releasesWatermark {
		completed.watermarkEntry.removeFromHeap()
	}
	if result.err != nil {
		c.retryTask(completed, result.err)
		return
	}
	c.removeTask(completed)
	c.deferred.includeRange(result.unread)
	if isSettlement {
		c.scheduleEvidence(&completed.claims[0], result.status)
	}
	for _, successor := range result.successors {
		c.scheduleTask(successor)
	}
	for _, waiting := range result.waits {
		c.scheduleWait(waiting)
	}
	c.scheduleDisputes(result.disputed, completed.kind == settledWork)
	for _, disputed := range result.lackingEvidence {
		c.scheduleTask(c.newSubmissionTask(disputed))
	}
	for _, unchecked := range result.settled {
		c.scheduleOrDefer(c.sweeper.newCountTask(settledWork, []sealedClaim{unchecked}))
	}
}

func (c *coordinator) retryTask(failed *task, err error) {
	c.sweeper.logWarning("a claim is unresolved", fmt.Errorf("sequence %d: %w", failed.firstSequence, err))
	if errors.Is(err, errNoQuorum) {
		// The refutation itself is sound, so it keeps its kind, and waits only for the end of the outage.
		failed.backoff.Reset()
		if now := time.Now(); now.After(c.resendTime) {
			c.resendTime = now.Add(c.outageBackoff.DrawDelay())
		}
	} else if failed.kind.isRefutation() {
		failed.kind = repeatedRefutation
	}
	failed.startTime = time.Now().Add(failed.backoff.DrawDelay())
	c.enqueueTask(failed)
}

func (c *coordinator) endOutage() {
	c.resendTime = time.Time{}
	c.outageBackoff.Reset()
}

// scheduleDisputes schedules the refutation of each open claim of disputes, and the evidence of the others. It overwrites disputes.
func (c *coordinator) scheduleDisputes(disputes []sealedClaim, isSettledWork bool) {
	designated, backupClaims := c.sweeper.designation.Load(), disputes[:0]
	for i := range disputes {
		switch disputed := &disputes[i]; {
		case isSettledWork && disputed.status != statusOpen:
			if evidence := c.newEvidenceTask(*disputed); evidence != nil {
				c.scheduleTask(evidence)
			}
		case c.announced.isRefuted(disputed.Sequence):
			c.scheduleEvidence(disputed, statusRefuted)
		case disputed.isAssigned, c.sweeper.isSeries && c.sweeper.Key != nil: // Default verdicts wait for its series watermark.
			c.scheduleRefutation(assignedRefutation, *disputed, time.Time{})
		case designated != nil:
			c.scheduleRefutation(assignedRefutation, *disputed, time.Now().Add(c.pacer.getDesignatedDelay(disputed.Sequence)))
		default:
			if backupClaims = backupClaims[:len(backupClaims)+1]; len(backupClaims) <= i {
				backupClaims[len(backupClaims)-1] = *disputed
			}
		}
	}
	for waitingClaims := range slices.Chunk(backupClaims, maxClaimsPerWait) {
		c.scheduleWait(c.sweeper.newUnpackedWait(waitingClaims))
	}
}

func (c *coordinator) scheduleRefutation(kind taskKind, disputed sealedClaim, startTime time.Time) {
	refutation := c.sweeper.newTask(kind, (*sweeper).refuteClaim, []sealedClaim{disputed})
	refutation.startTime = startTime
	c.scheduleTask(refutation)
}

// scheduleEvidence schedules whatever work is left on a disputed claim that has been settled with status.
// A worker may still be reading disputed.
func (c *coordinator) scheduleEvidence(disputed *sealedClaim, status bcrv1.ClaimStatus) {
	if !disputed.needsEvidenceAs(status) { // Most claims end here, so they are not copied, and their omissions are never indexed.
		return
	}
	settled := *disputed
	settled.status = status
	if evidence := c.newEvidenceTask(settled); evidence != nil {
		c.scheduleOrDefer(evidence)
	}
}

// newEvidenceTask returns nil if disputed needs no evidence.
func (c *coordinator) newEvidenceTask(disputed sealedClaim) *task {
	switch c.announced.attachOmissions(&disputed); {
	case !disputed.needsEvidence():
		return nil
	case disputed.isCheckableLocally():
		return c.sweeper.newTask(settledWork, (*sweeper).checkStoredOmissions, []sealedClaim{disputed})
	default:
		return c.newSubmissionTask(disputed)
	}
}

func (c *coordinator) newSubmissionTask(disputed sealedClaim) *task {
	evidence := c.sweeper.newTask(settledWork, (*sweeper).submitEvidence, []sealedClaim{disputed})
	if !disputed.isAssigned {
		evidence.startTime = time.Now().Add(evidenceDelayFactor * c.pacer.getDelay(disputed.Sequence))
	} else if len(disputed.stored) == 0 && disputed.status != statusFinal { // The feed is about to announce the refutation.
		evidence.startTime = time.Now().Add(minBackupDelay)
	}
	return evidence
}

// scheduleOrDefer schedules a task on one settled claim, if the backlog has room.
func (c *coordinator) scheduleOrDefer(settled *task) {
	switch sequence := settled.claims[0].Sequence; {
	case c.sweeper.isSeries: // The full sweeper has the claim too.
	case c.settledWeight < maxSettledWeight:
		c.scheduleTask(settled)
	default:
		c.deferred.includeRange(sequenceRange{sequence, sequence + 1})
	}
}

func (c *coordinator) scheduleTask(added *task) {
	c.addTask(added)
	c.enqueueTask(added)
}

func (c *coordinator) enqueueTask(waiting *task) {
	if !waiting.startTime.IsZero() {
		c.delayed.insertTask(&waiting.queueEntry, waiting, c.computeTimeKey(waiting.startTime))
		return
	}
	// A watcher that can sign works in seal order, so that its watermark advances. The others take the earliest
	// deadline first, offset by their rendezvous rank, so that they cover different claims first.
	priority := waiting.firstSequence
	if c.sweeper.Key == nil && waiting.kind != settledWork {
		priority = waiting.deadlineClockMs + uint64(c.pacer.getRank(waiting.firstSequence)*deadlineSpreadMs)
	} else if waiting.kind.isRefutation() && waiting.watermarkEntry.owner == nil { // It follows all that still hold the watermark.
		priority = math.MaxInt64 + c.computeTimeKey(time.Now())
	} else if waiting.kind.isRefutation() {
		priority = c.computeTimeKey(waiting.creationTime.Add(c.sweeper.designation.Load().getQueueOffset(waiting.firstSequence)))
	}
	c.queues[waiting.kind].insertTask(&waiting.queueEntry, waiting, priority)
}

// computeTimeKey orders instants by the monotonic clock, so that a step of the wall clock reorders no task.
func (c *coordinator) computeTimeKey(instant time.Time) uint64 {
	return uint64(max(0, instant.Sub(c.creationTime)))
}

func (c *coordinator) startTasks(ctx context.Context) {
	for len(c.delayed) > 0 && time.Until(c.delayed[0].task.startTime) <= 0 {
		due := c.delayed.popTask()
		due.startTime = time.Time{}
		if due.kind != backupWait || !c.endAnnouncedWait(due) {
			c.enqueueTask(due)
		}
	}
	c.endDueWaits()
	if !c.deferred.isEmpty() && c.settledWeight < maxSettledWeight/2 && !c.hasTask(c.deferredRead) {
		c.deferredRead, c.deferred = c.sweeper.newDeferredReadTask(c.registryEpoch, c.deferred), sequenceRange{}
		c.scheduleTask(c.deferredRead)
	}
	var startedTasks []*task
	for kind := range taskKindCount {
		for len(c.queues[kind]) > 0 && c.canStart(kind) {
			started := c.mergeQueuedCounts(c.queues[kind].popTask())
			started.holdsWatermark = c.sweeper.designation.Load() != nil && len(c.openTasks) > 0 && c.openTasks[0].task == started
			if kind == settledWork && len(started.claims) == 1 {
				c.announced.attachOmissions(&started.claims[0])
			}
			c.runningCounts[kind]++
			startedTasks = append(startedTasks, started)
		}
	}
	c.refutationGroup.SetSize(c.countRunningRefutations())
	for _, started := range startedTasks {
		taskCtx := ctx
		if started.kind.isRefutation() {
			taskCtx = c.refutationGroup.BindContext(ctx)
		}
		c.workers.Go(func() {
			result := started.run(c.sweeper, taskCtx, started)
			select {
			case c.completions <- completion{started, result}:
			case <-ctx.Done():
			}
		})
	}
}

func (c *coordinator) countRunningRefutations() int {
	return c.runningCounts[assignedRefutation] + c.runningCounts[backupRefutation] + c.runningCounts[repeatedRefutation]
}

func (c *coordinator) canStart(kind taskKind) bool {
	switch running := &c.runningCounts; {
	case kind.isRefutation() && !c.resendTime.IsZero():
		return c.countRunningRefutations() == 0 && time.Now().After(c.resendTime)
	case kind == backupRefutation:
		return running[kind] < c.pacer.concurrency && !c.pacer.isPaused()
	case kind == settledWork && slices.ContainsFunc(firstAttemptKinds, func(open taskKind) bool { return len(c.queues[open]) > 0 }):
		return false
	default:
		return running[kind] < workerLimits[kind]
	}
}
