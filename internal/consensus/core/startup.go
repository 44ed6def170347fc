package core

import (
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/recovery"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const progressLogInterval = 5 * time.Second

// startup tracks the way from an opened disk to serving clients: recovery, then Raft, then one linearizable read,
// then the repair of bodies. Every seal that counted on a body write of an earlier run has a term below the fence,
// or a membership index below the replica's Rejoin entry. So it is applied before the repair, or rejected as stale.
type startup struct {
	recovery *recovery.Procedure // nil once the log can be trusted
	// isCatchingUp is true during the first read and the repair of bodies.
	isCatchingUp, isCopyingBodies bool
	isRecovered                   bool
	// needsRejoinEntry is true from a recovery without a fence until the replica has applied its Rejoin entry.
	needsRejoinEntry bool
	retryAt          time.Duration
	logAt            time.Duration // of the next progress message
	// fencedAt holds the time of each other replica's last fence.
	fencedAt map[uint64]time.Duration
}

// Vouch ends recovery on the operator's word that the disk holds everything that the replica ever wrote.
func (c *Core) Vouch() error {
	switch {
	case c.startup.recovery == nil:
		return apierror.New(apierror.FailedPrecondition, "replica %d is not waiting in recovery", c.config.ID)
	case c.startup.recovery.GetRefusal() != nil:
		return apierror.New(apierror.FailedPrecondition, "replica %d cannot join: %v", c.config.ID, c.startup.recovery.GetRefusal())
	case !c.log.Complete:
		return apierror.New(apierror.FailedPrecondition, "the disk of replica %d is empty or damaged, so it is not current", c.config.ID)
	case c.state.isBusy:
		return apierror.New(apierror.Recovering, "replica %d is replacing its state", c.config.ID)
	}
	c.config.Logger.Warn("the operator vouched for the disk; skipping recovery")
	c.startup.recovery = nil
	return nil
}

func (c *Core) startRecovery() {
	c.startup.isRecovered, c.startup.logAt = false, c.environment.Now()+progressLogInterval
	c.startup.recovery = recovery.Start(c.config.ID, c.log, recoveryHost{Environment: c.environment, core: c})
}

// handleLostEntries reacts to a leader that counts entries which the log lacks. That is possible only after a
// wrong Vouch, and would make Raft panic.
func (c *Core) handleLostEntries() {
	c.config.Logger.Error("the log lacks entries that this replica acknowledged")
	c.log.Complete, c.startup.isRecovered = false, false
	c.stopRaft()
}

func (c *Core) handleStateFailure(err error) {
	if c.state.err == nil {
		c.config.Logger.Error("refusing requests until the state can be stored", "error", err)
	}
	c.state.err, c.state.retryAt = err, c.environment.Now()+retryInterval
	c.startup.isRecovered = false
	c.stopRaft()
}

func (c *Core) advanceStartup() {
	if procedure := c.startup.recovery; procedure != nil && procedure.IsDone() {
		c.startup.recovery, c.startup.needsRejoinEntry = nil, procedure.HasSkippedFence()
	}
	switch {
	case c.node != nil:
		c.catchUp()
	case c.state.isBusy || c.startup.recovery != nil:
	case c.state.err != nil:
		c.reopenState()
	case !c.log.Complete:
		c.startRecovery()
	case c.isLogDurable():
		c.startRaft()
		c.catchUp()
	}
}

func (c *Core) reopenState() {
	if c.environment.Now() < c.state.retryAt {
		return
	}
	c.startStateJob(c.config.StateMachine.Reopen, func(err error) {
		if err == nil {
			err = c.loadApplied()
		}
		if err != nil {
			c.handleStateFailure(err)
			return
		}
		c.state.err = nil
	})
}

func (c *Core) catchUp() {
	if c.startup.isRecovered || c.startup.isCatchingUp || c.state.isLagging || c.environment.Now() < c.startup.retryAt {
		return
	}
	node := c.node
	finish := func(err error) {
		c.startup.isCatchingUp, c.startup.isCopyingBodies = false, false
		if err != nil {
			c.config.Logger.Warn("the replica has not caught up yet", "error", err)
			c.startup.retryAt = c.environment.Now() + retryInterval
		} else if node == c.node {
			c.config.Logger.Info("recovered", "applied_index", c.state.applied.Index, "term", c.log.Term)
			c.startup.isRecovered, c.installation.err = true, nil
		}
	}
	copyBodies := func(_ any, err error) {
		if err != nil {
			finish(err)
			return
		}
		c.startup.isCopyingBodies, c.startup.needsRejoinEntry = true, false
		c.environment.StartJob(WorkerBodies, c.environment.CopyBodies, finish)
	}
	c.startup.isCatchingUp = true
	c.addRead(func() int { return 0 }, func(_ uint64, err error) {
		if err == nil && c.startup.needsRejoinEntry {
			c.queueProposal(pb.Queue_QUEUE_MEMBERSHIP, &pb.Payload{Body: &pb.Payload_Rejoin{Rejoin: &pb.Rejoin{}}}, copyBodies)
			return
		}
		copyBodies(nil, err)
	})
}

func (c *Core) logStartupProgress(now time.Duration) {
	if !c.startup.isRecovered && now >= c.startup.logAt {
		c.startup.logAt = now + progressLogInterval
		if procedure := c.startup.recovery; procedure != nil && procedure.GetRefusal() != nil {
			c.config.Logger.Error("the replica cannot join the cluster", "error", procedure.GetRefusal())
			return
		}
		c.config.Logger.Info("still recovering", "reason", c.describeStartup())
	}
}

func (c *Core) describeStartup() string {
	return c.describeStartupStep() + c.installation.describeProgress()
}

func (c *Core) describeStartupStep() string {
	switch {
	case c.startup.recovery != nil:
		return c.startup.recovery.Describe()
	case c.installation.snapshot != nil || c.installation.err != nil:
		return "copying a snapshot from the leader"
	case c.node == nil:
		return "writing its log"
	case c.startup.isCopyingBodies:
		return "copying missing bodies"
	default:
		return "waiting for a leader and applying the log"
	}
}
