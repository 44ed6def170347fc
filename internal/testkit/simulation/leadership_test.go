package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
)

const faultDuration = 20 * time.Second

var latencies = map[string]func(direction) time.Duration{"LAN": getLANLatency, "WAN": getWANLatency}

// runOnEachSeed calls run with a ready cluster under a light load, on each of networks.
func runOnEachSeed(t *testing.T, voterCount int, networks []string, run func(t *testing.T, c *cluster)) {
	for _, name := range networks {
		for seed := *firstSeed; seed <= *firstSeed+*seedCount/12; seed++ {
			t.Run(fmt.Sprintf("%s, %d voters, seed %d", name, voterCount, seed), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, seed, voterCount)
				c.getLatency, c.limits = latencies[name], scaledLimits
				c.startHosts()
				c.startRandomLoad(time.Hour)
				c.runFor(time.Second + c.drawDuration(time.Second))
				run(t, c)
				c.checkClock()
			})
		}
	}
}

// requireClockRate runs for faultDuration, and requires a rate of 95% after the first reactionTime.
func (c *cluster) requireClockRate(reactionTime time.Duration) {
	c.t.Helper()
	c.runFor(reactionTime)
	startClock := c.getClock()
	c.runFor(faultDuration - reactionTime)
	require.Greater(c.t, float64(c.getClock()-startClock)/float64(faultDuration-reactionTime), 0.95)
}

func (c *cluster) repeatEvery(period time.Duration, run func()) {
	run()
	c.repeatEvent(func() time.Duration { return period }, func() bool {
		run()
		return true
	})
}

func (c *cluster) separateHosts(first *host, others ...*host) {
	for _, other := range others {
		c.blocked[direction{from: first.id, to: other.id}], c.blocked[direction{from: other.id, to: first.id}] = true, true
	}
}

func TestRepeatedlyPausedLeaderIsReplaced(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		runOnEachSeed(t, voterCount, []string{"LAN", "WAN"}, func(t *testing.T, c *cluster) {
			leader, _ := c.getRoles()
			termCount := len(c.leaders)
			c.repeatEvery(420*time.Millisecond, func() { leader.pausedUntil = c.now + 340*time.Millisecond })
			c.requireClockRate(3 * time.Second)
			require.LessOrEqual(t, len(c.leaders), termCount+2)
		})
	}
}

func TestLeaderWhoseMajorityHasAStalledDiskIsReplaced(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		c.separateHosts(leader, followers[2:]...)
		c.runFor(c.drawDuration(3 * time.Second))
		followers[0].diskStalledUntil = time.Hour
		longest, _ := c.measureWriteGap(followers[1], 3*time.Second)
		require.Less(t, longest, time.Second)
		c.requireClockRate(0)
	})
}

func TestLeaderWhoseMajorityAcceptsNoRefutationsIsReplaced(t *testing.T) {
	for name, unhealthyRank := range map[string]int{"leader": 0, "follower": 1} {
		t.Run(name, func(t *testing.T) {
			runOnEachSeed(t, 5, []string{"LAN", "WAN"}, func(t *testing.T, c *cluster) {
				leader, followers := c.getRoles()
				unhealthy, termCount := []*host{leader, followers[0]}[unhealthyRank], len(c.leaders)
				unhealthy.sheddingUntil = time.Hour
				c.requireClockRate(time.Second)
				unhealthy.sheddingUntil = 0
				c.separateHosts(leader, followers[2:]...)
				c.requireClockRate(time.Second)
				require.Len(t, c.leaders, termCount, "neither fault alone needs an election")

				unhealthy.sheddingUntil = time.Hour
				c.requireClockRate(3 * time.Second)
				require.Len(t, c.leaders, termCount+1)
			})
		})
	}
}

func TestFlappingFollowerCausesNoElection(t *testing.T) {
	for _, downtime := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second, 3 * time.Second} {
		t.Run(downtime.String(), func(t *testing.T) {
			runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
				leader, followers := c.getRoles()
				term := leader.getStatus().Term
				c.repeatEvery(2*downtime, func() {
					c.partitionNetwork(followers[0])
					c.scheduleEvent(downtime, c.healNetwork)
				})
				c.requireClockRate(0)
				require.Equal(t, term, c.findLeader().getStatus().Term)
			})
		})
	}
}

