package main

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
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
			c.checkReadRefusal(op, max(minIndex, op.getCommitIndex()))
			continue
		}
		c.expect(ruleReadCurrent, op, op.getCommitIndex() >= minIndex, "expected at least commit index %d", minIndex)
		servedIndexes[op.Replica] = served.appendValue(op.End, max(served.getLast(), op.getCommitIndex()))
		c.checkReadResponse(op)
	}
	c.checkReadBack()
}

type claimRequest interface{ GetClaimId() string }

// getRequestedClaimID returns the id of the claim that request names by id or by sequence.
func (c *checker) getRequestedClaimID(request claimRequest) string {
	bySequence, _ := request.(*bcrv1.GetClaimRequest)
	if claim := c.claimsBySequence[bySequence.GetSequence()]; claim != nil {
		return claim.seal.GetClaimId()
	}
	return request.GetClaimId()
}

func (c *checker) checkReadRefusal(op *operation, index uint64) {
	if request, ok := op.Request.Message.(*bcrv1.GetAbsenceProofRequest); ok &&
		op.getErrorDetail().GetReason() == bcrv1.Reason_REASON_EVENT_IS_MEMBER {
		c.checkAbsenceProof(op, request, nil)
		return
	}
	request, hasClaimID := op.Request.Message.(claimRequest)
	isNotFound := hasClaimID && op.getErrorDetail().GetReason() == bcrv1.Reason_REASON_NOT_FOUND
	if c.expect(ruleValidAccepted, op, isNotFound, "%s", op.Error) {
		id := c.getRequestedClaimID(request)
		c.expect(ruleStatusRead, op, !c.claims[id].isSealedAt(index), "claim %s is sealed at commit index %d", id, index)
	}
}

