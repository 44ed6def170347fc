package logarchive

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// uploadInterval separates the uploads of the log. It is halved after one of at least busyUploadBytes.
	uploadInterval, busyUploadBytes = time.Second, 1 << 20
	maxConcurrentLogSteps           = 16
	// minChunkCostBytes is the log that a restore could apply in the time that it spends on a request.
	minChunkCostBytes = 16 << 10
	// backgroundBytesPerSecond limits the reading back of packs, and each checkpoint that a restore can do without, so that neither
	// slows this replica or the upload of the log during a peak.
	backgroundBytesPerSecond = 32 << 20
	// maxBackgroundDelay bounds the wait of each such request for a log that lags, because a slow archive may keep it lagging.
	maxBackgroundDelay = 10 * time.Second
)

// upload is one replica's period as the writer. It ends at its first failure, so that another replica can try.
//
// One goroutine reads the table of packs and the log, and starts a step for each object. Their writes overlap, but each step changes the
// head only after all earlier ones of its queue, so the head never counts an object that the archive lacks. A step of the log begins its
// write only once every earlier step of a pack is done.
type upload struct {
	*shared
	store          epochStore
	beganAsLeader  bool
	tasks          *errgroup.Group
	isInCheckpoint atomic.Bool

	// The goroutine that starts steps owns these. It has started those through sentPack and the position sentEnd.
	sentPack            registry.Pack
	sentEnd             raftlog.EntryID
	packSteps, logSteps stepQueue

	packWriteSlots, hedgeSlots *semaphore.Weighted

	cancel context.CancelFunc
	// err is set before done is closed.
	err  error
	done chan struct{}

	mutex sync.Mutex
	head  head
}

func newUpload(ctx context.Context, common *shared, store epochStore, stored head) (*upload, context.Context) {
	u := &upload{
		shared: common, store: store, head: stored, done: make(chan struct{}),
		sentPack: registry.Pack{Number: stored.PackNumber, Name: stored.PackName}, sentEnd: stored.LogEnd,
		packSteps: newStepQueue(packsPerListing), logSteps: newStepQueue(maxConcurrentLogSteps),
		packWriteSlots: semaphore.NewWeighted(maxConcurrentPacks), hedgeSlots: semaphore.NewWeighted(maxConcurrentHedges),
	}
	ctx, u.cancel = context.WithCancel(ctx)
	u.tasks, ctx = errgroup.WithContext(ctx)
	return u, ctx
}

func startUpload(ctx context.Context, common *shared, store epochStore, stored head, status core.Status) *upload {
	common.config.Logger.Info("archiving the log", "after_index", stored.LogEnd.Index, "after_pack", stored.PackNumber,
		"previous_writer", stored.WriterID, "was_lagging", stored.isLagging())
	stored.WriterID, stored.WriterStartMs, stored.IsVacant = status.ID, time.Now().UnixMilli(), false
	u, ctx := newUpload(ctx, common, store, stored)
	u.beganAsLeader = status.LeaderID == status.ID
	u.tasks.Go(func() error {
		for {
			startTime, interval := time.Now(), uploadInterval
			costBytes, err := u.uploadNewestView(ctx)
			if costBytes >= busyUploadBytes {
				interval /= 2
			}
			if err == nil {
				err = wait.Sleep(ctx, interval-time.Since(startTime))
			}
			if err != nil {
				return err
			}
		}
	})
	u.tasks.Go(func() error { return u.repeatTask(ctx, "verify", u.verifyPacks) })
	u.tasks.Go(func() error { return u.repeatTask(ctx, "scrub", u.scrubPack) })
	u.tasks.Go(func() error { return u.repeatTask(ctx, "scrub_log", u.scrubLog) })
	go func() {
		defer close(u.done)
		u.err = u.tasks.Wait()
	}()
	return u
}

func (u *upload) hasEnded() bool {
	select {
	case <-u.done:
		return true
	default:
		return false
	}
}

// shouldVacate reports whether this replica should leave the role to any other.
func (u *upload) shouldVacate(status core.Status) bool {
	return status.Refusal != nil || status.LeaderID == status.ID && !u.beganAsLeader && !u.isInCheckpoint.Load()
}

// getHead returns the head to write now.
func (u *upload) getHead() head {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.head.WriteMs = time.Now().UnixMilli()
	return u.head
}

func (u *upload) editHead(edit func(*head)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if edit(&u.head); u.head.isLogRestorable() {
		u.head.RestorableMs = u.head.LogEndMs
	}
}

// newBackgroundPacer returns a function that delays a request which a restore does not need.
func (u *upload) newBackgroundPacer() func(ctx context.Context, byteCount int) error {
	limiter := rate.NewLimiter(backgroundBytesPerSecond, max(targetObjectBytes, packcodec.MaxBytes))
	return func(ctx context.Context, byteCount int) error {
		for deadline := time.Now().Add(maxBackgroundDelay); time.Now().Before(deadline); {
			if current := u.getHead(); !current.isLagging() || wait.Sleep(ctx, pollInterval) != nil {
				break
			}
		}
		return limiter.WaitN(ctx, byteCount)
	}
}

// stepQueue orders steps. lastDone is closed once the head has all of them, and never after a failure.
type stepQueue struct {
	slots    *semaphore.Weighted
	lastDone chan struct{}
}

func newStepQueue(slotCount int64) stepQueue {
	queue := stepQueue{semaphore.NewWeighted(slotCount), make(chan struct{})}
	close(queue.lastDone)
	return queue
}

