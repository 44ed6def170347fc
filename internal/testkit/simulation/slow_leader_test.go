package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
)

// The bandwidth scenarios divide production's rates and limits by loadScale, which preserves every duration.
const (
	loadScale = 16
	// writeInterval gives the log bytes of 4,000 claims a second, each as large as four transfers.
	writeInterval          = time.Second * loadScale / (4 * 4000)
	slowLinkBytesPerSecond = 20_000_000 / 8 / loadScale
)

func runOnEachClusterSize(t *testing.T, name string, run func(t *testing.T, c *cluster)) {
	for _, voterCount := range []int{3, 5, 7} {
		for seed := *firstSeed; seed <= *firstSeed+*seedCount/25; seed++ {
			t.Run(fmt.Sprintf("%s, %d voters, seed %d", name, voterCount, seed), func(t *testing.T) {
				t.Parallel()
				run(t, newCluster(t, seed, voterCount))
			})
		}
	}
}

func TestDelayedLeaderHandsOver(t *testing.T) {
	for name, getLatency := range latencies {
		for _, delay := range []time.Duration{200 * time.Millisecond, 300 * time.Millisecond} {
			runOnEachClusterSize(t, fmt.Sprint(name, " ", delay), func(t *testing.T, c *cluster) {
				c.getLatency = getLatency
				c.startHosts()
				c.startRandomLoad(time.Hour)
				c.runFor(time.Second)
				delayed, _ := c.getRoles()
				delayed.sendDelay = delay
				require.True(t, c.runUntil(5*time.Second, func() bool { return c.findLeader() != nil && c.findLeader() != delayed }))

				c.runFor(2 * time.Second)
				startClock, termCount := c.getClock(), len(c.leaders)
				c.runFor(10 * time.Second)
				require.Greater(t, c.getClock()-startClock, 9500*time.Millisecond)
				require.Len(t, c.leaders, termCount)
				c.checkClock()
			})
		}
	}
}

func TestLeadershipIsStableWhileAllReplicasAreDelayed(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		runOnEachClusterSize(t, delay.String(), func(t *testing.T, c *cluster) {
			c.startHosts()
			first, _ := c.getRoles()
			for _, delayed := range c.hosts {
				delayed.sendDelay = delay
			}
			first.pausedUntil = c.now + 2*time.Second // The next leader is elected over the slow links.
			c.runFor(15 * time.Second)
			leader, termCount := c.findLeader(), len(c.leaders)
			c.runFor(time.Minute)
			require.Len(t, c.leaders, termCount)
			require.NotNil(t, leader)

			for _, follower := range c.listHostsExcept(leader) {
				follower.sendDelay = 0
			}
			require.True(t, c.runUntil(5*time.Second, func() bool { return !leader.isLeader() }) || delay < 200*time.Millisecond)
		})
	}
}

var scaledLimits = divideLimits(loadScale)

// divideLimits returns the limits of production, divided by scale.
func divideLimits(scale uint64) core.Limits {
	return core.Limits{
		PendingBytes: 16 << 20 / scale, UnappliedBytes: 32 << 20 / scale, LagBytes: 8 << 20 / scale, ApplyBacklogBytes: 512 << 10 / scale,
		BatchBytes: 1 << 20 / scale, SyncIntervalBytes: 32 << 20 / scale, RetainedBytes: 96 << 20 / scale,
		MaxRetainedBytes: 1 << 30 / scale, SegmentBytes: int(16 << 20 / scale), BusyBytesPerSecond: 4 << 20 / scale,
	}
}

func (c *cluster) startScaledLoad() {
	c.limits = scaledLimits
	c.startHosts()
	c.repeatEvent(func() time.Duration { return writeInterval }, func() bool {
		return c.proposeTransfer(drawElement(&c.scheduler, c.hosts...)) != nil
	})
	c.runFor(time.Second + c.drawDuration(100*time.Millisecond))
}

func TestLeaderWithSaturatedLinkHandsOver(t *testing.T) {
	runOnEachClusterSize(t, "20 Mbit", func(t *testing.T, c *cluster) {
		c.startScaledLoad()
		saturated, followers := c.getRoles()
		saturated.sendBytesPerSecond = slowLinkBytesPerSecond
		c.scheduleEvent(2*time.Second, func() { require.False(t, saturated.isLeader()) })
		for range 50 {
			refutation := c.proposeCommand(drawElement(&c.scheduler, followers...), core.PriorityRefutation, c.workload.createTransfer())
			c.scheduleEvent(1500*time.Millisecond, func() { require.True(t, refutation.isAnswered && refutation.err == nil, refutation.err) })
			c.runFor(50 * time.Millisecond)
		}
		c.runFor(2 * time.Second)
		require.Len(t, c.leaders, 2)
	})
}

// In about a third of the seeds, the window of a leader of three keeps every tick in time.
func TestLeaderWithSaturatedLinkHandsOverAlthoughItCreditsTheClock(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, 3)
			c.startScaledLoad()
			saturated, _ := c.getRoles()
			saturated.sendBytesPerSecond = slowLinkBytesPerSecond
			require.True(t, c.runUntil(2*time.Second, func() bool { return !saturated.isLeader() }))
		})
	}
}

func TestLeadershipIsStableWhileAllLinksAreSaturated(t *testing.T) {
	runOnEachClusterSize(t, "20 Mbit", func(t *testing.T, c *cluster) {
		c.startScaledLoad()
		for _, saturated := range c.hosts {
			saturated.sendBytesPerSecond = slowLinkBytesPerSecond
		}
		c.runFor(15 * time.Second)
		require.Len(t, c.leaders, 1)
	})
}
