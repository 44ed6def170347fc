// Package recovery makes a replica's disk safe to vote with, although the disk may be empty or an old copy.
//
// A replica cannot tell that its disk was rolled back, so on every start it runs these steps before Raft:
//
//  1. Probe half of the voters, rounded up and not counting itself. That set intersects every majority that the
//     replica was part of. Let F be the highest term among them plus one.
//  2. Copy the committed entries that it lacks, so that little is left to do after the fence. The replica applies them meanwhile.
//  3. Fence: as many voters durably raise their term to F. No leader can use the replica's old acknowledgements
//     any longer. The most up-to-date last entry among those voters is the floor.
//  4. If its log is below the floor, copy the log of the voter that holds it.
//  5. Take term F with a vote for itself, which covers every vote that it has forgotten.
//
// The fence costs an election, so it is skipped if a witness leads the highest of their terms, T. Every forgotten
// acknowledgement that can count is of an entry in that leader's log. Its last entry is thus the floor, and T replaces F.
// A forgotten vote in term T+1 must not count either, because it would elect a candidate without the entries that the replica
// goes on to acknowledge in T. A candidate stores its term before it asks for a vote, so it is no voter that has replied with an
// intact log. If there are other voters, an exclusion replaces step 3: the leader and as many voters as a fence needs promise,
// while still in T, to give those no vote in T+1. The promise is not stored. A voter that restarts either fences, which ends T, or
// adopts the promises of the leader, whose process has run throughout T.
//
// Those bounds on the term of a forgotten vote assume that no other replica has forgotten a pre-vote. core/candidates.go covers that case.
//
// While this disk is empty or damaged, a witness may lose its own after its reply, and return to the old term through voters that are not
// fenced yet. Step 3 is then repeated until enough witnesses have replied twice from one run, so that all held F at the same time.
//
// A log whose last record was unreadable may have lost an acknowledged entry, so it counts in steps 1 and 3 only if every
// voter has replied. The floor then covers each entry of which a copy is left.
//
// A log that has lost an older record is no witness either. It copies the committed entries of any intact log until they reach its
// own later ones, which makes it whole again. If they end earlier, it copies the uncommitted entries of a log whose last term is that of
// its own first entry. While either is possible, it does not count as a voter that has replied.
//
// A replica whose log may have lost entries that no witness has must also allow for an old disk among them. Unless every voter has replied,
// it needs one more witness, or enough that have finished their own recovery.
//
// The voters are those of Raft, which omit a suspended one; see core/suspension.go.
//
// A state that cannot apply the log is repaired before step 2. The log counts for other replicas meanwhile.
//
// A Procedure is deterministic, never blocks and belongs to the goroutine that owns the log.
package recovery

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/consensus/raftlog"
	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const (
	probeInterval = 50 * time.Millisecond
	// unanimityTimeout is how long a running cluster's remaining voters have to reply before the replica excludes them.
	unanimityTimeout = 300 * time.Millisecond
)

// Host is the replica that recovers.
type Host interface {
	// Now returns monotonic time.
	Now() time.Duration
	// CreateID returns a value that no run of this replica has used.
	CreateID() uint64
	// DescribeLog returns what this replica would reply to a probe.
	DescribeLog() *pb.ProbeReply
	// SendProbe and SendFetch may lose the message.
	SendProbe(to uint64, probe *pb.Probe)
	SendFetch(to uint64, fetch *pb.Fetch)
	// ExcludeCandidates makes this replica keep the promises of a Probe.VoteExclusions.
	ExcludeCandidates(exclusions map[uint64]uint64)
	// SetPeers replaces the addresses of the replicas to connect to.
	SetPeers(addresses map[uint64]string)
	// ListPeers returns the ids of SetPeers and of every other replica that is connected to this one.
	ListPeers() []uint64
	// HasDiscoveredPeers reports whether every running replica has had time to connect to this one.
	HasDiscoveredPeers() bool
	// CanHaveOtherVoters is false for a registry that was initialized with one replica, which can add no other.
	CanHaveOtherVoters() bool
	// IsStateUsable reports whether the state can apply the log.
	IsStateUsable() bool
	// IsStateBehindLog reports whether the state is intact and of the log's epoch or empty, but ends before the log's first entry.
	IsStateBehindLog() bool
	// AdoptInitialMembership stores initial if the state is the first of epoch and lacks it. It returns IsStateUsable.
	AdoptInitialMembership(epoch uint64, initial *pb.MembershipSnapshot) bool
	// AdoptGenesisMembership does the same with the membership of the genesis file, unless the log has one.
	AdoptGenesisMembership() bool
	// IsGenesisUnverified reports whether the genesis file may have been edited since the first start.
	IsGenesisUnverified() bool
	// GetStateEpoch returns the registry epoch of the state.
	GetStateEpoch() uint64
	// CanRebuildState reports whether the log has every entry between an unusable state and the log's membership, and whether
	// one of them is from a release that admitted edits of the genesis file.
	CanRebuildState() (isPossible, dependsOnGenesisFile bool)
	// RebuildState applies those entries, and calls done.
	RebuildState(done func())
	// HasGenesisDependentEntries reports whether any entry of the log is from a release that admitted edits of the genesis file.
	HasGenesisDependentEntries() bool
	// DiscardLog empties the log, and replaces the Procedure.
	DiscardLog()
	// InstallSnapshot replaces the state with a newer one from source, aligns the log with it, and calls done.
	InstallSnapshot(source uint64, done func(error))
}