func (c *checker) checkReadResponse(op *operation) {
	index := op.getCommitIndex()
	switch response := op.Response.Message.(type) {
	case *bcrv1.GetClaimResponse:
		request := op.Request.Message.(*bcrv1.GetClaimRequest)
		id := c.getRequestedClaimID(request)
		c.checkClaim(op, id, response.GetClaim())
		if claim := c.claims[id]; claim != nil && request.GetIncludePositions() {
			c.expect(rulePositionsRead, op, bytes.Equal(response.GetPositions(), packPositions(claim.members)),
				"the positions of claim %s differ", id)
		}
	case *bcrv1.GetBodyResponse:
		id := op.Request.Message.(*bcrv1.GetBodyRequest).GetClaimId()
		packed, isValid := decodeBody(response.GetBody())
		c.expect(ruleBodyRead, op, isValid && c.claims[id].isSealedAt(index) && bytes.Equal(packed, c.claims[id].packedMembers),
			"the body of claim %s differs", id)
	case *bcrv1.GetRegistryResponse:
		c.checkRegistry(op, response)
	case *bcrv1.GetCheckpointResponse:
		c.checkCheckpoint(op, op.Request.Message.(*bcrv1.GetCheckpointRequest), response.GetCheckpoint())
	case *bcrv1.GetAbsenceProofResponse:
		c.checkAbsenceProof(op, op.Request.Message.(*bcrv1.GetAbsenceProofRequest), response)
	case *bcrv1.ListClaimsResponse:
		c.checkClaimList(op, op.Request.Message.(*bcrv1.ListClaimsRequest), response)
	case *bcrv1.ListMembersResponse:
		c.checkMembers(op, op.Request.Message.(*bcrv1.ListMembersRequest), response)
	case *bcrv1.GetVerdictResponse:
		request := op.Request.Message.(*bcrv1.GetVerdictRequest)
		c.checkVerdict(op, request.GetWallet(), request.GetPolicy(), response.GetVerdict())
	case *bcrv1.BatchGetVerdictsResponse:
		request := op.Request.Message.(*bcrv1.BatchGetVerdictsRequest)
		c.checkBatch(op, request.GetWallets(), request.GetPolicy(), response.GetVerdicts())
	case *bcrv1.CertifyVerdictResponse:
		request := op.Request.Message.(*bcrv1.CertifyVerdictRequest)
		c.checkVerdict(op, request.GetWallet(), request.GetPolicy(), response.GetVerdict())
	case *bcrv1.CertifyBookResponse:
		request := op.Request.Message.(*bcrv1.CertifyBookRequest)
		c.checkBatch(op, request.GetWallets(), request.GetPolicy(), response.GetVerdicts())
	case *bcrv1.GetHistoryResponse:
		c.checkWalletHistory(op, op.Request.Message.(*bcrv1.GetHistoryRequest), response)
	case *bcrv1.ListSeriesResponse:
		for _, series := range response.GetSeries() {
			c.checkSeries(op, series)
		}
	case *bcrv1.GetGapsResponse:
		c.checkGapRanges(op, op.Request.Message.(*bcrv1.GetGapsRequest), response.GetRanges())
	case *bcrv1.ListRequiredMembersResponse:
		c.checkRequiredMembers(op, op.Request.Message.(*bcrv1.ListRequiredMembersRequest).GetScope(), response)
	case *bcrv1.PlanClaimsResponse:
		c.checkPlan(op, op.Request.Message.(*bcrv1.PlanClaimsRequest), response)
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

// checkClaimList checks one page, which may be short but must advance.
func (c *checker) checkClaimList(op *operation, request *bcrv1.ListClaimsRequest, response *bcrv1.ListClaimsResponse) {
	var actual, expected []uint64
	for _, listed := range response.GetClaims() {
		actual = append(actual, listed.GetSequence())
		c.checkClaim(op, listed.GetClaimId(), listed)
	}
	index, first, next := op.getCommitIndex(), max(request.GetFromSequence(), 1), response.GetNextSequence()
	for sequence := first; sequence != next && c.claimsBySequence[sequence].isSealedAt(index); sequence++ {
		claim := c.claimsBySequence[sequence]
		if meetsCondition(request.GetSubject(), claim.seal.GetClaim().GetScope().GetSubject()) &&
			meetsCondition(request.GetAccount(), claim.seal.GetClaim().GetAuthorization().GetAccount()) &&
			meetsCondition(request.GetStatus(), cmp.Or(claim.getSettlementAt(index).GetStatus(), statusOpen)) {
			expected = append(expected, sequence)
		}
	}
	isPage := len(actual) <= int(request.GetPageSize()) && (next == 0 || next > first)
	c.expect(ruleListRead, op, isPage && slices.Equal(actual, expected),
		"got sequences %v and next_sequence %d, expected %v", actual, next, expected)
}

// meetsCondition reports whether condition is unset or equals value.
func meetsCondition[Value comparable](condition, value Value) bool {
	return cmp.Or(condition, value) == value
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

// checkAbsenceProof compares response with the only valid proof. A nil response says that the position is a member.
func (c *checker) checkAbsenceProof(
	op *operation, request *bcrv1.GetAbsenceProofRequest, response *bcrv1.GetAbsenceProofResponse,
) {
	claim, proof := c.claims[request.GetClaimId()], response.GetProof()
	if !c.expect(ruleAbsenceProof, op, claim != nil, "claim %s is not in the feed", request.GetClaimId()) {
		return
	}
	provesMember := func(actual *bcrv1.MemberProof, index int) bool {
		if index < 0 || index == len(claim.members) {
			return actual == nil
		}
		path := slices.Collect(slices.Chunk(buildMultiproof(claim.members, []int{index}), common.HashLength))
		return int(actual.GetIndex()) == index && c.chain.findEvent(actual.GetMember()) == claim.members[index] &&
			slices.EqualFunc(actual.GetPath(), path, func(text string, hash []byte) bool { return text == hexutil.Encode(hash) })
	}
	successorIndex, isMember := slices.BinarySearchFunc(claim.members, request.GetPosition(), (*event).comparePosition)
	isCorrect := isMember
	if response != nil {
		isCorrect = !isMember && claim.isSealedAt(op.getCommitIndex()) &&
			response.GetMembersRoot() == claim.seal.GetClaim().GetMembersRoot() &&
			int(proof.GetMemberCount()) == len(claim.members) &&
			provesMember(proof.GetPredecessor(), successorIndex-1) && provesMember(proof.GetSuccessor(), successorIndex)
	}
	c.expect(ruleAbsenceProof, op, isCorrect, "got %v for %v; the position is a member: %t", response, request, isMember)
}

// checkReadBack checks that each acknowledged claim settled, and that every replica served it afterwards.
func (c *checker) checkReadBack() {
	type location struct {
		claimID string
		replica int
	}
	hasRecord, hasMembers, hasBody := map[location]bool{}, map[location]bool{}, map[location]bool{}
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
		case *bcrv1.GetBodyRequest:
			markServed(hasBody, request.GetClaimId())
		}
	}
	for id, claim := range c.claims {
		if !slices.ContainsFunc(c.attempts[id], (*operation).isSuccess) ||
			!c.expect(ruleBondSettles, nil, claim.settlement != nil, "claim %s is still open", id) {
			continue
		}
		for replica := range c.replicaCount {
			key := location{id, replica}
			c.expect(ruleReadEverywhere, nil, hasRecord[key] && hasMembers[key] && hasBody[key],
				"replica index %d did not serve claim %s", replica, id)
		}
	}
}
