package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
)

// Raft assumes that a leader's log contains every committed entry. That is false after a vouch that gave up entries, for a
// replica that holds them and kept running. Such a replica must neither count in a quorum nor answer reads.

// stopIfDiverged restarts recovery, which compares the logs, if an entry of a leader's log contradicts a committed entry.
// A leaderEntry of term 0 is unknown.
func (c *Core) stopIfDiverged(leaderEntry raftlog.EntryID) (hasStopped bool) {
	if c.node == nil || leaderEntry.Term == 0 || leaderEntry.Index > c.log.CommitIndex {
		return false
	}
	own, isRetained := c.log.GetEntryID(leaderEntry.Index)
	if own == leaderEntry || !isRetained && leaderEntry.Term <= c.log.GetBase().Term {
		return false
	}
	c.config.Logger.Error("the leader's log contradicts a committed entry", "index", leaderEntry.Index, "leader_entry_term", leaderEntry.Term)
	c.startup.needsRecovery, c.startup.isRecovered, c.startup.hasRunRaft = true, false, false
	c.stopRaft()
	return true
}

// labelAcknowledgement sets LogTerm, which Raft uses only in a rejection, to the term of the acknowledged entry.
func (c *Core) labelAcknowledgement(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() {
		acknowledged, _ := c.log.GetEntryID(message.GetIndex())
		message.LogTerm = &acknowledged.Term
	}
}

// verifyAcknowledgement reports whether Raft may process a MsgAppResp. A follower answers an append below its commit index
// with that index, without comparing any entry. If the leader lacks the acknowledged entry, it sends an empty append after
// its own entry at that index, from which the follower learns of the contradiction.
func (c *Core) verifyAcknowledgement(message *raftpb.Message) (isVerified bool) {
	if c.leadership == nil || message.GetTerm() != c.election.term {
		return true
	}
	own, isRetained := c.log.GetEntryID(min(message.GetIndex(), c.log.GetLast().Index))
	hasSameTerm := message.GetReject() || message.GetLogTerm() == 0 || message.GetLogTerm() == own.Term
	if !isRetained || own.Index == message.GetIndex() && hasSameTerm { // A compacted entry needs no further acknowledgement.
		return true
	}
	c.deliverRaftMessage(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &c.config.ID, To: message.From, Term: message.Term, Index: &own.Index, LogTerm: &own.Term,
	})
	return false
}
