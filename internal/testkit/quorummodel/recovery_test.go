package quorummodel

import (
	"math"
	"slices"
)

// listRestarts yields a restart with each disk that the trust model allows: one old disk, or a minority of empty ones, at a time.
// An old disk may hold any log that is no newer than the present one.
func (m *model) listRestarts(s *state, id uint8, yield yieldFunc) {
	if s.recoveryCount == m.restartCount {
		return
	}
	restart := func(disk diskKind, last, term uint8, description string) {
		next := *s
		next.endCampaign(id)
		restarted := &next.replicas[id]
		restarted.last, restarted.term, restarted.hasVoted, restarted.promises = last, term, false, 0
		restarted.recoveries.add(s.recoveryCount)
		next.repeatFences(id)
		next.recoveries[s.recoveryCount].disk = disk
		next.recoveryCount++
		if disk != diskEmpty {
			next.answerEarlierProbes(id)
		}
		m.probeWitnesses(&next, id, func(probed state) { yield(probed, step{id, description, last}) })
	}
	var diskCounts [diskEmpty + 1]uint8
	for _, r := range s.recoveries {
		diskCounts[r.disk]++
	}
	own := &s.replicas[id]
	hasOverlap := s.recoveryCount+1 < m.restartCount || s.selectReplicas(func(r *replica) bool { return r.recoveries != 0 }) != 0
	if hasOverlap { // Otherwise the old disks include these two.
		restart(diskCurrent, own.last, own.term, "restarts with its disk, which ends with entry")
	}
	if hasOverlap && diskCounts[diskOld] == 0 && diskCounts[diskEmpty] < s.replicaCount/2 {
		restart(diskEmpty, 0, 0, "restarts with an empty disk, which ends with entry")
	}
	for last := range s.entryCount + 1 {
		if diskCounts[diskOld]+diskCounts[diskEmpty] == 0 && s.compareEntries(last, own.last) <= 0 {
			restart(diskOld, last, s.entries[last].term, "restarts with an old disk, which ends with entry")
		}
	}
}

// repeatFences discards the replies to each fence of an empty disk that restartedID has answered. Their second round would show its new run.
func (s *state) repeatFences(restartedID uint8) {
	for number := range s.recoveryCount {
		if r := &s.recoveries[number]; r.phase == phaseFencing && r.disk == diskEmpty && s.replicas[restartedID].fencedBy.contains(number) {
			r.floor = log{}
			for id := range s.replicaCount {
				s.replicas[id].fencedBy &^= 1 << number
			}
		}
	}
}

// selectWitnesses returns the replicas other than id that have an intact log.
func (s *state) selectWitnesses(id uint8) set {
	return s.selectReplicas(func(r *replica) bool {
		return r.recoveries == 0 || s.recoveries[r.recoveries.getFirst()].disk != diskEmpty
	}) &^ (1 << id)
}

// probeWitnesses takes all replies to the first probe at the moment of the restart, when the terms are lowest. For each highest term, every
// witness up to that term replies, because more witnesses only make the later steps easier. Another restart can lower a term, or
// add a witness, which then replies in answerEarlierProbes. So while that is possible, the replies may be too few, and all of lower terms.
func (m *model) probeWitnesses(s *state, id uint8, visit func(state)) {
	number := s.replicas[id].recoveries.getFirst()
	awaitsReply := s.recoveryCount < m.restartCount || s.selectWitnesses(id).count() < int(s.replicaCount)-1
	hasTerm := func(term uint8) bool {
		return s.selectReplicas(func(r *replica) bool { return r.maxTerm >= term }) != 0 ||
			slices.ContainsFunc(s.recoveries[:], func(r recovery) bool { return r.phase == phaseFencing && r.term+1 >= term })
	}
	for term := uint8(1); hasTerm(term); term++ {
		probed := s.selectWitnesses(id) & s.selectReplicas(func(r *replica) bool { return r.term <= term })
		if !awaitsReply && (probed&s.selectReplicas(func(r *replica) bool { return r.term == term }) == 0 || probed.count() < int(s.replicaCount/2)) {
			continue
		}
		next := *s
		next.recoveries[number].phase, next.recoveries[number].term = phaseFencing, term
		for other := range s.replicaCount {
			if probed.contains(other) {
				next.replicas[other].probedBy.add(number)
			}
		}
		visit(next)
		for leaderID := range s.replicaCount {
			if probed.contains(leaderID) && s.leadsTerm(leaderID, term) {
				m.skipFence(next, id, leaderID, probed, awaitsReply, visit)
			}
		}
	}
}

// answerEarlierProbes adds witnessID, which has restarted or recovered, to the first probe of each other recovery whose term it does not exceed.
// That recovery may already have sent its fence, which only adds histories.
func (s *state) answerEarlierProbes(witnessID uint8) {
	witness := &s.replicas[witnessID]
	for number, r := range s.recoveries {
		if r.phase != phaseDone && !witness.recoveries.contains(uint8(number)) && witness.term <= r.term {
			witness.probedBy.add(uint8(number))
			witness.excludedBy &^= 1 << number
		}
	}
}

func (s *state) leadsTerm(id, term uint8) bool {
	return s.isLeader(id) && s.replicas[id].term == term && s.entries[s.replicas[id].last].term == term
}

