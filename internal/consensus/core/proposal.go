package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const queueCount = uint(pb.Queue_QUEUE_NORMAL) + 1

// Priority selects the queue and the peer connection of a command.
type Priority uint8

const (
	// PriorityNormal commands wait while the leader's window of unapplied entries is full.
	PriorityNormal Priority = iota
	// PriorityRefutation commands enter the log ahead of normal ones and of ticks.
	PriorityRefutation
)

// proposal is a request of this replica's clients.
//
// It is forwarded at most once in each term, and a leader appends it only in that term. Terms never decrease along
// a log, so once the replica applies an entry of a later term without having applied the proposal, the proposal is
// lost for certain and can be forwarded again. It thus takes effect at most once, and a refusal is definite exactly
// when forward is nil.
type proposal struct {
	id        uint64
	queue     pb.Queue
	payload   []byte
	createdAt time.Duration
	forward   *forward
	done      func(result any, err error) // nil once resolved
}

// forward is a batch of proposals that was sent to a leader.
type forward struct {
	id, term  uint64
	sentAt    time.Duration
	proposals []*proposal
}

type proposals struct {
	byID map[uint64]*proposal
	// ordered is in order of creation. It and unsent may still hold resolved proposals.
	ordered       []*proposal
	unsent        [queueCount][]*proposal
	bytes         [queueCount]uint64
	nextForwardAt time.Duration // of normal commands
	// unconfirmed holds the forwards without a receipt, oldest first.
	unconfirmed []*forward
}

// ProposeCommand replicates command and calls done once: with the result of this replica's Apply, with a definite refusal,
// or with apierror.OutcomeUnknown.
func (c *Core) ProposeCommand(priority Priority, command []byte, done func(result any, err error)) {
	queue := pb.Queue_QUEUE_NORMAL
	if priority == PriorityRefutation {
		queue = pb.Queue_QUEUE_REFUTATION
	}
	c.addProposal(queue, &pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Command{Command: command}}, done)
}

// ChangeMembership is like ProposeCommand. A nil error means that the entry was applied; Status shows whether the change
// took effect.
func (c *Core) ChangeMembership(change MembershipChange, done func(error)) {
	payload := &pb.Payload{Body: &pb.Payload_MembershipChange{MembershipChange: change.toProto()}}
	c.addProposal(pb.Queue_QUEUE_MEMBERSHIP, payload, func(_ any, err error) { done(err) })
}

func (c *Core) addProposal(queue pb.Queue, payload *pb.Payload, done func(any, error)) {
	if err := c.getRefusal(); err != nil {
		done(nil, err)
		return
	}
	c.queueProposal(queue, payload, done)
}

func (c *Core) queueProposal(queue pb.Queue, payload *pb.Payload, done func(any, error)) {
	all := &c.proposals
	if limit := c.config.Limits.PendingBytes; all.bytes[queue] >= limit {
		c.state.isHealthy = c.state.isHealthy && queue != pb.Queue_QUEUE_REFUTATION
		done(nil, apierror.New(apierror.Overloaded, "replica %d has reached its limit of %d bytes of pending writes", c.config.ID, limit))
		return
	}
	payload.OriginId, payload.ProposalId = c.config.ID, c.createID()
	added := &proposal{id: payload.GetProposalId(), queue: queue, payload: mustMarshal(payload), createdAt: c.environment.Now(), done: done}
	all.byID[added.id] = added
	all.ordered, all.unsent[queue] = append(all.ordered, added), append(all.unsent[queue], added)
	all.bytes[queue] += raftlog.GetEntrySize(added.payload)
}

func (c *Core) forwardProposals() {
	if c.election.leaderID == raft.None {
		return
	}
	c.forwardQueue(pb.Queue_QUEUE_REFUTATION, lanes.Refutation)
	c.forwardQueue(pb.Queue_QUEUE_MEMBERSHIP, lanes.Raft)
	isLocal := c.leadership != nil
	if len(c.proposals.unsent[pb.Queue_QUEUE_NORMAL]) > 0 && (isLocal || c.isDue(c.proposals.nextForwardAt)) {
		c.proposals.nextForwardAt = c.environment.Now() + c.scaleInterval(forwardInterval)
		c.forwardQueue(pb.Queue_QUEUE_NORMAL, lanes.Forward)
	}
}

