package core

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// unknownIndex is the index of a read that the leader has not answered.
const unknownIndex = math.MaxUint64

// reads holds this replica's linearizable reads. They are batched twice: each replica asks the leader once for all
// of its readers, and the leader confirms its leadership once for all replicas.
type reads struct {
	pending []*read // in order of creation, and therefore of index
	rounds  rounds[*read]
	poll    termPoll
}

type read struct {
	createdAt time.Duration
	index     uint64
	started   func() (readerCount int)
	done      func(appliedIndex uint64, err error)
}

// remoteRead is a ReadRequest at the leader.
type remoteRead struct {
	from, roundID uint64
}

// Read calls started just before it asks the leader, and done once the state reflects every write that completed on
// any replica before that. Until started, more readers can thus share the read; it returns their number. A refusal
// may come without started.
func (c *Core) Read(started func() (readerCount int), done func(appliedIndex uint64, err error)) {
	if err := c.getRefusal(); err != nil {
		done(0, err)
		return
	}
	c.addRead(started, done)
}

func (c *Core) addRead(started func() int, done func(uint64, error)) {
	added := &read{createdAt: c.environment.Now(), index: unknownIndex, started: started, done: done}
	c.reads.pending = append(c.reads.pending, added)
	c.reads.rounds.addReader(added)
}

func (c *Core) requestReadIndex() {
	// Only a busy replica paces its own rounds, whose readers then wait for Apply anyway.
	earliest := c.reads.rounds.lastSentAt + c.scaleInterval(appendInterval) - appendInterval
	if c.election.leaderID == raft.None || !c.isDue(max(c.reads.rounds.getNextRoundTime(), earliest)) {
		return
	}
	for _, unsent := range c.reads.rounds.unsent {
		c.reads.poll.addCredit(unsent.started(), c.environment.Now()-c.reads.rounds.lastSentAt)
	}
	request := &pb.ReadRequest{RoundId: c.createID()}
	c.reads.rounds.startRound(c.environment.Now(), request.GetRoundId())
	if !c.startPoll(request.GetRoundId()) {
		c.sendMessage(c.election.leaderID, lanes.Raft, &pb.Message{Body: &pb.Message_ReadRequest{ReadRequest: request}})
	}
}

func (c *Core) handleReadRequest(from uint64, request *pb.ReadRequest) {
	if c.leadership != nil {
		c.leadership.reads.addReader(remoteRead{from: from, roundID: request.GetRoundId()})
	}
}

// confirmReads starts a ReadIndex round, but not before the leader has committed an entry of its own term. Raft
// would hold the request until then, even beyond the end of the term.
func (c *Core) confirmReads() {
	rounds := &c.leadership.reads
	committed, _ := c.log.GetEntryID(c.log.CommitIndex)
	if committed.Term == c.election.term && c.isDue(max(rounds.getNextRoundTime(), rounds.lastSentAt+readIndexInterval)) {
		id := c.createID()
		rounds.startRound(c.environment.Now(), id)
		c.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, id))
	}
}

func (c *Core) handleConfirmedRead(confirmed raft.ReadState) {
	if c.leadership == nil {
		return
	}
	for _, reader := range c.leadership.reads.finishRound(binary.LittleEndian.Uint64(confirmed.RequestCtx)) {
		reply := &pb.ReadReply{RoundId: reader.roundID, Index: confirmed.Index}
		c.sendMessage(reader.from, lanes.Raft, &pb.Message{Body: &pb.Message_ReadReply{ReadReply: reply}})
	}
}

func (c *Core) handleReadReply(reply *pb.ReadReply) {
	for _, answered := range c.reads.rounds.finishRound(reply.GetRoundId()) {
		answered.index = reply.GetIndex()
	}
	c.requestReadIndex() // Otherwise the next round would be sent only after the released readers had run.
	c.releaseReads()
}

func (c *Core) releaseReads() {
	c.finishReads(func(pending *read) bool { return pending.index <= c.state.applied.Index }, nil)
}

func (c *Core) expireReads(now time.Duration) {
	if c.reads.rounds.hasUnansweredRound(now - c.getProgressTimeout()) {
		c.failReads(c.createNoQuorumError())
	}
	isExpired := func(pending *read) bool { return now-pending.createdAt >= requestTimeout }
	if len(c.reads.pending) > 0 && isExpired(c.reads.pending[0]) {
		c.finishReads(isExpired, c.createTimeoutError())
	}
}

func (c *Core) failReads(cause error) {
	c.reads.rounds = rounds[*read]{}
	c.finishReads(func(*read) bool { return true }, cause)
}

// finishReads answers the longest prefix of the pending reads for which isFinished holds.
func (c *Core) finishReads(isFinished func(*read) bool, err error) {
	pending := c.reads.pending
	count := slices.IndexFunc(pending, func(candidate *read) bool { return !isFinished(candidate) })
	if count < 0 {
		count = len(pending)
	}
	c.reads.pending = pending[count:]
	for _, finished := range pending[:count] {
		finished.done(c.state.applied.Index, err)
	}
}
