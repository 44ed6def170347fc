package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

const (
	faultPhaseDuration = 8 * time.Second
	maxFaultDuration   = 3 * time.Second
	minVoterCount      = 3
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 24, "number of seeds of TestRandomFaults")
)

func TestRandomFaults(t *testing.T) {
	var entryCount, termCount, snapshotCount, unretainedSnapshotCount, replacedDiskCount, changeCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				finished := runRandomFaults(t, seed)
				entryCount.Add(int64(len(finished.entries)))
				termCount.Add(int64(len(finished.leaders)))
				snapshotCount.Add(int64(finished.snapshotCount))
				replacedDiskCount.Add(int64(finished.replacedDiskCount))
				changeCount.Add(int64(finished.countMembershipChanges()))
			})
			t.Run(fmt.Sprint("seed ", seed, " with term polls"), func(t *testing.T) { runRandomFaults(t, seed, enableTermPolls) })
			t.Run(fmt.Sprint("seed ", seed, " with slow leaders"), func(t *testing.T) { runRandomFaults(t, seed, scheduleSlowLeaders) })
			t.Run(fmt.Sprint("seed ", seed, " with a silent host"), func(t *testing.T) { runRandomFaults(t, seed, scheduleSilentHost) })
			t.Run(fmt.Sprint("seed ", seed, " with bare majorities"), func(t *testing.T) { runRandomFaults(t, seed, scheduleBareMajorities) })
			t.Run(fmt.Sprint("seed ", seed, " without log retention"), func(t *testing.T) {
				unretainedSnapshotCount.Add(int64(runRandomFaults(t, seed, disableLogRetention).snapshotCount))
			})
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d entries, %d elections, %d snapshots, %d old or empty disks, %d membership changes",
		entryCount.Load(), termCount.Load(), snapshotCount.Load(), replacedDiskCount.Load(), changeCount.Load())
	t.Logf("%d snapshots without log retention", unretainedSnapshotCount.Load())
}

func enableTermPolls(c *cluster) { c.readerCount = core.ReadersPerPoll }

// scheduleSlowLeaders repeatedly delays the messages of the current leader, so that handovers overlap the other faults.
func scheduleSlowLeaders(c *cluster) {
	c.repeatEvent(func() time.Duration { return c.drawDuration(1500 * time.Millisecond) }, func() bool {
		if leader := c.findLeader(); leader != nil {
			leader.sendDelay = 100*time.Millisecond + c.drawDuration(200*time.Millisecond)
			c.scheduleEvent(c.drawDuration(2*time.Second), func() { leader.sendDelay = 0 })
		}
		return c.now < faultPhaseDuration
	})
}

// scheduleSilentHost keeps one host at a time from answering, so that restarts exclude it. It often has just been asked to campaign.
func scheduleSilentHost(c *cluster) {
	c.repeatEvent(func() time.Duration { return time.Second + c.drawDuration(time.Second) }, func() bool {
		silent, leader := drawElement(&c.scheduler, c.hosts...), c.findLeader()
		if leader != nil && c.drawChance(0.5) {
			c.requestHandover(leader, silent)
		}
		c.scheduleEvent(c.drawDuration(10*c.diskLatency), func() { silent.pausedUntil = max(silent.pausedUntil, c.now+c.drawDuration(2*time.Second)) })
		return c.now < faultPhaseDuration
	})
}

// disableLogRetention makes RetainLog ineffective, so that an outage within maxFaultDuration can require a snapshot.
func disableLogRetention(c *cluster) { c.limits.MaxRetainedBytes = c.limits.RetainedBytes }

func TestSeedDeterminesHistory(t *testing.T) {
	require.Equal(t, runRandomFaults(t, 7).history, runRandomFaults(t, 7).history)
}

// faultInjector draws faults within the limits of the recovery protocol: at any time either one disk is old, or
// fewer than half are empty.
type faultInjector struct {
	*cluster
	backups map[*host]disk
	// damagedHosts have not recovered from an old or empty disk yet.
	damagedHosts      []*host
	hasOldDisk        bool
	replacedDiskCount int
	// removals holds the proposed removals, any of which may still commit while the membership has its index.
	removals []core.MembershipChange
}

