package logarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	"github.com/wuyan-lending/bcr/internal/node/archive"
)

// logScrub is a pass over what a restore would have read at StartMs: the parts of Checkpoint, and the log from there through End.
// It has checked PartCount parts and the log through Position. It keeps that range, so that frequent checkpoints cannot prolong it.
type logScrub struct {
	StartMs    int64           `json:"start_ms"`
	IsRunning  bool            `json:"is_running"`
	Checkpoint raftlog.EntryID `json:"checkpoint"`
	End        raftlog.EntryID `json:"end"`
	PartCount  int             `json:"part_count"`
	Position   raftlog.EntryID `json:"position"`
}

// scrubLog starts or continues a logScrub. No replica may still have what a damaged object held, so a new checkpoint supersedes it.
func (u *upload) scrubLog(ctx context.Context) (delay time.Duration, _ error) {
	current := u.getHead()
	pass := current.LogScrub
	if !pass.IsRunning {
		if !current.isLogRestorable() || time.Since(time.UnixMilli(pass.StartMs)) < scrubInterval {
			return verificationInterval, nil
		}
		pass = logScrub{StartMs: time.Now().UnixMilli(), IsRunning: true, Checkpoint: current.Checkpoint, End: current.LogEnd, Position: current.Checkpoint}
	}
	waitForTurn := u.newBackgroundPacer()
	// Each object counts as a full one, which also limits the requests.
	beginRead := func() error {
		u.editHead(func(h *head) { h.LogScrub = pass })
		return waitForTurn(ctx, targetObjectBytes)
	}
	err := u.checkCheckpoint(ctx, &pass, beginRead)
	if err == nil {
		err = u.checkLog(ctx, &pass, beginRead)
	}
	if errors.Is(err, errDamaged) || errors.Is(err, errUnreadable) || errors.Is(err, archive.ErrNotFound) {
		if _, err := getBytes(ctx, u.store.bucket, archive.MarkerKey, 1); err != nil { // An unmounted directory has empty listings.
			return 0, err
		}
		u.damagedObjects.Inc()
		u.config.Logger.Error("an object that a restore needs is missing or damaged in the archive; writing a new checkpoint", "error", err)
		// As after a gap in the log, a checkpoint that has already begun does not count.
		u.editHead(func(h *head) { h.LogStart, h.Checkpoint = h.LogEnd, raftlog.EntryID{} })
	} else if err != nil {
		return 0, err
	}
	u.editHead(func(h *head) { h.LogScrub = logScrub{StartMs: pass.StartMs} })
	return verificationInterval, nil
}

func (u *upload) checkCheckpoint(ctx context.Context, pass *logScrub, beginRead func() error) error {
	names, err := listNames(ctx, u.store.bucket, u.store.getPrefix()+checkpointsDirectory, parseCheckpointName)
	if err != nil {
		return err
	}
	if names = slices.DeleteFunc(names, func(name checkpointName) bool { return name.last != pass.Checkpoint }); len(names) == 0 {
		return fmt.Errorf("checkpoint at commit index %d: %w", pass.Checkpoint.Index, archive.ErrNotFound)
	}
	name := slices.MaxFunc(names, func(left, right checkpointName) int { return cmp.Compare(left.unixMs, right.unixMs) })
	var manifest checkpointManifest
	if err := readTwice(ctx, u.store.bucket, func() error { return u.store.getJSON(ctx, checkpointsDirectory+name.String(), &manifest) }); err != nil {
		return err
	}
	for ; pass.PartCount < manifest.PartCount; pass.PartCount++ {
		if err := beginRead(); err != nil {
			return err
		}
		if _, err := u.readObject(ctx, name.getPartKey(pass.PartCount)); err != nil {
			return err
		}
	}
	return nil
}

// checkLog reads the objects that a restore would select.
func (u *upload) checkLog(ctx context.Context, pass *logScrub, beginRead func() error) error {
	source := Source{store: u.store, point: RestorePoint{CommitIndex: pass.End.Index}}
	for pass.Position.Compare(pass.End) < 0 {
		names, err := listNames(ctx, u.store.bucket, u.store.getPrefix()+getGroupDirectory(pass.Position.Index), parseChunkName)
		if err != nil {
			return err
		}
		chain, _ := source.selectChunks(names, pass.Position)
		if len(chain) == 0 {
			return fmt.Errorf("log after commit index %d: %w", pass.Position.Index, archive.ErrNotFound)
		}
		for _, name := range chain {
			if err := beginRead(); err != nil {
				return err
			}
			content, err := u.readObject(ctx, name.getKey())
			if err == nil {
				_, err = u.store.decodeChunk(name, content)
			}
			if err != nil {
				return err
			}
			pass.Position = name.last
		}
	}
	return nil
}

func (u *upload) readObject(ctx context.Context, key string) (content []byte, _ error) {
	err := readTwice(ctx, u.store.bucket, func() (err error) {
		content, err = u.store.getObject(ctx, key)
		return err
	})
	return content, err
}
