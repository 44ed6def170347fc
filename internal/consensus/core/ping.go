package core

import (
	"slices"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// pingRound is a replica's last round of pings in the current term.
type pingRound struct {
	id uint64
	// responderIDs begins with this replica.
	responderIDs []uint64
	// done is nil unless the round is waiting for a majority.
	done func(responderIDs []uint64)
}

// startPingRound sends ping to the other voters. It calls done once a majority of the voters, counting this replica, has replied,
// unless another round begins or the term ends first.
func (c *Core) startPingRound(ping *pb.Ping, done func(responderIDs []uint64)) {
	ping.RoundId = c.createID()
	c.pingRound = pingRound{id: ping.GetRoundId(), responderIDs: []uint64{c.config.ID}, done: done}
	c.sendToOtherVoters(lanes.Log, &pb.Message{Body: &pb.Message_Ping{Ping: ping}})
}

func (c *Core) sendToOtherVoters(lane lanes.Lane, message *pb.Message) {
	for _, voter := range c.state.membership.GetVoters() {
		if voter != c.config.ID {
			c.sendMessage(voter, lane, message)
		}
	}
}

func (c *Core) handlePing(from uint64, ping *pb.Ping) {
	if c.node == nil || c.isUnresponsive() { // The replica would neither vote nor acknowledge an append.
		return
	}
	if !ping.GetIsTrial() || c.creditMonitor.supportsTrial() {
		c.sendMessage(from, lanes.Raft, &pb.Message{Body: &pb.Message_PingReply{PingReply: &pb.PingReply{RoundId: ping.GetRoundId()}}})
	}
}

func (c *Core) handlePingReply(from uint64, reply *pb.PingReply) {
	round, voters := &c.pingRound, c.state.membership.getActiveVoters()
	if round.done == nil || reply.GetRoundId() != round.id || !slices.Contains(voters, from) || slices.Contains(round.responderIDs, from) {
		return
	}
	if round.responderIDs = append(round.responderIDs, from); len(round.responderIDs) > len(voters)/2 {
		done := round.done
		round.done = nil
		done(round.responderIDs)
	}
}
