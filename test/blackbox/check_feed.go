package main

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	statusOpen    = bcrv1.ClaimStatus_CLAIM_STATUS_OPEN
	statusFinal   = bcrv1.ClaimStatus_CLAIM_STATUS_FINAL
	statusRefuted = bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED
)

// state is the replay of the feed. Its timelines are keyed by commit index.
type state struct {
	claims           map[string]*claimState
	claimsBySubject  map[string][]*claimState
	claimsBySequence map[uint64]*claimState
	transfers        map[string]*bcrv1.Decision
	balances         map[string]timeline[uint64, funds]
	supply           timeline[uint64, funds]
	genesisSupply    uint64
	totals           timeline[uint64, claimTotals]
	// checkpoints has the checkpoints that seals and GetRegistry name, by height.
	checkpoints map[uint64]*bcrv1.Checkpoint
	// seriesClaims has the claims of every series, in ascending order of series id, and then of their start.
	seriesClaims []*claimState
	// seriesClaimsByEvent has those in whose scope an event is.
	seriesClaimsByEvent map[*event][]*claimState
	// omittedEvents has the events that any claim omits, proven or not.
	omittedEvents map[*event]bool
}

// claimTotals summarizes the claims at one commit index.
type claimTotals struct {
	sealedCount, openCount uint64
	// finalSealIndex is the highest seal index of a final claim outside the series, and finalSeriesSealIndex within them.
	finalSealIndex, finalSeriesSealIndex uint64
}

func newState() state {
	return state{
		claims:              map[string]*claimState{},
		claimsBySubject:     map[string][]*claimState{},
		claimsBySequence:    map[uint64]*claimState{},
		transfers:           map[string]*bcrv1.Decision{},
		balances:            map[string]timeline[uint64, funds]{},
		checkpoints:         map[uint64]*bcrv1.Checkpoint{},
		seriesClaimsByEvent: map[*event][]*claimState{},
		omittedEvents:       map[*event]bool{},
	}
}

// funds are amounts, or changes of amounts modulo 2^64.
type funds struct{ available, escrowed uint64 }

func (f funds) add(change funds) funds {
	return funds{f.available + change.available, f.escrowed + change.escrowed}
}

type claimState struct {
	seal          *bcrv1.SealedClaim
	sealClockMs   uint64
	windowStartMs uint64
	encodedFilter []byte
	settlement    *bcrv1.Settlement
	terms         map[term]bool
	packedMembers []byte
	// members has those within the chain's heights. isFalse means that the claim omits an event there.
	members []*event
	isFalse bool
	// omissions has the first commit index at which each omitted event was proven. The key of one below the chain is nil.
	omissions map[*event]uint64
}

func (s *claimState) getScope() *bcrv1.Scope { return s.seal.GetClaim().GetScope() }

func (s *claimState) getHeights() heightRange {
	return heightRange{s.getScope().GetFromHeight(), s.getScope().GetThroughHeight()}
}

// getBoundaries returns the start and the end of the claim's scope.
func (s *claimState) getBoundaries() (from, end boundary) {
	scope := s.getScope()
	from, end = boundary{scope.GetFromHeight(), scope.GetFromLogIndex()}, boundary{scope.GetThroughHeight(), scope.GetEndLogIndex()}
	if end.logIndex == 0 {
		end.height++
	}
	return from, end
}

// selectEvents returns the events in the scope of claim.
func (c *checker) selectEvents(claim *claimState) []*event {
	from, end := claim.getBoundaries()
	return slices.DeleteFunc(c.chain.selectMatches(claim.getScope().GetSubject(), decodeFilter(claim.encodedFilter), claim.getHeights()),
		func(item *event) bool {
			start := boundary{item.height, item.logIndex}
			return start.compare(from) < 0 || start.compare(end) >= 0
		})
}

// isSealedAt is false for a nil claim.
func (s *claimState) isSealedAt(index uint64) bool { return s != nil && s.seal.GetSealIndex() <= index }

// getSettlementAt returns nil for a claim that is nil or not settled at index.
func (s *claimState) getSettlementAt(index uint64) *bcrv1.Settlement {
	if s == nil || s.settlement.GetCommitIndex() > index {
		return nil
	}
	return s.settlement
}

