package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// convertGapReads calls convert for each recorded GetGaps that has a filter, a through_height and one gap, with the scope of that gap.
func convertGapReads(convert func(op *operation, scope *bcrv1.Scope, request *bcrv1.GetGapsRequest, response *bcrv1.GetGapsResponse)) tampering {
	return func(op *operation) {
		response, isGaps := op.Response.Message.(*bcrv1.GetGapsResponse)
		request, _ := op.Request.Message.(*bcrv1.GetGapsRequest)
		if policy := request.GetPolicy(); isGaps && len(response.GetRanges()) == 1 && policy.GetFilter() != nil && hasThroughHeight(policy) {
			gap := response.GetRanges()[0]
			convert(op, &bcrv1.Scope{
				Subject: request.GetWallet(), Filter: policy.GetFilter(), FromHeight: gap.GetFromHeight(), ThroughHeight: gap.GetThroughHeight(),
			}, request, response)
		}
	}
}

func TestRequiredMembersRuleDetectsAMissingEvent(t *testing.T) {
	checkLists := func(droppedCount int) *report {
		return checkTamperedHistory(t, convertGapReads(func(op *operation, scope *bcrv1.Scope, request *bcrv1.GetGapsRequest, gaps *bcrv1.GetGapsResponse) {
			response, positions := &bcrv1.ListRequiredMembersResponse{CommitIndex: gaps.GetCommitIndex()}, gaps.GetProvenPositions()
			for _, position := range positions[min(droppedCount, len(positions)):] {
				response.Heights, response.LogIndexes = append(response.Heights, position.GetHeight()), append(response.LogIndexes, position.GetLogIndex())
			}
			response.EventCount = new(uint32(len(response.GetHeights())))
			op.Request.Message, op.Response.Message = &bcrv1.ListRequiredMembersRequest{Consistency: request.GetConsistency(), Scope: scope}, response
		}))
	}
	require.Empty(t, checkLists(0).violations[ruleRequiredMembers])
	require.NotEmpty(t, checkLists(1).violations[ruleRequiredMembers])
}

func TestPlanRulesDetectEachDefect(t *testing.T) {
	result := checkTamperedHistory(t, convertGapReads(func(op *operation, scope *bcrv1.Scope, request *bcrv1.GetGapsRequest, gaps *bcrv1.GetGapsResponse) {
		op.Request.Message = &bcrv1.PlanClaimsRequest{Consistency: request.GetConsistency(), Wallet: request.GetWallet(), Policy: request.GetPolicy()}
		op.Response.Message = &bcrv1.PlanClaimsResponse{
			CommitIndex: gaps.GetCommitIndex(), Ranges: []*bcrv1.PlannedRange{{FromHeight: scope.GetFromHeight() + 1, ThroughHeight: maxHeight}},
		}
	}))
	for _, violated := range []rule{rulePlanComplete, rulePlanMinimal, rulePlanContext} {
		require.NotEmpty(t, result.violations[violated], violated)
	}
}

func TestPreparedMembersRuleDetectsAShorterList(t *testing.T) {
	recorded, err := readRecordedHistory()
	require.NoError(t, err)
	groundTruth, err := decodeChain(recorded)
	require.NoError(t, err)
	matches := groundTruth.events[slices.IndexFunc(groundTruth.events, func(item *event) bool { return len(item.listMatches()) > 1 })].listMatches()
	scope := &bcrv1.Scope{Subject: matches[1].subject.Hex(), Filter: buildFilter([]term{matches[1].term}), ThroughHeight: groundTruth.getEndHeight() - 1}
	listViolations := func(members []*event) []string {
		prepared := &bcrv1.Claim{Scope: scope, MemberCount: uint32(len(members)), MembersRoot: computeMembersRoot(members)}
		c := &checker{report: report{map[rule]int{}, map[rule][]string{}, map[string]int{}}, chain: groundTruth}
		c.checkPreparations([]*operation{{
			Request:  message{&bcrv1.BatchPrepareClaimsRequest{Requests: []*bcrv1.PrepareClaimRequest{{Claim: &bcrv1.Claim{Scope: scope}}}}},
			Response: message{&bcrv1.BatchPrepareClaimsResponse{Responses: []*bcrv1.PrepareClaimResponse{{Claim: prepared}}}},
		}})
		return c.violations[rulePreparedMembers]
	}
	events := groundTruth.selectEvents(scope)
	require.Empty(t, listViolations(events))
	require.NotEmpty(t, listViolations(events[1:]))
}
