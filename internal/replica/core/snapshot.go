package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/replicationpb"
	"github.com/wuyan-lending/bcr/internal/transport"
)

const (
	retainRequestInterval = 500 * time.Millisecond
	// retainDuration leaves a replica time to fetch the entries that follow its snapshot.
	retainDuration = 10 * time.Second
)

// compaction tracks which part of the log is still needed.
type compaction struct {
	// durableIndex is the applied index that survives a crash. The log is never compacted above it.
	durableIndex uint64
	isSyncing    bool
	// retainUntil is the end of the last RetainLog request received, and nextRequestAt the time of the next one sent.
	retainUntil, nextRequestAt time.Duration
}

// compactLog makes the state durable after every SyncIntervalBytes of applied entries, and then discards old ones.
func (c *Core) compactLog() {
	if c.node == nil || c.compaction.isSyncing {
		return
	}
	index, generation := c.state.applied.Index, c.state.generation
	if c.log.GetSizeBetween(c.compaction.durableIndex, index) < c.config.Limits.SyncIntervalBytes {
		return
	}
	c.compaction.isSyncing = true
	c.environment.StartJob(WorkerSync, c.config.StateMachine.Sync, func(err error) {
		c.compaction.isSyncing = false
		switch {
		case c.node == nil || generation != c.state.generation:
		case err != nil:
			c.handleStateFailure(err)
		default:
			c.compaction.durableIndex = index
			c.log.Compact(index, c.getRetainedBytes())
		}
	})
}

func (c *Core) getRetainedBytes() uint64 {
	if c.environment.Now() < c.compaction.retainUntil {
		return c.config.Limits.SnapshotRetainedBytes
	}
	return c.config.Limits.RetainedBytes
}

// handleSnapshotNotice reacts to a leader that has compacted its log through base. The message never reaches Raft:
// the replica stops Raft and pulls a snapshot, exactly as in recovery.
func (c *Core) handleSnapshotNotice(leaderID uint64, base *raftpb.SnapshotMetadata) {
	id := raftlog.EntryID{Term: base.GetTerm(), Index: base.GetIndex()}
	if id.Index <= c.log.CommitIndex || c.log.Contains(id) || c.state.isBusy || c.environment.Now() < c.state.retryAt {
		return // The leader repeats the notice for as long as it is needed.
	}
	c.installSnapshot(leaderID, func(error) { c.state.retryAt = c.environment.Now() + retryInterval })
	c.startup.isRecovered = false
	c.stopRaft()
}

func (c *Core) installSnapshot(source uint64, done func(error)) {
	minIndex := c.log.CommitIndex + 1
	c.config.Logger.Info("copying a snapshot", "source", source, "commit_index", c.log.CommitIndex)
	c.state.isInstallingSnapshot = true
	c.startStateJob(func() error {
		reader, err := c.environment.OpenSnapshot(source, minIndex)
		if err != nil {
			return err
		}
		defer reader.Close()
		return c.config.StateMachine.RestoreSnapshot(reader)
	}, func(err error) {
		c.state.isInstallingSnapshot = false
		if err == nil {
			err = c.loadApplied()
		}
		if err != nil {
			c.config.Logger.Warn("could not install a snapshot", "source", source, "error", err)
		}
		done(err)
	})
}

// requestLogRetention keeps the other replicas from compacting the entries that follow the snapshot in transit.
func (c *Core) requestLogRetention(now time.Duration) {
	if !c.state.isInstallingSnapshot || now < c.compaction.nextRequestAt {
		return
	}
	c.compaction.nextRequestAt = now + retainRequestInterval
	peers := c.state.membership.GetVoters()
	if c.startup.recovery != nil {
		peers = c.startup.recovery.ListPeers()
	}
	for _, peer := range peers {
		if peer != c.config.ID {
			c.send(peer, transport.LaneRaft, &pb.Message{Body: &pb.Message_RetainLog{RetainLog: &pb.RetainLog{}}})
		}
	}
}