// isProvenAt reports whether target is a member or a recorded omission of the claim at index.
func (s *claimState) isProvenAt(target *event, index uint64) bool {
	if !s.isSealedAt(index) {
		return false
	}
	provenIndex, isOmission := s.omissions[target]
	return isOmission && provenIndex <= index || slices.Contains(s.members, target)
}

func (s *claimState) hasOmissionAt(index uint64) bool {
	for _, provenIndex := range s.omissions {
		if provenIndex <= index {
			return true
		}
	}
	return false
}

// isAnyProvenAt reports whether one of events is proven at index: by a claim about subject, or by a series that has
// one of the terms under which the event matches subject.
func (s *state) isAnyProvenAt(subject string, terms []term, events []*event, index uint64) bool {
	for _, target := range events {
		if slices.ContainsFunc(s.claimsBySubject[subject], func(claim *claimState) bool { return claim.isProvenAt(target, index) }) {
			return true
		}
		for _, claim := range s.seriesClaimsByEvent[target] {
			if claim.isProvenAt(target, index) && slices.ContainsFunc(target.listMatches(), func(key match) bool {
				return key.subject == common.HexToAddress(subject) && claim.terms[key.term] && slices.Contains(terms, key.term)
			}) {
				return true
			}
		}
	}
	return false
}

func compareCursor(decision *bcrv1.Decision, cursor *bcrv1.Cursor) int {
	return cmp.Or(cmp.Compare(decision.GetCursor().GetCommitIndex(), cursor.GetCommitIndex()),
		cmp.Compare(decision.GetCursor().GetOrdinal(), cursor.GetOrdinal()))
}

// mergeFeeds returns one decision for each cursor that any replica sent, and checks each feed against them.
func (c *checker) mergeFeeds() []*bcrv1.Decision {
	var merged []*bcrv1.Decision
	var finalIndex uint64
	for _, op := range c.operations {
		if response, ok := op.Response.Message.(*bcrv1.StreamDecisionsResponse); ok {
			merged = append(merged, response.GetDecisions()...)
		} else {
			finalIndex = max(finalIndex, op.getCommitIndex())
		}
	}
	compare := func(left, right *bcrv1.Decision) int { return compareCursor(left, right.GetCursor()) }
	slices.SortFunc(merged, compare)
	merged = slices.CompactFunc(merged, func(left, right *bcrv1.Decision) bool { return compare(left, right) == 0 })

	isEqual := func(left, right *bcrv1.Decision) bool { return proto.Equal(left, right) }
	readBackIndexes := make([]uint64, c.replicaCount)
	for _, op := range c.operations {
		response, ok := op.Response.Message.(*bcrv1.StreamDecisionsResponse)
		if !ok {
			continue
		}
		request := op.Request.Message.(*bcrv1.StreamDecisionsRequest)
		start, _ := slices.BinarySearchFunc(merged, request.GetFrom(), compareCursor)
		end, _ := slices.BinarySearchFunc(merged, &bcrv1.Cursor{CommitIndex: response.GetCommitIndex() + 1}, compareCursor)
		// A message may also have the first decisions of a later commit index.
		expected := merged[start:min(max(end, start+len(response.GetDecisions())), len(merged))]
		c.expect(ruleFeedsAgree, op, slices.EqualFunc(response.GetDecisions(), expected, isEqual),
			"its %d decisions differ from the %d expected", len(response.GetDecisions()), len(expected))
		if request.GetThroughCommitIndex() != 0 {
			readBackIndexes[op.Replica] = response.GetCommitIndex()
		}
	}
	for replica, index := range readBackIndexes {
		c.expect(ruleFeedComplete, nil, index >= finalIndex,
			"the feed of replica index %d ends at commit index %d, expected %d", replica, index, finalIndex)
	}
	return merged
}