func TestLeaderStaysWhileNoMajorityCouldRunTheClock(t *testing.T) {
	for name, impair := range map[string]func(c *cluster, leader *host, followers []*host){
		"slow fsync": func(c *cluster, _ *host, _ []*host) { c.logWriteDelay = 300 * time.Millisecond },
		"slow apply": func(c *cluster, _ *host, _ []*host) { c.applyDelay = 300 * time.Millisecond },
		"shedding majority": func(_ *cluster, leader *host, followers []*host) {
			leader.sheddingUntil, followers[0].sheddingUntil, followers[1].sheddingUntil = time.Hour, time.Hour, time.Hour
		},
		"intermittently shedding replicas": func(c *cluster, _ *host, _ []*host) {
			c.repeatEvery(50*time.Millisecond, func() { drawElement(&c.scheduler, c.hosts...).sheddingUntil = c.now + 200*time.Millisecond })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
				leader, followers := c.getRoles()
				term := leader.getStatus().Term
				impair(c, leader, followers)
				c.runFor(faultDuration)
				require.Equal(t, term, c.findLeader().getStatus().Term)
			})
		})
	}
}

// An overload that only the leader's work causes moves with the leadership.
func TestElectionsBackOffIfEveryLeaderIsSlow(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN"}, func(t *testing.T, c *cluster) {
		termCount := len(c.leaders)
		c.repeatEvery(core.TimerInterval, func() {
			c.delayAllHosts(0)
			if leader := c.findLeader(); leader != nil {
				leader.sendDelay = 250 * time.Millisecond
			}
		})
		c.runFor(time.Minute)
		require.LessOrEqual(t, len(c.leaders), termCount+4)
	})
}

func TestRestartsWithAHostDownCauseNoElection(t *testing.T) {
	runOnEachSeed(t, 5, []string{"LAN", "WAN"}, func(t *testing.T, c *cluster) {
		leader, followers := c.getRoles()
		term, readyCount := leader.getStatus().Term, 0
		followers[0].cutPower()
		c.repeatEvery(1500*time.Millisecond, func() {
			if followers[1].isReady() {
				readyCount++
			}
			followers[1].killProcess()
			followers[1].startProcess()
		})
		c.requireClockRate(0)
		require.Equal(t, term, c.findLeader().getStatus().Term)
		require.EqualValues(t, 1+faultDuration/(1500*time.Millisecond), readyCount, "the replica recovers after each start")
	})
}

// The hosts of a zone have the same id modulo 3, as in getWANLatency.
func TestSixVotersSurviveARestartAfterTheLossOfAZone(t *testing.T) {
	runOnEachSeed(t, 6, []string{"LAN", "WAN"}, func(t *testing.T, c *cluster) {
		zoneIndex := c.random.IntN(3)
		oldDisks, remaining := map[*host]disk{}, c.listHostsExcept(c.hosts[zoneIndex], c.hosts[zoneIndex+3])
		for _, copied := range remaining {
			oldDisks[copied] = copied.disk.copySynced()
		}
		c.hosts[zoneIndex].cutPower()
		c.hosts[zoneIndex+3].cutPower()
		c.runFor(3 * time.Second)
		for _, restarted := range remaining {
			index := c.requireWrite(restarted)
			restarted.cutPower()
			restarted.restartWithDisk(drawElement(&c.scheduler, restarted.disk, oldDisks[restarted]))
			longest, _ := c.measureWriteGap(c.listHostsExcept(restarted, c.hosts[zoneIndex], c.hosts[zoneIndex+3])[0], 2*time.Second)
			require.Less(t, longest, 2*time.Second)
			c.waitUntilReady(remaining...)
			require.Greater(t, c.requireWrite(restarted), index)
		}
		c.requireClockRate(time.Second)
	})
}
