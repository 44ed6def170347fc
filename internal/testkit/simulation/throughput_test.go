package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
)

const (
	// throughputScale replaces loadScale, because these tests run at the highest rates.
	throughputScale = 64
	// transfersPerClaim makes the transfers of a scaled load as large in the log as the claims of production.
	transfersPerClaim = 4
	// baseCapacity is the number of claims that a replica can apply in a second.
	baseCapacity = 16_000
	// peakRate is the number of claims a second of the whole book.
	peakRate = 30_000
)

// loadResult describes the writes that were answered during a measurement.
type loadResult struct {
	claimsPerSecond float64
	p99Latency      time.Duration
}

// loadMeter sends a scaled open-loop load to the ready hosts.
type loadMeter struct {
	*cluster
	latencies []time.Duration
}

func (c *cluster) startLoadMeter(claimsPerSecond int) *loadMeter {
	meter := &loadMeter{cluster: c}
	c.repeatEvery(getEntryDelay(claimsPerSecond), func() {
		if ready := slices.DeleteFunc(slices.Clone(c.hosts), func(candidate *host) bool { return !candidate.isReady() }); len(ready) > 0 {
			target, startTime, command := drawElement(&c.scheduler, ready...), c.now, c.workload.createTransfer()
			target.process.postEvent(func() {
				target.process.core.ProposeCommand(core.PriorityNormal, command, func(_ any, err error) {
					if err == nil {
						meter.latencies = append(meter.latencies, c.now-startTime)
					}
				})
			})
		}
	})
	return meter
}

// requireLoad runs for duration, in which the clock must run, readyHosts must stay ready, and no election may take place.
func (m *loadMeter) requireLoad(duration time.Duration, expected loadResult, readyHosts []*host) {
	startClock, termCount := m.getClock(), len(m.leaders)
	m.latencies = nil
	require.False(m.t, m.runUntil(duration, func() bool {
		return slices.ContainsFunc(readyHosts, func(candidate *host) bool { return !candidate.isReady() })
	}), "a replica is not ready")
	require.NotEmpty(m.t, m.latencies)
	slices.Sort(m.latencies)
	actual := loadResult{float64(len(m.latencies)) * throughputScale / transfersPerClaim / duration.Seconds(), m.latencies[len(m.latencies)*99/100]}
	m.t.Logf("%.0f claims a second, p99 %v, clock %v", actual.claimsPerSecond, actual.p99Latency.Round(time.Millisecond), m.getClock()-startClock)
	require.Greater(m.t, actual.claimsPerSecond, expected.claimsPerSecond)
	require.Less(m.t, actual.p99Latency, expected.p99Latency)
	require.Greater(m.t, m.getClock()-startClock, duration*9/10) // Credit arrives in bursts, which are large beside duration.
	require.Len(m.t, m.leaders, termCount)
}

// getEntryDelay returns the entryApplyDelay of a replica that can apply claimsPerSecond.
func getEntryDelay(claimsPerSecond int) time.Duration {
	return time.Second * throughputScale / time.Duration(transfersPerClaim*claimsPerSecond)
}

func startScaledCluster(t *testing.T, getLatency func(direction) time.Duration, capacity int) *cluster {
	return startScaledReplicas(t, 5, getLatency, capacity)
}

func startScaledReplicas(t *testing.T, replicaCount int, getLatency func(direction) time.Duration, capacity int) *cluster {
	t.Parallel()
	c := newCluster(t, *firstSeed, replicaCount)
	c.limits, c.getLatency, c.entryApplyDelay = divideLimits(throughputScale), getLatency, getEntryDelay(capacity)
	c.startHosts()
	return c
}

func TestThreeZonesKeepTheLocalCapacity(t *testing.T) {
	for rate, expected := range map[int]loadResult{
		baseCapacity * 7 / 10: {claimsPerSecond: 0.68 * baseCapacity, p99Latency: 500 * time.Millisecond},
		baseCapacity * 5 / 4:  {claimsPerSecond: 0.84 * baseCapacity, p99Latency: 5 * time.Second}, // One zone reaches 0.965.
	} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			c := startScaledCluster(t, getWANLatency, baseCapacity)
			c.logWriteDelay = 30 * time.Millisecond
			meter := c.startLoadMeter(rate)
			c.runFor(6 * time.Second)
			meter.requireLoad(4*time.Second, expected, c.hosts)
		})
	}
}

