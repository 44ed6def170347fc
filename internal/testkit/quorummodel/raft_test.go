package quorummodel

import "slices"

// deliverAppends visits s, and each state in which replica id has also stored a prefix of the logs of leaders below endTerm.
//
// An append is no step of its own. It stays deliverable until the receiver takes a step, and has no effect until then or until its
// acknowledgement counts. So it is delivered just before either, which omits no history and most states.
func deliverAppends(s state, id, endTerm uint8, visit func(state)) {
	if visit(s); s.replicas[id].recoveries != 0 {
		return
	}
	for number := range s.campaignCount + 1 {
		c := &s.campaigns[number]
		if !c.isElected || c.term < s.replicas[id].term || c.term >= endTerm || s.replicas[id].campaigns.contains(number) {
			continue
		}
		deliverAppends(s, id, c.term, func(earlier state) {
			for last, isDone := c.last, false; !isDone; last = s.entries[last].parent {
				next := earlier
				if isDone = s.containsEntry(earlier.replicas[id].last, last) && s.entries[last].index <= c.commitIndex; next.storeEntry(id, number, last) {
					visit(next)
				}
			}
		})
	}
}

// storeEntry makes replica id accept the log of a leader through last, and reports whether that has changed the replica.
func (s *state) storeEntry(id, number, last uint8) (isChanged bool) {
	c, follower, previous := &s.campaigns[number], &s.replicas[id], s.replicas[id]
	if s.raiseTerm(id, c.term); !s.containsEntry(follower.last, last) {
		follower.last = last
	}
	isLeading := s.selectReplicas(func(r *replica) bool { return r.campaigns.contains(number) }) != 0
	if stored := s.entries[last]; isLeading && stored.index > c.commitIndex && stored.term == c.term { // No other acknowledgement can commit anything.
		follower.acknowledgedIndexes[number] = max(follower.acknowledgedIndexes[number], stored.index)
	}
	return *follower != previous
}

// updateReplicas visits each result of update on all of ids, each of which may first store appends from below term.
func updateReplicas(s state, ids set, term uint8, update func(next *state, id uint8), visit func(state)) {
	if ids == 0 {
		visit(s)
		return
	}
	deliverAppends(s, ids.getFirst(), term, func(next state) {
		update(&next, ids.getFirst())
		updateReplicas(next, ids&(ids-1), term, update, visit)
	})
}

func (m *model) listElectionSteps(s *state, id uint8, yield yieldFunc) {
	for number := range s.campaignCount + 1 {
		switch c := &s.campaigns[number]; {
		case c.isElected || c.term < s.replicas[id].term:
		case s.replicas[id].campaigns.contains(number):
			countVotes(s, id, number, yield)
		default:
			grantVote(s, id, number, yield)
		}
	}
	if s.campaignCount < m.campaignCount {
		s.visitCommitIndexes(s.replicas[id].last, func(own log) { startCampaign(s, id, own, yield) })
	}
}

// startCampaign includes the pre-vote, which raises a majority to the term before that of the campaign. The candidate may first
// have learned any term.
func startCampaign(s *state, id uint8, own log, yield yieldFunc) {
	configuration, _ := s.findCommittedConfiguration(own) // Raft does not campaign with an unapplied change.
	voters := s.getVoters(configuration)
	for term := s.replicas[id].term; voters.contains(id); term++ {
		reached := s.selectReplicas(func(r *replica) bool { return r.maxTerm >= term })
		if reached == 0 {
			return
		}
		reached.add(id)
		others := voters &^ reached & s.selectReplicas(func(r *replica) bool { return r.recoveries == 0 })
		others.visitSubsets(voters.count()/2+1-(reached&voters).count(), func(raised set) {
			updateReplicas(*s, raised, term, func(next *state, other uint8) { next.raiseTerm(other, term) }, func(next state) {
				next.raiseTerm(id, term+1)
				next.campaignCount++
				next.campaigns[next.campaignCount] = campaign{log: own, term: term + 1, configuration: configuration}
				candidate := &next.replicas[id]
				candidate.hasVoted = true
				candidate.campaigns.add(next.campaignCount)
				candidate.votes.add(next.campaignCount)
				yield(next, step{id, "campaigns in term", term + 1})
			})
		})
	}
}

