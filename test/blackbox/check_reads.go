package main

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (c *checker) checkReads() {
	// A restarted replica catches up before it answers, so even its stale reads never go back.
	servedIndexes := make([]timeline[time.Duration, uint64], c.replicaCount)
	for _, op := range c.operations {
		consistency, isRead := op.getConsistency()
		if !isRead || !op.isDefinitive() {
			continue
		}
		served := servedIndexes[op.Replica]
		minIndex := max(1, consistency.GetMinCommitIndex(), served.getAt(op.Start))
		if consistency == nil {
			minIndex = max(minIndex, c.knownIndex.getAt(op.Start))
		}
		if !op.isSuccess() {
			c.checkNotFound(op, max(minIndex, op.getCommitIndex()))
			continue
		}
		c.expect(ruleReadCurrent, op, op.getCommitIndex() >= minIndex, "expected at least commit index %d", minIndex)
		servedIndexes[op.Replica] = served.appendValue(op.End, max(served.getLast(), op.getCommitIndex()))
		c.checkReadResponse(op)
	}
	c.checkReadBack()
}

func (c *checker) checkNotFound(op *operation, index uint64) {
	request, hasClaimID := op.Request.Message.(interface{ GetClaimId() string })
	isNotFound := hasClaimID && op.getErrorDetail().GetReason() == bcrv1.Reason_REASON_NOT_FOUND
	if c.expect(ruleValidAccepted, op, isNotFound, "%s", op.Error) {
		id := request.GetClaimId()
		c.expect(ruleStatusRead, op, !c.claims[id].isSealedAt(index), "claim %s is sealed at commit index %d", id, index)
	}
}

func (c *checker) checkReadResponse(op *operation) {
	index := op.getCommitIndex()
	switch response := op.Response.Message.(type) {
	case *bcrv1.GetClaimResponse:
		c.checkClaim(op, op.Request.Message.(*bcrv1.GetClaimRequest).GetClaimId(), response.GetClaim())
	case *bcrv1.ListClaimsResponse:
		c.checkClaimList(op, op.Request.Message.(*bcrv1.ListClaimsRequest), response)
	case *bcrv1.ListMembersResponse:
		c.checkMembers(op, op.Request.Message.(*bcrv1.ListMembersRequest), response)
	case *bcrv1.GetVerdictResponse:
		c.checkVerdict(op, op.Request.Message.(*bcrv1.GetVerdictRequest), response.GetVerdict())
	case *bcrv1.GetBalanceResponse:
		expected := c.balances[op.Request.Message.(*bcrv1.GetBalanceRequest).GetAccount()].getAt(index)
		c.expect(ruleBalanceRead, op, funds{response.GetAvailable(), response.GetEscrowed()} == expected,
			"got %v, expected %+v", response, expected)
	case *bcrv1.GetSupplyResponse:
		parts := c.supply.getAt(index)
		expected := &bcrv1.GetSupplyResponse{
			CommitIndex: index, Total: c.genesisSupply, Available: parts.available, Escrowed: parts.escrowed,
			Burned: c.genesisSupply - parts.available - parts.escrowed,
		}
		c.expect(ruleSupplyRead, op, proto.Equal(response, expected), "got %v, expected %v", response, expected)
	}
}

func (c *checker) checkClaim(op *operation, id string, actual *bcrv1.SealedClaim) {
	claim := c.claims[id]
	isUnchanged := claim.isSealedAt(op.getCommitIndex()) && computeClaimID(actual.GetClaim()) == id &&
		actual.GetSequence() == claim.seal.GetSequence() && actual.GetSealIndex() == claim.seal.GetSealIndex() &&
		proto.Equal(actual.GetCheckpoint(), claim.seal.GetCheckpoint())
	if !c.expect(ruleClaimUnchanged, op, isUnchanged, "claim %s differs from its seal: %v", id, actual) {
		return
	}
	settlement, status := claim.getSettlementAt(op.getCommitIndex()), statusOpen
	if settlement != nil {
		status = settlement.GetStatus()
	}
	c.expect(ruleStatusRead, op, actual.GetStatus() == status && proto.Equal(actual.GetSettlement(), settlement),
		"claim %s is %v, expected %v with settlement %v", id, actual.GetStatus(), status, settlement)
	if claim.settlement.GetStatus() == statusFinal {
		c.expect(ruleClockWindow, op, claim.settlement.GetClockMs() >= actual.GetDeadlineClockMs(),
			"claim %s is final at %d ms, before its deadline %d", id, claim.settlement.GetClockMs(), actual.GetDeadlineClockMs())
	}
}

// checkClaimList checks the first page of a subject's claims.
func (c *checker) checkClaimList(op *operation, request *bcrv1.ListClaimsRequest, response *bcrv1.ListClaimsResponse) {
	var actual, expected []uint64
	for _, listed := range response.GetClaims() {
		actual = append(actual, listed.GetSequence())
		c.checkClaim(op, listed.GetClaimId(), listed)
	}
	for _, claim := range c.claimsBySubject[request.GetSubject()] {
		sequence, next := claim.seal.GetSequence(), response.GetNextSequence()
		if claim.isSealedAt(op.getCommitIndex()) && (next == 0 || sequence < next) {
			expected = append(expected, sequence)
		}
	}
	c.expect(ruleListRead, op, slices.Equal(actual, expected), "got sequences %v, expected %v", actual, expected)
}

