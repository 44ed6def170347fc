package logarchive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// uploadInterval separates the uploads of the log. It is halved after one of at least busyUploadBytes.
	uploadInterval, busyUploadBytes        = time.Second, 1 << 20
	maxConcurrentSteps, maxConcurrentPacks = 16, 32
	packsPerListing                        = 1024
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
// One goroutine reads the log and starts steps. Their writes overlap, but each step changes the head only after all earlier ones, so
// the head never counts an object that the archive lacks.
type upload struct {
	*shared
	store          epochStore
	beganAsLeader  bool
	tasks          *errgroup.Group
	isInCheckpoint atomic.Bool

	// The goroutine that starts steps owns these. lastStepDone is closed once the head has every step through the position sentEnd.
	sentEnd      raftlog.EntryID
	lastStepDone chan struct{}
	stepSlots    *semaphore.Weighted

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
		sentEnd: stored.LogEnd, lastStepDone: make(chan struct{}), stepSlots: semaphore.NewWeighted(maxConcurrentSteps),
	}
	close(u.lastStepDone)
	ctx, u.cancel = context.WithCancel(ctx)
	u.tasks, ctx = errgroup.WithContext(ctx)
	return u, ctx
}

func startUpload(ctx context.Context, common *shared, store epochStore, stored head, status core.Status) *upload {
	common.config.Logger.Info("archiving the log", "after_index", stored.LogEnd.Index, "after_pack", stored.PackNumber,
		"previous_writer", stored.WriterID, "was_lagging", stored.isLagging())
	stored.WriterID, stored.WriterStartMs = status.ID, time.Now().UnixMilli()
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

// shouldYield reports whether another replica should be the writer, given the stored head.
func (u *upload) shouldYield(status core.Status, stored head) bool {
	own := u.getHead()
	return own.losesTo(stored) || status.LeaderID == status.ID && !u.beganAsLeader && !u.isInCheckpoint.Load()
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

// startStep waits for a slot, and then runs step in the background. step must call waitForEarlier before it changes the head.
func (u *upload) startStep(ctx context.Context, step func(waitForEarlier func() error) error) error {
	if err := u.stepSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	earlierDone, done := u.lastStepDone, make(chan struct{})
	u.lastStepDone = done
	u.tasks.Go(func() error {
		defer u.stepSlots.Release(1)
		err := step(func() error {
			select {
			case <-earlierDone:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if err == nil {
			close(done)
		}
		return err
	})
	return nil
}

// uploadNewestView uploads the packs through the newest position. It then starts the steps that upload the log and, if one is due, a checkpoint.
func (u *upload) uploadNewestView(ctx context.Context) (costBytes uint64, _ error) {
	startMs := time.Now().UnixMilli()
	// The view is thus at least as new as the head, unless a vouch has given up the head's entries.
	if _, err := u.config.Replica.WaitLinearizable(ctx); err != nil {
		return 0, err
	}
	view, err := u.config.GetView()
	if err != nil {
		return 0, err
	}
	defer view.Release()
	unixMs := time.Now().UnixMilli()
	last, err := core.IdentifyApplied(view.GetApplied())
	if err == nil {
		err = u.uploadPacks(ctx, view)
	}
	if err == nil {
		costBytes, err = u.uploadLog(ctx, last, unixMs)
	}
	if err != nil {
		return 0, err
	}
	isContinued := u.sentEnd == last
	if !isContinued && u.sentEnd.Index != 0 {
		u.config.Logger.Warn("the archived log has a gap, which a new checkpoint will end", "after_index", u.sentEnd.Index, "through_index", last.Index)
	}
	u.sentEnd = last
	view.Retain()
	err = u.startStep(ctx, func(waitForEarlier func() error) error {
		defer view.Release()
		if err := waitForEarlier(); err != nil {
			return err
		}
		u.editHead(func(h *head) {
			if h.LogEnd, h.LogEndMs = last, startMs; !isContinued {
				h.LogStart = last
			}
		})
		u.startCheckpointIfDue(ctx, view, unixMs)
		return nil
	})
	if err != nil {
		view.Release()
	}
	return costBytes, err
}

// uploadPacks starts again with the first pack if the table differs from that of the head, as after a vouch.
func (u *upload) uploadPacks(ctx context.Context, view *registry.View) error {
	current := u.getHead()
	if current.PackNumber != 0 {
		packs, err := view.ListPacks(current.PackNumber-1, 1)
		if err != nil {
			return err
		}
		if len(packs) == 0 || packs[0].Name != current.PackName {
			current.PackNumber = 0
		}
	}
	var reportProgress progress.Func
	if current.LogEnd.Index == 0 {
		reportProgress = progress.NewLoggerTo(u.config.Logger, "filling the archive")
	}
	for after := current.PackNumber; after < view.GetPackCount(); after += packsPerListing {
		packs, err := view.ListPacks(after, packsPerListing)
		if err != nil {
			return err
		}
		if err := u.uploadListing(ctx, view, packs, reportProgress); err != nil {
			return err
		}
	}
	return nil
}

// uploadListing advances the head with each pack, so that a failure or another writer repeats only those in transit.
func (u *upload) uploadListing(ctx context.Context, view *registry.View, packs []registry.Pack, reportProgress progress.Func) error {
	allowsEviction, packCount := view.GetArchive().AllowsEviction, view.GetPackCount()
	isDone, doneCount := make([]bool, len(packs)), 0
	recordPack := func(index int) {
		u.editHead(func(h *head) {
			for isDone[index] = true; doneCount < len(packs) && isDone[doneCount]; doneCount++ {
				h.PackNumber, h.PackName = packs[doneCount].Number, packs[doneCount].Name
			}
		})
		reportProgress.Report("packs", uint64(packs[index].Number), uint64(packCount))
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(maxConcurrentPacks)
	for index, pack := range packs {
		if pack.IsArchived {
			recordPack(index)
			continue
		}
		writes.Go(func() error {
			// verifyPacks records a loss, after which a restore that keeps the archive does without that pack.
			if err := u.uploadPack(ctx, pack); err != nil && (!allowsEviction || !errors.Is(err, packcore.ErrLost)) {
				return err
			}
			recordPack(index)
			return nil
		})
	}
	return writes.Wait()
}

func (u *upload) uploadPack(ctx context.Context, pack registry.Pack) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	content, err := u.config.GetPack(ctx, pack)
	if err != nil {
		return fmt.Errorf("pack %d: %w", pack.Number, err)
	}
	return putBytes(ctx, u.store.bucket, archive.GetPackKey(pack.Name), content)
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
		err = u.startStep(ctx, func(waitForEarlier func() error) error {
			content, err := proto.Marshal(chunk)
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