func waitForStep(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startStep waits for a slot of queue, and then runs step in the background. step must call waitForEarlier before it changes the head.
func (u *upload) startStep(ctx context.Context, queue *stepQueue, step func(waitForEarlier func() error) error) error {
	if err := queue.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	earlierDone, done := queue.lastDone, make(chan struct{})
	queue.lastDone = done
	u.tasks.Go(func() error {
		defer queue.slots.Release(1)
		err := step(func() error { return waitForStep(ctx, earlierDone) })
		if err == nil {
			close(done)
		}
		return err
	})
	return nil
}

// uploadNewestView starts the steps that upload the packs and the log through the newest position and, if one is due, a checkpoint.
func (u *upload) uploadNewestView(ctx context.Context) (costBytes uint64, _ error) {
	// The view is at least as new as the head, unless a vouch has given up the head's entries.
	newest, view, err := u.takeSample(ctx)
	if err != nil {
		return 0, err
	}
	defer view.Release()
	for _, earlier := range u.history.listBacklog(u.sentEnd.Index, newest) {
		if _, err := u.uploadThrough(ctx, view, earlier); err != nil {
			return 0, err
		}
		if u.sentEnd != earlier.last {
			break
		}
		if err := u.startEndStep(ctx, earlier, nil); err != nil {
			return 0, err
		}
	}
	if costBytes, err = u.uploadThrough(ctx, view, newest); err != nil {
		return 0, err
	}
	return costBytes, u.startEndStep(ctx, newest, view)
}

func (u *upload) uploadThrough(ctx context.Context, view *registry.View, end sample) (costBytes uint64, _ error) {
	if err := u.uploadPacks(ctx, view, end.packCount); err != nil {
		return 0, err
	}
	return u.uploadLog(ctx, end.last, end.unixMs)
}

// startEndStep makes the head's log end at end, or begin there after a gap. view is nil, or that of end for a checkpoint.
func (u *upload) startEndStep(ctx context.Context, end sample, view *registry.View) error {
	isContinued := u.sentEnd == end.last
	if !isContinued && u.sentEnd.Index != 0 {
		u.config.Logger.Warn("the archived log has a gap, which a new checkpoint will end", "after_index", u.sentEnd.Index, "through_index", end.last.Index)
	}
	u.sentEnd = end.last
	packsDone := u.packSteps.lastDone
	releaseView := func() {}
	if view != nil {
		view.Retain()
		releaseView = view.Release
	}
	err := u.startStep(ctx, &u.logSteps, func(waitForEarlier func() error) error {
		defer releaseView()
		if err := cmp.Or(waitForStep(ctx, packsDone), waitForEarlier()); err != nil {
			return err
		}
		u.editHead(func(h *head) {
			if h.LogEnd, h.LogEndMs = end.last, end.startMs; !isContinued {
				h.LogStart = end.last
			}
		})
		if view != nil {
			u.startCheckpointIfDue(ctx, view, end.unixMs)
		}
		return nil
	})
	if err != nil {
		releaseView()
	}
	return err
}

// uploadLog starts the writes of the entries through last. sentEnd then differs from last if the replica's log does not continue it.
func (u *upload) uploadLog(ctx context.Context, last raftlog.EntryID, unixMs int64) (totalCostBytes uint64, _ error) {
	if u.sentEnd.Index == 0 || u.sentEnd.Index >= last.Index {
		return 0, nil
	}
	first, err := u.config.Replica.ReadCommitted(ctx, u.sentEnd.Index-1)
	if err != nil || len(first.GetEntries()) == 0 || first.GetEntries()[0].GetTerm() != u.sentEnd.Term {
		return 0, err
	}
	for u.sentEnd.Index < last.Index {
		after := u.sentEnd
		chunk, err := u.readChunk(ctx, after.Index, min(last.Index, (after.Index/entriesPerGroup+1)*entriesPerGroup))
		if err != nil || chunk == nil {
			return 0, err
		}
		entries, costBytes := chunk.GetEntries(), uint64(max(proto.Size(chunk), minChunkCostBytes))
		name := chunkName{after, raftlog.EntryID{Term: entries[len(entries)-1].GetTerm(), Index: after.Index + uint64(len(entries))}, unixMs}
		u.sentEnd, totalCostBytes = name.last, totalCostBytes+costBytes
		packsDone := u.packSteps.lastDone
		err = u.startStep(ctx, &u.logSteps, func(waitForEarlier func() error) error {
			content, err := proto.Marshal(chunk)
			if err == nil {
				err = waitForStep(ctx, packsDone)
			}
			if err == nil {
				err = u.store.putObject(ctx, name.getKey(), content)
			}
			if err == nil {
				err = waitForEarlier()
			}
			if err == nil {
				u.editHead(func(h *head) { h.LogEnd, h.ReplayBytes = name.last, h.ReplayBytes+costBytes })
			}
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	return totalCostBytes, nil
}

// readChunk returns the entries of one object, or nil if the log no longer has the first.
func (u *upload) readChunk(ctx context.Context, afterIndex, maxIndex uint64) (*pb.LogChunk, error) {
	chunk := &pb.LogChunk{AfterIndex: afterIndex}
	for byteCount := 0; afterIndex < maxIndex && byteCount < targetObjectBytes; {
		batch, err := u.config.Replica.ReadCommitted(ctx, afterIndex)
		if err != nil || len(batch.GetEntries()) == 0 {
			return nil, err
		}
		entries := batch.GetEntries()[:min(uint64(len(batch.GetEntries())), maxIndex-afterIndex)]
		chunk.Entries, afterIndex, byteCount = append(chunk.Entries, entries...), afterIndex+uint64(len(entries)), byteCount+proto.Size(batch)
	}
	return chunk, nil
}