type phase int

const (
	phaseProbing phase = iota
	phaseCopyingCommitted
	phaseAwaitingFence
	phaseFencing
	phaseCopyingFloor
	phaseDone
	phaseRefused
)

// Procedure is one run of the recovery protocol.
type Procedure struct {
	id, runID uint64
	log       *raftlog.Log
	host      Host
	// addresses holds every replica that a log has named. If two logs disagree, newestLog decides.
	addresses map[uint64]string
	newestLog *pb.ProbeReply
	// peers also holds the replicas that are known only from their own connections.
	peers []uint64
	// epoch is the highest that a replica has reported. Replies with a lower one are no witnesses.
	epoch uint64
	// refusal is permanent, and is set if the disk belongs to a lower epoch, or has committed an entry that a vouch gave up.
	refusal error
	// latest holds the last reply of each replica, to any attempt and of any epoch.
	latest replies
	// failureCounts holds the number of failed copies from each replica.
	failureCounts map[uint64]int
	fetchTimeout  time.Duration
	// isFetchStalled reports that no fetch was answered since one expired after maxFetchTimeout.
	isFetchStalled bool
	// suffix is nil unless the log has lost an older record, and has not been refilled.
	suffix *raftlog.Suffix
	// isTailStale reports that a log which suffix can extend lacks a committed entry, so it cannot refill this one.
	isTailStale bool
	// isGenesisConfirmed is set by ConfirmGenesisFile.
	isGenesisConfirmed bool
	// isLogEpochConfirmed is set by ConfirmLogEpoch.
	isLogEpochConfirmed bool
	attempt
}

// attempt is the state that is discarded when the procedure starts again.
type attempt struct {
	phase       phase
	description string
	nonce       uint64
	nextProbeAt time.Duration
	// probed is frozen when fenceTerm or exclusions is computed from it.
	probed, fenced replies
	fenceTerm      uint64
	exclusions     map[uint64]uint64
	// earlierFenced holds each replica's last reply to an earlier round of the fence.
	earlierFenced replies
	// leaderTerm replaces fenceTerm if the fence is skipped.
	leaderTerm uint64
	// unanimityDeadline is 0 until enough voters have replied for a fence. During an exclusion it is the deadline of the leader's reply.
	unanimityDeadline time.Duration
	floor             raftlog.EntryID
	copy              copyState
	// isExtendingLog reports that the source has accepted a fetch, and that no snapshot or refill is needed.
	isExtendingLog bool
	// isRefilling reports that the copy is for refillLog, and so does not rest on enough witnesses.
	isRefilling bool
	// refillsUncommitted reports that the source of that copy has no further committed entry.
	refillsUncommitted bool
	// needsGenesisConfirmation is true while a rebuild waits only for ConfirmGenesisFile.
	needsGenesisConfirmation bool
	// needsLogEpochConfirmation is true while a snapshot waits only for ConfirmLogEpoch.
	needsLogEpochConfirmation bool
}

// Start begins the recovery of log, which the procedure modifies until IsDone.
func Start(id uint64, log *raftlog.Log, host Host) *Procedure {
	procedure := &Procedure{
		id: id, log: log, host: host, addresses: map[uint64]string{}, latest: replies{}, failureCounts: map[uint64]int{}, fetchTimeout: fetchTimeout,
		suffix: log.TakeSuffix(),
	}
	own := host.DescribeLog()
	procedure.runID, procedure.epoch = own.GetRunId(), own.GetEpoch()
	procedure.learnMembers(own)
	procedure.startAttempt()
	return procedure
}

// IsDone reports whether Raft may start once the log is durable.
func (p *Procedure) IsDone() bool { return p.phase == phaseDone }

