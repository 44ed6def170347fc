package core

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

// maxEarlyTickCount bounds the early ticks in flight. It covers a round trip of 80 ms.
const maxEarlyTickCount = 8

// isEarlyTickDue reports whether to propose a tick for the state machine's backlog. Such ticks are small but slow to
// apply, so none is added while one waits for Apply: they would accumulate ahead of refutations.
func (l *leadership) isEarlyTickDue() bool {
	ticks := l.unappliedTicks
	return l.core.state.hasBacklog && (len(ticks) == 0 || (ticks[0] > l.core.log.CommitIndex && len(ticks) < maxEarlyTickCount))
}

func (l *leadership) createTickEntry() *raftpb.Entry {
	l.isTickDue, l.lastTickAt = false, l.core.environment.Now()
	sequence, tick := l.meter.CreateTick(l.lastTickAt)
	return &raftpb.Entry{Data: mustMarshal(&pb.Payload{RulesVersion: statemachine.RulesVersion, Body: &pb.Payload_Tick{Tick: &pb.Tick{
		Sequence:           sequence,
		CreditMs:           tick.CreditMs,
		StartDelayMs:       tick.StartDelayMs,
		ConfigurationIndex: l.core.state.membership.getLastChangeIndex(),
	}}})}
}

// sampleHealth records any moment at which the replica would not have accepted a refutation. elapsed is the time
// since the previous sample.
func (c *Core) sampleHealth(elapsed time.Duration) {
	if elapsed > clock.MaxReportDelay || !c.isAcceptingRefutations() {
		c.state.isHealthy = false
	}
}

func (c *Core) isAcceptingRefutations() bool {
	return c.election.leaderID != raft.None && c.getRefusal() == nil && c.environment.IsAcceptingRefutations()
}

// reportHealth answers an applied tick of the given term. The report follows the refutations that the replica has
// accepted on the same connection, so those enter the log before the tick that credits the time of their arrival.
func (c *Core) reportHealth(term uint64, tick *pb.Tick) {
	wasHealthy := c.state.isHealthy
	c.state.isHealthy = c.isAcceptingRefutations()
	if wasHealthy && c.state.isHealthy && term == c.election.term {
		c.proposals.forwardQueue(pb.Queue_QUEUE_REFUTATION, lanes.Refutation)
		report := &pb.HealthReport{Term: term, TickSequence: tick.GetSequence()}
		c.sendMessage(c.election.leaderID, lanes.Refutation, &pb.Message{Body: &pb.Message_HealthReport{HealthReport: report}})
	}
}

func (c *Core) handleHealthReport(from uint64, report *pb.HealthReport) {
	if c.leadership != nil && report.GetTerm() == c.election.term {
		c.leadership.meter.AddReport(c.environment.Now(), report.GetTickSequence(), from, c.state.membership.GetVoters())
	}
}
