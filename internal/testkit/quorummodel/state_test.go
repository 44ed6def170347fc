package quorummodel

import (
	"cmp"
	"hash/maphash"
	"math/bits"
	"slices"
)

const (
	maxReplicaCount  = 7
	maxEntryCount    = 7
	maxCampaignCount = 3
	maxRestartCount  = 2
)

// set has one bit for each replica, entry, campaign or recovery.
type set uint8

func (s set) contains(element uint8) bool { return s&(1<<element) != 0 }
func (s *set) add(element uint8)          { *s |= 1 << element }
func (s set) count() int                  { return bits.OnesCount8(uint8(s)) }

type entryKind uint8

const (
	// kindTick is appended by a leader that has applied the last change of its log, and kindCommand by one that has not.
	kindTick entryKind = iota
	kindCommand
	// kindChange begins or ends a suspension. An entry of this kind, or entry 0, identifies a configuration.
	kindChange
)

// entry identifies the whole log that ends with it. commitIndex is that of its leader when it was appended, which every copy carries.
type entry struct {
	term, index, parent, commitIndex uint8
	kind                             entryKind
}

// log is a position in state.entries.
type log struct{ last, commitIndex uint8 }

// campaign is one candidacy and the leadership that follows it. It outlasts both, so that its appends can arrive at any later time.
type campaign struct {
	log
	term, configuration uint8
	isElected           bool
}

type recoveryPhase uint8

const (
	phaseDone recoveryPhase = iota
	phaseFencing
	phaseExcluding
)

type diskKind uint8

const (
	diskCurrent diskKind = iota
	diskOld
	diskEmpty
)

// recovery is the procedure that follows one restart.
type recovery struct {
	phase recoveryPhase
	disk  diskKind
	// term is the highest probed term. It stays after phaseDone if there are exclusions, which last through the next term.
	term uint8
	// floor is the newest log of the present round's replies.
	floor log
	// leaderLog and leaderPromises are from the reply of the leader of term to an exclusion, if hasLeader.
	hasLeader      bool
	leaderLog      log
	leaderPromises set
}

// replica also holds every relation to a replica, so that a state is symmetric in its replicas.
type replica struct {
	// last is an entry. The commit index is not stored; see visitCommitIndexes.
	last uint8
	// maxTerm is the highest term of any run, for which a pre-vote may still be in transit.
	term, maxTerm uint8
	hasVoted      bool
	// campaigns and recoveries have at most one element, the one that the replica runs.
	campaigns, recoveries set
	// votes and acknowledgedIndexes are by campaign. They are messages, so a restart does not change them.
	votes               set
	acknowledgedIndexes [maxCampaignCount + 1]uint8
	// suspendedBy is a set of entries, and the others are sets of recoveries.
	suspendedBy, probedBy, fencedBy, excludedBy, promises set
}

type state struct {
	replicas   [maxReplicaCount]replica
	entries    [maxEntryCount + 1]entry
	campaigns  [maxCampaignCount + 1]campaign
	recoveries [maxRestartCount]recovery
	// committed is the last committed entry, and commitTerm the term in which that happened.
	committed, commitTerm                                  uint8
	replicaCount, entryCount, campaignCount, recoveryCount uint8
}

var fingerprintSeed = maphash.MakeSeed()

// computeFingerprint is equal for states that differ only by a permutation of the replicas.
func (s *state) computeFingerprint() uint64 {
	var hashes [maxReplicaCount]uint64
	for id := range s.replicaCount {
		hashes[id] = maphash.Comparable(fingerprintSeed, s.replicas[id])
	}
	slices.Sort(hashes[:s.replicaCount])
	rest := *s
	rest.replicas = [maxReplicaCount]replica{}
	return maphash.Comparable(fingerprintSeed, hashes) ^ maphash.Comparable(fingerprintSeed, rest)
}

func (s *state) selectReplicas(isSelected func(*replica) bool) (selected set) {
	for id := range s.replicaCount {
		if isSelected(&s.replicas[id]) {
			selected.add(id)
		}
	}
	return selected
}

func (s *state) getVoters(configuration uint8) set {
	return s.selectReplicas(func(r *replica) bool { return !r.suspendedBy.contains(configuration) })
}

// visitSubsets visits each subset of s that has count elements.
func (s set) visitSubsets(count int, visit func(set)) {
	for subset := s; ; subset = (subset - 1) & s {
		if subset.count() == max(count, 0) {
			visit(subset)
		}
		if subset == 0 {
			return
		}
	}
}

