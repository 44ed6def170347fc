package simulation

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	replacementCount  = 3
	packCheckInterval = 100 * time.Millisecond
	// maxPackPhaseDuration ends the faults if they keep delaying the replacements.
	maxPackPhaseDuration = 30 * time.Second
)

var packSeedCount = flag.Uint64("pack-seeds", 6, "number of seeds of TestPacksSurviveRandomFaults, from -first-seed on")

func TestPacksSurviveRandomFaults(t *testing.T) {
	var sealedCount, staleCount, abandonedCount, diskCount, corruptionCount atomic.Int64
	t.Cleanup(func() {
		t.Logf("%d sealed packs, %d stale ones, %d whose gateway died; %d old or empty disks, %d corruptions",
			sealedCount.Load(), staleCount.Load(), abandonedCount.Load(), diskCount.Load(), corruptionCount.Load())
	})
	for seed := *firstSeed; seed < *firstSeed+*packSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			faults := runPackFaults(t, seed, "")
			faults.requireCompletePacks()
			faults.requireCollection()
			sealedCount.Add(int64(len(faults.packs.sealed)))
			staleCount.Add(int64(faults.packs.staleCount))
			abandonedCount.Add(int64(faults.packs.abandonedCount))
			diskCount.Add(int64(faults.replacedDiskCount))
			corruptionCount.Add(int64(faults.corruptionCount))
		})
	}
}

func TestPackSimulationCatchesPlantedBugs(t *testing.T) {
	const maxSeedCount = 10
	for bug, runScenario := range map[plantedBug]func(*testing.T, uint64, plantedBug) *packFaults{
		minorityWrite: runPackFaults, unsyncedWrites: runPackFaults, placementAfterWrites: runPackFaults, readinessWithoutPacks: runPackFaults,
		readinessBesideAMinority: runWipeOfAHolder, inventoryWithoutMissingPacks: runWipeOfAHolder,
		membershipWithoutPacks: runPackFaults, sealAfterExpiry: runPausedGateways, earlyCollection: runPausedGateways, removalWithoutVerification: runRemovalOfLastHolder,
	} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			violation := ""
			for seed := uint64(1); seed <= maxSeedCount && violation == ""; seed++ {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { violation = runScenario(t, seed, bug).packs.violation })
			}
			require.NotEmpty(t, violation, "the bug went unnoticed")
			t.Log(violation)
		})
	}
}

// runPausedGateways has no fault that would make a seal stale before its pack expires.
func runPausedGateways(t *testing.T, seed uint64, bug plantedBug) *packFaults {
	f := startPackCluster(t, seed, bug)
	f.packs.maxGatewayPause = 20 * time.Second
	f.runUntil(30*time.Second, func() bool { return f.packs.violation != "" })
	f.isLoaded = false
	return f
}

func TestSealOfAnExpiredPackIsRefused(t *testing.T) {
	t.Parallel()
	faults := runPausedGateways(t, 1, "")
	require.NotZero(t, faults.packs.staleCount)
	require.Len(t, faults.leaders, 1)
}

// runRemovalOfLastHolder replaces the only replica on which the newest packs are intact.
func runRemovalOfLastHolder(t *testing.T, seed uint64, bug plantedBug) *packFaults {
	f := startPackCluster(t, seed, bug)
	f.packs.maxGatewayPause = 0
	f.runFor(time.Second)
	f.isLoaded = false
	f.requireCompletePacks()
	f.remainingReplacements = 1
	f.replaceReplica(func() {
		for _, damaged := range f.listMembers()[1:] {
			f.corruptPacks(damaged, false)
		}
	})
	f.waitUntil("the replacement ends", func() bool { return f.remainingReplacements == 0 })
	return f
}

func TestRemovalRepairsPacksFromTheRemovedReplica(t *testing.T) {
	t.Parallel()
	runRemovalOfLastHolder(t, 1, "").requireCompletePacks()
}

