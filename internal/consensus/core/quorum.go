package core

import (
	"time"

	"github.com/wuyan-lending/bcr/apierror"
)

// failoverAllowance is how long requests wait for a new leader after the election timeout.
const failoverAllowance = 350 * time.Millisecond

// quorum holds the evidence that the replica can reach a working quorum. Ticks renew it ten times a second even in
// an idle cluster. Apply is no evidence: a slow replica goes on applying its backlog after the quorum is lost.
type quorum struct {
	core *Core

	// committedAt is the last time that the commit index advanced.
	committedAt time.Duration
	// committedBytes measures the log that has recently been committed.
	committedBytes decayingSum
	// contactAt is the last time that a leader is known to have committed entries and heard this replica.
	contactAt time.Duration
	// heardAt holds the time of each peer's last Raft message or, on a follower, of its last probe outside recovery.
	heardAt map[uint64]time.Duration
	// peerSentAtMs holds Message.SentAtMs of each peer's last Raft message.
	peerSentAtMs map[uint64]uint64
	// echoedSentAt is the send time of this replica's newest message that a leader has echoed. Unlike the age of
	// contactAt, its age includes the time in transit.
	echoedSentAt time.Duration
}

func (q *quorum) getLastEvidenceTime() time.Duration { return min(q.committedAt, q.contactAt) }

// getDeadline returns the time at which the replica begins to refuse requests, unless new evidence arrives.
func (q *quorum) getDeadline() time.Duration {
	return q.getLastEvidenceTime() + q.core.getProgressTimeout()
}

func (c *Core) getProgressTimeout() time.Duration {
	return c.config.ElectionTimeout + failoverAllowance
}

func (q *quorum) advanceCommitIndex(index uint64) {
	if index <= q.core.log.CommitIndex {
		return
	}
	q.committedBytes.addValue(q.core.environment.Now(), float64(q.core.log.GetSizeBetween(q.core.log.CommitIndex, index)))
	q.core.log.CommitIndex, q.committedAt = index, q.core.environment.Now()
	if q.core.leadership != nil {
		q.contactAt = q.committedAt
	}
}

// getContactAge returns the value of Message.ContactAgeMs for a leader's message to followerID.
func (q *quorum) getContactAge(followerID uint64) time.Duration {
	return q.core.environment.Now() - min(q.committedAt, q.heardAt[followerID])
}

// recordEcho ignores a sentAtMs in the future, which is from an earlier run of the process.
func (q *quorum) recordEcho(sentAtMs uint64) {
	if sentAt := time.Duration(sentAtMs) * time.Millisecond; sentAt <= q.core.environment.Now() {
		q.echoedSentAt = max(q.echoedSentAt, sentAt)
	}
}

func (q *quorum) createNoQuorumError() error {
	if _, isMember := q.core.state.membership.FindMember(q.core.config.ID); !isMember || q.core.senders.hasMissedOwnRemoval() {
		return apierror.New(apierror.NoQuorum, "replica %d was removed from the cluster", q.core.config.ID)
	}
	duration := q.core.environment.Now() - q.getLastEvidenceTime()
	return apierror.New(apierror.NoQuorum, "replica %d has had no leader with a quorum for %v%s",
		q.core.config.ID, duration.Round(100*time.Millisecond), q.core.state.membership.describeSuspension())
}