func (s set) getFirst() uint8 { return uint8(bits.TrailingZeros8(uint8(s))) }

func isMajority(replicas, voters set) bool { return 2*(replicas&voters).count() > voters.count() }

// findEntry returns the last entry through index of the log that ends with last.
func (s *state) findEntry(last, index uint8) uint8 {
	for s.entries[last].index > index {
		last = s.entries[last].parent
	}
	return last
}

func (s *state) containsEntry(last, contained uint8) bool {
	return s.findEntry(last, s.entries[contained].index) == contained
}

// findConfiguration returns the last change of the log that ends with last, and whether no leader can use the one before it.
func (s *state) findConfiguration(last uint8) (configuration uint8, isConfirmed bool) {
	for ; last != 0 && s.entries[last].kind != kindChange; last = s.entries[last].parent {
		isConfirmed = isConfirmed || s.entries[last].kind == kindTick
	}
	return last, isConfirmed || last == 0
}

func (s *state) findCommittedConfiguration(l log) (configuration uint8, isConfirmed bool) {
	return s.findConfiguration(s.findEntry(l.last, l.commitIndex))
}

// visitCommitIndexes visits each commit index that a replica with the log last could have, if it implies other voter sets than the one before.
func (s *state) visitCommitIndexes(last uint8, visit func(log)) {
	l := log{last, s.entries[last].commitIndex}
	visit(l)
	for l.commitIndex < s.entries[last].index && s.containsEntry(s.committed, s.findEntry(last, l.commitIndex+1)) {
		_, wasConfirmed := s.findCommittedConfiguration(l)
		l.commitIndex++
		if _, isConfirmed := s.findCommittedConfiguration(l); isConfirmed != wasConfirmed {
			visit(l)
		}
	}
}

// compareEntries orders logs as an election does.
func (s *state) compareEntries(left, right uint8) int {
	return cmp.Or(cmp.Compare(s.entries[left].term, s.entries[right].term), cmp.Compare(s.entries[left].index, s.entries[right].index))
}

func (s *state) selectNewer(left, right log) log {
	if cmp.Or(s.compareEntries(left.last, right.last), cmp.Compare(left.commitIndex, right.commitIndex)) < 0 {
		return right
	}
	return left
}

func (s *state) addEntry(parent log, term uint8, kind entryKind) uint8 {
	s.entryCount++
	s.entries[s.entryCount] = entry{term: term, index: s.entries[parent.last].index + 1, parent: parent.last, commitIndex: parent.commitIndex, kind: kind}
	return s.entryCount
}

func (s *state) raiseTerm(id, term uint8) {
	if r := &s.replicas[id]; term > r.term {
		r.term, r.maxTerm, r.hasVoted = term, max(r.maxTerm, term), false
		s.endCampaign(id)
	}
}

// endCampaign also discards the messages that only the campaign could count.
func (s *state) endCampaign(id uint8) {
	if s.replicas[id].campaigns == 0 {
		return
	}
	number := s.replicas[id].campaigns.getFirst()
	s.replicas[id].campaigns, s.campaigns[number].configuration = 0, 0
	if !s.campaigns[number].isElected {
		s.campaigns[number] = campaign{}
	}
	s.discardReplies(number)
}

func (s *state) discardReplies(campaignNumber uint8) {
	for id := range s.replicaCount {
		s.replicas[id].votes &^= 1 << campaignNumber
		s.replicas[id].acknowledgedIndexes[campaignNumber] = 0
	}
}

// createInitialState returns a cluster that replica 0 leads in term 1. If isSuspended, a bare majority has committed the suspension
// of the last replica and a tick, of which the others know nothing.
func createInitialState(replicaCount uint8, isSuspended bool) state {
	s := state{replicaCount: replicaCount, commitTerm: 1}
	s.entries[0].term = 1
	leadership := &s.campaigns[0]
	leadership.term, leadership.isElected, s.replicas[0].campaigns = 1, true, 1
	if isSuspended {
		leadership.configuration = s.addEntry(log{}, 1, kindChange)
		s.replicas[replicaCount-1].suspendedBy.add(leadership.configuration)
		s.committed = s.addEntry(log{last: leadership.configuration, commitIndex: 1}, 1, kindTick)
		leadership.log = log{last: s.committed, commitIndex: 2}
	}
	for id := range replicaCount {
		r := &s.replicas[id]
		if r.term, r.maxTerm, r.hasVoted = 1, 1, true; id <= replicaCount/2 {
			r.last = leadership.last
		}
	}
	return s
}
