package logarchive

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	maxConcurrentObjects, maxConcurrentPacks = 4, 32
	packsPerListing                          = 1024
	// minChunkCostBytes is the log that a restore could apply in the time that it spends on a request.
	minChunkCostBytes = 32 << 10
	// backgroundBytesPerSecond limits the reading back of packs, and each checkpoint that a restore can do without, so that neither
	// slows this replica or the upload of the log during a peak.
	backgroundBytesPerSecond = 32 << 20
)

// upload is one replica's period as the writer. It ends at its first failure, so that another replica can try.
type upload struct {
	*shared
	store          epochStore
	replicaID      uint64
	beganAsLeader  bool
	tasks          *errgroup.Group
	isInCheckpoint atomic.Bool

	cancel context.CancelFunc
	// err is set before done is closed.
	err  error
	done chan struct{}

	mutex sync.Mutex
	head  head
}

func startUpload(ctx context.Context, common *shared, store epochStore, stored head, status core.Status) *upload {
	common.config.Logger.Info("archiving the log", "after_index", stored.LogEnd.Index, "after_pack", stored.PackNumber)
	u := &upload{shared: common, store: store, replicaID: status.ID, beganAsLeader: status.LeaderID == status.ID, done: make(chan struct{}), head: stored}
	ctx, u.cancel = context.WithCancel(ctx)
	u.tasks, ctx = errgroup.WithContext(ctx)
	u.tasks.Go(func() error {
		for {
			startTime := time.Now()
			if err := u.uploadNewestView(ctx); err != nil {
				return err
			}
			if err := wait.Sleep(ctx, uploadInterval-time.Since(startTime)); err != nil {
				return err
			}
		}
	})
	u.tasks.Go(func() error { return u.repeatTask(ctx, "verify", u.verifyPacks) })
	u.tasks.Go(func() error { return u.repeatTask(ctx, "scrub", u.scrubPack) })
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

// shouldYield reports whether another replica should be the writer. Of two that write at once, that with the lower id continues.
func (u *upload) shouldYield(status core.Status, lastWriterID uint64) bool {
	return lastWriterID != 0 && lastWriterID < status.ID || status.LeaderID == status.ID && !u.beganAsLeader && !u.isInCheckpoint.Load()
}

func (u *upload) getHead() head {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.head
}

func (u *upload) editHead(edit func(*head)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if edit(&u.head); u.head.isLogRestorable() {
		u.head.RestorableMs = u.head.LogEndMs
	}
}

// uploadNewestView uploads the packs and then the log through the newest position, and starts a checkpoint there if one is due.
func (u *upload) uploadNewestView(ctx context.Context) error {
	// The view is thus at least as new as the head, unless a vouch has given up the head's entries.
	if _, err := u.config.Replica.WaitLinearizable(ctx); err != nil {
		return err
	}
	view, err := u.config.GetView()
	if err != nil {
		return err
	}
	defer view.Release()
	unixMs := time.Now().UnixMilli()
	last, err := core.IdentifyApplied(view.GetApplied())
	if err == nil {
		err = u.uploadPacks(ctx, view)
	}
	if err != nil {
		return err
	}
	after := u.getHead().LogEnd
	costBytes, isContinued, err := u.uploadLog(ctx, after, last, unixMs)
	if err != nil {
		return err
	}
	if !isContinued && after.Index != 0 {
		u.config.Logger.Warn("the archived log has a gap, which a new checkpoint will end", "after_index", after.Index, "through_index", last.Index)
	}
	var isCheckpointDue bool
	u.editHead(func(h *head) {
		if h.LogEnd, h.LogEndMs, h.ReplayBytes = last, unixMs, h.ReplayBytes+costBytes; !isContinued {
			h.LogStart = last
		}
		// The checkpoints thus take about as much space as the log, and a restore replays about as much as it copies.
		isCheckpointDue = !h.isLogRestorable() || h.ReplayBytes > max(h.CheckpointBytes, u.config.MinReplayBytes)
	})
	if isCheckpointDue && u.isInCheckpoint.CompareAndSwap(false, true) {
		view.Retain()
		replayBytes := u.getHead().ReplayBytes
		u.tasks.Go(func() error {
			defer u.isInCheckpoint.Store(false)
			defer view.Release()
			return u.uploadCheckpoint(ctx, view, checkpointName{last, unixMs, u.replicaID}, replayBytes)
		})
	}
	return nil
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
	for after := current.PackNumber; after < view.GetPackCount(); after += packsPerListing {
		packs, err := view.ListPacks(after, packsPerListing)
		if err != nil {
			return err
		}
		last := packs[len(packs)-1]
		writes, ctx := errgroup.WithContext(ctx)
		writes.SetLimit(maxConcurrentPacks)
		for _, pack := range slices.DeleteFunc(packs, func(pack registry.Pack) bool { return pack.IsArchived }) {
			writes.Go(func() error { return u.uploadPack(ctx, pack) })
		}
		if err := writes.Wait(); err != nil {
			return err
		}
		u.editHead(func(h *head) { h.PackNumber, h.PackName = last.Number, last.Name })
	}
	return nil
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

// uploadLog writes the entries after the position after and through last. isContinued is false if the replica's log lacks after.
func (u *upload) uploadLog(ctx context.Context, after, last raftlog.EntryID, unixMs int64) (costBytes uint64, isContinued bool, _ error) {
	if after.Index == 0 || after.Index >= last.Index {
		return 0, after == last, nil
	}
	first, err := u.config.Replica.ReadCommitted(ctx, after.Index-1)
	if err != nil || len(first.GetEntries()) == 0 || first.GetEntries()[0].GetTerm() != after.Term {
		return 0, false, err
	}
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentObjects)
	for after.Index < last.Index {
		var chunk *pb.LogChunk
		if chunk, err = u.readChunk(ctx, after.Index, min(last.Index, (after.Index/entriesPerGroup+1)*entriesPerGroup)); err != nil || chunk == nil {
			break
		}
		entries := chunk.GetEntries()
		name := chunkName{after, raftlog.EntryID{Term: entries[len(entries)-1].GetTerm(), Index: after.Index + uint64(len(entries))}, unixMs}
		after, costBytes = name.last, costBytes+uint64(max(proto.Size(chunk), minChunkCostBytes))
		writes.Go(func() error {
			content, err := proto.Marshal(chunk)
			if err != nil {
				return err
			}
			return u.store.putObject(ctx, name.getKey(), content)
		})
	}
	if writeErr := writes.Wait(); writeErr != nil {
		return 0, false, writeErr
	}
	return costBytes, after == last, err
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

// uploadCheckpoint takes the ReplayBytes of the head at view.
func (u *upload) uploadCheckpoint(ctx context.Context, view *registry.View, name checkpointName, replayBytes uint64) error {
	startTime, parts := time.Now(), &partWriter{store: u.store, name: name, pacer: rate.NewLimiter(rate.Inf, targetObjectBytes)}
	if current := u.getHead(); current.isLogRestorable() {
		parts.pacer.SetLimit(backgroundBytesPerSecond)
	}
	parts.writes, parts.ctx = errgroup.WithContext(ctx)
	parts.writes.SetLimit(maxConcurrentObjects)
	err := u.config.WriteCheckpoint(parts, view)
	if err == nil {
		parts.flushPart()
	}
	if writeErr := parts.writes.Wait(); writeErr != nil {
		return writeErr
	}
	if err == nil {
		err = u.store.putJSON(ctx, checkpointsDirectory+name.String(), checkpointManifest{parts.partCount})
	}
	if err != nil {
		return err
	}
	u.config.Logger.Info("archived a checkpoint", "commit_index", name.last.Index, "bytes", parts.totalBytes, "duration", time.Since(startTime))
	u.editHead(func(h *head) {
		h.Checkpoint, h.CheckpointBytes, h.ReplayBytes = name.last, parts.totalBytes, h.ReplayBytes-replayBytes
		h.RestorableMs = max(h.RestorableMs, name.unixMs)
	})
	return nil
}

// partWriter stores a stream as the parts of a checkpoint.
type partWriter struct {
	ctx    context.Context
	store  epochStore
	name   checkpointName
	writes *errgroup.Group
	pacer  *rate.Limiter

	buffer     []byte
	partCount  int
	totalBytes uint64
}

func (w *partWriter) Write(content []byte) (int, error) {
	for remaining := content; len(remaining) > 0; {
		size := min(len(remaining), targetObjectBytes-len(w.buffer))
		if w.buffer, remaining = append(w.buffer, remaining[:size]...), remaining[size:]; len(w.buffer) == targetObjectBytes {
			w.flushPart()
			w.buffer = make([]byte, 0, targetObjectBytes)
		}
	}
	return len(content), w.ctx.Err()
}

func (w *partWriter) flushPart() {
	if key, content := w.name.getPartKey(w.partCount), w.buffer; len(content) > 0 {
		w.buffer, w.partCount, w.totalBytes = nil, w.partCount+1, w.totalBytes+uint64(len(content))
		w.writes.Go(func() error {
			if err := w.pacer.WaitN(w.ctx, len(content)); err != nil {
				return err
			}
			return w.store.putObject(w.ctx, key, content)
		})
	}
}
