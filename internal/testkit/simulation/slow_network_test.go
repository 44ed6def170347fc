package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
)

func (c *cluster) delayAllHosts(delay time.Duration) {
	for _, delayed := range c.hosts {
		delayed.sendDelay = delay
	}
}

// measureClockRate returns the challenge clock's advance during 10 s, as a fraction of that time.
func (c *cluster) measureClockRate() float64 {
	const duration = 10 * time.Second
	c.runFor(duration) // An election after a fault ends before the measurement.
	startClock := c.getClock()
	c.runFor(duration)
	return float64(c.getClock()-startClock) / float64(duration)
}

func TestClockRunsWhileAllReplicasAreDelayed(t *testing.T) {
	for _, delay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		runOnEachClusterSize(t, delay.String(), func(t *testing.T, c *cluster) {
			c.startHosts()
			leader, _ := c.getRoles()
			c.delayAllHosts(delay)
			require.Greater(t, c.measureClockRate(), 0.95)

			leader.pausedUntil = c.now + 2*time.Second
			c.runFor(10 * time.Second)
			require.Greater(t, c.measureClockRate(), 0.95, "under the next leader")
			c.delayAllHosts(0)
			require.Greater(t, c.measureClockRate(), 0.95, "after the delay")
			c.checkClock()
		})
	}
}

func TestReadsAndRestartsSucceedWhileAllReplicasAreDelayed(t *testing.T) {
	c := newCluster(t, 1, 5)
	// One fetch of recovery, and the window of the leader, must hold more than the ticks of a round trip.
	c.limits.BatchBytes, c.limits.UnappliedBytes, c.limits.ApplyBacklogBytes, c.limits.LagBytes = 16<<10, 64<<10, 32<<10, 128<<10
	c.startHosts()
	for delay := 100 * time.Millisecond; delay <= 500*time.Millisecond; delay += 100 * time.Millisecond {
		c.delayAllHosts(delay)
		c.runFor(5 * time.Second)
	}
	require.Greater(t, c.measureClockRate(), 0.95)
	for _, reader := range c.hosts {
		c.requestRead(reader) // It may fail, and measures the round.
		c.runFor(3 * time.Second)
		for range 3 {
			require.NoError(t, c.waitForAnswer(c.requestRead(reader)))
		}
	}
	_, followers := c.getRoles()
	for _, delay := range []time.Duration{400 * time.Millisecond, 200 * time.Millisecond} {
		c.delayAllHosts(delay)
		c.runFor(5 * time.Second)
		followers[0].restartWithDisk(followers[0].disk)
		c.waitUntilReady(followers[0])
		c.requireWrite(followers[0])
	}
}

func TestDelayedClockStopsWithoutAcceptingQuorum(t *testing.T) {
	const outage = 600 * time.Millisecond // It is shorter than the latency of a report.
	for name, impair := range map[string]func(*host){
		"shedding":     func(h *host) { h.sheddingUntil = h.cluster.now + outage },
		"pause":        func(h *host) { h.pausedUntil = h.cluster.now + outage },
		"stalled disk": func(h *host) { h.diskStalledUntil = h.cluster.now + outage },
	} {
		runOnEachClusterSize(t, name, func(t *testing.T, c *cluster) {
			c.startHosts()
			_, followers := c.getRoles()
			c.delayAllHosts(200 * time.Millisecond)
			require.Greater(t, c.measureClockRate(), 0.95)
			initialLag := c.now - c.getClock()
			for _, impaired := range followers {
				impair(impaired)
			}
			require.Greater(t, c.measureClockRate(), 0.95)
			require.GreaterOrEqual(t, c.now-c.getClock()-initialLag, outage)
			c.checkClock()
		})
	}
}

// A window starts once a majority has applied its tick. Each refutation must then precede the tick that credits its arrival.
func TestRefutationOnDelayedNetworkPrecedesTheCreditForItsArrival(t *testing.T) {
	runOnEachClusterSize(t, "300ms", func(t *testing.T, c *cluster) {
		c.startHosts()
		c.getRoles()
		c.delayAllHosts(300 * time.Millisecond)
		require.Greater(t, c.measureClockRate(), 0.95)
		for _, receiver := range slices.Repeat(c.hosts, 3) {
			tickCount := len(c.ticks)
			require.True(t, c.runUntil(time.Second, func() bool { return len(c.ticks) > tickCount }))
			tickIndex, windowStart := c.getLastAppliedIndex(), c.getClock()+time.Duration(c.ticks[tickCount].StartDelayMs)*time.Millisecond
			require.True(t, c.runUntil(time.Second, func() bool { return uint64(receiver.getStatus().AppliedIndex) >= tickIndex }))

			const window = time.Second
			c.runFor(window)
			command := c.workload.createTransfer()
			c.proposeCommand(receiver, core.PriorityRefutation, command)
			require.True(t, c.runUntil(3*time.Second, func() bool { return c.commandIndexes[string(command)] != 0 }))
			require.Less(t, c.getClock(), windowStart+window)
		}
	})
}
