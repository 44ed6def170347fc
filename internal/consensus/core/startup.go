package core

import (
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/recovery"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const progressLogInterval = 5 * time.Second

// startup tracks the way from an opened disk to serving clients: recovery, then Raft, then one linearizable read,
// then the repair of bodies. Every seal that counted on a body write of an earlier run has a term below the fence,
// or a membership index below the replica's Rejoin entry. So it is applied before the repair, or rejected as stale.
type startup struct {
	core *Core

	recovery *recovery.Procedure // nil once the log can be trusted
	// hasRunRaft reports that this process has recovered its log, which a later loss of the state does not undo.
	hasRunRaft bool
	// needsRecovery reports that a leader has contradicted the committed log, until recovery starts.
	needsRecovery bool
	// isCatchingUp is true during the first read and the repair of bodies.
	isCatchingUp, isCopyingBodies bool
	isRecovered                   bool
	// copyErr is the failure of the latest attempt to catch up, if that reached the repair of bodies.
	copyErr error
	// needsRejoinEntry is true from a recovery without a fence until the replica has applied its Rejoin entry.
	needsRejoinEntry bool
	// isSyncingCopiedLog is true from the end of a recovery that has extended the log until Raft starts or another recovery does.
	isSyncingCopiedLog bool
	retryAt            time.Duration
	logAt              time.Duration // of the next progress message
	// These are the last times at which recovery and Raft began, and that of the first repair of bodies since then. They are only logged.
	startedAt, raftStartedAt, caughtUpAt time.Duration
	// fencedAt holds the time of each other replica's last fence.
	fencedAt map[uint64]time.Duration
	// voteExclusions holds the last term in which each replica must get no vote. Recovery restores it after a restart.
	voteExclusions map[uint64]uint64
}

// Vouch takes the operator's word on subject. Without one, the disk holds everything that the replica ever wrote, and recovery
// ends. Any other subject only answers the question on which recovery waits, so a late or repeated call skips no step.
func (c *Core) Vouch(subject bcrv1.VouchSubject, wallTime time.Time) error {
	switch {
	case c.startup.recovery == nil:
		return apierror.New(apierror.FailedPrecondition, "replica %d is not waiting in recovery", c.config.ID)
	case c.startup.recovery.GetRefusal() != nil:
		return apierror.New(apierror.FailedPrecondition, "replica %d cannot join: %v", c.config.ID, c.startup.recovery.GetRefusal())
	case !c.log.Complete:
		return apierror.New(apierror.FailedPrecondition, "the disk of replica %d is empty or damaged, so it is not current", c.config.ID)
	case subject != bcrv1.VouchSubject_VOUCH_SUBJECT_UNSPECIFIED:
		return c.confirmSubject(subject)
	case c.state.isBusy:
		return apierror.New(apierror.Recovering, "replica %d is replacing its state", c.config.ID)
	case c.startup.recovery.NeedsConfirmation():
		return apierror.New(apierror.FailedPrecondition, "replica %d does not ask about its disk: %s", c.config.ID, c.startup.recovery.Describe())
	case !c.state.adoptGenesisMembership():
		return apierror.New(apierror.FailedPrecondition, "the state of replica %d is damaged, so it needs a snapshot", c.config.ID)
	}
	c.config.Logger.Warn("the operator vouched for the disk; skipping recovery")
	c.log.RaiseTerm(c.startup.recovery.ChooseUnusedTerm(wallTime), c.config.ID)
	c.startup.recovery, c.log.TailUncertain = nil, false
	return nil
}

func (c *Core) confirmSubject(subject bcrv1.VouchSubject) error {
	switch procedure := c.startup.recovery; {
	case subject == bcrv1.VouchSubject_VOUCH_SUBJECT_GENESIS_FILE && procedure.ConfirmGenesisFile():
		c.config.Logger.Warn("the operator vouched for the genesis file; rebuilding the state from the log")
	case subject == bcrv1.VouchSubject_VOUCH_SUBJECT_LOG_EPOCH && procedure.ConfirmLogEpoch():
		c.config.Logger.Warn("the operator vouched for the registry epoch of the log; copying a snapshot")
	default:
		return apierror.New(apierror.FailedPrecondition, "replica %d does not ask about %v: %s", c.config.ID, subject, procedure.Describe())
	}
	return nil
}

func (s *startup) startRecovery() {
	s.isRecovered, s.needsRecovery, s.logAt = false, false, s.core.environment.Now()+progressLogInterval
	s.isSyncingCopiedLog, s.startedAt = false, s.core.environment.Now()
	s.recovery = recovery.Start(s.core.config.ID, s.core.log, recoveryHost{Environment: s.core.environment, core: s.core})
}

// handleLostEntries reacts to a leader that counts entries which the log lacks. That is possible only after a
// wrong Vouch, and would make Raft panic.
func (c *Core) handleLostEntries() {
	c.config.Logger.Error("the log lacks entries that this replica acknowledged")
	c.log.Complete, c.startup.isRecovered, c.startup.hasRunRaft = false, false, false
	c.stopRaft()
}

func (s *state) handleFailure(err error) {
	if s.err == nil {
		s.core.config.Logger.Error("refusing requests until the state can be stored", "error", err)
	}
	s.err, s.retryAt = err, s.core.environment.Now()+retryInterval
	s.core.startup.isRecovered = false
	s.core.stopRaft()
}

func (s *startup) advanceStartup() {
	if procedure := s.recovery; procedure != nil && procedure.IsDone() {
		s.recovery, s.needsRejoinEntry, s.isSyncingCopiedLog = nil, procedure.HasSkippedFence(), procedure.IsExtendingLog()
	}
	if s.hasRunRaft && s.core.log.Complete && s.core.state.isUsable && !s.core.state.isBusy {
		s.recovery = nil
	}
	switch {
	case s.core.node != nil:
		s.catchUp()
	case s.core.state.isBusy || s.recovery != nil:
	case s.core.state.err != nil:
		s.core.state.reopenState()
	case s.needsRecovery || !s.core.log.Complete || !s.core.state.isUsable:
		s.startRecovery()
	case s.core.disk.isDurable():
		s.hasRunRaft, s.isSyncingCopiedLog, s.raftStartedAt = true, false, s.core.environment.Now()
		s.core.startRaft()
		s.catchUp()
	}
}

// canApplyBeforeRaft reports whether the replica may apply the committed entries that recovery copies. Otherwise the
// time of the copy would add to that of the backlog. See journal/catch-up.md.
func (s *startup) canApplyBeforeRaft() bool {
	isCopying := s.isSyncingCopiedLog || s.recovery != nil && s.recovery.IsExtendingLog()
	return isCopying && s.core.state.isUsable && s.core.state.err == nil
}

func (s *state) reopenState() {
	if s.core.environment.Now() < s.retryAt {
		return
	}
	s.startJob(s.core.config.StateMachine.Reopen, func(err error) {
		if err == nil {
			err = s.loadApplied()
		}
		if err != nil {
			s.handleFailure(err)
			return
		}
		s.err = nil
	})
}

func (s *startup) catchUp() {
	if s.isRecovered || s.isCatchingUp || s.core.state.isLagging || s.core.environment.Now() < s.retryAt {
		return
	}
	node := s.core.node
	finish := func(err error) {
		if s.copyErr = nil; s.isCopyingBodies {
			s.copyErr = err
		}
		s.isCatchingUp, s.isCopyingBodies = false, false
		if err != nil {
			s.core.config.Logger.Warn("the replica has not caught up yet", "error", err)
			s.retryAt = s.core.environment.Now() + retryInterval
		} else if node == s.core.node {
			s.core.config.Logger.Info("recovered", "applied_index", s.core.state.applied.Index, "term", s.core.log.Term,
				"log_copy", s.raftStartedAt-s.startedAt, "catch_up", s.caughtUpAt-s.raftStartedAt, "packs", s.core.environment.Now()-s.caughtUpAt)
			s.isRecovered, s.core.installation.err, s.core.installation.failures = true, nil, snapshotFailures{}
		}
	}
	copyBodies := func(_ any, err error) {
		if err != nil {
			finish(err)
			return
		}
		if s.isCopyingBodies, s.needsRejoinEntry = true, false; s.caughtUpAt <= s.raftStartedAt {
			s.caughtUpAt = s.core.environment.Now()
		}
		s.core.environment.StartJob(WorkerBodies, s.core.environment.CopyBodies, finish)
	}
	s.isCatchingUp = true
	s.core.reads.addRead(func() int { return 0 }, func(_ uint64, err error) {
		if err == nil && s.needsRejoinEntry {
			s.core.proposals.queueProposal(pb.Queue_QUEUE_MEMBERSHIP, &pb.Payload{Body: &pb.Payload_Rejoin{Rejoin: &pb.Rejoin{}}}, copyBodies)
			return
		}
		copyBodies(nil, err)
	})
}

func (s *startup) logProgress(now time.Duration) {
	if !s.isRecovered && now >= s.logAt {
		s.logAt = now + progressLogInterval
		if procedure := s.recovery; procedure != nil && procedure.GetRefusal() != nil {
			s.core.config.Logger.Error("the replica cannot join the cluster", "error", procedure.GetRefusal())
			return
		}
		s.core.config.Logger.Info("still recovering", "reason", s.describeStartup(), "applied_index", s.core.state.applied.Index, "commit_index", s.core.log.CommitIndex)
	}
}

func (s *startup) describeStartup() string {
	return s.describeStartupStep() + s.core.installation.describeProgress()
}

func (s *startup) describeStartupStep() string {
	switch {
	case s.recovery != nil:
		return s.recovery.Describe()
	case s.core.installation.snapshot != nil || s.core.installation.err != nil:
		return "copying a snapshot from the leader"
	case s.core.node == nil:
		return "writing its log"
	case s.copyErr != nil:
		return "copying missing bodies: " + s.copyErr.Error()
	case s.isCopyingBodies:
		return "copying missing bodies"
	default:
		return "waiting for a leader and applying the log"
	}
}
