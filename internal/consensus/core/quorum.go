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
	// committedAt is the last time that the commit index advanced.
	committedAt time.Duration
	// contactAt is the last time that a leader is known to have committed entries and heard this replica.
	contactAt time.Duration
	// heardAt holds the time of each peer's last Raft message.
	heardAt map[uint64]time.Duration
}

func (q *quorum) getLastEvidenceTime() time.Duration { return min(q.committedAt, q.contactAt) }

// getQuorumDeadline returns the time at which the replica begins to refuse requests, unless new evidence arrives.
func (c *Core) getQuorumDeadline() time.Duration {
	return c.quorum.getLastEvidenceTime() + c.getProgressTimeout()
}

func (c *Core) getProgressTimeout() time.Duration {
	return c.config.ElectionTimeout + failoverAllowance
}

func (c *Core) advanceCommitIndex(index uint64) {
	if index <= c.log.CommitIndex {
		return
	}
	c.log.CommitIndex, c.quorum.committedAt = index, c.environment.Now()
	if c.leadership != nil {
		c.quorum.contactAt = c.quorum.committedAt
	}
}

// getContactAge returns the value of Message.ContactAgeMs for a leader's message to followerID.
func (c *Core) getContactAge(followerID uint64) time.Duration {
	return c.environment.Now() - min(c.quorum.committedAt, c.quorum.heardAt[followerID])
}

func (c *Core) createNoQuorumError() error {
	if _, isMember := c.state.membership.FindMember(c.config.ID); !isMember {
		return apierror.New(apierror.NoQuorum, "replica %d was removed from the cluster", c.config.ID)
	}
	duration := c.environment.Now() - c.quorum.getLastEvidenceTime()
	return apierror.New(apierror.NoQuorum, "replica %d has had no leader with a quorum for %v", c.config.ID, duration.Round(100*time.Millisecond))
}