// skipFence joins the term of leaderID if all of its voters are in probed. Otherwise it begins to exclude the rest.
func (m *model) skipFence(s state, id, leaderID uint8, probed set, awaitsReply bool, visit func(state)) {
	number, leader := s.replicas[id].recoveries.getFirst(), &s.replicas[leaderID]
	leaderLog := s.campaigns[leader.campaigns.getFirst()].log
	silent := m.listVoters(&s, leaderLog) &^ probed &^ (1 << id)
	switch isCovered := m.isCovered(&s, leaderLog, probed); {
	case !isCovered && !awaitsReply:
		return
	case isCovered && (silent == 0 || m.bug == bugNoExclusion):
		s.replicas[id].promises = leader.promises
		s.finishRecovery(id, leaderLog.last, leader.term)
	default:
		s.recoveries[number].phase = phaseExcluding
		for other := range s.replicaCount {
			if silent.contains(other) {
				s.replicas[other].excludedBy.add(number)
			}
		}
	}
	visit(s)
}

func (m *model) listRecoverySteps(s *state, id uint8, yield yieldFunc) {
	number := s.replicas[id].recoveries.getFirst()
	r := &s.recoveries[number]
	probed := s.selectReplicas(func(other *replica) bool { return other.probedBy.contains(number) })
	fenced := s.selectReplicas(func(other *replica) bool { return other.fencedBy.contains(number) })
	excluded := s.selectReplicas(func(other *replica) bool { return other.excludedBy.contains(number) })
	for witnessID := range s.replicaCount {
		if (s.selectWitnesses(id) &^ fenced).contains(witnessID) {
			deliverAppends(*s, witnessID, math.MaxUint8, func(next state) { receiveReply(next, witnessID, number, yield) })
		}
	}
	s.visitCommitIndexes(s.replicas[id].last, func(own log) {
		next, newest := *s, s.selectNewer(own, r.floor)
		if m.bug == bugOwnConfiguration {
			newest = own
		}
		switch {
		case !m.isCovered(s, newest, probed) || !m.isCovered(s, newest, fenced):
			return
		case r.phase == phaseFencing:
			next.finishRecovery(id, r.floor.last, r.term+1)
		case r.hasLeader && m.listVoters(s, r.leaderLog)&^probed&^(1<<id) == excluded:
			next.replicas[id].promises = r.leaderPromises
			next.finishRecovery(id, r.leaderLog.last, r.term)
		default:
			return
		}
		yield(next, step{id, recoveredDescription, uint8(fenced.count())})
	})
}

// receiveReply takes the reply to a fence or an exclusion at the time that it is sent. A later arrival only delays the recovering replica.
func receiveReply(s state, witnessID, number uint8, yield yieldFunc) {
	r, witness := &s.recoveries[number], &s.replicas[witnessID]
	switch witness.fencedBy.add(number); {
	case r.phase == phaseFencing:
		s.raiseTerm(witnessID, r.term+1)
	case witness.term > r.term:
		return
	default:
		if witness.promises.add(number); s.leadsTerm(witnessID, r.term) {
			r.hasLeader, r.leaderLog, r.leaderPromises = true, s.campaigns[witness.campaigns.getFirst()].log, witness.promises
		}
	}
	s.visitCommitIndexes(witness.last, func(replied log) {
		next := s
		next.recoveries[number].floor = s.selectNewer(r.floor, replied)
		yield(next, step{witnessID, "replies to restart", number})
	})
}

func (s *state) finishRecovery(id, floor, term uint8) {
	own, number := &s.replicas[id], s.replicas[id].recoveries.getFirst()
	if s.compareEntries(own.last, floor) < 0 {
		own.last = floor
	}
	s.raiseTerm(id, max(term, s.entries[own.last].term))
	finished := recovery{}
	if s.recoveries[number].phase == phaseExcluding {
		finished.term = term
	}
	own.hasVoted, own.recoveries, s.recoveries[number] = true, 0, finished
	for other := range s.replicaCount {
		s.replicas[other].probedBy &^= 1 << number
		s.replicas[other].fencedBy &^= 1 << number
	}
	s.answerEarlierProbes(id)
}

const recoveredDescription = "recovers, with a witness count of"

// visitVoterSets visits the voters of the last committed configuration of l, of the one before it until a tick, and of the uncommitted ones.
func (m *model) visitVoterSets(s *state, l log, visit func(voters set)) {
	committed, isConfirmed := s.findCommittedConfiguration(l)
	visit(s.getVoters(committed))
	if !isConfirmed && m.bug != bugNoPreviousVoters {
		previous, _ := s.findConfiguration(s.entries[committed].parent)
		visit(s.getVoters(previous))
	}
	for last := l.last; s.entries[last].index > l.commitIndex && m.bug != bugNoUncommittedVoters; last = s.entries[last].parent {
		if s.entries[last].kind == kindChange {
			visit(s.getVoters(last))
		}
	}
}

func (m *model) isCovered(s *state, newest log, witnesses set) bool {
	isCovered := true
	m.visitVoterSets(s, newest, func(voters set) {
		requiredCount := (voters.count() + 1) / 2
		if m.bug == bugOneWitnessFewer {
			requiredCount = voters.count() / 2
		}
		isCovered = isCovered && (witnesses&voters).count() >= requiredCount
	})
	return isCovered
}

func (m *model) listVoters(s *state, l log) (all set) {
	m.visitVoterSets(s, l, func(voters set) { all |= voters })
	return all
}