func (c *checker) applyDecision(decision *bcrv1.Decision) {
	index := decision.GetCursor().GetCommitIndex()
	switch kind := decision.GetKind().(type) {
	case *bcrv1.Decision_GenesisBalance:
		c.genesisSupply += kind.GenesisBalance.GetAmount()
		c.changeFunds(index, kind.GenesisBalance.GetAccount(), funds{available: kind.GenesisBalance.GetAmount()})
	case *bcrv1.Decision_Transfer:
		id := kind.Transfer.GetTransferId()
		c.expect(ruleAppliedOnce, nil, c.transfers[id] == nil, "transfer %s is applied again at %d", id, index)
		c.transfers[id] = decision
		c.debitAccount(index, kind.Transfer.GetSender(), kind.Transfer.GetAmount())
		c.changeFunds(index, kind.Transfer.GetRecipient(), funds{available: kind.Transfer.GetAmount()})
		c.checkAttempts(id, index)
	case *bcrv1.Decision_Seal:
		c.applySeal(index, decision.GetClockMs(), kind.Seal)
	case *bcrv1.Decision_Settlement:
		c.applySettlement(index, kind.Settlement)
	case *bcrv1.Decision_Evidence:
		c.coverage["late evidence"]++
		c.applyOmission(index, c.claims[kind.Evidence.GetClaimId()], kind.Evidence.GetEvent())
	}
}

func (c *checker) changeFunds(index uint64, address string, change funds) {
	c.balances[address] = c.balances[address].appendValue(index, c.balances[address].getLast().add(change))
	c.supply = c.supply.appendValue(index, c.supply.getLast().add(change))
}

func (c *checker) debitAccount(index uint64, address string, amount uint64) {
	available := c.balances[address].getLast().available
	c.expect(ruleNoOverdraft, nil, amount <= available, "%s spends %d of %d at %d", address, amount, available, index)
	c.changeFunds(index, address, funds{available: -amount})
}

func (c *checker) applySeal(index, clockMs uint64, seal *bcrv1.SealedClaim) {
	id, signed := seal.GetClaimId(), seal.GetClaim()
	c.expect(ruleAppliedOnce, nil, c.claims[id] == nil, "claim %s is sealed again at %d", id, index)
	sequence := uint64(len(c.claims)) + 1
	c.expect(ruleClaimUnchanged, nil,
		computeClaimID(signed) == id && seal.GetSealIndex() == index && seal.GetSequence() == sequence,
		"seal %d at commit index %d is %v", sequence, index, seal)
	claim := &claimState{seal: seal, sealClockMs: clockMs, terms: map[term]bool{}, omissions: map[*event]uint64{}}
	claim.windowStartMs = max(clockMs, c.windowStarts[id])
	claim.encodedFilter = encodeFilter(signed.GetScope().GetFilter())
	for _, item := range decodeFilter(claim.encodedFilter) {
		claim.terms[item] = true
	}
	c.claimsBySequence[sequence] = claim
	c.checkpoints[seal.GetCheckpoint().GetHeight()] = seal.GetCheckpoint()
	totals := c.totals.getLast()
	totals.sealedCount, totals.openCount = sequence, totals.openCount+1
	c.totals = c.totals.appendValue(index, totals)
	subject := signed.GetScope().GetSubject()
	c.claims[id], c.claimsBySubject[subject] = claim, append(c.claimsBySubject[subject], claim)
	c.debitAccount(index, signed.GetAuthorization().GetAccount(), signed.GetBond())
	c.changeFunds(index, signed.GetAuthorization().GetAccount(), funds{escrowed: signed.GetBond()})
	c.checkAttempts(id, index)
	c.applyMembers(claim)
	if seal.GetSeriesId() != 0 {
		c.applySeriesSeal(claim)
	}
}

