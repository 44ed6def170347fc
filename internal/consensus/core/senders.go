package core

import (
	"slices"
	"time"

	"github.com/wuyan-lending/bcr/internal/consensus/recovery"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// removalProbeDelay is how long a replica lacks a quorum before it asks whether it was removed. A leader sends it nothing further.
const removalProbeDelay = time.Second

// senders decides whose messages the replica processes. A certificate is not enough, since it outlives a removal.
//
// Only members can propose. The other messages that change a log or a term may also come from a member whose addition
// this replica has missed, which is possible only while it has no working quorum. It then accepts an id that it has
// never known. It accepts a removed id only if a member with a newer log reports that it was added again.
type senders struct {
	core *Core

	// newestLog is the members' reply with the highest commit index. It counts until the own log reaches that index.
	newestLog   *pb.ProbeReply
	nextProbeAt time.Duration
}

// admitMessage reports whether the replica may process message.
func (s *senders) admitMessage(from uint64, message *pb.Message) bool {
	if _, isMember := s.core.state.membership.FindMember(from); isMember {
		return true
	}
	switch body := message.GetBody().(type) {
	case *pb.Message_Forward, *pb.Message_HandoverRequest, *pb.Message_Deposition:
		return false
	case *pb.Message_Fetch:
		return !slices.Contains(s.core.describeLog().GetRemovedIds(), from)
	case *pb.Message_FetchReply, *pb.Message_ProbeReply: // The receiver of a reply checks its sender.
		return true
	case *pb.Message_Probe:
		if body.Probe.GetFenceTerm() == 0 && len(body.Probe.GetVoteExclusions()) == 0 {
			return true
		}
	}
	own := s.core.describeLog()
	_, isInitial := Membership{Members: s.core.config.InitialMembers}.FindMember(from) // Removals before rules version 4 are not recorded.
	switch {
	case recovery.IsParticipant(own, from):
		return true
	case s.core.node != nil && s.core.environment.Now() < s.core.quorum.getDeadline():
		return false
	case !slices.Contains(own.GetRemovedIds(), from) && !isInitial:
		return true
	}
	s.probeMembers()
	return s.newestLog.GetCommitIndex() > own.GetCommitIndex() && recovery.IsParticipant(s.newestLog, from)
}

func (s *senders) probeMembers() {
	now := s.core.environment.Now()
	if s.core.node == nil || now < s.nextProbeAt {
		return
	}
	s.nextProbeAt = now + retryInterval
	for _, member := range s.core.state.membership.Members {
		s.core.sendMessage(member.ID, lanes.Raft, &pb.Message{Body: &pb.Message_Probe{Probe: &pb.Probe{}}})
	}
}

func (s *senders) handleProbeReply(from uint64, reply *pb.ProbeReply) {
	_, isMember := s.core.state.membership.FindMember(from)
	if isMember && reply.GetEpoch() == s.core.log.Epoch && reply.GetCommitIndex() > s.newestLog.GetCommitIndex() {
		s.newestLog = reply
		s.core.connectToMembers()
	}
}

// hasMissedOwnRemoval reports whether a member with a newer log lists this replica as removed.
func (s *senders) hasMissedOwnRemoval() bool {
	return s.newestLog.GetCommitIndex() > s.core.log.CommitIndex && slices.Contains(s.newestLog.GetRemovedIds(), s.core.config.ID)
}
