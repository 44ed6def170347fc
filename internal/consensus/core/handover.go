package core

import (
	"go.etcd.io/raft/v3"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// AnyVoter lets the leader choose its successor in RequestHandover.
const AnyVoter = raft.None

// RequestHandover asks the leader to hand over to voter id. The request may be lost; Status shows the result.
func (c *Core) RequestHandover(id uint64) {
	if c.election.leaderID != raft.None {
		request := &pb.HandoverRequest{ReplicaId: id}
		c.sendMessage(c.election.leaderID, lanes.Raft, &pb.Message{Body: &pb.Message_HandoverRequest{HandoverRequest: request}})
	}
}

// startHandover hands over to voter id, or to the most up-to-date one for AnyVoter. A leader appends nothing during
// a handover, so a voter that is silent or far behind is not eligible.
func (c *Core) startHandover(id uint64) {
	if c.leadership == nil || c.isHandingOver() {
		return
	}
	var successor, successorIndex uint64
	for _, voter := range c.state.membership.getActiveVoters() {
		matchIndex, isCurrent := c.leadership.getFollowerProgress(voter)
		if c.startup.isExcluded(voter, c.election.term+1) {
			matchIndex = 1 // It is the last choice.
		}
		if isCurrent && (id == AnyVoter || id == voter) && matchIndex > successorIndex {
			successor, successorIndex = voter, matchIndex
		}
	}
	switch {
	case successor == raft.None:
	case c.startup.isExcluded(successor, c.election.term+1):
		c.raiseTerm(c.election.term + 1) // The next request finds a leader in a term that the exclusion does not cover.
	default:
		c.config.Logger.Info("handing over leadership", "successor", successor)
		c.node.TransferLeader(successor)
	}
}

func (c *Core) isHandingOver() bool {
	return c.node.BasicStatus().LeadTransferee != raft.None
}

// shouldResign reports whether the leader's own storage fails, stalls or falls far behind that of the majority.
func (c *Core) shouldResign() bool {
	// If the followers have committed what this disk is still writing, theirs are faster. When all disks stall
	// together, an election would only add to the outage.
	isSlowest := c.disk.isStalled() && c.log.CommitIndex > c.disk.record.GetLastIndex()
	return isSlowest || c.disk.err != nil || c.state.isApplyStalled() || c.state.isApplyBacklogFull()
}