// runWipeOfAHolder seals one pack, usually on a bare majority, and wipes one of its holders while no replica can fetch it.
func runWipeOfAHolder(t *testing.T, seed uint64, bug plantedBug) *packFaults {
	f := startPackCluster(t, seed, bug)
	f.isLoaded, f.packs.dropsFetches, f.packs.maxGatewayPause = false, true, 0
	for f.runFor(time.Second); len(f.packs.sealed) == 0; f.checkPacks() {
		f.sendPack()
		f.runFor(time.Second)
	}
	holder := f.hosts[slices.IndexFunc(f.hosts, func(member *host) bool { return !f.lacksSealedPack(member) })]
	f.packs.rebuilding = append(f.packs.rebuilding, holder)
	holder.restartWithDisk(newDisk())
	f.runFor(10 * time.Second)
	f.checkPacks()
	return f
}

func TestWipedHolderIsReadyOnlyOnceItsPackIsOnAMajorityAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f := runWipeOfAHolder(t, seed, "")
		f.packs.dropsFetches = false
		f.requireCompletePacks()
	}
}

// runRebuildInBareMajority empties the disk of a replica whose newest packs are only on the rest of a bare majority.
func runRebuildInBareMajority(t *testing.T, seed uint64, bug plantedBug) *packFaults {
	f := startPackCluster(t, seed, bug)
	f.packs.maxGatewayPause = 0
	_, followers := f.getRoles()
	for _, absent := range followers[len(f.hosts)/2:] {
		absent.cutPower()
	}
	f.runFor(5 * time.Second)
	f.isLoaded = false
	rebuilt := followers[0]
	f.packs.rebuilding = append(f.packs.rebuilding, rebuilt)
	rebuilt.restartWithDisk(newDisk())
	f.waitUntilReady(rebuilt)
	f.checkPacks()
	return f
}

func TestRebuiltReplicaOfABareMajorityIsReadyOnlyWithItsPacks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		require.NotEmpty(t, runRebuildInBareMajority(t, seed, "").packs.sealed)
	}
	require.NotEmpty(t, runRebuildInBareMajority(t, 1, readinessBesideAMinority).packs.violation)
}

func TestSeedDeterminesThePacks(t *testing.T) {
	first, second := runPackFaults(t, 3, ""), runPackFaults(t, 3, "")
	require.Equal(t, first.history, second.history)
	require.Equal(t, first.packs.sealed, second.packs.sealed)
}

// packFaults adds the faults of packs to those of the log. The operator's rules hold: at any time either one disk is old, or fewer than
// half are empty or corrupt, and a replica counts as repaired once it is ready.
type packFaults struct {
	*faultInjector
	isLoaded                               bool
	remainingReplacements, corruptionCount int
	corruptedHosts                         []*host
}

// startPackCluster returns a ready cluster, to which gateways send packs while isLoaded.
func startPackCluster(t *testing.T, seed uint64, bug plantedBug) *packFaults {
	c := newCluster(t, seed, []int{3, 5, 5}[seed%3])
	c.packs = &packWorld{bug: bug, maxGatewayPause: 5 * time.Second, keepUntilIndexes: map[common.Hash]uint64{}, corruptNames: map[*host][]common.Hash{}}
	c.getLatency = drawElement(&c.scheduler, getLANLatency, getLANLatency, getWANLatency)
	c.diskLatency = drawElement(&c.scheduler, time.Millisecond, 5*time.Millisecond, 20*time.Millisecond)
	c.startHosts()
	leader, _ := c.getRoles()
	require.NoError(t, c.waitForAnswer(c.proposeCommand(leader, core.PriorityNormal, registry.EncodeCheckpoint(getLedger().checkpoint, nil))))

	f := &packFaults{faultInjector: &faultInjector{cluster: c, backups: map[*host]disk{}}, isLoaded: true}
	c.repeatEvent(func() time.Duration { return c.drawDuration(100 * time.Millisecond) }, func() bool {
		c.sendPack()
		return f.isLoaded
	})
	c.repeatEvent(func() time.Duration { return packCheckInterval }, func() bool {
		c.checkPacks()
		return f.isLoaded
	})
	return f
}

// runPackFaults replaces three replicas in turn, under load and faults. It returns early after a violation by bug.
func runPackFaults(t *testing.T, seed uint64, bug plantedBug) *packFaults {
	f := startPackCluster(t, seed, bug)
	c, end := f.cluster, f.now+maxPackPhaseDuration
	f.remainingReplacements = replacementCount
	f.scheduleReplacement()
	for maxGap := drawElement(&c.scheduler, time.Second, 3*time.Second); f.remainingReplacements > 0 && c.now < end && c.packs.violation == ""; {
		c.runFor(c.drawDuration(maxGap))
		f.injectPackFault()
	}
	if c.packs.violation == "" {
		c.runFor(maxFaultDuration)
		c.healNetwork()
		for remainingCount := f.remainingReplacements; remainingCount > 0; remainingCount-- {
			c.waitUntil("the replacement ends", func() bool { return f.remainingReplacements < remainingCount || c.packs.violation != "" })
		}
	}
	f.isLoaded = false
	return f
}