// Between zones, a TCP window limits each connection, and the fastest one completes the leader's majority.
func TestRemoteReplicasWithSlowerConnectionsStayReady(t *testing.T) {
	c := startScaledCluster(t, getWANLatency, baseCapacity)
	first, _ := c.getRoles()
	c.requestHandover(first, c.hosts[0]) // Its zone has a second replica.
	c.waitUntil("replica 1 leads", c.hosts[0].isLeader)
	leader, followers := c.getRoles()
	entryDelays, busyUntil := map[uint64]time.Duration{}, map[uint64]time.Duration{}
	for _, follower := range followers {
		if follower.id%3 != leader.id%3 {
			entryDelays[follower.id] = getEntryDelay(10_000 - 1500*min(len(entryDelays), 1))
		}
	}
	c.intercept = func(sent envelope) bool {
		if sent.lane != lanes.Log || entryDelays[sent.to] == 0 {
			return false
		}
		busyUntil[sent.to] = max(busyUntil[sent.to], c.now) + entryDelays[sent.to]*time.Duration(len(decodeRaftMessage(t, sent).GetEntries()))
		c.scheduleEvent(busyUntil[sent.to]-c.now, func() { c.scheduleArrival(sent) })
		return true
	}
	meter := c.startLoadMeter(11_000)
	c.runFor(6 * time.Second)
	meter.requireLoad(12*time.Second, loadResult{claimsPerSecond: 8000, p99Latency: 5100 * time.Millisecond}, c.hosts)
}

func TestOnlyASlightlySlowerFollowerLimitsTheRate(t *testing.T) {
	for name, scenario := range map[string]struct {
		capacityPercent, offeredPercent, expectedPercent int
		staysReady                                       bool
	}{
		"slightly slower at the highest load": {85, 125, 80, true},
		"much slower at the highest load":     {50, 125, 93, false},
		"much slower, and just overloaded":    {30, 35, 34, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startScaledCluster(t, getLANLatency, baseCapacity)
			_, followers := c.getRoles()
			slower, readyHosts := followers[0], c.listHostsExcept(followers[0])
			slower.extraEntryApplyDelay = getEntryDelay(baseCapacity*scenario.capacityPercent/100) - c.entryApplyDelay
			meter := c.startLoadMeter(baseCapacity * scenario.offeredPercent / 100)
			c.runFor(5 * time.Second)
			if scenario.staysReady {
				readyHosts = c.hosts
			}
			expected := loadResult{claimsPerSecond: float64(baseCapacity * scenario.expectedPercent / 100), p99Latency: 5 * time.Second}
			if scenario.offeredPercent < 100 {
				expected.p99Latency = 100 * time.Millisecond
			}
			meter.requireLoad(5*time.Second, expected, readyHosts)
			if scenario.staysReady {
				require.Positive(t, c.findLeader().getStatus().Throttled.BySlack)
			}
		})
	}
}

func TestPacingFollowsAFastApply(t *testing.T) {
	c := startScaledCluster(t, getLANLatency, 200_000)
	c.logWriteDelay = 10 * time.Millisecond
	meter := c.startLoadMeter(100_000)
	c.runFor(1500 * time.Millisecond)
	meter.requireLoad(500*time.Millisecond, loadResult{claimsPerSecond: 95_000, p99Latency: time.Second}, c.hosts)
}

