package core

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
)

// isValid reports whether a peer's message meets the preconditions that Raft enforces by panicking.
func (c *Core) isValid(message *raftpb.Message) bool {
	if message.GetTo() != c.config.ID || message.GetTerm() == 0 || max(message.GetTerm(), message.GetIndex()) > raftlog.MaxNumber {
		return false
	}
	isForLeader := c.leadership != nil && message.GetTerm() == c.election.term
	switch message.GetType() {
	case raftpb.MsgApp:
		previous, entries := raftlog.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}, message.GetEntries()
		return raftlog.CanFollow(previous, entries) && (len(entries) == 0 || entries[len(entries)-1].GetTerm() <= message.GetTerm())
	case raftpb.MsgAppResp: // verifyAcknowledgement checks its index.
		return true
	case raftpb.MsgHeartbeatResp:
		readContext, isValid := decodeReadContext(message)
		return isValid && (!isForLeader || readContext <= c.leadership.readContext)
	case raftpb.MsgHeartbeat, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		return true
	default:
		return false
	}
}

// decodeReadContext returns the number of reads that a heartbeat or its response confirms.
func decodeReadContext(message *raftpb.Message) (readContext uint64, isValid bool) {
	if len(message.GetContext()) != 8 {
		return 0, len(message.GetContext()) == 0
	}
	return binary.LittleEndian.Uint64(message.GetContext()), true
}
