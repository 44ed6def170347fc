package recovery

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const genesisMismatchDescription = "; the genesis files of the running replicas differ in replicas"

// evaluateFirstStart begins a new cluster in two steps. Each initial voter marks its log complete, and stores the
// membership in it, once all of them are at term 0 and name the same voters; only unanimity proves that, because a
// majority of empty disks says nothing about the others. Raft starts once all logs are complete, so the cluster
// tolerates the loss of disks from its first entry on.
//
// A voter that the genesis file does not name may hold the registry. It has had time to connect, and every
// connected replica must reply. If any replica has a record of such a member, no cluster starts.
func (p *Procedure) evaluateFirstStart(own *pb.ProbeReply) {
	voters := own.GetVoterSets()[0].GetIds()
	agreeing := p.probed.excludeReplies(func(reply *pb.ProbeReply) bool {
		return len(reply.GetVoterSets()) != 1 || !proto.Equal(reply.GetVoterSets()[0], own.GetVoterSets()[0])
	})
	unused := agreeing.excludeReplies(func(reply *pb.ProbeReply) bool { return getLast(reply) != getLast(own) })
	p.description = fmt.Sprintf("no reachable replica has a log, and a new cluster starts only when all of %v are running", voters)
	if len(agreeing) < len(p.probed) {
		p.description += genesisMismatchDescription
	}
	if different := agreeing.excludeReplies(func(reply *pb.ProbeReply) bool { return getLast(reply) == getLast(own) }); len(different) > 0 {
		p.description = fmt.Sprintf("its state ends at index %d, unlike that of the replicas %v; after a restore, copy the restored data directory again "+
			"to each replica whose log reports a corrupt state", getLast(own).Index, slices.Sorted(maps.Keys(different)))
	}
	for _, reply := range append(slices.Collect(maps.Values(p.probed)), own) {
		if others := slices.DeleteFunc(slices.Clone(reply.GetKnownMemberIds()), func(id uint64) bool { return slices.Contains(voters, id) }); len(others) > 0 {
			p.description = fmt.Sprintf("no reachable replica has a log, but the replicas %v may hold the registry; start them, or restore a backup; "+
				"to start an empty registry instead, delete the directory `markers` of every replica", others)
			return
		}
	}
	if !slices.Contains(voters, p.id) || !unused.includesOthers(voters, p.id) {
		return
	}
	for _, peer := range p.host.ListPeers() {
		if reply := p.latest[peer]; reply == nil || reply.GetTerm() > 0 && (reply.GetEpoch() >= p.epoch || reply.GetEpoch() == 0) {
			p.description = fmt.Sprintf("waiting for a reply from replica %d, which may have a log", peer)
			return
		}
	}
	if !p.host.AdoptGenesisMembership() {
		p.description = fmt.Sprintf("the ids %v of the initial replicas are invalid", voters)
		return
	}
	p.log.Complete, p.log.TailUncertain = true, false
	if unused.selectComplete().includesOthers(voters, p.id) {
		p.phase = phaseDone
	}
}
