package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
)

// killLeaderUnderLoad offers percent of the capacity of Apply.
func killLeaderUnderLoad(t *testing.T, percent int) (meter *loadMeter, killed *host, followers []*host) {
	c := startScaledCluster(t, getLANLatency, baseCapacity)
	meter = c.startLoadMeter(baseCapacity * percent / 100)
	c.runFor(3 * time.Second)
	killed, followers = c.getRoles()
	killed.killProcess()
	return meter, killed, followers
}

func TestLeaderKilledForTenSecondsAtTheHighestLoadServesWithinTenSeconds(t *testing.T) {
	meter, killed, _ := killLeaderUnderLoad(t, 100)
	meter.runFor(13 * time.Second) // That includes its start.
	killed.startProcess()
	require.True(t, meter.runUntil(10*time.Second, killed.isReady))
	require.Zero(t, killed.receivedSnapshotCount)
	meter.requireLoad(5*time.Second, loadResult{claimsPerSecond: 0.8 * baseCapacity, p99Latency: 5100 * time.Millisecond}, meter.hosts)
}

func TestReplicaThatStaysDownLimitsTheRateOnlyForTwentySeconds(t *testing.T) {
	meter, _, followers := killLeaderUnderLoad(t, 60)
	meter.runFor(22 * time.Second)
	meter.requireLoad(2*time.Second, loadResult{claimsPerSecond: 0.59 * baseCapacity, p99Latency: 5100 * time.Millisecond}, followers)
}

func TestAbsentReplicaDelaysNoWriteAtAnEighthOfTheCapacity(t *testing.T) {
	meter, _, followers := killLeaderUnderLoad(t, 12)
	meter.runFor(2 * time.Second)
	meter.requireLoad(20*time.Second, loadResult{claimsPerSecond: 0.118 * baseCapacity, p99Latency: 100 * time.Millisecond}, followers)
}

func TestThrottledLeaderAnswersTheWritesThatItCommits(t *testing.T) {
	meter, _, followers := killLeaderUnderLoad(t, 100)
	meter.runFor(12 * time.Second)
	meter.requireLoad(4*time.Second, loadResult{claimsPerSecond: 0.2 * baseCapacity, p99Latency: 4900 * time.Millisecond}, followers)
}

func TestOnlyABoundedAmountOfSeriesCommandsPassesTheQueue(t *testing.T) {
	meter, _, followers := killLeaderUnderLoad(t, 100)
	meter.runFor(6 * time.Second)
	var burst []*request
	for range 100 {
		burst = append(burst, meter.proposeCommand(followers[0], core.PrioritySeries, meter.workload.createTransfer()))
	}
	meter.runFor(200 * time.Millisecond)
	require.NotNil(t, burst[0].result)
	require.Nil(t, burst[len(burst)-1].result)
}

func TestKilledLeaderOfHalfTheCapacityServesWithinTenSeconds(t *testing.T) {
	c := startScaledCluster(t, getLANLatency, 2*baseCapacity)
	killed, _ := c.getRoles()
	killed.extraEntryApplyDelay = c.entryApplyDelay
	c.startLoadMeter(baseCapacity * 6 / 10)
	c.runFor(3 * time.Second)
	killed.killProcess()
	c.runFor(13 * time.Second)
	killed.startProcess()
	require.True(t, c.runUntil(10*time.Second, killed.isReady))
}

func TestReturnAtAQuarterOfTheCapacityDelaysNoWrite(t *testing.T) {
	c := startScaledCluster(t, getLANLatency, 4*baseCapacity)
	meter := c.startLoadMeter(baseCapacity)
	c.runFor(3 * time.Second)
	killed, followers := c.getRoles()
	killed.killProcess()
	c.runFor(2 * time.Second)
	c.scheduleEvent(11*time.Second, killed.startProcess)
	meter.requireLoad(21*time.Second, loadResult{claimsPerSecond: 0.99 * baseCapacity, p99Latency: 100 * time.Millisecond}, followers)
	require.True(t, killed.isReady())
}

func TestAbsenceOfAReplicaThatWasOutOfServiceDelaysNoWrite(t *testing.T) {
	c := startScaledCluster(t, getLANLatency, baseCapacity)
	_, followers := c.getRoles()
	slow := followers[0]
	slow.extraEntryApplyDelay = 3 * c.entryApplyDelay / 2
	meter := c.startLoadMeter(baseCapacity * 8 / 10)
	c.runFor(6 * time.Second)
	require.False(t, slow.isReady())
	slow.killProcess()
	c.runFor(4 * time.Second)
	meter.requireLoad(8*time.Second, loadResult{claimsPerSecond: 0.79 * baseCapacity, p99Latency: 100 * time.Millisecond}, c.listHostsExcept(slow))
}

// Without them, one failure would stop all writes until one of them had applied its backlog.
func TestTwoSlowFollowersKeepReturningToService(t *testing.T) {
	c := startScaledCluster(t, getLANLatency, baseCapacity)
	_, followers := c.getRoles()
	for _, slow := range followers[:2] {
		slow.extraEntryApplyDelay = 3 * c.entryApplyDelay / 2
	}
	meter := c.startLoadMeter(baseCapacity * 8 / 10)
	c.runFor(5 * time.Second)
	for range 3 {
		meter.requireLoad(2*time.Second, loadResult{claimsPerSecond: 0.2 * baseCapacity, p99Latency: 5100 * time.Millisecond}, followers[2:])
		require.True(t, c.runUntil(8*time.Second, func() bool { return followers[0].isReady() && followers[1].isReady() }))
	}
}

// cutPowerDuringReturn restarts a killed leader at full load. 300 ms later, the new leader and lostFollowerCount other followers lose power.
func cutPowerDuringReturn(t *testing.T, lostFollowerCount int) (meter *loadMeter, killed *host) {
	meter, killed, _ = killLeaderUnderLoad(t, 100)
	meter.runFor(13 * time.Second)
	leader, followers := meter.getRoles()
	followers = slices.DeleteFunc(followers, func(follower *host) bool { return follower == killed })
	killed.startProcess()
	meter.runFor(300 * time.Millisecond)
	for _, lost := range append(followers[:lostFollowerCount], leader) {
		lost.cutPower()
	}
	return meter, killed
}

func TestSecondFaultDuringAReturnStopsWritesOnlyWhileAMajorityNeedsIt(t *testing.T) {
	for name, scenario := range map[string]struct {
		lostFollowerCount int
		maxGap            time.Duration
	}{"leader": {0, time.Second}, "leader and follower": {1, 10 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			meter, killed := cutPowerDuringReturn(t, scenario.lostFollowerCount)
			for end := meter.now + 12*time.Second; meter.now < end; {
				answerCount := len(meter.latencies)
				require.True(t, meter.runUntil(scenario.maxGap, func() bool { return len(meter.latencies) > answerCount }))
			}
			require.True(t, killed.isReady())
		})
	}
}
