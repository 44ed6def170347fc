package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// requestTimeout bounds a proposal or read on a replica that makes progress, but too slowly.
	requestTimeout = 5 * time.Second
	// applyStallTimeout is the duration of one Apply after which a leader resigns.
	applyStallTimeout = 2 * time.Second
	// unresponsiveTimeout is the duration of one write or Apply after which the replica ignores Raft messages, so that
	// the others regard it as down and its memory stays bounded.
	unresponsiveTimeout = 3 * time.Second
)

// ErrStopped refuses the requests to a replica that has stopped.
var ErrStopped = apierror.New(apierror.Unavailable, "the replica is shutting down")

// Status describes a replica at one moment.
type Status struct {
	ID, LeaderID, Term        uint64
	CommitIndex, AppliedIndex statemachine.CommitIndex
	Role                      bcrv1.ReplicaRole
	Membership                Membership
	// AppliedTerm is the term of the entry at AppliedIndex. Unlike Term it has had a leader, so any replica that
	// restarts afterwards fences with a higher one.
	AppliedTerm uint64
	// LogBytes is the size of the retained log.
	LogBytes  uint64
	Throttled Throttled
	// Recovered reports that recovery, a first linearizable read and the repair of bodies are done. Before that the
	// state may be arbitrarily old, and no client may read it.
	Recovered bool
	// CopyingLog reports that committed entries or a snapshot wait for the replica's link, or may do so, or that Apply is far behind.
	CopyingLog bool
	// Refusal is the *apierror.Error that a request would get, or nil if the replica is ready.
	Refusal error
	// snapshotSpaceErr is set while the disk is too small for a snapshot. Refusal then includes its text.
	snapshotSpaceErr error
	// repeatedSnapshotErr is set while snapshots keep failing for any reason.
	repeatedSnapshotErr error
	// isWaitingForReplies reports that recovery lacks the replies of other replicas.
	isWaitingForReplies bool
	// isRecoveryRefused reports that recovery can never finish with this disk.
	isRecoveryRefused bool
	// isLogWriteHung reports that a write of the log has taken unresponsiveTimeout. Refusal omits that during the start.
	isLogWriteHung bool
}

// GetStatus returns the present status.
func (c *Core) GetStatus() Status {
	return Status{
		ID:           c.config.ID,
		LeaderID:     c.election.leaderID,
		Term:         c.log.Term,
		CommitIndex:  statemachine.CommitIndex(c.log.CommitIndex),
		AppliedIndex: statemachine.CommitIndex(c.state.applied.Index),
		AppliedTerm:  c.state.applied.Term,
		Role:         c.getRole(),
		Membership:   c.state.membership,
		LogBytes:     c.log.GetSizeAfter(0),
		Throttled:    c.pacer.throttled,
		Recovered:    c.startup.isRecovered,
		CopyingLog:   c.node == nil || c.election.isBehindLeader || c.state.isFarBehind(),
		Refusal:      c.getRefusal(),

		snapshotSpaceErr:    c.installation.getSpaceError(),
		repeatedSnapshotErr: c.installation.getRepeatedFailure(),
		isWaitingForReplies: c.startup.recovery != nil && c.startup.recovery.IsWaitingForReplies(),
		isRecoveryRefused:   c.startup.recovery != nil && c.startup.recovery.GetRefusal() != nil,
		isLogWriteHung:      c.disk.getWriteDuration() >= unresponsiveTimeout && !c.wasRecentlyPaused(),
	}
}

// IsRecovering reports that Raft does not run. The replica then cannot vote, and its applied state may belong to another log than the cluster's.
func (s Status) IsRecovering() bool { return s.Role == bcrv1.ReplicaRole_REPLICA_ROLE_RECOVERING }

