package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

func TestFollowerWithADelayedLogRefusesUntilItIsCurrent(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.limits.UnappliedBytes, c.limits.RetainedBytes, c.limits.BatchBytes, c.limits.LagBytes = 1<<20, 1<<20, 1<<20, 2<<20
	c.startHosts()
	leader, followers := c.getRoles()
	slow, startTime := followers[0], c.now
	// The appends arrive without a gap, at four fifths of the leader's rate.
	c.intercept = func(sent envelope) bool {
		isDelayed := sent.to == slow.id && sent.lane == lanes.Log
		if isDelayed {
			c.scheduleEvent((c.now-startTime)/4, func() { c.deliverEnvelope(sent) })
		}
		return isDelayed
	}
	require.True(t, c.runUntil(12*time.Second, func() bool { return !slow.isReady() }))
	require.Equal(t, apierror.Recovering, apierror.ReasonOf(slow.getStatus().Refusal))
	require.False(t, c.runUntil(20*time.Second, slow.isReady))
	c.requireWrite(leader)

	c.healNetwork()
	c.waitUntilReady(slow)
}

func TestFollowerWithAGrowingLinkDelayRefusesUntilItIsCurrent(t *testing.T) {
	for _, growthPercent := range []time.Duration{10, 40, 200} {
		c := newCluster(t, 1, 5)
		c.limits.UnappliedBytes, c.limits.RetainedBytes, c.limits.BatchBytes, c.limits.LagBytes = 1<<20, 1<<20, 1<<20, 2<<20
		c.startHosts()
		leader, followers := c.getRoles()
		slow, startTime := followers[0], c.now
		// Heartbeats are as late as appends, and no gap reaches the election timeout.
		var lastDelay time.Duration
		c.intercept = func(sent envelope) bool {
			if delay := (c.now - startTime) * growthPercent / 100; sent.to == slow.id {
				c.scheduleEvent(delay, func() {
					lastDelay = delay
					c.deliverEnvelope(sent)
				})
			}
			return sent.to == slow.id
		}
		require.True(t, c.runUntil(30*time.Second, func() bool { return !slow.isReady() }))
		require.Less(t, lastDelay, 2*time.Second)
		require.Equal(t, apierror.Recovering, apierror.ReasonOf(slow.getStatus().Refusal))
		require.False(t, c.runUntil(10*time.Second, slow.isReady))
		c.requireWrite(leader)

		c.healNetwork()
		c.waitUntilReady(slow)
	}
}

func TestDistantFollowerStaysReadyAcrossALeaderChange(t *testing.T) {
	c := newCluster(t, 1, 5)
	c.limits.UnappliedBytes, c.limits.LagBytes = 1<<20, 2<<20
	c.startHosts()
	leader, followers := c.getRoles()
	distant, successor := followers[0], followers[1]
	c.getLatency = func(link direction) time.Duration {
		if link.from == distant.id || link.to == distant.id {
			return 150 * time.Millisecond
		}
		return getWANLatency(link)
	}
	isRefusing := func() bool { return !distant.isReady() || !leader.isReady() || !successor.isReady() }
	require.False(t, c.runUntil(10*time.Second, isRefusing))
	c.requestHandover(leader, successor)
	require.False(t, c.runUntil(10*time.Second, isRefusing))
	require.True(t, successor.isLeader())
}

func TestPauseIsNotReportedAsAStorageFailure(t *testing.T) {
	for _, duration := range []time.Duration{2 * time.Second, 5 * time.Second} {
		c := startCluster(t, 3)
		leader, followers := c.getRoles()
		paused := followers[0]
		// A log write is in progress throughout the pause, and ends shortly after it.
		paused.diskStalledUntil = c.now + duration + 100*time.Millisecond
		resumeTime := c.now + duration
		c.requireWrite(leader)
		c.runFor(20 * time.Millisecond)
		paused.pausedUntil = resumeTime
		reportsStorageFailure := func() bool { return apierror.ReasonOf(paused.process.status.Refusal) == apierror.StorageFailure }
		require.False(t, c.runUntil(duration+time.Second, reportsStorageFailure))
		c.waitUntilReady(paused)

		paused.pausedUntil, paused.diskStalledUntil = c.now+duration, c.now+time.Minute
		require.True(t, c.runUntil(duration+time.Second, reportsStorageFailure))
	}
}
