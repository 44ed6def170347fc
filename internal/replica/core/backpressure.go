package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	pb "github.com/wuyan-lending/bcr/internal/replicationpb"
	"github.com/wuyan-lending/bcr/internal/transport"
)

// canAppendNormalCommands keeps a backlog in the leader's queue, where a refutation can pass it, rather than in the
// log. The fastest majority sets the rate, so a stalled disk blocks no write, even if it is the leader's.
func (c *Core) canAppendNormalCommands() bool {
	limits, commitIndex := c.config.Limits, c.log.CommitIndex
	uncommittedBytes := c.log.GetSizeAfter(commitIndex)
	voterCount, readyCount := 0, 0
	c.node.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if kind == raft.ProgressTypeLearner {
			return
		}
		backlogBytes := c.getApplyBacklogBytes()
		if id != c.config.ID {
			backlogBytes = c.leadership.getFollower(id).applyBacklogBytes + c.log.GetSizeBetween(min(progress.Match, commitIndex), commitIndex)
		}
		voterCount++
		if backlogBytes < limits.ApplyBacklogBytes && backlogBytes+uncommittedBytes < limits.UnappliedBytes {
			readyCount++
		}
	})
	return readyCount > voterCount/2
}

func (c *Core) getApplyBacklogBytes() uint64 {
	return c.log.GetSizeBetween(c.state.applied.Index, c.log.CommitIndex)
}

// isApplyBacklogFull reports that the replica must stop extending its log, which would otherwise grow without a
// bound while a faster majority commits.
func (c *Core) isApplyBacklogFull() bool {
	return c.getApplyBacklogBytes() > c.config.Limits.RetainedBytes
}

// sendWithBacklog sends message with the size of this replica's apply backlog.
func (c *Core) sendWithBacklog(to uint64, lane transport.Lane, message *pb.Message) {
	c.state.reportedBacklogBytes = c.getApplyBacklogBytes()
	message.ApplyBacklogBytes = c.state.reportedBacklogBytes
	c.send(to, lane, message)
}

// reportDrainedBacklog lets a leader that waits for this follower resume before their next Raft message.
func (c *Core) reportDrainedBacklog() {
	limit, isFollower := c.config.Limits.ApplyBacklogBytes, c.leadership == nil && c.election.leaderID != raft.None
	if isFollower && c.state.reportedBacklogBytes >= limit && c.getApplyBacklogBytes() < limit {
		c.sendWithBacklog(c.election.leaderID, transport.LaneRaft, &pb.Message{})
	}
}

func (c *Core) recordFollowerBacklog(from uint64, message *pb.Message) {
	if c.leadership != nil {
		c.leadership.getFollower(from).applyBacklogBytes = message.GetApplyBacklogBytes()
	}
}
