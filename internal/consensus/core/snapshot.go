package core

import (
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// Snapshot is another replica's state in transit, with the entries that commit during the copy. A job reads the state,
// then calls ReadLog, then Close. The core calls the other methods meanwhile, and they must not block.
type Snapshot interface {
	io.ReadCloser
	// ReadLog returns the next entries, or nil at the end. The first ones may precede the state's applied index.
	ReadLog() (*pb.LogChunk, error)
	// GetReceivedIndex returns the index of the last entry that has arrived.
	GetReceivedIndex() uint64
	DescribeProgress() string
}

// errReplayFailed marks a failure after the state was replaced, from which only Reopen continues.
var errReplayFailed = errors.New("apply the entries that follow the snapshot")

// maxSnapshotFailures is the number of consecutive failed attempts from which the log counts as blocked.
const maxSnapshotFailures = 3

// snapshotFailures describes the consecutive failed attempts to install a snapshot.
type snapshotFailures struct {
	count int
	// maxDuration is the longest time that one of them was in transit.
	maxDuration time.Duration
}

// installation tracks the replacement of the state by a snapshot.
type installation struct {
	core *Core

	snapshot Snapshot // nil unless one is in transit
	// err is the failure of the last attempt, until an attempt succeeds or the replica recovers without one.
	err error
	// failures is reset together with err.
	failures snapshotFailures
	// startedAt is when the transfer of snapshot began.
	startedAt time.Duration
}

func (i *installation) describeProgress() (suffix string) {
	if i.snapshot != nil {
		suffix = ": " + i.snapshot.DescribeProgress()
	}
	if i.err != nil {
		suffix += "; the last snapshot failed: " + i.err.Error()
	}
	return suffix
}

// getSpaceError returns the failure of the last attempt if the disk was too small, and no snapshot is in transit.
func (i *installation) getSpaceError() error {
	if i.snapshot != nil || apierror.ReasonOf(i.err) != apierror.StorageFailure {
		return nil
	}
	return i.err
}

// getRepeatedFailure returns an error after maxSnapshotFailures, unless the snapshot in transit has lasted over twice as long as each of them.
func (i *installation) getRepeatedFailure() error {
	if i.failures.count < maxSnapshotFailures || i.getTransitDuration() > 2*i.failures.maxDuration {
		return nil
	}
	return fmt.Errorf("%d consecutive snapshots failed: %w", i.failures.count, i.err)
}

func (i *installation) getTransitDuration() time.Duration {
	if i.snapshot == nil {
		return 0
	}
	return i.core.environment.Now() - i.startedAt
}

// recordResult ends an attempt. A nil err also clears the earlier failures.
func (i *installation) recordResult(err error) {
	if err == nil {
		i.failures = snapshotFailures{}
	} else {
		i.failures = snapshotFailures{i.failures.count + 1, max(i.failures.maxDuration, i.getTransitDuration())}
	}
	i.snapshot, i.err = nil, err
}

// ReadCommitted returns a batch of the committed entries after afterIndex, for a snapshot that this replica serves or for the archive.
func (c *Core) ReadCommitted(afterIndex uint64) *pb.LogChunk {
	chunk := &pb.LogChunk{AfterIndex: afterIndex, Compacted: afterIndex < c.log.GetBase().Index}
	if !chunk.GetCompacted() && afterIndex < c.log.CommitIndex {
		entries := c.log.GetEntries(afterIndex, c.log.CommitIndex, c.config.Limits.BatchBytes)
		chunk.Entries = raftlog.EntriesToProto(entries)
		chunk.RemainingBytes = c.log.GetSizeBetween(afterIndex+uint64(len(entries)), c.log.CommitIndex)
	}
	return chunk
}

// handleSnapshotNotice reacts to a leader that has compacted its log through base. The message never reaches Raft:
// the replica stops Raft and pulls a snapshot, exactly as in recovery.
func (i *installation) handleSnapshotNotice(leaderID uint64, base *raftpb.SnapshotMetadata) {
	id := raftlog.EntryID{Term: base.GetTerm(), Index: base.GetIndex()}
	if id.Index <= i.core.log.CommitIndex || i.core.log.Contains(id) || i.core.state.isBusy || i.core.environment.Now() < i.core.state.retryAt {
		return // The leader repeats the notice for as long as it is needed.
	}
	i.installSnapshot(leaderID, func(error) { i.core.state.retryAt = i.core.environment.Now() + retryInterval })
	i.core.startup.isRecovered = false
	i.core.stopRaft()
}

func (i *installation) installSnapshot(source uint64, done func(error)) {
	finish := func(err error) {
		if err != nil && (i.err == nil || i.snapshot != nil) { // logProgress repeats a refusal.
			i.core.config.Logger.Warn("could not install a snapshot", "source", source, "error", err)
		}
		i.recordResult(err)
		done(err)
	}
	var snapshot Snapshot
	minIndex := i.core.log.CommitIndex + 1
	if !i.core.state.isUsable {
		minIndex = i.core.log.GetBase().Index
	}
	i.core.state.startJob(func() (err error) {
		snapshot, err = i.core.environment.OpenSnapshot(source, minIndex)
		return err
	}, func(err error) {
		if err != nil {
			finish(err)
			return
		}
		i.core.config.Logger.Info("copying a snapshot", "source", source, "commit_index", i.core.log.CommitIndex)
		i.startRestore(snapshot, finish)
	})
}

func (i *installation) startRestore(snapshot Snapshot, done func(error)) {
	i.snapshot, i.startedAt = snapshot, i.core.environment.Now()
	i.core.state.startJob(func() error {
		defer snapshot.Close()
		if err := i.core.config.StateMachine.RestoreSnapshot(snapshot); err != nil {
			return err
		}
		if err := i.core.config.replayLog(snapshot); err != nil {
			return fmt.Errorf("%w: %w", errReplayFailed, err)
		}
		return nil
	}, func(err error) {
		if err == nil {
			err = i.core.state.loadApplied()
		} else if errors.Is(err, errReplayFailed) {
			i.core.state.handleFailure(err)
		}
		done(err)
	})
}

// replayLog applies the entries of snapshot to its restored state. They bypass the replica's log, so the state must be
// durable before that log restarts after them.
func (c *Config) replayLog(snapshot Snapshot) error {
	for {
		chunk, err := snapshot.ReadLog()
		if err != nil {
			return err
		}
		if chunk == nil {
			return c.StateMachine.Sync()
		}
		// Without a membership, recovery obtains the first one of the epoch, and then the entries.
		if err := ApplyChunk(c.StateMachine, chunk); errors.Is(err, errNoMembership) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

var errNoMembership = errors.New("the state has no membership")

// ApplyChunk applies those of the committed entries in chunk that follow the applied index of machine.
func ApplyChunk(machine statemachine.StateMachine, chunk *pb.LogChunk) error {
	applied, membership, err := decodeApplied(machine.GetApplied())
	switch {
	case err != nil:
		return err
	case membership == nil:
		return errNoMembership
	case chunk.GetAfterIndex() > applied.Index:
		return fmt.Errorf("the entries start after index %d, but the applied index is %d", chunk.GetAfterIndex(), applied.Index)
	}
	entries := raftlog.EntriesFromProto(chunk.GetAfterIndex()+1, chunk.GetEntries())
	if appliedCount := applied.Index - chunk.GetAfterIndex(); appliedCount < uint64(len(entries)) {
		return (&batch{membership: membershipFromProto(membership)}).applyEntries(machine, entries[appliedCount:])
	}
	return nil
}