func (f *packFaults) scheduleReplacement() {
	f.scheduleEvent(f.drawDuration(4*time.Second), func() {
		f.replaceReplica(func() {
			if f.drawChance(0.5) && f.canDamage(false) {
				f.corruptPacks(drawElement(&f.scheduler, f.listMembers()...), f.drawChance(0.2))
			}
		})
	})
}

// replaceReplica adds a replica, removes the oldest one and destroys its disk.
func (f *packFaults) replaceReplica(beforeRemoval func()) {
	added, removed := f.addHost(), f.getHost(slices.Min(f.membership.GetVoters()))
	added.startProcess()
	f.packs.isChangingMembers = true
	f.runMembershipCommand(added.id, false, func() {
		beforeRemoval()
		f.checkPacks()
		earlierDamage := maps.Clone(f.packs.corruptNames)
		for damaged, names := range earlierDamage {
			earlierDamage[damaged] = slices.Clone(names)
		}
		f.runMembershipCommand(removed.id, true, func() {
			removed.stopProcess()
			removed.disk, f.packs.isChangingMembers = newDisk(), false
			f.checkPacks()
			f.checkRemoval(earlierDamage)
			if f.remainingReplacements--; f.remainingReplacements > 0 {
				f.scheduleReplacement()
			}
		})
	})
}

func (f *packFaults) listMembers() (members []*host) {
	for _, member := range f.membership.Members {
		members = append(members, f.getHost(member.ID))
	}
	return members
}

func (f *packFaults) injectPackFault() {
	members := f.listMembers()
	target := drawElement(&f.scheduler, members...)
	duration := f.drawDuration(drawElement(&f.scheduler, 50*time.Millisecond, time.Second, maxFaultDuration))
	switch kind := f.random.IntN(12); {
	case kind < 3:
		f.impairMembers(drawElement(&f.scheduler, []*host{target}, []*host{target}, members), duration)
	case kind < 5:
		f.impairNetwork(drawElement(&f.scheduler, []*host{target}, f.drawGroup(target)), duration)
	case kind < 7:
		for _, copied := range members {
			f.backups[copied] = copied.disk.copySynced()
		}
	case kind < 10:
		f.replacePackDisk(target)
	case f.canDamage(false):
		f.corruptPacks(target, f.drawChance(0.2))
	}
}

// impairMembers does not start a host that has been removed meanwhile.
func (f *packFaults) impairMembers(targets []*host, duration time.Duration) {
	f.impairHosts(targets, duration)
	f.scheduleEvent(duration, func() {
		for _, target := range targets {
			if f.membership.IsRemoved(target.id) && !f.packs.isChangingMembers {
				target.stopProcess()
			}
		}
	})
}

// canDamage reports whether the operator's rules allow a further damaged disk.
func (f *packFaults) canDamage(isOld bool) bool {
	f.checkPacks()
	damaged := slices.DeleteFunc(f.listMembers(), func(member *host) bool {
		return !slices.Contains(f.packs.rebuilding, member) && len(f.packs.corruptNames[member]) == 0
	})
	return len(damaged) < (len(f.initialMembers)-1)/2 && (len(damaged) == 0 || !isOld && !f.hasOldDisk)
}

func (f *packFaults) replacePackDisk(target *host) {
	replacement, hasBackup := f.backups[target]
	isOld := hasBackup && f.drawChance(0.5)
	if !f.canDamage(isOld) {
		return
	}
	if !isOld {
		replacement = newDisk()
	}
	if f.drawChance(0.3) {
		replacement.log, replacement.state = target.disk.log, target.disk.state
	}
	f.logger.Info("fault", "kind", "replaced disk", "replica", target.id, "is_old", isOld)
	f.packs.rebuilding, f.hasOldDisk = append(f.packs.rebuilding, target), isOld
	f.replacedDiskCount++
	target.restartWithDisk(replacement)
}