// IsWaitingForReplies reports whether the procedure needs other replicas' replies before it can copy anything, or its fetches get none.
func (p *Procedure) IsWaitingForReplies() bool {
	return p.phase == phaseProbing || p.phase == phaseAwaitingFence || p.phase == phaseFencing || p.isFetchStalled && p.copy.request != nil
}

// IsExtendingLog reports whether the log is being extended from a source that has its committed entries. The replica may then apply them.
func (p *Procedure) IsExtendingLog() bool { return p.isExtendingLog && p.phase != phaseRefused }

// HasSkippedFence reports whether the procedure, which is done, has joined the term of a running leader.
func (p *Procedure) HasSkippedFence() bool { return p.leaderTerm != 0 }

// ChooseUnusedTerm replaces the fence after a vouch, so that later entries are newer than any that the vouch gives up. An absent
// replica may have a higher term than any known one, even from an earlier vouch, and only the wall clock orders those.
func (p *Procedure) ChooseUnusedTerm(wallTime time.Time) uint64 {
	const minGap = 1000
	return max(max(p.log.Term, p.probed.getMaxTerm())+minGap, uint64(max(wallTime.UnixMilli(), 0)))
}

// GetRefusal returns why the procedure can never finish with this disk, or nil.
func (p *Procedure) GetRefusal() error { return p.refusal }

// Describe says what the procedure is doing or waiting for.
func (p *Procedure) Describe() string { return p.description }

// ListPeers returns the ids of the other replicas that the procedure has learned of.
func (p *Procedure) ListPeers() []uint64 { return p.peers }

func (p *Procedure) addPeer(id uint64) {
	if id != p.id && !slices.Contains(p.peers, id) {
		p.peers = append(p.peers, id)
	}
}

// HandleTimer repeats unanswered requests. Call it every few milliseconds.
func (p *Procedure) HandleTimer() {
	switch p.phase {
	case phaseProbing, phaseAwaitingFence, phaseFencing:
		if p.host.Now() >= p.nextProbeAt {
			p.sendProbes()
			p.advancePhase()
		}
	case phaseCopyingCommitted, phaseCopyingFloor:
		if p.copy.request != nil && p.host.Now()-p.copy.sentAt >= p.fetchTimeout {
			p.isFetchStalled = p.fetchTimeout == maxFetchTimeout
			p.fetchTimeout = min(2*p.fetchTimeout, maxFetchTimeout)
			p.abandonSource(p.copy.responder)
		}
	}
}

// HandleProbeReply processes the reply of replica from.
func (p *Procedure) HandleProbeReply(from uint64, reply *pb.ProbeReply) {
	p.latest[from] = reply
	if !proto.Equal(reply.GetProbe(), p.createProbe()) || p.phase >= phaseDone {
		return
	}
	isRemoved := p.createRemovalFilter()
	if isRemoved(from, reply) || !p.checkEpoch(from, reply) {
		return
	}
	p.learnMembers(reply)
	received := p.probed
	if p.fenceTerm != 0 || p.exclusions != nil {
		received = p.fenced
	}
	received[from] = reply
	maps.DeleteFunc(received, isRemoved)
	p.advancePhase()
}

// checkEpoch reports whether reply is usable. An empty disk has the epoch of genesis, and is compatible with any.
func (p *Procedure) checkEpoch(from uint64, reply *pb.ProbeReply) bool {
	switch {
	case reply.GetEpoch() <= p.epoch:
		return reply.GetEpoch() == p.epoch || getLast(reply).Index == 0
	case p.phase == phaseCopyingCommitted || p.phase == phaseCopyingFloor: // Half of the voters have confirmed p.epoch.
	case p.log.GetLast().Index == 0 || p.log.Epoch == 0:
		p.epoch = reply.GetEpoch()
		p.startAttempt()
	default:
		p.refusal = fmt.Errorf("its data directory is from registry epoch %d, but replica %d was restored from a backup into epoch %d; "+
			"stop it, move its data directory away and start it again", p.epoch, from, reply.GetEpoch())
		p.phase, p.description = phaseRefused, p.refusal.Error()
	}
	return false
}

func (p *Procedure) startAttempt() {
	p.attempt = attempt{description: "probing the other voters", nonce: p.host.CreateID(), probed: replies{}, fenced: replies{}, earlierFenced: replies{}}
}

func (p *Procedure) learnMembers(reply *pb.ProbeReply) {
	if compareLogs(reply, p.newestLog) >= 0 {
		p.newestLog = reply
	}
	for _, member := range slices.Concat(reply.GetMembers(), p.newestLog.GetMembers()) {
		p.addresses[member.GetId()] = member.GetPeerAddress()
		p.addPeer(member.GetId())
	}
	for _, id := range p.newestLog.GetRemovedIds() {
		delete(p.addresses, id)
	}
	p.host.SetPeers(p.addresses)
}

