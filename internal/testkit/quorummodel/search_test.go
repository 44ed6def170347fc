package quorummodel

import (
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

var errViolation = errors.New("violation")

// bug is a deliberate error in the protocol, which the search must find.
type bug string

const (
	bugOneWitnessFewer     bug = "two witnesses without a suspension"
	bugOwnConfiguration    bug = "the configuration of the own disk"
	bugNoPreviousVoters    bug = "no previous voters"
	bugNoUncommittedVoters bug = "no uncommitted voters"
	bugNoExclusion         bug = "no vote exclusion"
)

// model bounds the numbers of entries, campaigns and restarts in a history, including those of its initial state.
type model struct {
	entryCount, campaignCount, restartCount uint8
	bug                                     bug
}

type step struct {
	replicaID   uint8
	description string
	argument    uint8
}

type yieldFunc func(next state, taken step)

func (m *model) listSteps(s *state, yield yieldFunc) {
	for id := range s.replicaCount {
		if slices.Contains(s.replicas[:id], s.replicas[id]) {
			continue // Its steps lead to permutations of the same states.
		}
		if s.replicas[id].recoveries != 0 {
			m.listRecoverySteps(s, id, yield)
			continue
		}
		m.listLeaderSteps(s, id, yield)
		deliverAppends(*s, id, math.MaxUint8, func(delivered state) {
			m.listElectionSteps(&delivered, id, yield)
			m.listRestarts(&delivered, id, yield)
		})
	}
}

// findViolation describes the invariant that the step from previous to s violates, or returns "".
func findViolation(previous, s *state) string {
	if !s.containsEntry(s.committed, previous.committed) {
		return "a committed entry was replaced"
	}
	for number, c := range s.campaigns {
		if c.isElected && slices.ContainsFunc(s.campaigns[:number], func(other campaign) bool { return other.isElected && other.term == c.term }) {
			return "a term has two leaders"
		}
		if c.isElected && c.term > s.commitTerm && !s.containsEntry(c.last, s.committed) {
			return "a later leader lacks a committed entry"
		}
	}
	return ""
}

// canViolate is false once no campaign can start, and no running one conflicts with another. A running campaign conflicts with each of
// its own or a later term, unless it has a lower term, can append nothing and has only entries that the other has too.
func (m *model) canViolate(s *state) bool {
	if s.campaignCount < m.campaignCount {
		return true
	}
	for _, r := range s.replicas[:s.replicaCount] {
		if r.campaigns == 0 {
			continue
		}
		number := r.campaigns.getFirst()
		own := &s.campaigns[number]
		if !m.canLead(s, number) {
			continue
		}
		if !own.isElected && !s.containsEntry(own.last, s.committed) {
			return true
		}
		for otherNumber, other := range s.campaigns {
			if uint8(otherNumber) != number && other.term >= own.term && m.canLead(s, uint8(otherNumber)) &&
				(other.term == own.term || s.entryCount < m.entryCount || !s.containsEntry(other.last, own.last)) {
				return true
			}
		}
	}
	return false
}

// canLead is false for a candidate that more voters must refuse than the remaining restarts can change.
func (m *model) canLead(s *state, number uint8) bool {
	c := &s.campaigns[number]
	possible := s.selectReplicas(func(r *replica) bool {
		keepsNewerLog := s.compareEntries(c.last, r.last) < 0
		for otherNumber, other := range s.campaigns {
			keepsNewerLog = keepsNewerLog && (uint8(otherNumber) == number || other.term == 0 || s.containsEntry(other.last, r.last))
		}
		return r.votes.contains(number) || !keepsNewerLog && (r.term < c.term || r.term == c.term && !r.hasVoted)
	})
	voters := s.getVoters(c.configuration)
	return c.isElected || 2*((possible&voters).count()+int(m.restartCount-s.recoveryCount)) > voters.count()
}

// history is a linked list of steps, newest first.
type history struct {
	step
	earlier *history
}

func (h *history) String() string {
	var lines []string
	for ; h != nil; h = h.earlier {
		lines = append(lines, fmt.Sprint("replica ", h.replicaID, " ", h.description, " ", h.argument))
	}
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}

// search is a parallel depth-first search. It stores 64-bit fingerprints, so among 10^9 states it skips one with a probability of 3%.
// Each process has its own fingerprintSeed.
type search struct {
	model
	group *errgroup.Group
	// fingerprints is a hash set with linear probing, in which 0 is a free slot.
	fingerprints []atomic.Uint64
	stateCount   atomic.Int64
	// witnessCounts has a bit for each number of witnesses with which a replica has recovered.
	witnessCounts atomic.Uint32
}

// run returns the first violation with its history, or an error if the states exceed 90% of slotCount.
func (e *search) run(ctx context.Context, initial state, slotCount int) error {
	e.fingerprints = make([]atomic.Uint64, slotCount)
	e.group, ctx = errgroup.WithContext(ctx)
	e.group.SetLimit(runtime.GOMAXPROCS(0))
	e.group.Go(func() error { return e.visitState(ctx, &initial, nil, 0) })
	return e.group.Wait()
}

func (e *search) visitState(ctx context.Context, s *state, path *history, depth int) (err error) {
	const maxParallelDepth = 16
	if e.stateCount.Add(1) > int64(len(e.fingerprints)/10*9) {
		return fmt.Errorf("%d slots are too few", len(e.fingerprints))
	}
	e.listSteps(s, func(next state, taken step) {
		if err != nil {
			return
		}
		if taken.description == recoveredDescription && e.witnessCounts.Load()&(1<<taken.argument) == 0 {
			e.witnessCounts.Or(1 << taken.argument)
		}
		if violation := findViolation(s, &next); violation != "" {
			err = fmt.Errorf("%w: %s:\n%v", errViolation, violation, &history{taken, path})
		} else if e.canViolate(&next) && e.addFingerprint(next.computeFingerprint()) {
			added := next // Only this copy escapes to the heap.
			visit := func() error { return e.visitState(ctx, &added, &history{taken, path}, depth+1) }
			if err = ctx.Err(); err == nil && (depth > maxParallelDepth || !e.group.TryGo(visit)) {
				err = visit()
			}
		}
	})
	return err
}

func (e *search) addFingerprint(fingerprint uint64) (isNew bool) {
	fingerprint = max(fingerprint, 1)
	for index := fingerprint % uint64(len(e.fingerprints)); ; index = (index + 1) % uint64(len(e.fingerprints)) {
		slot := &e.fingerprints[index]
		if slot.Load() == 0 && slot.CompareAndSwap(0, fingerprint) {
			return true
		}
		if slot.Load() == fingerprint {
			return false
		}
	}
}
