package recovery

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const missingStateDescription = "it needs a snapshot, and no reachable member has an intact state"

// repairState reports whether the state can apply the log. If it lacks only the first membership, a peer's log supplies
// that. Otherwise repairState starts a snapshot or, without a source, a replay of the log, which a new attempt follows.
func (p *Procedure) repairState() (isUsable bool) {
	p.needsGenesisConfirmation = false
	if p.host.IsStateUsable() {
		return true
	}
	sources := p.selectSources()
	for _, id := range slices.Sorted(maps.Keys(sources)) {
		if p.host.AdoptInitialMembership(p.epoch, sources[id].GetInitialMembership()) {
			return true
		}
	}
	if source := p.findSnapshotSource(); source != 0 {
		p.phase = phaseCopyingCommitted
		p.installSnapshot(source, p.startAttempt)
		return false
	}
	p.description = missingStateDescription
	if !p.log.Complete || !p.host.HasDiscoveredPeers() {
		return false
	}
	newest := p.probed.selectComplete().findNewest(p.host.DescribeLog())
	isEveryStateLost := p.latest.excludeReplies(func(reply *pb.ProbeReply) bool { return !reply.GetStateUnusable() }).includesOtherVoters(newest, p.id)
	if p.log.GetMembership() == nil {
		return p.adoptGenesisFile(sources, newest, isEveryStateLost)
	}
	switch isPossible, dependsOnGenesisFile := p.host.CanRebuildState(); {
	case !isPossible:
	case dependsOnGenesisFile && !isEveryStateLost:
		p.description += "; start every voter"
	case dependsOnGenesisFile && !p.isGenesisConfirmed:
		p.awaitGenesisConfirmation()
	default:
		p.phase, p.description = phaseCopyingCommitted, "rebuilding its state from its log"
		p.host.RebuildState(p.startAttempt)
	}
	return false
}

// adoptGenesisFile is the last resort for a log of format version 1 if no peer had flushed its state either. It reports
// whether the state is usable.
func (p *Procedure) adoptGenesisFile(sources replies, newest *pb.ProbeReply, isEveryStateLost bool) bool {
	own := p.host.DescribeLog()
	for _, reply := range sources {
		if voters := reply.GetGenesisVoters(); len(voters) > 0 && !slices.Equal(voters, own.GetGenesisVoters()) {
			p.description = "no replica has stored the membership" + genesisMismatchDescription
			return false
		}
	}
	// A voter without an intact log counts if its file agrees, because it cannot recover before this replica has a membership.
	agreeing := p.latest.excludeReplies(func(reply *pb.ProbeReply) bool {
		return !slices.Equal(reply.GetGenesisVoters(), own.GetGenesisVoters())
	})
	hasEnoughReplies := isMember(newest, p.id) && (isEveryStateLost || agreeing.includesHalfOfVoters(newest))
	if !hasEnoughReplies && !p.checkCoverage(p.probed, newest) {
		if p.host.IsGenesisUnverified() {
			p.description += "; vouching also declares that the replicas and limits in its genesis file are those of the registry's first start"
		}
		return false
	}
	if !isEveryStateLost && p.host.HasGenesisDependentEntries() {
		p.description += "; start every voter"
		return false
	}
	if p.host.IsGenesisUnverified() && !p.isGenesisConfirmed && own.GetTerm() > 0 {
		p.awaitGenesisConfirmation()
		return false
	}
	return p.host.AdoptGenesisMembership()
}

func (p *Procedure) awaitGenesisConfirmation() {
	p.needsGenesisConfirmation = true
	p.description += "; if the replicas and limits in its genesis file are certainly those of the registry's first start, " +
		"`bcr cluster vouch --subject genesis-file` rebuilds the state from its log; otherwise restore them first"
}

// NeedsConfirmation reports whether the procedure is waiting for ConfirmLogEpoch or ConfirmGenesisFile.
func (p *Procedure) NeedsConfirmation() bool {
	return p.needsLogEpochConfirmation || p.needsGenesisConfirmation
}

// ConfirmLogEpoch declares that a log of format version 1 is from after the last restore. It returns false, and has no
// effect, unless the procedure is waiting for that declaration or already has it.
func (p *Procedure) ConfirmLogEpoch() bool {
	p.isLogEpochConfirmed = p.isLogEpochConfirmed || p.needsLogEpochConfirmation
	return p.isLogEpochConfirmed
}

// ConfirmGenesisFile permits a rebuild whose result depends on the genesis file. It returns false, and has no effect, unless the
// procedure is waiting for that permission or already has it.
func (p *Procedure) ConfirmGenesisFile() bool {
	p.isGenesisConfirmed = p.isGenesisConfirmed || p.needsGenesisConfirmation
	return p.isGenesisConfirmed
}

// resolveLogEpoch handles a log of format version 1 whose state is lost. It names neither its epoch nor its members, so it is no witness.
// It is discarded only if enough witnesses can replace it. Otherwise a snapshot supplies both. If the registry was restored, the log
// may be from before the restore, so the snapshot waits for ConfirmLogEpoch.
func (p *Procedure) resolveLogEpoch() {
	p.needsLogEpochConfirmation = false
	if witnesses := p.probed.selectComplete(); len(witnesses) > 0 && p.checkCoverage(p.probed, witnesses[witnesses.findFloorHolder()]) {
		p.host.DiscardLog()
		return
	}
	switch source := p.findSnapshotSource(); {
	case source == 0:
		p.description = missingStateDescription
	case !p.host.HasDiscoveredPeers() || !p.latest.includesOtherVoters(p.latest[source], p.id):
		p.description = "its state is lost, and its log of an earlier release names no registry epoch; start every voter"
	case !p.isLogEpochConfirmed && (p.epoch != p.host.GetStateEpoch() || p.log.GetBase().Term == 0):
		p.needsLogEpochConfirmation = true
		p.description = "its state is lost, and its log of an earlier release names no registry epoch; " +
			"if that log is certainly from after the last restore, `bcr cluster vouch --subject log-epoch` copies a snapshot and keeps the log"
	default:
		p.phase = phaseCopyingCommitted
		p.installSnapshot(source, p.startAttempt)
	}
}

// selectSources returns the last replies of the replicas from which this one may copy.
func (p *Procedure) selectSources() replies {
	sources := p.latest.selectComplete().excludeReplies(func(reply *pb.ProbeReply) bool { return reply.GetEpoch() != p.epoch })
	maps.DeleteFunc(sources, p.createRemovalFilter())
	return sources
}

// findSnapshotSource returns a replica that reported a usable state, or 0.
func (p *Procedure) findSnapshotSource() uint64 {
	return p.selectSources().excludeReplies((*pb.ProbeReply).GetStateUnusable).findCopySource(p.failureCounts)
}

func (p *Procedure) installSnapshot(source uint64, handleSuccess func()) {
	p.description, p.isExtendingLog = fmt.Sprintf("copying a snapshot from replica %d", source), false
	p.host.InstallSnapshot(source, func(err error) {
		switch {
		case err != nil:
			p.abandonSource(source)
		case p.host.IsStateUsable():
			handleSuccess()
		default:
			p.startAttempt()
		}
	})
}

// abandonSource starts an attempt that prefers the other replicas to source.
func (p *Procedure) abandonSource(source uint64) {
	p.failureCounts[source]++
	p.startAttempt()
}
