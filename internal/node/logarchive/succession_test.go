package logarchive

import (
	"context"
	"io"
	"log/slog"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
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
	// sealsPacks adds a pack to each tickInterval.
	sealsPacks bool
}

// delayedReplica has a slow Apply, or a slow read of its log or its packs. Each delay is a time.Duration.
type delayedReplica struct {
	Replica
	cluster  *testCluster
	archiver *Archiver
	stop     context.CancelFunc
	// packDelay is the time for which each pack occupies link.
	applyDelay, readDelay, packDelay atomic.Int64
	link                             *semaphore.Weighted
	// With hasStalledPeer, the first request for every fourth pack waits for the timeout of a fetch. requestedPacks has their numbers.
	hasStalledPeer atomic.Bool
	requestedPacks sync.Map
	// cluster.mutex guards status.
	status core.Status
}

func (r *delayedReplica) GetStatus() core.Status {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	return r.status
}

func (r *delayedReplica) RetainLog(uint64) {}

func (r *delayedReplica) getPack(ctx context.Context, pack registry.Pack) ([]byte, error) {
	delay := time.Duration(pack.Number) // Simultaneous requests reach link in order.
	if _, isRepeated := r.requestedPacks.LoadOrStore(pack.Number, true); r.hasStalledPeer.Load() && pack.Number%4 == 0 && !isRepeated {
		delay = packcore.DefaultTimeout
	}
	if err := wait.Sleep(ctx, delay); err != nil {
		return nil, err
	}
	if err := r.link.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.link.Release(1)
	return []byte{1}, wait.Sleep(ctx, time.Duration(r.packDelay.Load()))
}

// replaceLeader crashes the leader and the replicas with crashedIDs, takes that with refusingID out of service, and elects newLeaderID.
func (c *testCluster) replaceLeader(newLeaderID, refusingID uint64, crashedIDs []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, replica := range c.replicas {
		if replica.status.LeaderID = newLeaderID; id == leaderID || slices.Contains(crashedIDs, id) {
			replica.status.Recovered = false
			replica.stop()
		} else if id == refusingID {
			replica.status.Refusal = core.ErrStopped
		}
	}
}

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
	// Pebble pools channels, which must not enter or leave a bubble. Two collections empty a sync.Pool.
	clearPools := func() {
		runtime.GC()
		runtime.GC()
	}
	clearPools()
	defer clearPools()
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
		var archivers sync.WaitGroup
		defer archivers.Wait()
		for _, member := range membership.Members {
			replica := &delayedReplica{
				cluster: c, link: semaphore.NewWeighted(1), status: core.Status{ID: member.ID, LeaderID: leaderID, Recovered: true, Membership: membership},
			}
			c.replicas[member.ID], replica.archiver = replica, New(Config{
				Replica: replica, GetView: c.log.state.View, GetPack: replica.getPack, Archive: new(archive.Client), Logger: slog.New(slog.DiscardHandler),
				WriteCheckpoint: func(writer io.Writer, view *registry.View) error { return view.WriteSnapshot(writer) },
			})
			time.Sleep(pollInterval / 7) // The polls have different phases.
			runCtx, stop := context.WithCancel(t.Context())
			defer stop()
			replica.stop = stop
			archivers.Go(func() { replica.archiver.Run(runCtx) })
		}
		c.runLoad(maxArchiveLag)
		test(t, c)

		for _, replica := range c.replicas {
			replica.applyDelay.Store(0)
			replica.readDelay.Store(0)
			replica.packDelay.Store(0)
			replica.hasStalledPeer.Store(false)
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
		if c.sealsPacks {
			c.log.appendSeal(1)
		}
		c.log.appendTicks(1, ticksPerInterval)
		c.mutex.Unlock()
		time.Sleep(tickInterval)
		synctest.Wait()
		for _, replica := range c.replicas {
			if replica.GetStatus().Recovered {
				maxLag = max(maxLag, replica.archiver.GetLag())
			}
		}
		if c.store.getJSON(c.t.Context(), headKey, &c.head) == nil && c.head.WriterStartMs >= startTime.UnixMilli() {
			uploadStarts[c.head.WriterStartMs] = true
		}
		c.requirePacksOfTheLog()
	}
	return maxLag, len(uploadStarts)
}