func runRandomFaults(t *testing.T, seed uint64, edits ...func(*cluster)) *faultInjector {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	c := newCluster(t, seed, []int{3, 5, 5, 7}[seed%4])
	for _, edit := range edits {
		edit(c)
	}
	c.getLatency = drawElement(&c.scheduler, getLANLatency, getLANLatency, getWANLatency)
	c.diskLatency = drawElement(&c.scheduler, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
	faults := &faultInjector{cluster: c, backups: map[*host]disk{}}
	if c.drawChance(0.9) { // Otherwise the faults also hit the first start.
		c.startHosts()
	}
	c.addHost()
	for _, started := range c.hosts {
		c.scheduleEvent(c.drawDuration(100*time.Millisecond), started.startProcess)
	}

	end := c.now + faultPhaseDuration
	c.startRandomLoad(end)
	for maxGap := drawElement(&c.scheduler, 500*time.Millisecond, 1500*time.Millisecond); c.now < end; {
		c.runFor(c.drawDuration(drawElement(&c.scheduler, 10*c.diskLatency, maxGap, maxGap)))
		faults.injectFault()
	}
	c.runFor(maxFaultDuration)
	c.healNetwork()

	leader, _ := c.getRoles()
	for c.waitForAnswer(c.proposeTransfer(leader)) != nil && c.now < end+livenessTimeout {
		c.runFor(electionTimeout)
		leader, _ = c.getRoles()
	}
	finalIndex := c.getLastAppliedIndex()
	c.waitUntil("every member applies new entries", func() bool {
		return !slices.ContainsFunc(c.membership.Members, func(member core.Member) bool {
			return !c.getHost(member.ID).isReady() || c.getHost(member.ID).getStatus().AppliedIndex <= statemachine.CommitIndex(finalIndex)
		})
	})
	c.checkClock()
	return faults
}

func (f *faultInjector) injectFault() {
	target := drawElement(&f.scheduler, f.hosts...)
	if leader := f.findLeader(); leader != nil && f.drawChance(0.3) {
		target = leader
	}
	group := f.drawGroup(target)
	targets := drawElement(&f.scheduler, []*host{target}, []*host{target}, []*host{target}, group)
	duration := f.drawDuration(drawElement(&f.scheduler, 50*time.Millisecond, time.Second, maxFaultDuration))
	switch kind := f.random.IntN(24); {
	case kind < 7:
		f.impairHosts(targets, duration)
	case kind < 8:
		f.impairHosts(f.hosts, duration)
	case kind < 11:
		f.impairNetwork(targets, duration)
	case kind < 13:
		for _, copied := range group {
			f.backups[copied] = copied.disk.copySynced()
		}
	case kind < 16:
		f.replaceDisk(target)
	case kind < 20:
		f.loseRecentWrites(target, group)
	default:
		f.changeMember(target)
	}
}

// drawGroup returns last, preceded by about half of the other hosts.
func (f *faultInjector) drawGroup(last *host) []*host {
	return append(slices.DeleteFunc(f.listHostsExcept(last), func(*host) bool { return f.drawChance(0.5) }), last)
}

// loseRecentWrites makes target forget what only its side of a partition knows, and then partitions differently.
// Independent faults almost never line up in this way.
func (f *faultInjector) loseRecentWrites(target *host, side []*host) {
	f.backups[target] = target.disk.copySynced()
	f.healNetwork()
	f.partitionNetwork(side...)
	f.runFor(f.drawDuration(300 * time.Millisecond))
	f.replaceDisk(target)
	f.replaceDisk(side[0])
	for _, isolated := range [][]*host{{cmp.Or(f.findLeader(), side[0])}, f.drawGroup(target)} {
		f.healNetwork()
		f.partitionNetwork(isolated...)
		f.runFor(f.drawDuration(drawElement(&f.scheduler, 100*time.Millisecond, 1500*time.Millisecond)))
	}
	f.healNetwork()
}

func (f *faultInjector) impairHosts(targets []*host, duration time.Duration) {
	kind := drawElement(&f.scheduler, "kill", "power loss", "power loss", "pause", "stalled disk", "failing disk", "shedding")
	for _, target := range targets {
		f.logger.Info("fault", "kind", kind, "replica", target.id, "duration", duration)
		switch until := f.now + duration; kind {
		case "kill":
			target.killProcess()
		case "power loss":
			target.cutPower()
		case "pause":
			target.pausedUntil = max(target.pausedUntil, until)
		case "stalled disk":
			target.diskStalledUntil = max(target.diskStalledUntil, until)
		case "failing disk":
			target.diskFailingUntil = until
			target.failingOperation = drawElement(&f.scheduler, errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData, errorfs.OpRemove)
		case "shedding":
			target.sheddingUntil = until
		}
		f.scheduleEvent(duration, target.startProcess)
	}
}

func (f *faultInjector) impairNetwork(side []*host, duration time.Duration) {
	kind := drawElement(&f.scheduler, "partition", "no outbound traffic", "no inbound traffic", "partial partition", "loss")
	f.logger.Info("fault", "kind", kind, "replica", side[len(side)-1].id, "host_count", len(side), "duration", duration)
	if kind == "loss" {
		f.lossProbability = drawElement(&f.scheduler, 0.01, 0.15)
	}
	f.blockLinks(side, func(link direction) {
		isCut := kind == "partition" || (kind == "partial partition" && f.drawChance(0.5))
		f.blocked[link] = isCut || kind == "no outbound traffic"
		f.blocked[direction{from: link.to, to: link.from}] = isCut || kind == "no inbound traffic"
	})
	f.scheduleEvent(duration, f.healNetwork)
}

func (f *faultInjector) replaceDisk(target *host) {
	backup, hasBackup := f.backups[target]
	isOld := hasBackup && f.drawChance(0.8)
	membership := f.membership
	voterCount := len(membership.GetVoters())
	if slices.ContainsFunc(f.removals, func(removal core.MembershipChange) bool { return removal.ExpectedIndex >= membership.Index }) {
		voterCount--
	}
	damagedCount := f.countDamagedHosts()
	if _, isMember := membership.FindMember(target.id); !isMember || len(f.entries) == 0 ||
		damagedCount >= (voterCount-1)/2 || (damagedCount > 0 && (isOld || f.hasOldDisk)) {
		return
	}
	if !isOld {
		backup = newDisk()
	}
	component := drawElement(&f.scheduler, "log and state", "log and state", "log", "state")
	switch component {
	case "log":
		backup.state = target.disk.state
	case "state":
		backup.log = target.disk.log
	}
	f.logger.Info("fault", "kind", "replaced disk", "replica", target.id, "is_old", isOld, "component", component)
	f.damagedHosts, f.hasOldDisk = append(f.damagedHosts, target), isOld
	f.replacedDiskCount++
	target.restartWithDisk(backup)
}

func (f *faultInjector) countDamagedHosts() int {
	f.damagedHosts = slices.DeleteFunc(f.damagedHosts, (*host).hasStartedRaft)
	return len(f.damagedHosts)
}

func (f *faultInjector) changeMember(target *host) {
	proposer := drawElement(&f.scheduler, f.hosts...)
	if !proposer.isReady() {
		return
	}
	membership := proposer.getStatus().Membership
	if f.drawChance(0.4) {
		target = f.hosts[len(f.hosts)-1]
	}
	member, isMember := membership.FindMember(target.id)
	change := core.MembershipChange{
		ExpectedIndex: membership.Index, Member: core.Member{ID: target.id, Learner: !isMember}, Remove: isMember && !member.Learner,
	}
	if change.Remove {
		if voterCount := len(membership.GetVoters()); voterCount <= minVoterCount || f.countDamagedHosts() > (voterCount-2)/2 {
			return
		}
		f.removals = append(f.removals, change)
	}
	f.changeMembership(proposer, change)
}

func (f *faultInjector) countMembershipChanges() int {
	indexes := map[uint64]bool{0: true}
	for _, entry := range f.entries {
		indexes[entry.configurationIndex] = true
	}
	return len(indexes) - 1
}