// CheckLog returns an error if the replica cannot store the log or obtain a snapshot, lacks replies for its recovery, refuses to join, or runs Raft without a leader.
// Raft does not run during recovery or the copy of a snapshot, which need no leader.
func (s Status) CheckLog() error {
	switch {
	case s.isLogWriteHung:
		return apierror.New(apierror.StorageFailure, "the disk of replica %d is stalled", s.ID)
	case apierror.ReasonOf(s.Refusal) == apierror.StorageFailure, s.isWaitingForReplies, s.isRecoveryRefused:
		return s.Refusal
	case s.LeaderID == raft.None && !s.IsRecovering():
		return apierror.New(apierror.NoQuorum, "no leader reaches replica %d", s.ID)
	default:
		return cmp.Or(s.snapshotSpaceErr, s.repeatedSnapshotErr)
	}
}

func (c *Core) getRole() bcrv1.ReplicaRole {
	member, isMember := c.state.membership.FindMember(c.config.ID)
	switch {
	case c.node == nil:
		return bcrv1.ReplicaRole_REPLICA_ROLE_RECOVERING
	case c.election.role == raft.StateLeader:
		return bcrv1.ReplicaRole_REPLICA_ROLE_LEADER
	case !isMember || member.Learner:
		return bcrv1.ReplicaRole_REPLICA_ROLE_LEARNER
	case c.election.role == raft.StateFollower:
		return bcrv1.ReplicaRole_REPLICA_ROLE_FOLLOWER
	default:
		return bcrv1.ReplicaRole_REPLICA_ROLE_CANDIDATE
	}
}

// getRefusal returns why the replica takes no request, or nil.
func (c *Core) getRefusal() error {
	id, hasQuorum := c.config.ID, c.environment.Now() < c.quorum.getDeadline()
	switch {
	case c.disk.err != nil:
		return apierror.New(apierror.StorageFailure, "replica %d cannot %v", id, c.disk.err)
	case c.state.err != nil:
		return apierror.New(apierror.StorageFailure, "replica %d cannot store its state: %v", id, c.state.err)
	case c.node == nil || !c.startup.isRecovered:
		return apierror.New(apierror.Recovering, "replica %d is recovering: %s", id, c.startup.describeStartup())
	case hasQuorum && c.getStallDuration() < c.getProgressTimeout():
		if c.state.isLagging {
			return apierror.New(apierror.Recovering, "replica %d is catching up on the log", id)
		}
		return nil
	case (c.disk.isStalled() || c.isUnresponsive()) && !c.wasRecentlyPaused():
		return apierror.New(apierror.StorageFailure, "the disk of replica %d is stalled", id)
	case hasQuorum:
		return apierror.New(apierror.Overloaded, "replica %d is behind in applying the log", id)
	default:
		return c.quorum.createNoQuorumError()
	}
}

func (s *state) getApplyDuration() time.Duration {
	if !s.isBusy {
		return 0
	}
	return s.core.environment.Now() - s.jobStartedAt
}

func (s *state) isApplyStalled() bool { return s.getApplyDuration() >= applyStallTimeout }

// getStallDuration returns how long the current log write or Apply has taken, whichever is longer.
func (c *Core) getStallDuration() time.Duration {
	return max(c.disk.getWriteDuration(), c.state.getApplyDuration())
}

func (c *Core) isUnresponsive() bool { return c.getStallDuration() >= unresponsiveTimeout }

// wasRecentlyPaused reports that the process itself did not run, so the duration of a job says nothing about the disk.
func (c *Core) wasRecentlyPaused() bool {
	now := c.environment.Now()
	return now < c.pauseExpiresAt || now-c.lastTimerAt >= c.config.ElectionTimeout
}

func (c *Core) createTimeoutError() error {
	return apierror.New(apierror.Overloaded, "replica %d did not finish the request within %v", c.config.ID, requestTimeout)
}

func (c *Core) expireRequests(now time.Duration) {
	// Before isRecovered the only request is the replica's own first read. Behind a slow Apply, requests are
	// probably committed, and failing them would only add retries to the load.
	if c.startup.isRecovered && len(c.proposals.byID)+len(c.reads.pending) > 0 {
		if err := c.getRefusal(); err != nil && apierror.ReasonOf(err) != apierror.Overloaded {
			c.failRequests(err)
		}
	}
	c.proposals.expireProposals(now)
	c.reads.expireReads(now)
}

func (c *Core) failRequests(cause error) {
	c.proposals.failProposals(cause)
	c.reads.failReads(cause)
}