// requirePacksOfTheLog fails if the archive has a log object, but not every pack that was sealed through its end.
func (c *testCluster) requirePacksOfTheLog() {
	var lastIndex uint64
	for _, path := range c.listFiles("log/*/*") {
		name, _ := parseChunkName(filepath.Base(path))
		lastIndex = max(lastIndex, name.last.Index)
	}
	for ; len(c.log.sealedPacks) > 0 && c.log.sealedPacks[0].index <= lastIndex; c.log.sealedPacks = c.log.sealedPacks[1:] {
		_, err := c.store.bucket.Get(c.t.Context(), archive.GetPackKey(c.log.sealedPacks[0].name), 0, 1)
		require.NoError(c.t, err)
	}
}

func TestCrashBesideASlowReplicaStaysWithinTheMaximumLag(t *testing.T) {
	for name, scenario := range map[string]struct {
		// slowDuration is the time from the slowdown of the writer, replica 1, until the leader's crash.
		slowDuration            time.Duration
		newLeaderID, refusingID uint64
		// The replica with behindID applies slowly from the crash on.
		behindID       uint64
		crashedIDs     []uint64
		hasStalledPeer bool
	}{
		"writer leaves service":            {slowDuration: 1500 * time.Millisecond, newLeaderID: 2, refusingID: 1},
		"writer crashes":                   {slowDuration: 1500 * time.Millisecond, newLeaderID: 2, crashedIDs: []uint64{1}},
		"writer leaves during its contest": {slowDuration: 2500 * time.Millisecond, newLeaderID: 3, refusingID: 1},
		"successor becomes the leader":     {slowDuration: 4 * time.Second, newLeaderID: 2},
		"first candidate is down":          {slowDuration: 1500 * time.Millisecond, newLeaderID: 4, refusingID: 1, crashedIDs: []uint64{2}},
		"first candidate is behind":        {slowDuration: 1500 * time.Millisecond, newLeaderID: 4, refusingID: 1, behindID: 2},
		"fetches stall":                    {slowDuration: 1500 * time.Millisecond, newLeaderID: 2, refusingID: 1, hasStalledPeer: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				c.sealsPacks = true
				for _, replica := range c.replicas {
					replica.packDelay.Store(int64(tickInterval * 7 / 10))
				}
				c.runLoad(2 * time.Second)
				c.replicas[1].packDelay.Store(int64(2 * tickInterval))
				earlierLag, _ := c.runLoad(scenario.slowDuration)
				c.replaceLeader(scenario.newLeaderID, scenario.refusingID, scenario.crashedIDs)
				for id, replica := range c.replicas {
					if id == scenario.behindID {
						replica.applyDelay.Store(int64(3 * time.Second))
					}
					if scenario.hasStalledPeer {
						replica.hasStalledPeer.Store(true)
						replica.packDelay.Store(int64(tickInterval / 10))
					}
				}
				laterLag, uploadCount := c.runLoad(10 * time.Second)
				require.Less(t, max(earlierLag, laterLag), maxArchiveLag)
				require.NotZero(t, c.head.PackNumber)
				require.LessOrEqual(t, uploadCount, 2)
			})
		})
	}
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
			replica.applyDelay.Store(int64(maxCandidateApplyDelay * 9 / 10))
			replica.readDelay.Store(int64(tickInterval * 3 / 10))
		}
		_, firstCount := c.runLoad(40 * time.Second)
		maxLag, secondCount := c.runLoad(40 * time.Second)
		require.Positive(t, firstCount)
		require.LessOrEqual(t, secondCount, 1)
		require.Less(t, maxLag, maxArchiveLag)
	})
}

func TestRestoreReachesATimeWithinABacklog(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		c.sealsPacks = true
		for _, replica := range c.replicas {
			require.True(t, replica.link.TryAcquire(1))
		}
		c.runLoad(maxPositionAge + time.Second)
		var candidates [][]byte // The states of the last uploadInterval before pointTime
		for range uploadInterval/tickInterval + 1 {
			c.runLoad(tickInterval)
			candidates = append(candidates, c.log.snapshots[c.log.getLastIndex()])
		}
		pointTime := time.Now().Add(-time.Millisecond)
		maxLag, _ := c.runLoad(3 * time.Second)
		require.Greater(t, maxLag, 2*maxPositionAge)
		for _, replica := range c.replicas {
			replica.link.Release(1)
		}
		c.runLoad(maxArchiveLag)
		restored, err := c.restoreState(RestorePoint{Time: pointTime})
		require.NoError(t, err)
		require.Contains(t, candidates, restored)
	})
}