func (c *Core) forwardQueue(queue pb.Queue, lane lanes.Lane) {
	unsent := slices.DeleteFunc(c.proposals.unsent[queue], (*proposal).isResolved)
	c.proposals.unsent[queue] = nil
	if len(unsent) == 0 {
		return
	}
	sent := &forward{id: c.createID(), term: c.election.term, sentAt: c.environment.Now(), proposals: unsent}
	message := &pb.Forward{Term: sent.term, Queue: queue, ForwardId: sent.id, Payloads: make([][]byte, len(unsent))}
	for i, pending := range unsent {
		pending.forward, message.Payloads[i] = sent, pending.payload
	}
	c.proposals.unconfirmed = append(c.proposals.unconfirmed, sent)
	c.sendMessage(c.election.leaderID, lane, &pb.Message{Body: &pb.Message_Forward{Forward: message}})
}

func (c *Core) handleForwardReceipt(receipt *pb.ForwardReceipt) {
	c.proposals.unconfirmed = slices.DeleteFunc(c.proposals.unconfirmed, func(sent *forward) bool {
		return sent.id == receipt.GetForwardId()
	})
}

// requeueLostProposals runs after the applied term has increased.
func (c *Core) requeueLostProposals() {
	all := &c.proposals
	isLost := func(sent *forward) bool { return sent != nil && sent.term < c.state.applied.Term }
	all.unconfirmed = slices.DeleteFunc(all.unconfirmed, isLost)
	for _, pending := range all.ordered {
		if isLost(pending.forward) {
			pending.forward = nil
			all.unsent[pending.queue] = append(all.unsent[pending.queue], pending)
		}
	}
}

// expireProposals handles what getRefusal cannot see: a lost forward, and a queue that moves too slowly.
func (c *Core) expireProposals(now time.Duration) {
	all := &c.proposals
	for len(all.unconfirmed) > 0 && now-all.unconfirmed[0].sentAt >= c.getProgressTimeout() {
		err := apierror.New(apierror.NoQuorum, "replica %d got no receipt from the leader", c.config.ID)
		for _, pending := range all.unconfirmed[0].proposals {
			c.failProposal(pending, err)
		}
		all.unconfirmed = all.unconfirmed[1:]
	}
	for _, pending := range all.ordered {
		if now-pending.createdAt < requestTimeout {
			break
		}
		c.failProposal(pending, c.createTimeoutError())
	}
	all.ordered = slices.DeleteFunc(all.ordered, (*proposal).isResolved)
}

func (c *Core) failProposals(cause error) {
	for _, pending := range c.proposals.ordered {
		c.failProposal(pending, cause)
	}
}

func (c *Core) failProposal(pending *proposal, cause error) {
	if pending.isResolved() {
		return
	}
	c.state.isHealthy = c.state.isHealthy && pending.queue != pb.Queue_QUEUE_REFUTATION
	if pending.forward != nil {
		cause = apierror.New(apierror.OutcomeUnknown, "the write was sent to a leader and may still commit: %v", cause)
	}
	c.resolveProposal(pending, nil, cause)
}

// resolveProposal ignores nil, which stands for a proposal that has failed before it was applied.
func (c *Core) resolveProposal(pending *proposal, result any, err error) {
	if pending == nil {
		return
	}
	done := pending.done
	delete(c.proposals.byID, pending.id)
	c.proposals.bytes[pending.queue] -= raftlog.GetEntrySize(pending.payload)
	pending.payload, pending.forward, pending.done = nil, nil, nil
	done(result, err)
}

func (p *proposal) isResolved() bool { return p.done == nil }
