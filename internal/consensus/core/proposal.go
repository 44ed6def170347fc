package core

import (
	"cmp"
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

// Once a normal command has waited for standingQueueDelay, a replica admits only what takes maxQueueDelay at its recent rate. In a
// longer queue every command would commit after requestTimeout, and be sent again. See journal/overload.md.
const standingQueueDelay, maxQueueDelay = 500 * time.Millisecond, 2500 * time.Millisecond

// Priority selects the queue and the peer connection of a command.
type Priority uint8

const (
	// PriorityNormal commands wait while the leader's window of unapplied entries is full.
	PriorityNormal Priority = iota
	// PriorityRefutation commands enter the log ahead of normal ones and of ticks.
	PriorityRefutation
	// PriorityOperator commands share the queue of membership changes, and make every change in transit stale.
	PriorityOperator
	// PrioritySeries commands share the queue of refutations while that leaves it shorter than one small batch. The others are normal.
	PrioritySeries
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

// proposals holds this replica's unresolved proposals. Each is in byID and ordered, counts in bytes, and either is in unsent or
// has a forward. Only resolveProposal removes one from byID and bytes, so its done runs exactly once.
type proposals struct {
	core *Core

	byID map[uint64]*proposal
	// ordered is in order of creation. It and unsent may still hold resolved proposals.
	ordered       []*proposal
	unsent        [queueCount][]*proposal
	bytes         [queueCount]uint64
	nextForwardAt time.Duration // of normal commands
	// appliedBytes has the normal commands of the last second that this replica proposed.
	appliedBytes decayingSum
	// unconfirmed holds the forwards without a receipt, oldest first.
	unconfirmed []*forward
	monitor     forwardMonitor
}

// ProposeCommand replicates command and calls done once: with the result of this replica's Apply, with a definite refusal,
// or with apierror.OutcomeUnknown.
func (c *Core) ProposeCommand(priority Priority, command []byte, done func(result any, err error)) {
	queue, payload := pb.Queue_QUEUE_NORMAL, &pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Command{Command: command}}
	switch priority {
	case PriorityRefutation:
		queue = pb.Queue_QUEUE_REFUTATION
	case PrioritySeries:
		if c.proposals.bytes[pb.Queue_QUEUE_REFUTATION]+uint64(len(command)) <= c.config.Limits.ApplyBacklogBytes/2 {
			queue = pb.Queue_QUEUE_REFUTATION
		}
	case PriorityOperator:
		queue, payload.FencesMembership = pb.Queue_QUEUE_MEMBERSHIP, true
	}
	c.proposals.addProposal(queue, payload, done)
}

// ChangeMembership is like ProposeCommand. A nil error means that the entry was applied; Status shows whether the change
// took effect.
func (c *Core) ChangeMembership(change MembershipChange, done func(error)) {
	encoded := change.toProto()
	encoded.InitialMemberCount = uint64(c.state.membership.GetInitialMemberCount())
	payload := &pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_MembershipChange{MembershipChange: encoded}}
	c.proposals.addProposal(pb.Queue_QUEUE_MEMBERSHIP, payload, func(_ any, err error) { done(err) })
}

// FenceMembership is like ProposeCommand. Its entry gives the membership a new index, which makes every change in transit stale.
func (c *Core) FenceMembership(done func(any, error)) {
	c.proposals.addProposal(pb.Queue_QUEUE_MEMBERSHIP, &pb.Payload{Body: &pb.Payload_Rejoin{Rejoin: &pb.Rejoin{}}}, done)
}

func (p *proposals) addProposal(queue pb.Queue, payload *pb.Payload, done func(any, error)) {
	if err := p.core.getRefusal(); err != nil {
		done(nil, err)
		return
	}
	p.queueProposal(queue, payload, done)
}

func (p *proposals) queueProposal(queue pb.Queue, payload *pb.Payload, done func(any, error)) {
	if limit := p.core.config.Limits.PendingBytes; p.bytes[queue] >= limit {
		p.core.state.isHealthy = p.core.state.isHealthy && queue != pb.Queue_QUEUE_REFUTATION
		done(nil, apierror.New(apierror.Overloaded, "replica %d has reached its limit of %d bytes of pending writes", p.core.config.ID, limit))
		return
	}
	if queue == pb.Queue_QUEUE_NORMAL && p.isQueueTooLong() {
		done(nil, apierror.New(apierror.Overloaded, "replica %d has pending writes for over %v at the log's present rate", p.core.config.ID, maxQueueDelay))
		return
	}
	payload.OriginId, payload.ProposalId = p.core.config.ID, p.core.createID()
	added := &proposal{id: payload.GetProposalId(), queue: queue, payload: mustMarshal(payload), createdAt: p.core.environment.Now(), done: done}
	p.byID[added.id] = added
	p.ordered, p.unsent[queue] = append(p.ordered, added), append(p.unsent[queue], added)
	p.bytes[queue] += raftlog.GetEntrySize(added.payload)
}

