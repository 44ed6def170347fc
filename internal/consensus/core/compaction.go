package core

import (
	"time"

	"go.etcd.io/raft/v3"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	retainRequestInterval = 500 * time.Millisecond
	// retainDuration leaves a replica time to fetch the entries that follow its snapshot.
	retainDuration = 10 * time.Second
	// maxRetainedLag is how long a leader requests the log for a follower that is down or behind. It covers a restart,
	// after which the log is far cheaper than a snapshot.
	maxRetainedLag = 20 * time.Second
)

// compaction tracks which part of the log is still needed.
type compaction struct {
	// durableIndex is the applied index that survives a crash. The log is never compacted above it.
	durableIndex uint64
	isSyncing    bool
	// retentions has the last RetainLog request of each replica, and nextRequestAt is the time of this one's next.
	retentions    map[uint64]retention
	nextRequestAt time.Duration
}

type retention struct {
	afterIndex uint64
	expiresAt  time.Duration
}

// compactLog makes the state durable after every SyncIntervalBytes of applied entries, and then discards old ones.
func (c *Core) compactLog() {
	if c.node == nil || c.compaction.isSyncing {
		return
	}
	index, generation := c.state.applied.Index, c.state.generation
	if c.log.GetSizeBetween(c.compaction.durableIndex, index) < c.config.Limits.SyncIntervalBytes {
		return
	}
	c.compaction.isSyncing = true
	c.environment.StartJob(WorkerSync, c.config.StateMachine.Sync, func(err error) {
		c.compaction.isSyncing = false
		switch {
		case c.node == nil || generation != c.state.generation:
		case err != nil:
			c.handleStateFailure(err)
		default:
			c.compaction.durableIndex = index
			c.log.CompactEntries(index, c.getRetainedBytes())
		}
	})
}

// getRetainedBytes adds SyncIntervalBytes to each request, because a replica restarts at its last stored commit index.
func (c *Core) getRetainedBytes() uint64 {
	limits := &c.config.Limits
	retainedBytes := limits.RetainedBytes
	c.retainLogForRunningFollowers()
	for _, requested := range c.compaction.retentions {
		if c.environment.Now() < requested.expiresAt {
			requestedBytes := c.log.GetSizeAfter(min(requested.afterIndex, c.log.CommitIndex)) + limits.SyncIntervalBytes
			retainedBytes = max(retainedBytes, min(requestedBytes, limits.MaxRetainedBytes))
		}
	}
	return retainedBytes
}

// retainLogForRunningFollowers keeps the entries that a follower lacks for as long as it answers, since one that is applying
// a backlog accepts them only later. The leader's own request has the id raft.None.
func (c *Core) retainLogForRunningFollowers() {
	delete(c.compaction.retentions, raft.None)
	if c.leadership == nil {
		return
	}
	now, afterIndex := c.environment.Now(), c.log.CommitIndex
	for _, member := range c.state.membership.Members {
		matchIndex, isCurrent := c.getFollowerProgress(member.ID)
		if heardAt, isHeard := c.quorum.heardAt[member.ID]; !isCurrent && isHeard && now-heardAt < c.getProgressTimeout() {
			afterIndex = min(afterIndex, matchIndex)
			c.compaction.retentions[raft.None] = retention{afterIndex, now + retainDuration}
		}
	}
}

func (c *Core) handleRetainLog(from uint64, request *pb.RetainLog) {
	c.compaction.retentions[from] = retention{request.GetAfterIndex(), c.environment.Now() + retainDuration}
}

// observeFollowerLag reports whether this replica leads followers that fell behind within maxRetainedLag, and the
// lowest commit index at which one did.
func (c *Core) observeFollowerLag(now time.Duration) (afterIndex uint64, hasRecentLag bool) {
	if c.leadership == nil {
		return 0, false
	}
	afterIndex = c.log.CommitIndex
	for _, member := range c.state.membership.Members {
		follower := c.leadership.getFollower(member.ID)
		if _, isCurrent := c.getFollowerProgress(member.ID); isCurrent || member.ID == c.config.ID || follower.retention == (retention{}) {
			follower.retention = retention{c.log.CommitIndex, now + maxRetainedLag}
		} else if now < follower.retention.expiresAt {
			afterIndex, hasRecentLag = min(afterIndex, follower.retention.afterIndex), true
		}
	}
	return afterIndex, hasRecentLag
}

// requestLogRetention keeps the replicas from compacting the entries that the snapshot in transit still lacks, or
// those that a follower has just missed. A recovering replica may copy them from any voter.
func (c *Core) requestLogRetention(now time.Duration) {
	afterIndex, isNeeded := c.observeFollowerLag(now)
	if snapshot := c.installation.snapshot; snapshot != nil {
		afterIndex, isNeeded = snapshot.GetReceivedIndex(), true
	}
	if !isNeeded || now < c.compaction.nextRequestAt {
		return
	}
	c.compaction.nextRequestAt = now + retainRequestInterval
	peers := c.state.membership.GetVoters()
	if c.startup.recovery != nil {
		peers = c.startup.recovery.ListPeers()
	}
	for _, peer := range peers {
		c.sendMessage(peer, lanes.Raft, &pb.Message{Body: &pb.Message_RetainLog{RetainLog: &pb.RetainLog{AfterIndex: afterIndex}}})
	}
}
