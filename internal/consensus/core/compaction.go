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
	// localReaderID is the key of the retention of Core.RetainLog.
	localReaderID = MaxReplicaID + 1
)

// compaction tracks which part of the log is still needed.
type compaction struct {
	core *Core

	// durableIndex is the applied index that survives a crash. The log is never compacted above it.
	durableIndex uint64
	isSyncing    bool
	// restartCompactionAt is 0 once the log has been compacted since Raft started.
	restartCompactionAt time.Duration
	// retentions has the last RetainLog request of each replica, and nextRequestAt is the time of this one's next.
	retentions    map[uint64]retention
	nextRequestAt time.Duration
}

type retention struct {
	afterIndex uint64
	expiresAt  time.Duration
}

// compactLog makes the state durable after every SyncIntervalBytes of applied entries, and then discards old ones.
func (c *compaction) compactLog() {
	if c.core.node == nil || c.isSyncing {
		return
	}
	index, generation := c.core.state.applied.Index, c.core.state.generation
	if c.core.log.GetSizeBetween(c.durableIndex, index) < c.core.config.Limits.SyncIntervalBytes {
		c.compactAfterRestart()
		return
	}
	c.isSyncing = true
	c.core.environment.StartJob(WorkerSync, c.core.config.StateMachine.Sync, func(err error) {
		c.isSyncing = false
		switch {
		case c.core.node == nil || generation != c.core.state.generation:
		case err != nil:
			c.core.state.handleFailure(err)
		default:
			c.durableIndex = index
			c.discardEntries()
		}
	})
}

// compactAfterRestart takes the place of the compaction after the sync of a shutdown. Frequent restarts would
// otherwise prevent every compaction. It first gives the other replicas time to request their entries.
func (c *compaction) compactAfterRestart() {
	if c.restartCompactionAt != 0 && c.core.environment.Now() >= c.restartCompactionAt {
		c.discardEntries()
	}
}

func (c *compaction) discardEntries() {
	c.restartCompactionAt = 0
	c.core.log.CompactEntries(c.durableIndex, c.getRetainedBytes())
	c.core.initializeLogMembership(c.core.state.applied.Index, c.core.state.membership.toProto())
}

// getRetainedBytes adds SyncIntervalBytes to each request, because a replica restarts at its last stored commit index.
func (c *compaction) getRetainedBytes() uint64 {
	limits := &c.core.config.Limits
	retainedBytes := limits.RetainedBytes
	c.retainLogForRunningFollowers()
	for _, requested := range c.retentions {
		if c.core.environment.Now() < requested.expiresAt {
			requestedBytes := c.core.log.GetSizeAfter(min(requested.afterIndex, c.core.log.CommitIndex)) + limits.SyncIntervalBytes
			retainedBytes = max(retainedBytes, min(requestedBytes, limits.MaxRetainedBytes))
		}
	}
	return retainedBytes
}

// retainLogForRunningFollowers keeps the entries that a follower lacks for as long as it answers, since one that is applying
// a backlog accepts them only later. The leader's own request has the id raft.None.
func (c *compaction) retainLogForRunningFollowers() {
	delete(c.retentions, raft.None)
	if c.core.leadership == nil {
		return
	}
	now, afterIndex := c.core.environment.Now(), c.core.log.CommitIndex
	for _, member := range c.core.state.membership.Members {
		matchIndex, isCurrent := c.core.leadership.getFollowerProgress(member.ID)
		if heardAt, isHeard := c.core.quorum.heardAt[member.ID]; !isCurrent && isHeard && now-heardAt < c.core.getProgressTimeout() {
			afterIndex = min(afterIndex, matchIndex)
			c.retentions[raft.None] = retention{afterIndex, now + retainDuration}
		}
	}
}

func (c *compaction) handleRetainLog(from uint64, request *pb.RetainLog) {
	c.retentions[from] = retention{request.GetAfterIndex(), c.core.environment.Now() + retainDuration}
}

// RetainLog keeps the entries after afterIndex for retainDuration, within MaxRetainedBytes, unless the first of them is already lost.
func (c *Core) RetainLog(afterIndex uint64) {
	if afterIndex >= c.log.GetBase().Index {
		c.compaction.handleRetainLog(localReaderID, &pb.RetainLog{AfterIndex: afterIndex})
	}
}

// observeFollowerLag reports whether this replica leads followers that fell behind within maxRetainedLag, and the
// lowest commit index at which one did.
func (c *compaction) observeFollowerLag(now time.Duration) (afterIndex uint64, hasRecentLag bool) {
	if c.core.leadership == nil {
		return 0, false
	}
	afterIndex = c.core.log.CommitIndex
	for _, member := range c.core.state.membership.Members {
		follower := c.core.leadership.getFollower(member.ID)
		if _, isCurrent := c.core.leadership.getFollowerProgress(member.ID); isCurrent || member.ID == c.core.config.ID || follower.retention == (retention{}) {
			follower.retention = retention{c.core.log.CommitIndex, now + maxRetainedLag}
		} else if now < follower.retention.expiresAt {
			afterIndex, hasRecentLag = min(afterIndex, follower.retention.afterIndex), true
		}
	}
	return afterIndex, hasRecentLag
}

// requestLogRetention keeps the replicas from compacting the entries that the snapshot or log in transit still lacks, or
// those that a follower has just missed. A recovering replica may copy them from any voter.
func (c *compaction) requestLogRetention(now time.Duration) {
	afterIndex, isNeeded := c.observeFollowerLag(now)
	if snapshot := c.core.installation.snapshot; snapshot != nil {
		afterIndex, isNeeded = snapshot.GetReceivedIndex(), true
	} else if procedure := c.core.startup.recovery; procedure != nil && procedure.IsExtendingLog() {
		afterIndex, isNeeded = c.core.log.CommitIndex, true
	}
	if !isNeeded || now < c.nextRequestAt {
		return
	}
	c.nextRequestAt = now + retainRequestInterval
	peers := c.core.state.membership.GetVoters()
	if c.core.startup.recovery != nil {
		peers = c.core.startup.recovery.ListPeers()
	}
	for _, peer := range peers {
		c.core.sendMessage(peer, lanes.Raft, &pb.Message{Body: &pb.Message_RetainLog{RetainLog: &pb.RetainLog{AfterIndex: afterIndex}}})
	}
}