func (p *proposals) isQueueTooLong() bool {
	now := p.core.environment.Now()
	if p.bytes[pb.Queue_QUEUE_NORMAL] < max(uint64(p.appliedBytes.withPeriod(now, maxQueueDelay).sum), p.core.config.Limits.ApplyBacklogBytes) {
		return false
	}
	oldest := slices.IndexFunc(p.ordered, func(pending *proposal) bool { return pending.queue == pb.Queue_QUEUE_NORMAL && !pending.isResolved() })
	return now-p.ordered[oldest].createdAt >= standingQueueDelay
}

func (p *proposals) forwardProposals() {
	if p.core.election.leaderID == raft.None {
		return
	}
	p.forwardQueue(pb.Queue_QUEUE_REFUTATION, lanes.Refutation)
	p.forwardQueue(pb.Queue_QUEUE_MEMBERSHIP, lanes.Raft)
	isLocal := p.core.leadership != nil
	if len(p.unsent[pb.Queue_QUEUE_NORMAL]) > 0 && (isLocal || p.core.pacer.isDue(p.nextForwardAt)) {
		p.nextForwardAt = p.core.environment.Now() + p.core.pacer.scaleInterval(forwardInterval)
		p.forwardQueue(pb.Queue_QUEUE_NORMAL, lanes.Forward)
	}
}

func (p *proposals) forwardQueue(queue pb.Queue, lane lanes.Lane) {
	unsent := slices.DeleteFunc(p.unsent[queue], (*proposal).isResolved)
	p.unsent[queue] = nil
	if len(unsent) == 0 {
		return
	}
	sent := &forward{id: p.core.createID(), term: p.core.election.term, sentAt: p.core.environment.Now(), proposals: unsent}
	message := &pb.Forward{Term: sent.term, Queue: queue, ForwardId: sent.id, Payloads: make([][]byte, len(unsent))}
	for i, pending := range unsent {
		pending.forward, message.Payloads[i] = sent, pending.payload
	}
	p.unconfirmed = append(p.unconfirmed, sent)
	p.core.sendMessage(p.core.election.leaderID, lane, &pb.Message{Body: &pb.Message_Forward{Forward: message}})
}

func (p *proposals) handleForwardReceipt(receipt *pb.ForwardReceipt) {
	if overdue := p.monitor.overdue; overdue != nil && receipt.GetForwardId() <= overdue.id { // The connection is only slow.
		p.monitor.overdue = nil
	}
	p.unconfirmed = slices.DeleteFunc(p.unconfirmed, func(sent *forward) bool {
		return sent.id == receipt.GetForwardId()
	})
}

// requeueLostProposals runs after the applied term has increased.
func (p *proposals) requeueLostProposals() {
	isLost := func(sent *forward) bool { return sent != nil && sent.term < p.core.state.applied.Term }
	p.unconfirmed = slices.DeleteFunc(p.unconfirmed, isLost)
	for _, pending := range p.ordered {
		if isLost(pending.forward) {
			pending.forward = nil
			p.unsent[pending.queue] = append(p.unsent[pending.queue], pending)
		}
	}
}

// expireProposals handles what getRefusal cannot see: a lost forward, and a queue that moves too slowly.
func (p *proposals) expireProposals(now time.Duration) {
	// The age of the echo grows in a partition, and the last read may be old, so only both together show a slow link.
	roundTrip := min(now-p.core.quorum.echoedSentAt, p.core.reads.roundDuration)
	for len(p.unconfirmed) > 0 && now-p.unconfirmed[0].sentAt >= max(p.core.getProgressTimeout(), 2*roundTrip) {
		err := apierror.New(apierror.NoQuorum, "replica %d got no receipt from the leader", p.core.config.ID)
		for _, pending := range p.unconfirmed[0].proposals {
			p.failProposal(pending, err)
		}
		p.monitor.overdue, p.unconfirmed = cmp.Or(p.monitor.overdue, p.unconfirmed[0]), p.unconfirmed[1:]
	}
	for _, pending := range p.ordered {
		if now-pending.createdAt < requestTimeout {
			break
		}
		p.failProposal(pending, p.core.createTimeoutError())
	}
	p.ordered = slices.DeleteFunc(p.ordered, (*proposal).isResolved)
}

func (p *proposals) failProposals(cause error) {
	for _, pending := range p.ordered {
		p.failProposal(pending, cause)
	}
}

func (p *proposals) failProposal(pending *proposal, cause error) {
	if pending.isResolved() {
		return
	}
	p.core.state.isHealthy = p.core.state.isHealthy && pending.queue != pb.Queue_QUEUE_REFUTATION
	if pending.forward != nil {
		cause = apierror.New(apierror.OutcomeUnknown, "the write was sent to a leader and may still commit: %v", cause)
	}
	p.resolveProposal(pending, nil, cause)
}

// resolveProposal ignores nil, which stands for a proposal that has failed before it was applied.
func (p *proposals) resolveProposal(pending *proposal, result any, err error) {
	if pending == nil {
		return
	}
	if err == nil && pending.queue == pb.Queue_QUEUE_NORMAL {
		p.appliedBytes.addValue(p.core.environment.Now(), float64(raftlog.GetEntrySize(pending.payload)))
	}
	done := pending.done
	delete(p.byID, pending.id)
	p.bytes[pending.queue] -= raftlog.GetEntrySize(pending.payload)
	pending.payload, pending.forward, pending.done = nil, nil, nil
	done(result, err)
}

func (p *proposal) isResolved() bool { return p.done == nil }