// A claim has about 1 kB on the wire, so the leader's link allows about 80,000 a second with five replicas, and 55,000 with seven.
func TestOnlyTheLeadersLinkLimitsTheLog(t *testing.T) {
	for replicaCount, expectedRate := range map[int]float64{5: 77_000, 7: 51_000} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			c := startScaledReplicas(t, replicaCount, func(direction) time.Duration { return time.Millisecond }, 150_000)
			c.logWriteDelay = 5 * time.Millisecond
			for _, limited := range c.hosts {
				limited.sendBytesPerSecond = 350e6 / throughputScale
			}
			meter := c.startLoadMeter(100_000)
			c.runFor(1500 * time.Millisecond)
			meter.requireLoad(2*time.Second, loadResult{claimsPerSecond: expectedRate, p99Latency: 3 * time.Second}, c.hosts)
			require.Greater(t, c.findLeader().getStatus().Throttled.ByWindow, 2*time.Second)
		})
	}
}

func TestNewLeaderContinuesAtTheRateOfTheLast(t *testing.T) {
	c := startScaledCluster(t, getWANLatency, baseCapacity)
	meter := c.startLoadMeter(baseCapacity * 7 / 10)
	c.runFor(4 * time.Second)
	leader, followers := c.getRoles()
	leader.killProcess()
	c.runFor(2 * time.Second)
	meter.requireLoad(2*time.Second, loadResult{claimsPerSecond: 0.68 * baseCapacity, p99Latency: time.Second}, followers)
}

func TestRestartedFollowerReturnsAtTheHighestLoad(t *testing.T) {
	c := startScaledCluster(t, getLANLatency, baseCapacity)
	c.startLoadMeter(baseCapacity * 5 / 4)
	c.runFor(3 * time.Second)
	_, followers := c.getRoles()
	followers[0].killProcess()
	c.runFor(time.Second)
	followers[0].startProcess()
	startTime := c.now
	require.True(t, c.runUntil(10*time.Second, followers[0].isReady))
	t.Log("ready after", c.now-startTime)
}

func TestSlowFollowerOfAnIdleClusterDelaysNoWrite(t *testing.T) {
	c := newCluster(t, *firstSeed, 5)
	c.limits = scaledLimits
	c.limits.BatchBytes = 1 // Each Apply has one entry, so the follower's progress is steady.
	c.startHosts()
	leader, followers := c.getRoles()
	followers[0].extraEntryApplyDelay = clock.TickInterval
	for range 1000 {
		c.proposeTransfer(leader)
	}
	c.runFor(35 * time.Second)
	require.Greater(t, leader.getStatus().AppliedIndex, followers[0].getStatus().AppliedIndex+900)
	longest, _ := c.measureWriteGap(leader, 3*time.Second)
	require.Zero(t, longest)
}

// requireReturnOfKilledLeader keeps the leader down for 10 s and a start of 2 s. Its log arrives at linkRate on each of the links that
// selectLink distinguishes.
func requireReturnOfKilledLeader(t *testing.T, capacity, linkRate int, selectLink func(envelope) uint64) {
	c := startScaledCluster(t, getLANLatency, capacity)
	c.startLoadMeter(peakRate)
	c.runFor(3 * time.Second)
	leader, _ := c.getRoles()
	leader.killProcess()
	busyUntil := map[uint64]time.Duration{}
	c.intercept = func(sent envelope) bool {
		entryCount, link := len(sent.message.GetFetchReply().GetEntries()), selectLink(sent)
		if entryCount > 0 {
			busyUntil[link] = max(busyUntil[link], c.now) + getEntryDelay(linkRate)*time.Duration(entryCount)
			c.scheduleEvent(busyUntil[link]-c.now, func() { c.scheduleArrival(sent) })
		}
		return entryCount > 0
	}
	c.runFor(12 * time.Second)
	leader.startProcess()
	require.True(t, c.runUntil(10*time.Second, leader.isReady))
	require.Zero(t, leader.receivedSnapshotCount)
}

func TestLeaderKilledForTenSecondsServesWithinTenSeconds(t *testing.T) {
	requireReturnOfKilledLeader(t, 2*peakRate, 6*peakRate, func(sent envelope) uint64 { return sent.to })
}

func TestKilledLeaderCopiesTheLogFromSeveralBusyFollowers(t *testing.T) {
	requireReturnOfKilledLeader(t, 3*peakRate, 3*peakRate/2, func(sent envelope) uint64 { return sent.from })
}