// corruptPacks flips a bit of some new packs on target, or deletes their segments.
func (f *packFaults) corruptPacks(target *host, deletesSegments bool) {
	durable := target.listDurablePacks()
	for _, pack := range f.packs.sealed[max(0, len(f.packs.sealed)-4):] {
		if location, isHeld := durable[pack.Name]; isHeld && deletesSegments {
			_ = target.disk.packs.Remove(location.path) // It may have held the previous pack too.
		} else if isHeld {
			f.flipPackBit(target, location)
		}
	}
	if deletesSegments && len(durable) > 0 {
		directory, err := target.disk.packs.OpenDir(packDirectory)
		require.NoError(f.t, err)
		require.NoError(f.t, errors.Join(directory.Sync(), directory.Close()))
	}
	remaining := target.listDurablePacks()
	for name := range durable {
		if _, isHeld := remaining[name]; !isHeld {
			f.packs.corruptNames[target] = append(f.packs.corruptNames[target], name)
		}
	}
	f.logger.Info("fault", "kind", "corrupt packs", "replica", target.id, "deletes_segments", deletesSegments)
	f.corruptionCount, f.corruptedHosts = f.corruptionCount+1, append(f.corruptedHosts, target)
	// An old copy of the disk would bring back damage that the test counts as repaired.
	delete(f.backups, target)
}

func (f *packFaults) flipPackBit(target *host, location packLocation) {
	file, err := target.disk.packs.OpenReadWrite(location.path, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	flipped, offset := make([]byte, 1), int64(location.offset+f.random.IntN(location.size))
	_, readErr := file.ReadAt(flipped, offset)
	flipped[0] ^= 1
	_, writeErr := file.WriteAt(flipped, offset)
	require.NoError(f.t, errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}

// requireCompletePacks waits until every member has every pack, without a request, and reads one body.
func (f *packFaults) requireCompletePacks() {
	const scrubTimeout = time.Minute
	f.runFor(maxResponseTime + 5*time.Second) // The last proposals end.
	f.waitUntilReady(f.listMembers()...)
	for deadline := f.now + scrubTimeout; ; f.runFor(time.Second) {
		f.checkPacks()
		if !slices.ContainsFunc(f.listMembers(), f.lacksSealedPack) {
			break
		}
		if f.now > deadline {
			f.failTest("liveness: a member lacks a pack after %v", scrubTimeout)
		}
	}
	require.NotEmpty(f.t, f.packs.sealed)
	reader := drawElement(&f.scheduler, f.listMembers()...).process
	view, err := reader.store.View()
	require.NoError(f.t, err)
	defer view.Release()
	body, err := view.GetBody(registry.Sequence(1 + f.random.IntN(int(view.LastSequence()))))
	require.NoError(f.t, err)
	content, err := reader.packs.packStore.Read(body.Pack.Name, packcore.GetRange(body))
	require.NoError(f.t, err)
	_, err = packcore.VerifyBody(body, content)
	require.NoError(f.t, err)
}

func (f *packFaults) lacksSealedPack(member *host) bool {
	durable := member.listDurablePacks()
	return slices.ContainsFunc(f.packs.sealed, func(pack registry.Pack) bool { return durable[pack.Name].size == 0 })
}

// requireCollection waits until unsealed packs take less than a fifth of each closed segment. The store keeps a damaged segment.
func (f *packFaults) requireCollection() {
	hasGarbage := func(member *host) bool {
		garbageBytes, lastPath := map[string]int{}, ""
		durable := member.listDurablePacks()
		for name, location := range durable {
			if _, isUnsealed := f.packs.keepUntilIndexes[name]; isUnsealed {
				garbageBytes[location.path] += location.size
			}
			lastPath = max(lastPath, location.path)
		}
		return !slices.Contains(f.corruptedHosts, member) && slices.ContainsFunc(slices.Collect(maps.Values(durable)), func(location packLocation) bool {
			return location.path != lastPath && 5*garbageBytes[location.path] >= location.segmentBytes
		})
	}
	for deadline := f.now + 2*time.Minute; slices.ContainsFunc(f.listMembers(), hasGarbage); f.runFor(time.Second) {
		if f.now > deadline {
			f.failTest("liveness: unsealed packs are not collected")
		}
	}
	f.checkPacks()
}
