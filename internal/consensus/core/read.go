package core

import (
	"encoding/binary"
	"github.com/wuyan-lending/bcr/internal/base/trial"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// unknownIndex is the index of a read that the leader has not answered.
const unknownIndex = math.MaxUint64

// reads holds this replica's linearizable reads. They are batched twice: each replica asks the leader once for all
// of its readers, and the leader confirms its leadership once for all replicas.
type reads struct {
	core *Core

	pending []*read // in order of creation, and therefore of index
	rounds  rounds[*read]
	poll    termPoll
	// roundDuration is the time until the answer to the last round that got one.
	roundDuration time.Duration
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
	c.reads.addRead(started, done)
}

func (r *reads) addRead(started func() int, done func(uint64, error)) {
	added := &read{createdAt: r.core.environment.Now(), index: unknownIndex, started: started, done: done}
	r.pending = append(r.pending, added)
	r.rounds.addReader(added)
}

func (r *reads) requestReadIndex() {
	// Only a busy replica paces its own rounds, whose readers then wait for Apply anyway.
	earliest := r.rounds.lastSentAt + r.core.pacer.scaleInterval(appendInterval) - appendInterval
	earliest = trial.Select(trial.Select(earliest, 8, r.rounds.lastSentAt), 11, r.rounds.lastSentAt+3*time.Millisecond)
	if r.core.election.leaderID == raft.None || !r.core.pacer.isDue(max(r.rounds.getNextRoundTime(), earliest)) {
		return
	}
	for _, unsent := range r.rounds.unsent {
		r.poll.addCredit(unsent.started(), r.core.environment.Now()-r.rounds.lastSentAt)
	}
	request := &pb.ReadRequest{RoundId: r.core.createID()}
	r.rounds.startRound(r.core.environment.Now(), request.GetRoundId())
	if !r.startPoll(request.GetRoundId()) {
		r.core.sendMessage(r.core.election.leaderID, lanes.Raft, &pb.Message{Body: &pb.Message_ReadRequest{ReadRequest: request}})
	}
}

func (c *Core) handleReadRequest(from uint64, request *pb.ReadRequest) {
	if c.leadership != nil {
		c.leadership.reads.addReader(remoteRead{from: from, roundID: request.GetRoundId()})
	}
}

// confirmReads starts a ReadIndex round, but not before the leader has committed an entry of its own term. Raft
// would hold the request until then, even beyond the end of the term.
func (l *leadership) confirmReads() {
	rounds := &l.reads
	committed, _ := l.core.log.GetEntryID(l.core.log.CommitIndex)
	if committed.Term == l.core.election.term && l.core.pacer.isDue(max(rounds.getNextRoundTime(), rounds.lastSentAt+readIndexInterval)) {
		id := l.core.createID()
		rounds.startRound(l.core.environment.Now(), id)
		l.core.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, id))
	}
}

func (c *Core) handleConfirmedRead(confirmed raft.ReadState) {
	if c.leadership == nil {
		return
	}
	for _, reader := range c.leadership.reads.finishRound(binary.LittleEndian.Uint64(confirmed.RequestCtx)) {
		reply := &pb.ReadReply{RoundId: reader.roundID, Index: confirmed.Index, Term: c.election.term}
		c.sendMessage(reader.from, lanes.Raft, &pb.Message{Body: &pb.Message_ReadReply{ReadReply: reply}})
	}
}

func (r *reads) handleReadReply(reply *pb.ReadReply) {
	if r.core.stopIfDiverged(raftlog.EntryID{Term: reply.GetTerm(), Index: reply.GetIndex()}) {
		return
	}
	if sentAt, found := r.rounds.findSentTime(reply.GetRoundId()); found {
		r.roundDuration = r.core.environment.Now() - sentAt
	}
	for _, answered := range r.rounds.finishRound(reply.GetRoundId()) {
		answered.index = reply.GetIndex()
	}
	r.requestReadIndex() // Otherwise the next round would be sent only after the released readers had run.
	r.releaseReads()
}

func (r *reads) releaseReads() {
	r.finishReads(func(pending *read) bool { return pending.index <= r.core.state.applied.Index }, nil)
}

func (r *reads) expireReads(now time.Duration) {
	r.rounds.removeEmptyRounds(now - requestTimeout)
	// A round through the leader takes twice as long as a poll.
	if timeout := r.core.getProgressTimeout() + 2*r.roundDuration; r.rounds.hasUnansweredRound(now - timeout) {
		r.failReads(r.createUnansweredError(timeout))
	}
	isExpired := func(pending *read) bool { return now-pending.createdAt >= requestTimeout }
	if len(r.pending) > 0 && isExpired(r.pending[0]) {
		r.finishReads(isExpired, r.core.createTimeoutError())
	}
}

func (r *reads) createUnansweredError(timeout time.Duration) error {
	if r.core.environment.Now() >= r.core.quorum.getDeadline() {
		return r.core.quorum.createNoQuorumError()
	}
	return apierror.New(apierror.NoQuorum, "no leader with a quorum confirmed the read of replica %d within %v", r.core.config.ID, timeout.Round(10*time.Millisecond))
}

func (r *reads) failReads(cause error) {
	r.rounds.removeReaders()
	r.finishReads(func(*read) bool { return true }, cause)
}

// finishReads answers the longest prefix of the pending reads for which isFinished holds.
func (r *reads) finishReads(isFinished func(*read) bool, err error) {
	pending := r.pending
	count := slices.IndexFunc(pending, func(candidate *read) bool { return !isFinished(candidate) })
	if count < 0 {
		count = len(pending)
	}
	r.pending = pending[count:]
	for _, finished := range pending[:count] {
		finished.done(r.core.state.applied.Index, err)
	}
}
