package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/clock"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// Every duration in this file is simulated time, so no assertion depends on the speed of the machine.

// measureWriteGap writes continuously through target, and returns the longest and the total duration of the pauses
// of over 20 ms between two successes.
func (c *cluster) measureWriteGap(target *host, duration time.Duration) (longest, total time.Duration) {
	for end := c.now + duration; c.now < end; {
		start := c.now
		for c.waitForAnswer(c.proposeTransfer(target)) != nil && c.now < start+livenessTimeout {
			c.runFor(core.TimerInterval)
		}
		if gap := c.now - start; gap > 20*time.Millisecond {
			longest, total = max(longest, gap), total+gap
		}
		c.runFor(5 * time.Millisecond)
	}
	return longest, total
}

func TestWritesResumeAfterLeaderFailure(t *testing.T) {
	for name, scenario := range map[string]struct {
		fail       func(*host)
		getLatency func(direction) time.Duration
		maxMedian  time.Duration
	}{
		"kill":                    {(*host).killProcess, getLANLatency, 100 * time.Millisecond},
		"power loss":              {(*host).cutPower, getLANLatency, 500 * time.Millisecond},
		"power loss across sites": {(*host).cutPower, getWANLatency, time.Second},
		"stalled disk":            {func(h *host) { h.diskStalledUntil = h.cluster.now + 2*time.Second }, getLANLatency, 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 5)
			c.getLatency = scenario.getLatency
			gaps := make([]time.Duration, 11)
			for i := range gaps {
				c.startHosts()
				c.runFor(2*time.Second + c.drawDuration(100*time.Millisecond))
				leader, followers := c.getRoles()
				scenario.fail(leader)
				gaps[i], _ = c.measureWriteGap(followers[0], 600*time.Millisecond)
				require.NotEqual(t, leader.id, followers[0].getStatus().LeaderID)
			}
			slices.Sort(gaps)
			t.Log("write gaps:", gaps)
			require.Less(t, gaps[len(gaps)/2], scenario.maxMedian)
		})
	}
}

func TestProposalSurvivesLeaderChange(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	leader.cutPower()
	c.requireWrite(followers[0])
}

// isProbeReplyOf selects the messages without which a restarted replica must fence.
func isProbeReplyOf(leader *host, sent envelope) bool {
	return sent.from == leader.id && sent.message.GetProbeReply() != nil
}

func TestForwardOfEarlierTermIsNotAppended(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	var delayed []envelope
	c.intercept = func(sent envelope) bool {
		isDelayed := delayed == nil && len(sent.message.GetForward().GetPayloads()) > 0
		if isDelayed {
			delayed = append(delayed, sent)
		}
		return isDelayed || isProbeReplyOf(leader, sent)
	}
	write := c.proposeTransfer(followers[0])
	followers[1].killProcess()
	followers[1].startProcess() // The fence gives the same leader a new term, in which the write is forwarded again.
	require.NoError(t, c.waitForAnswer(write))
	c.deliverEnvelope(delayed[0])
	c.requireWrite(leader)
}

func TestWriteNeedsFsyncOnMajority(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.getRoles()
	for _, follower := range followers {
		follower.diskFailingUntil, follower.failingOperation = time.Hour, errorfs.OpFileSyncData
	}
	require.Error(t, c.waitForAnswer(c.proposeTransfer(leader)))
}

func TestCrashLoopBarelyInterruptsWrites(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	term := leader.getStatus().Term
	c.intercept = func(sent envelope) bool { return isProbeReplyOf(leader, sent) }
	c.repeatEvent(func() time.Duration { return 100 * time.Millisecond }, func() bool {
		followers[0].killProcess()
		followers[0].startProcess()
		return true
	})
	longest, total := c.measureWriteGap(followers[1], 5*time.Second)
	t.Log("longest and total write gap:", longest, total)
	require.Less(t, total, 100*time.Millisecond)
	require.Equal(t, term+4, leader.getStatus().Term, "expected two fences, each followed by one election")
}

// Each run's first probe makes its witnesses withhold their votes from the campaigns in progress.
func TestCrashLoopDoesNotPreventAnElection(t *testing.T) {
	for _, period := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(fmt.Sprint("period ", period), func(t *testing.T) {
			runOnEachSeed(t, 5, []string{"LAN", "WAN"}, func(t *testing.T, c *cluster) {
				leader, followers := c.getRoles()
				c.repeatEvent(func() time.Duration { return period }, func() bool {
					followers[0].killProcess()
					followers[0].startProcess()
					return true
				})
				c.runFor(time.Second)
				leader.cutPower()
				longest, _ := c.measureWriteGap(followers[1], 3*time.Second)
				require.Less(t, longest, 3*time.Second)
			})
		})
	}
}

