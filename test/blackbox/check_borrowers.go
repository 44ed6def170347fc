package main

import (
	"slices"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (c *checker) checkRequiredMembers(op *operation, scope *bcrv1.Scope, response *bcrv1.ListRequiredMembersResponse) {
	var heights []uint64
	var logIndexes []uint32
	terms := listTerms(scope.GetFilter())
	for _, item := range c.chain.selectEvents(scope) {
		if len(heights) <= maxMemberCount && c.isAnyProvenAt(scope.GetSubject(), terms, []*event{item}, op.getCommitIndex()) {
			heights, logIndexes = append(heights, item.height), append(logIndexes, item.logIndex)
		}
	}
	c.coverage["required members"] += len(heights)
	c.expect(ruleRequiredMembers, op,
		slices.Equal(response.GetHeights(), heights) && slices.Equal(response.GetLogIndexes(), logIndexes) &&
			response.EventCount != nil && int(response.GetEventCount()) == len(heights),
		"got %d events of %s, expected %d", len(response.GetHeights()), scope.GetSubject(), len(heights))
}

// checkPlan checks a plan for a policy with a through_height. The open claims of a series may count or not.
func (c *checker) checkPlan(op *operation, request *bcrv1.PlanClaimsRequest, response *bcrv1.PlanClaimsResponse) {
	index := op.getCommitIndex()
	e := c.evaluatePolicy(request.GetWallet(), request.GetPolicy(), index)
	listGaps := func(countsOpenSeries bool) []heightRange {
		return findGaps(selectSpans(e.eligible, func(item span) bool {
			if item.seal.GetSeriesId() != 0 {
				return item.stage == stageFinal || countsOpenSeries
			}
			return item.stage == stageFinal || item.seal.GetClaim().GetAuthorization().GetAccount() == request.GetAccount()
		}), e.heights, e.terms...)
	}
	planned, requiredGaps, allowedGaps := convertRanges(response.GetRanges()), listGaps(true), listGaps(false)
	c.expect(rulePlanComplete, op,
		!slices.ContainsFunc(requiredGaps, func(gap heightRange) bool { return len(subtractRanges(gap, slices.Clone(planned))) > 0 }),
		"got %v, expected %v", planned, requiredGaps)
	isCovered := func(height uint64) bool { return len(subtractRanges(heightRange{height, height}, allowedGaps)) > 0 }
	c.expect(rulePlanMinimal, op,
		!slices.ContainsFunc(planned, func(item heightRange) bool { return isCovered(item.from) || isCovered(item.through) }),
		"got %v for the gaps %v", planned, allowedGaps)
	signing, reading := response.GetContext(), c.readings.getLast()
	c.expect(rulePlanContext, op,
		signing.GetClaimCount() == c.totals.getAt(index).sealedCount && signing.GetRegistryId() == reading.GetRegistryId() &&
			signing.GetRegistryEpoch() == reading.GetRegistryEpoch(),
		"got %v, expected %d claims", signing, c.totals.getAt(index).sealedCount)
}

// checkPreparations allows any error, because a source or one of its shards may be down.
func (c *checker) checkPreparations(preparations []*operation) {
	for _, op := range preparations {
		c.coverage[describeOutcome(op)]++
		response, _ := op.Response.Message.(*bcrv1.BatchPrepareClaimsResponse)
		requests := op.Request.Message.(*bcrv1.BatchPrepareClaimsRequest).GetRequests()
		if !op.isSuccess() || !c.expect(rulePreparedMembers, op, len(response.GetResponses()) == len(requests), "it has %d responses", len(response.GetResponses())) {
			continue
		}
		for i, request := range requests {
			if prepared := response.GetResponses()[i].GetClaim(); prepared != nil {
				c.checkPreparedClaim(op, request.GetClaim().GetScope(), prepared)
			}
		}
	}
}

func (c *checker) checkPreparedClaim(op *operation, requested *bcrv1.Scope, prepared *bcrv1.Claim) {
	throughHeight, events := prepared.GetScope().GetThroughHeight(), c.chain.selectEvents(requested)
	hasValidEnd := throughHeight == requested.GetThroughHeight() || len(events) > maxMemberCount
	events = slices.DeleteFunc(events, func(item *event) bool { return item.height > throughHeight })
	c.coverage["prepared members"] += len(events)
	c.expect(rulePreparedMembers, op,
		hasValidEnd && int(prepared.GetMemberCount()) == len(events) && prepared.GetMembersRoot() == computeMembersRoot(events),
		"source %d gave %d members of %s through height %d, expected %d", op.Source, prepared.GetMemberCount(), requested.GetSubject(), throughHeight, len(events))
}