// applyMembers takes the members from the claim's request or, if another client sent that, from its body.
func (c *checker) applyMembers(claim *claimState) {
	id, signed := claim.seal.GetClaimId(), claim.seal.GetClaim()
	packed, _ := decodeBody(c.bodies[id]) // checkReadResponse reports a malformed body.
	var op *operation
	if attempts := c.attempts[id]; len(attempts) > 0 {
		op = attempts[0]
		provenMembers := op.Request.Message.(*bcrv1.SubmitClaimRequest).GetProvenMembers()
		if packed = unpackProvenMembers(provenMembers); len(packed) > 0 && provenMembers[0] == compressedMembersTag {
			c.coverage["claims with compressed members"]++
		}
	} else if _, hasBody := c.bodies[id]; !hasBody && signed.GetMemberCount() > 0 {
		c.coverage["claims whose body was not read"]++ // A keeper sealed it after the last verdict.
		return
	}
	decoded, events := decodeMembers(packed, signed.GetMemberCount()), c.selectEvents(claim)
	members, areOnChain := c.chain.findMembers(decoded)
	claim.packedMembers, claim.members, claim.isFalse = packEvents(decoded), members, len(members) < len(events)
	c.expect(ruleMembersReal, op, areOnChain && isSubsequence(members, events) && computeMembersRoot(decoded) == signed.GetMembersRoot(),
		"claim %s is sealed with an invalid member", id)
	for _, item := range events {
		if claim.isFalse && !slices.Contains(members, item) {
			c.omittedEvents[item] = true
		}
		if claim.seal.GetSeriesId() != 0 {
			c.seriesClaimsByEvent[item] = append(c.seriesClaimsByEvent[item], claim)
		}
	}
}

func isSubsequence(part, whole []*event) bool {
	for _, candidate := range whole {
		if len(part) > 0 && part[0] == candidate {
			part = part[1:]
		}
	}
	return len(part) == 0
}

func (c *checker) applySettlement(index uint64, settlement *bcrv1.Settlement) {
	id := settlement.GetClaimId()
	claim := c.claims[id]
	if !c.expect(ruleAppliedOnce, nil, claim != nil && claim.settlement == nil, "claim %s is not open at %d", id, index) {
		return
	}
	claim.settlement = settlement
	totals := c.totals.getLast()
	totals.openCount--
	if settlement.GetStatus() == statusFinal && claim.seal.GetSeriesId() != 0 {
		totals.finalSeriesSealIndex = max(totals.finalSeriesSealIndex, claim.seal.GetSealIndex())
	} else if settlement.GetStatus() == statusFinal {
		totals.finalSealIndex = max(totals.finalSealIndex, claim.seal.GetSealIndex())
	}
	c.totals = c.totals.appendValue(index, totals)
	c.coverage["settlement "+settlement.GetStatus().String()]++
	bond, owner := claim.seal.GetClaim().GetBond(), claim.seal.GetClaim().GetAuthorization().GetAccount()
	expected := &bcrv1.Settlement{
		ClaimId: id, Status: statusFinal, CommitIndex: index, ClockMs: settlement.GetClockMs(),
		Account: owner, ReturnedAmount: bond,
	}
	if settlement.GetStatus() == statusRefuted {
		expected.Status, expected.ReturnedAmount, expected.PaidAmount, expected.BurnedAmount = statusRefuted, 0, bond/2, bond-bond/2
		expected.Payee, expected.Omission = settlement.GetPayee(), settlement.GetOmission()
		c.changeFunds(index, settlement.GetPayee(), funds{available: expected.GetPaidAmount()})
		c.applyOmission(index, claim, settlement.GetOmission().GetEvent())
		c.checkAttempts(id+settlement.GetPayee(), index)
	}
	c.changeFunds(index, owner, funds{available: expected.GetReturnedAmount(), escrowed: -bond})
	c.expect(ruleBondSplit, nil, proto.Equal(settlement, expected), "bond %d is settled as %v", bond, settlement)
	if c.requiresSweep && claim.isFalse {
		c.expect(ruleFalseNotFinal, nil, settlement.GetStatus() != statusFinal, "claim %s is final at %d", id, index)
	}
}

func (c *checker) applyOmission(index uint64, claim *claimState, reported *bcrv1.Event) {
	if claim == nil {
		return
	}
	omitted := c.chain.findEvent(reported)
	isOmission := slices.Contains(c.selectEvents(claim), omitted) && !slices.Contains(claim.members, omitted) ||
		max(claim.getHeights().from, reported.GetPosition().GetHeight()) < c.chain.firstHeight
	if c.expect(ruleOmissionReal, nil, isOmission, "claim %s does not omit %v", claim.seal.GetClaimId(), reported) {
		claim.omissions[omitted] = cmp.Or(claim.omissions[omitted], index)
	}
}