func TestReplicaWithoutQuorumAnswersWithinOneSecond(t *testing.T) {
	for name, isolate := range map[string]func(c *cluster, leader, follower *host) *host{
		"leader":   func(c *cluster, leader, _ *host) *host { c.partitionNetwork(leader); return leader },
		"follower": func(c *cluster, _, follower *host) *host { c.partitionNetwork(follower); return follower },
		"follower of a minority leader": func(c *cluster, leader, follower *host) *host {
			c.partitionNetwork(leader, follower)
			return follower
		},
		"follower that cannot send": func(c *cluster, _, follower *host) *host {
			c.blockLinks([]*host{follower}, func(link direction) { c.blocked[link] = true })
			return follower
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5)
			leader, followers := c.getRoles()
			isolated := isolate(c, leader, followers[0])
			write, read := c.proposeTransfer(isolated), c.requestRead(isolated)
			c.runFor(time.Second)
			require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(write.err))
			require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(read.err))

			write = c.proposeTransfer(isolated)
			c.runFor(time.Millisecond)
			require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(write.err))
			c.healNetwork()
			c.waitUntilReady(isolated)
		})
	}
}

func TestRefusalStatesDurationOfQuorumLoss(t *testing.T) {
	c := startCluster(t, 3)
	leader, _ := c.getRoles()
	c.partitionNetwork(leader)
	c.runFor(90 * time.Second)
	require.Regexp(t, `no leader with a quorum for 1m30(\.\d)?s`, c.waitForAnswer(c.proposeTransfer(leader)))
}

func TestSlowApplyDoesNotDelayRefusalWithoutQuorum(t *testing.T) {
	for _, applyDelay := range []time.Duration{600 * time.Millisecond, 2500 * time.Millisecond} {
		c := startCluster(t, 5)
		leader, followers := c.getRoles()
		c.applyDelay = applyDelay
		c.runFor(300 * time.Millisecond)
		c.partitionNetwork(leader, followers[0])
		requests := []*request{c.proposeTransfer(leader), c.proposeTransfer(followers[0]), c.requestRead(followers[0])}
		c.runFor(800 * time.Millisecond)
		for _, refused := range requests {
			require.Error(t, refused.err)
		}
	}
}

func TestReadIsRefusedIfOnlyItsRepliesAreLost(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.getRoles()
	c.intercept = func(sent envelope) bool { return sent.message.GetReadReply() != nil }
	read := c.requestRead(followers[0])
	c.runFor(time.Second)
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(read.err))
}

func TestCheckLogFailsOnAStartingReplicaWhoseLogHangs(t *testing.T) {
	c := startCluster(t, 5)
	_, followers := c.getRoles()
	followers[0].logStalledUntil = time.Hour
	followers[0].restartWithDisk(followers[0].disk)
	c.runFor(10 * time.Second)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(followers[0].getStatus().CheckLog()))
}

func TestStallOfAllDisksCausesNoElection(t *testing.T) {
	c := startCluster(t, 5)
	leader, followers := c.getRoles()
	term := leader.getStatus().Term
	for _, stalled := range c.hosts {
		stalled.diskStalledUntil = c.now + time.Second
	}
	c.measureWriteGap(followers[0], 2*time.Second)
	require.Equal(t, term, leader.getStatus().Term)
}

func TestIdleFollowerExchangesFourMessagesForEachTick(t *testing.T) {
	c := startCluster(t, 5)
	c.runFor(time.Second)
	messageCount, startTickCount := 0, len(c.ticks)
	c.intercept = func(envelope) bool {
		messageCount++
		return false
	}
	c.runFor(5 * time.Second)
	followerCount := len(c.hosts) - 1
	require.InDelta(t, 4, float64(messageCount)/float64(followerCount*(len(c.ticks)-startTickCount)), 0.1)
}

func TestFailingDiskRefusesUntilItWorks(t *testing.T) {
	for _, operation := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		c := startCluster(t, 3)
		leader, followers := c.getRoles()
		leader.diskFailingUntil, leader.failingOperation = c.now+5*time.Second, operation
		require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(c.waitForAnswer(c.proposeTransfer(leader))))
		require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(c.waitForAnswer(c.proposeTransfer(leader))))
		c.requireWrite(followers[0])
		c.waitUntilReady(leader)
		c.requireWrite(leader)
	}
}

