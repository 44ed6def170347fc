package recovery

import (
	"fmt"
	"maps"
	"slices"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// repairState reports whether the state can apply the log. If it lacks only the first membership, a peer's log supplies
// that. Otherwise repairState starts a snapshot, which a new attempt follows.
func (p *Procedure) repairState() (isUsable bool) {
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
	if p.log.Complete && p.log.GetMembership() == nil {
		// The log has format version 1, and no peer had flushed its state either. Only the genesis file is left.
		newest := p.probed.selectComplete().findNewest(p.host.DescribeLog())
		return p.host.HasDiscoveredPeers() && p.checkCoverage(p.probed, newest) && p.host.AdoptGenesisMembership()
	}
	p.description = "it needs a snapshot, and no reachable member has an intact state"
	return false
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
	p.description = fmt.Sprintf("copying a snapshot from replica %d", source)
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