func (c *checker) checkMembers(op *operation, request *bcrv1.ListMembersRequest, response *bcrv1.ListMembersResponse) {
	claim := c.claims[request.GetClaimId()]
	isEqual := claim.isSealedAt(op.getCommitIndex()) && int(response.GetMemberCount()) == len(claim.members)
	if isEqual {
		page := claim.members[min(int(request.GetOffset()), len(claim.members)):]
		if limit := int(request.GetLimit()); limit > 0 {
			page = page[:min(limit, len(page))]
		}
		isEqual = slices.EqualFunc(response.GetMembers(), page,
			func(actual *bcrv1.Event, expected *event) bool { return c.chain.findEvent(actual) == expected })
	}
	c.expect(ruleMembersRead, op, isEqual, "the members of claim %s differ", request.GetClaimId())
}

// checkReadBack checks that each acknowledged claim settled, and that every replica served it afterwards.
func (c *checker) checkReadBack() {
	type location struct {
		claimID string
		replica int
	}
	hasRecord, hasMembers := map[location]bool{}, map[location]bool{}
	for _, op := range c.operations {
		markServed := func(served map[location]bool, id string) {
			if op.isSuccess() && c.claims[id].getSettlementAt(op.getCommitIndex()) != nil {
				served[location{id, op.Replica}] = true
			}
		}
		switch request := op.Request.Message.(type) {
		case *bcrv1.GetClaimRequest:
			markServed(hasRecord, request.GetClaimId())
		case *bcrv1.ListMembersRequest:
			markServed(hasMembers, request.GetClaimId())
		}
	}
	for id, claim := range c.claims {
		if !slices.ContainsFunc(c.attempts[id], (*operation).isSuccess) ||
			!c.expect(ruleBondSettles, nil, claim.settlement != nil, "claim %s is still open", id) {
			continue
		}
		for replica := range c.replicaCount {
			c.expect(ruleReadEverywhere, nil, hasRecord[location{id, replica}] && hasMembers[location{id, replica}],
				"replica index %d did not serve claim %s", replica, id)
		}
	}
}

// checkVerdict expects EVENTS_FOUND for any proven match from the policy's first height on, even above its
// through_height.
func (c *checker) checkVerdict(op *operation, request *bcrv1.GetVerdictRequest, verdict *bcrv1.Verdict) {
	index, policy, claims := op.getCommitIndex(), request.GetPolicy(), c.claimsBySubject[request.GetWallet()]
	if slices.ContainsFunc(claims, func(claim *claimState) bool { return claim.scope == nil }) {
		c.coverage["verdict skipped: another client has a claim about the wallet"]++
		return
	}
	c.coverage["verdict "+verdict.GetKind().String()]++
	scope := &bcrv1.Scope{
		Subject: request.GetWallet(), Filter: policy.GetFilter(),
		FromHeight: policy.GetFirstHeight(), ThroughHeight: math.MaxUint64,
	}
	matches, expected := c.chain.selectEvents(scope), bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	if verdict.GetKind() == expected {
		found := c.chain.findEvent(verdict.GetEvent())
		c.expect(ruleVerdictRead, op,
			slices.Contains(matches, found) && c.claims[verdict.GetEventClaimId()].isProvenAt(found, index),
			"the event is not a proven match: %v", verdict)
		return
	}
	if !c.isAnyProvenAt(request.GetWallet(), matches, index) {
		expected = judgeCoverage(claims, policy, index)
	}
	c.expect(ruleVerdictRead, op, verdict.GetKind() == expected, "got %v, expected %v", verdict.GetKind(), expected)
}

// judgeCoverage returns the verdict at index for a wallet with claims and no proven match.
func judgeCoverage(claims []*claimState, policy *bcrv1.Policy, index uint64) bcrv1.VerdictKind {
	var final, open []*bcrv1.Scope
	for _, claim := range claims {
		signed := claim.seal.GetClaim()
		isCoverage := claim.isSealedAt(index) && !claim.hasOmissionAt(index) &&
			signed.GetBond() >= policy.GetMinBond() && signed.GetWindowMs() >= policy.GetMinWindowMs()
		if settlement := claim.getSettlementAt(index); isCoverage && settlement == nil {
			open = append(open, claim.scope)
		} else if isCoverage && settlement.GetStatus() == statusFinal {
			final = append(final, claim.scope)
		}
	}
	switch {
	case isCovered(policy, final):
		return bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	case isCovered(policy, append(final, open...)):
		return bcrv1.VerdictKind_VERDICT_KIND_PENDING
	default:
		return bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
	}
}

// isCovered reports whether each term and height of policy is in one of scopes.
func isCovered(policy *bcrv1.Policy, scopes []*bcrv1.Scope) bool {
	for _, requiredTerm := range listTerms(policy.GetFilter()) {
		for height := policy.GetFirstHeight(); height <= policy.GetThroughHeight(); {
			i := slices.IndexFunc(scopes, func(scope *bcrv1.Scope) bool {
				return scope.GetFromHeight() <= height && height <= scope.GetThroughHeight() &&
					slices.Contains(listTerms(scope.GetFilter()), requiredTerm)
			})
			if i < 0 {
				return false
			}
			height = scopes[i].GetThroughHeight() + 1
		}
	}
	return true
}