func TestRefutationOvertakesQueuedProposals(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.getRoles()
	var writes []*request
	for range 50 {
		writes = append(writes, c.proposeTransfer(followers[0]))
	}
	c.runFor(2 * time.Millisecond)
	refutation := c.proposeCommand(followers[0], core.PriorityRefutation, c.workload.createTransfer())
	c.runFor(time.Second)

	firstRefused := slices.IndexFunc(writes, func(write *request) bool { return write.err != nil })
	require.Equal(t, apierror.Overloaded, apierror.ReasonOf(writes[firstRefused].err))
	require.Less(t, refutation.result.(registry.Result).CommitIndex, writes[firstRefused-1].result.(registry.Result).CommitIndex)
}

func TestEarlyTicksFollowSpeedOfApply(t *testing.T) {
	c := startCluster(t, 3)
	c.forcesBacklog = true
	c.runFor(time.Second)
	fastCount := len(c.ticks)
	require.Greater(t, fastCount, 70)

	c.applyDelay = 40 * time.Millisecond
	c.runFor(time.Second)
	require.LessOrEqual(t, len(c.ticks)-fastCount, int(time.Second/c.applyDelay))
}

func TestClockKeepsPaceWithHealthyQuorum(t *testing.T) {
	for _, getLatency := range []func(direction) time.Duration{getLANLatency, getWANLatency} {
		c := newCluster(t, 1, 5)
		c.getLatency = getLatency
		c.startHosts()
		leader, followers := c.getRoles()
		followers[0].killProcess()
		leader.sheddingUntil = time.Hour
		c.runFor(time.Second)
		start := c.getClock()
		c.runFor(20 * time.Second)
		require.InDelta(t, 20*time.Second, c.getClock()-start, float64(200*time.Millisecond))
		c.checkClock()
	}
}

func TestClockKeepsPaceWhileApplyIsOverloaded(t *testing.T) {
	for _, getLatency := range []func(direction) time.Duration{getLANLatency, getWANLatency} {
		c := newCluster(t, 1, 3)
		c.getLatency, c.diskLatency, c.entryApplyDelay = getLatency, 30*time.Millisecond, 3*time.Millisecond
		// Applying UnappliedBytes of transfers takes about 0.5 s, which is longer than the clock tolerates.
		c.limits.PendingBytes, c.limits.UnappliedBytes, c.limits.ApplyBacklogBytes = 128<<10, 64<<10, 8<<10
		c.limits.BatchBytes, c.limits.RetainedBytes, c.limits.LagBytes = 16<<10, 1<<20, 128<<10
		c.startHosts()
		c.repeatEvent(func() time.Duration { return c.entryApplyDelay / 3 }, func() bool { return c.proposeTransfer(c.hosts[0]) != nil })
		c.runFor(time.Second)

		// Until the leader has measured the steady latency, one tick of over MaxReportDelay is an outage, which costs about 0.7 s.
		const measurementDuration = clock.MaxSteadyLatency
		initialClock := c.getClock()
		c.runFor(measurementDuration)
		require.Greater(t, c.getClock()-initialClock, measurementDuration-time.Second)

		const duration = 10 * time.Second
		startClock, startIndex := c.getClock(), c.getLastAppliedIndex()
		c.runFor(duration)
		applyTime := time.Duration(c.getLastAppliedIndex()-startIndex) * c.entryApplyDelay
		t.Log("clock and apply time:", c.getClock()-startClock, applyTime)
		require.Greater(t, c.getClock()-startClock, duration*95/100)
		require.Greater(t, applyTime, duration/2)
		c.checkClock()
	}
}

func TestClockStopsWithoutAcceptingQuorum(t *testing.T) {
	const outage = 3 * time.Second
	for name, impair := range map[string]func(*host){
		"shedding":     func(h *host) { h.sheddingUntil = h.cluster.now + outage },
		"pause":        func(h *host) { h.pausedUntil = h.cluster.now + outage },
		"stalled disk": func(h *host) { h.diskStalledUntil = h.cluster.now + outage },
		"partition":    func(h *host) { h.cluster.partitionNetwork(h) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3)
			for _, spared := range c.hosts {
				c.runFor(3 * time.Second)
				for _, impaired := range c.listHostsExcept(spared) {
					impair(impaired)
				}
				c.runFor(outage)
				c.healNetwork()
			}
			c.runFor(3 * time.Second)
			require.Less(t, c.getClock(), c.now-3*outage)
			require.Greater(t, c.getClock(), 8*time.Second)
			c.checkClock()
		})
	}
}