func (p *Procedure) sendProbes() {
	p.nextProbeAt = p.host.Now() + probeInterval
	for _, peer := range p.host.ListPeers() { // A disk whose members have all been replaced knows no other.
		p.addPeer(peer)
	}
	for _, peer := range p.ListPeers() {
		p.host.SendProbe(peer, p.createProbe())
	}
}

func (p *Procedure) createProbe() *pb.Probe {
	return &pb.Probe{RunId: p.runID, Nonce: p.nonce, FenceTerm: p.fenceTerm, VoteExclusions: p.exclusions}
}

func (p *Procedure) advancePhase() {
	if (p.phase == phaseAwaitingFence || p.phase == phaseFencing) && (p.canRefill(p.probed.selectComplete()) || p.canRefill(p.fenced.selectComplete())) {
		p.startAttempt() // Other replicas may wait for the refill.
		return
	}
	switch p.phase {
	case phaseProbing:
		p.evaluateProbes()
	case phaseAwaitingFence:
		p.startFence()
	case phaseFencing:
		p.evaluateFence()
	}
}

func (p *Procedure) evaluateProbes() {
	if p.log.Epoch == 0 {
		p.resolveLogEpoch()
		return
	}
	if p.log.Complete && !p.repairState() { // An intact log names its epoch and members without any witness.
		return
	}
	if !p.log.Complete && !p.host.HasDiscoveredPeers() {
		return // An empty disk cannot tell whether the first replies are those of the present members.
	}
	own := p.host.DescribeLog()
	if max(own.GetTerm(), p.probed.getMaxTerm()) == 0 {
		p.evaluateFirstStart(own)
		return
	}
	witnesses := p.probed.selectComplete()
	if !p.checkCoverage(p.probed, witnesses.findNewest(own)) || p.canRefill(witnesses) {
		p.refillLog()
		return
	}
	// A snapshot would have to reach the start of the log, which the witnesses' stored states may not. The log has nothing that theirs lack.
	if !p.log.Complete && !p.hasSuffix() && p.host.IsStateBehindLog() && getLast(witnesses[witnesses.findFloorHolder()]).Compare(getLast(own)) >= 0 {
		p.host.DiscardLog()
		return
	}
	if !p.repairState() {
		return
	}
	if source := witnesses.findCopySource(p.failureCounts); witnesses[source].GetCommitIndex() > p.log.CommitIndex {
		p.startCopy(phaseCopyingCommitted, source)
		return
	}
	p.startFence()
}

func (p *Procedure) startFence() {
	p.phase = phaseAwaitingFence
	witnesses := p.probed.selectComplete()
	newest := witnesses.findNewest(p.host.DescribeLog())
	if !p.checkCoverage(p.probed, newest) {
		return
	}
	if leaderID := witnesses.findLeader(p.probed.getMaxTerm()); leaderID != 0 {
		p.skipFence(leaderID)
		return
	}
	if !p.checkCoverage(p.probed.excludeReplies((*pb.ProbeReply).GetFenceDeferred), newest) {
		p.description = fmt.Sprintf("waiting until %v have passed since its previous start", MinFenceInterval)
		return
	}
	p.phase, p.fenceTerm = phaseFencing, p.probed.getMaxTerm()+1
	p.sendProbes()
}

func (p *Procedure) evaluateFence() {
	witnesses := p.fenced.selectComplete()
	newest := witnesses.findNewest(p.host.DescribeLog())
	if !p.checkCoverage(p.fenced, newest) {
		return
	}
	if !p.checkCoverage(p.probed, newest) {
		p.startAttempt() // The membership changed, so fenceTerm was computed from too few of its voters.
		return
	}
	if p.exclusions != nil {
		p.evaluateExclusion()
		return
	}
	if (!p.log.Complete || p.log.TailUncertain) && !p.checkCoverage(p.fenced.selectSameRuns(p.earlierFenced), newest) {
		maps.Copy(p.earlierFenced, p.fenced)
		p.nonce, p.fenced = p.host.CreateID(), replies{}
		p.sendProbes()
		return
	}
	holder := witnesses.findFloorHolder()
	p.floor = getLast(witnesses[holder])
	p.startCopy(phaseCopyingFloor, holder)
}

func (p *Procedure) adoptFenceTerm() {
	p.log.Term = max(p.log.Term, p.fenceTerm, p.leaderTerm)
	p.log.Vote, p.log.Complete, p.log.TailUncertain, p.phase = p.id, true, false, phaseDone
}
