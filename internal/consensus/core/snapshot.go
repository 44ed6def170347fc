package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
)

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
