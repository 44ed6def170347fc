package main

import (
	"bytes"
	"cmp"
	"slices"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxSeriesMatchCount = 4000

// applySeriesSeal checks a claim against its series, and adds it to c.seriesClaims.
func (c *checker) applySeriesSeal(claim *claimState) {
	signed, index, heights := claim.seal.GetClaim(), claim.seal.GetSealIndex(), claim.getHeights()
	definition := c.seriesDefinitions[claim.seal.GetSeriesId()]
	from, end := claim.getBoundaries()
	overlaps := slices.ContainsFunc(c.seriesClaims, func(other *claimState) bool {
		otherFrom, otherEnd := other.getBoundaries()
		return other.seal.GetSeriesId() == claim.seal.GetSeriesId() && otherFrom.compare(end) < 0 && from.compare(otherEnd) < 0 &&
			c.findStage(other, index) != stageAbsent
	})
	if from.logIndex != 0 || end.logIndex != 0 {
		c.coverage["series claims of a part of a block"]++
	}
	c.expect(ruleSeriesSeal, nil,
		!overlaps && signed.GetMemberCount() <= maxSeriesMatchCount && signed.GetScope().GetSubject() == "" && heights.through <= claim.seal.GetCheckpoint().GetHeight() &&
			signed.GetBond() == definition.GetBond() && signed.GetWindowMs() == definition.GetWindowMs() &&
			bytes.Equal(claim.encodedFilter, encodeFilter(definition.GetFilter())),
		"claim %s of heights %v does not fit its series; it overlaps another: %t", claim.seal.GetClaimId(), heights, overlaps)
	position, _ := slices.BinarySearchFunc(c.seriesClaims, from, func(other *claimState, from boundary) int {
		otherFrom, _ := other.getBoundaries()
		return cmp.Or(cmp.Compare(other.seal.GetSeriesId(), claim.seal.GetSeriesId()), otherFrom.compare(from))
	})
	c.seriesClaims = slices.Insert(c.seriesClaims, position, claim)
	if slices.Contains(c.readings.getLast().GetDesignatedAccounts().GetKeepers(), signed.GetAuthorization().GetAccount()) {
		c.expect(ruleKeeperHonest, nil, !claim.isFalse, "claim %s omits an event", claim.seal.GetClaimId())
	} else if claim.isFalse {
		c.coverage["false series claims"]++
	}
}

func (c *checker) checkSeries(op *operation, series *bcrv1.Series) {
	spans := selectSpans(c.listSeriesSpans(op.getCommitIndex()), func(item span) bool { return item.seal.GetSeriesId() == series.GetSeriesId() })
	first, terms := series.GetDefinition().GetFirstHeight(), decodeFilter(encodeFilter(series.GetDefinition().GetFilter()))
	tipEnd := convertToEndHeight(series.TipHeight, first)
	uncovered := append(convertRanges(series.GetGaps()), heightRange{tipEnd, maxHeight})
	if c.isAnsweredByV030(op) {
		for _, height := range series.GetSkippedHeights() { //nolint:staticcheck // v0.3.0 lists a skipped block here, and not as a gap.
			uncovered = append(uncovered, heightRange{height, height})
		}
	}
	all := heightRange{first, maxHeight}
	actual, expected := subtractRanges(all, uncovered), subtractRanges(all, findGaps(spans, all, terms...))
	// A height may pass gaps, but no claim of an earlier stage.
	isJustified := func(height *uint64, possibleStage, certainStage stage) bool {
		end := convertToEndHeight(height, first)
		return findEndHeight(spans, certainStage, first, terms) <= end && end <= tipEnd &&
			!slices.ContainsFunc(spans, func(item span) bool { return item.stage < possibleStage && item.from < end })
	}
	c.expect(ruleSeriesRead, op,
		slices.Equal(actual, expected) && isJustified(series.FinalHeight, stageFinal, stageFinal) &&
			isJustified(series.SweptHeight, stagePossiblySwept, stageSwept),
		"it covers %v with final height %d and swept height %d, expected %v", actual, series.GetFinalHeight(), series.GetSweptHeight(), expected)
}

// checkWalletHistory checks a history of one page.
func (c *checker) checkWalletHistory(op *operation, request *bcrv1.GetHistoryRequest, response *bcrv1.GetHistoryResponse) {
	if len(response.GetNextPageToken()) > 0 {
		return
	}
	e := c.evaluatePolicy(request.GetWallet(), request.GetPolicy(), op.getCommitIndex())
	all := heightRange{e.heights.from, maxHeight}
	complete := subtractRanges(all, findGaps(selectStage(e.eligible, stageFinal), all, e.terms...))
	var actual []*event
	for _, item := range response.GetEvents() {
		actual = append(actual, c.chain.findEvent(item.GetEvent()))
	}
	expected := slices.DeleteFunc(c.chain.selectMatches(request.GetWallet(), e.terms, all), func(item *event) bool {
		isComplete := slices.ContainsFunc(complete, func(heights heightRange) bool { return heights.from <= item.height && item.height <= heights.through })
		if c.isAnsweredByV030(op) && !slices.Contains(actual, item) { // v0.3.0 lists only the members of final claims.
			return !isComplete || c.mayBeConcealed(item)
		}
		return (!isComplete || c.mayBeConcealed(item)) && !c.isAnyProvenAt(request.GetWallet(), e.terms, []*event{item}, op.getCommitIndex())
	})
	c.expect(ruleHistoryRead, op,
		slices.Equal(convertRanges(response.GetCompleteRanges()), complete) && slices.Equal(actual, expected) &&
			response.GetEventCount() == uint64(len(actual)),
		"got %d events of %s in %v, expected %d in %v", len(actual), request.GetWallet(), response.GetCompleteRanges(), len(expected), complete)
}

// checkRecovery checks that the keepers repaired and extended the series past every claim of the run.
func (c *checker) checkRecovery() {
	var claimedHeight uint64
	cleanEnds := make([]uint64, c.replicaCount)
	for _, op := range c.operations {
		switch response := op.Response.Message.(type) {
		case *bcrv1.SubmitClaimResponse:
			claimedHeight = max(claimedHeight, op.Request.Message.(*bcrv1.SubmitClaimRequest).GetClaim().GetScope().GetThroughHeight())
		case *bcrv1.GetVerdictResponse:
			if verdict := response.GetVerdict(); verdict.GetKind() == kindClean && len(verdict.GetCoverage().GetSeriesIds()) > 0 {
				cleanEnds[op.Replica] = max(cleanEnds[op.Replica], verdict.GetSweptHeight()+1)
			}
		}
	}
	for replica, end := range cleanEnds {
		c.expect(ruleCleanAgain, nil, end > claimedHeight, "replica index %d gave no CLEAN through height %d", replica, claimedHeight)
	}
}
