package logarchive

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	leaderID     = 5
	tickInterval = 100 * time.Millisecond
	// ticksPerInterval are one call of testLog.ReadCommitted.
	ticksPerInterval = 7
	maxArchiveLag    = 5 * time.Second
)

// testCluster runs five Archivers on one testLog, and on injected time.
type testCluster struct {
	*testArchive
	mutex    sync.Mutex
	log      *testLog
	replicas map[uint64]*delayedReplica
}

// delayedReplica has a slow Apply or a slow read of its log. Each delay is a time.Duration.
type delayedReplica struct {
	Replica
	cluster               *testCluster
	status                core.Status
	archiver              *Archiver
	applyDelay, readDelay atomic.Int64
}

func (r *delayedReplica) GetStatus() core.Status { return r.status }
func (r *delayedReplica) RetainLog(uint64)       {}

func (r *delayedReplica) WaitLinearizable(ctx context.Context) (statemachine.CommitIndex, error) {
	return 0, wait.Sleep(ctx, time.Duration(r.applyDelay.Load()))
}

func (r *delayedReplica) ReadCommitted(ctx context.Context, afterIndex uint64) (*pb.LogChunk, error) {
	if err := wait.Sleep(ctx, time.Duration(r.readDelay.Load())); err != nil {
		return nil, err
	}
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	return r.cluster.log.ReadCommitted(ctx, afterIndex)
}

func runCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{testArchive: newArchive(t), log: newLog(t), replicas: map[uint64]*delayedReplica{}}
		require.NoError(t, c.store.bucket.Initialize(t.Context()))
		applied := c.log.state.GetApplied()
		applied.Index++
		command := registry.EncodeSetArchive("file://"+c.directory, false)
		_, err := c.log.state.Apply([]statemachine.Entry{{Index: applied.Index, RulesVersion: statemachine.RulesVersion, Command: command}}, applied)
		require.NoError(t, err)
		c.log.entries = append(c.log.entries, &pb.Entry{Term: 1})

		var membership core.Membership
		for id := uint64(1); id <= leaderID; id++ {
			membership.Members = append(membership.Members, core.Member{ID: id})
		}
		ctx, cancel := context.WithCancel(t.Context())
		var archivers sync.WaitGroup
		defer archivers.Wait()
		defer cancel()
		for _, member := range membership.Members {
			replica := &delayedReplica{cluster: c, status: core.Status{ID: member.ID, LeaderID: leaderID, Recovered: true, Membership: membership}}
			c.replicas[member.ID], replica.archiver = replica, New(Config{
				Replica: replica, GetView: c.log.state.View, Archive: new(archive.Client), Logger: slog.New(slog.DiscardHandler),
				WriteCheckpoint: func(writer io.Writer, view *registry.View) error { return view.WriteSnapshot(writer) },
			})
			time.Sleep(pollInterval / 7) // The polls have different phases.
			archivers.Go(func() { replica.archiver.Run(ctx) })
		}
		c.runLoad(maxArchiveLag)
		test(t, c)

		for _, replica := range c.replicas {
			replica.applyDelay.Store(0)
			replica.readDelay.Store(0)
		}
		time.Sleep(maxArchiveLag)
		c.requireRestored(RestorePoint{}, c.log.snapshots[c.log.getLastIndex()])
	})
}

// runLoad returns the largest lag that any replica has reported, and the number of uploads that began.
func (c *testCluster) runLoad(duration time.Duration) (maxLag time.Duration, uploadCount int) {
	startTime, uploadStarts := time.Now(), map[int64]bool{}
	for time.Since(startTime) < duration {
		c.mutex.Lock()
		c.log.appendTicks(1, ticksPerInterval)
		c.mutex.Unlock()
		time.Sleep(tickInterval)
		synctest.Wait()
		for _, replica := range c.replicas {
			maxLag = max(maxLag, replica.archiver.GetLag())
		}
		if c.store.getJSON(c.t.Context(), headKey, &c.head) == nil && c.head.WriterStartMs >= startTime.UnixMilli() {
			uploadStarts[c.head.WriterStartMs] = true
		}
	}
	return maxLag, len(uploadStarts)
}

func TestSlowWriterIsReplacedWithinTheMaximumLag(t *testing.T) {
	for name, slowDown := range map[string]func(*testCluster){
		"apply":           func(c *testCluster) { c.replicas[1].applyDelay.Store(int64(3 * time.Second)) },
		"slightly slower": func(c *testCluster) { c.replicas[1].readDelay.Store(int64(tickInterval * 11 / 10)) },
		"much slower":     func(c *testCluster) { c.replicas[1].readDelay.Store(int64(10 * tickInterval)) },
		"first candidate too": func(c *testCluster) {
			c.replicas[1].readDelay.Store(int64(2 * tickInterval))
			c.replicas[2].applyDelay.Store(int64(3 * time.Second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				require.EqualValues(t, 1, c.head.WriterID)
				slowDown(c)
				maxLag, _ := c.runLoad(15 * time.Second)
				require.Less(t, maxLag, maxArchiveLag)
				require.NotEqualValues(t, 1, c.head.WriterID)
				require.False(t, c.head.isLagging())
				require.Len(t, c.listFiles("checkpoints/*"), 1)
			})
		})
	}
}

func TestSlowerCandidateLosesToTheWriterAndTheNextOneWins(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.replicas[1].readDelay.Store(int64(tickInterval * 12 / 10))
		c.replicas[2].readDelay.Store(int64(10 * tickInterval))
		maxLag, uploadCount := c.runLoad(20 * time.Second)
		require.Less(t, maxLag, maxArchiveLag)
		require.Equal(t, 2, uploadCount)
		require.EqualValues(t, 3, c.head.WriterID)
		require.False(t, c.head.isLagging())
	})
}

func TestContestsBecomeRareIfEveryReplicaLags(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		for _, replica := range c.replicas {
			replica.applyDelay.Store(int64(rankDelay * 9 / 10))
			replica.readDelay.Store(int64(tickInterval * 3 / 10))
		}
		_, firstCount := c.runLoad(40 * time.Second)
		maxLag, secondCount := c.runLoad(40 * time.Second)
		require.Positive(t, firstCount)
		require.LessOrEqual(t, secondCount, 1)
		require.Less(t, maxLag, maxArchiveLag)
	})
}