func grantVote(s *state, id, number uint8, yield yieldFunc) {
	c, voter := &s.campaigns[number], &s.replicas[id]
	if voter.term == c.term && voter.hasVoted || s.compareEntries(c.last, voter.last) < 0 {
		return
	}
	candidateID := slices.IndexFunc(s.replicas[:], func(r replica) bool { return r.campaigns.contains(number) })
	for restart := range s.recoveryCount {
		if (voter.promises & s.replicas[candidateID].excludedBy).contains(restart) && c.term <= s.recoveries[restart].term+1 {
			return
		}
	}
	next := *s
	next.raiseTerm(id, c.term)
	next.replicas[id].hasVoted = true
	next.replicas[id].votes.add(number)
	yield(next, step{id, "votes for", uint8(candidateID)})
}

func countVotes(s *state, id, number uint8, yield yieldFunc) {
	c := &s.campaigns[number]
	if isMajority(s.selectReplicas(func(r *replica) bool { return r.votes.contains(number) }), s.getVoters(c.configuration)) {
		next := *s
		next.campaigns[number].isElected = true
		next.discardReplies(number)
		yield(next, step{id, "leads term", c.term})
	}
}

func (m *model) listLeaderSteps(s *state, id uint8, yield yieldFunc) {
	number := s.replicas[id].campaigns.getFirst()
	if !s.isLeader(id) {
		return
	}
	c := &s.campaigns[number]
	for last := c.last; s.entries[last].index > c.commitIndex && s.entries[last].term == c.term; last = s.entries[last].parent {
		commitEntry(s, id, number, last, yield)
	}
	if committed, _ := s.findCommittedConfiguration(c.log); committed != c.configuration {
		next := *s
		if next.campaigns[number].configuration = committed; !s.getVoters(committed).contains(id) {
			next.endCampaign(id)
		}
		yield(next, step{id, "applies entry", committed})
	}
	if s.entryCount < m.entryCount {
		appendEntries(s, id, number, yield)
	}
}

func (s *state) isLeader(id uint8) bool {
	return s.replicas[id].campaigns != 0 && s.campaigns[s.replicas[id].campaigns.getFirst()].isElected
}

// commitEntry counts the acknowledgements in transit, and those of any replicas that store last now.
func commitEntry(s *state, id, number, last uint8, yield yieldFunc) {
	c, index := &s.campaigns[number], s.entries[last].index
	voters := s.getVoters(c.configuration)
	holders := s.selectReplicas(func(r *replica) bool { return r.acknowledgedIndexes[number] >= index }) | 1<<id
	others := voters &^ holders & s.selectReplicas(func(r *replica) bool { return r.recoveries == 0 && r.term <= c.term })
	others.visitSubsets(voters.count()/2+1-(holders&voters).count(), func(added set) {
		updateReplicas(*s, added, c.term, func(next *state, other uint8) { next.storeEntry(other, number, last) }, func(next state) {
			if next.campaigns[number].commitIndex = index; !s.containsEntry(s.committed, last) {
				next.committed, next.commitTerm = last, c.term
			}
			for other := range s.replicaCount {
				if acknowledged := &next.replicas[other].acknowledgedIndexes[number]; *acknowledged <= index {
					*acknowledged = 0
				}
			}
			yield(next, step{id, "commits entry", last})
		})
	})
}

func appendEntries(s *state, id, number uint8, yield yieldFunc) {
	c := &s.campaigns[number]
	appendEntry := func(kind entryKind, suspendedID int, description string) {
		next := *s
		last := next.addEntry(c.log, c.term, kind)
		if next.campaigns[number].last, next.replicas[id].last = last, last; suspendedID >= 0 {
			next.replicas[suspendedID].suspendedBy.add(last)
			last = uint8(suspendedID)
		}
		yield(next, step{id, description, last})
	}
	if newest, _ := s.findConfiguration(c.last); newest != c.configuration {
		appendEntry(kindCommand, -1, "appends a command as entry")
		return
	}
	appendEntry(kindTick, -1, "appends a tick as entry")
	switch _, isConfirmed := s.findCommittedConfiguration(c.log); {
	case !isConfirmed || s.entries[s.findEntry(c.last, c.commitIndex)].term != c.term:
	case s.getVoters(c.configuration).count() < int(s.replicaCount):
		appendEntry(kindChange, -1, "appends the end of the suspension as entry")
	default:
		for other := range s.replicaCount {
			if other != id {
				appendEntry(kindChange, int(other), "appends the suspension of")
			}
		}
	}
}
