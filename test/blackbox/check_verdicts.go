package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	kindClean       = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	kindEventsFound = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	kindPending     = bcrv1.VerdictKind_VERDICT_KIND_PENDING
	kindUnknown     = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN

	reasonNone              = bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED
	reasonEventProven       = bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN
	reasonSourceUnconfirmed = bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED
	reasonHeadUnconfirmed   = bcrv1.VerdictReason_VERDICT_REASON_HEAD_UNCONFIRMED
	reasonHeadTooOld        = bcrv1.VerdictReason_VERDICT_REASON_HEAD_TOO_OLD
	reasonHistoryUnclaimed  = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED
	reasonTailUnclaimed     = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNCLAIMED
	reasonHistoryOpen       = bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN
	reasonTailUnswept       = bcrv1.VerdictReason_VERDICT_REASON_TAIL_UNSWEPT

	defaultMaxAge     = 24 * time.Hour
	defaultMaxLag     = 10 * time.Second
	defaultMaxHeadAge = time.Hour
	maxNamedIDCount   = 16
)

// kindsByReason lacks the reasons of a freeze and a restore, which no run has.
var kindsByReason = map[bcrv1.VerdictReason]bcrv1.VerdictKind{
	reasonNone: kindClean, reasonEventProven: kindEventsFound, reasonHistoryOpen: kindPending, reasonTailUnswept: kindPending,
	reasonHeadUnconfirmed: kindUnknown, reasonSourceUnconfirmed: kindUnknown, reasonHeadTooOld: kindUnknown, reasonHistoryUnclaimed: kindUnknown, reasonTailUnclaimed: kindUnknown,
	bcrv1.VerdictReason_VERDICT_REASON_STREAM_BEHIND: kindUnknown,
}

// evaluation is what a policy requires, and the coverage of one wallet at one commit index.
type evaluation struct {
	terms []term
	// heights ends at the policy's target. Every block of the chain meets the default target.
	heights heightRange
	// maxGapHeight is the policy's through_height or, without one, the highest attested height.
	maxGapHeight uint64
	// eligible has the spans with the policy's bond and window. All spans count for the tail.
	spans, eligible []span
}

// bounds is the least and the greatest value of an end height, which is the first height after a range.
type bounds struct{ lower, upper uint64 }

func (b bounds) contains(end uint64) bool { return b.lower <= end && end <= b.upper }

func hasThroughHeight(policy *bcrv1.Policy) bool {
	_, ok := policy.GetTarget().(*bcrv1.Policy_ThroughHeight)
	return ok
}

func getMaxLag(policy *bcrv1.Policy) time.Duration {
	return cmp.Or(time.Duration(policy.GetMaxLagMs())*time.Millisecond, defaultMaxLag)
}

func (c *checker) evaluatePolicy(wallet string, policy *bcrv1.Policy, index uint64) evaluation {
	e := evaluation{
		terms:        listTerms(policy.GetFilter()),
		heights:      heightRange{policy.GetFirstHeight(), max(policy.GetFirstHeight(), policy.GetThroughHeight())},
		maxGapHeight: c.knownHeadEnd.getLast() - 1,
	}
	if hasThroughHeight(policy) {
		e.maxGapHeight = policy.GetThroughHeight()
	}
	if policy.GetBuiltin() != "" {
		e.terms = c.chain.builtinTerms
	}
	for e.heights.through < c.chain.getEndHeight() && c.chain.timestamps[e.heights.through] < policy.GetThroughTimestamp() {
		e.heights.through++
	}
	e.spans = selectSpans(c.listWalletSpans(wallet, index), func(item span) bool {
		return slices.ContainsFunc(e.terms, func(required term) bool { return item.terms[required] })
	})
	e.eligible = selectSpans(e.spans, func(item span) bool {
		return item.seal.GetClaim().GetBond() >= policy.GetMinBond() && item.seal.GetClaim().GetWindowMs() >= policy.GetMinWindowMs()
	})
	return e
}

// extendHeights raises the end of e.heights to that of ranges, up to maxGapHeight. A timestamp names no
// height, so its gaps can continue past the first block that satisfies it.
func (e *evaluation) extendHeights(ranges []*bcrv1.HeightRange) {
	for _, item := range ranges {
		e.heights.through = max(e.heights.through, min(item.GetThroughHeight(), e.maxGapHeight))
	}
}

func (e *evaluation) findEndHeight(spans []span, minStage stage) uint64 {
	return findEndHeight(spans, minStage, e.heights.from, e.terms)
}

func (e *evaluation) boundSweptEnd() bounds {
	return bounds{e.findEndHeight(e.spans, stageSwept), e.findEndHeight(e.spans, stagePossiblySwept)}
}

// boundRequiredEnd bounds the head that a read at index, which began after start, must cover.
func (c *checker) boundRequiredEnd(policy *bcrv1.Policy, start time.Duration, index uint64) bounds {
	if hasThroughHeight(policy) {
		return bounds{}
	}
	return bounds{max(1, c.knownHeadEnd.getAt(start-getMaxLag(policy))), c.readings.getAtOrAfter(index).GetCheckpoint().GetHeight() + 1}
}

// allowsReason reports whether the coverage gives reason for some required and swept end within their bounds.
func (e *evaluation) allowsReason(reason bcrv1.VerdictReason, required, swept bounds) bool {
	switch claimedEnd := e.findEndHeight(e.spans, stageOpen); {
	case e.findEndHeight(e.eligible, stageOpen) <= e.heights.through:
		return reason == reasonHistoryUnclaimed
	case reason == reasonTailUnclaimed:
		return claimedEnd < required.upper
	case claimedEnd < required.lower:
		return false
	case e.findEndHeight(e.eligible, stageFinal) <= e.heights.through:
		return reason == reasonHistoryOpen
	case reason == reasonTailUnswept:
		return swept.lower < required.upper
	default:
		return reason == reasonNone && swept.upper >= required.lower
	}
}

func (c *checker) checkGapRanges(op *operation, request *bcrv1.GetGapsRequest, ranges []*bcrv1.HeightRange) {
	e := c.evaluatePolicy(request.GetWallet(), request.GetPolicy(), op.getCommitIndex())
	e.extendHeights(ranges)
	actual, expected := convertRanges(ranges), findGaps(e.eligible, e.heights, e.terms...)
	c.expect(ruleGapsRead, op, slices.Equal(actual, expected), "got %v, expected %v", actual, expected)
}

func (c *checker) checkBatch(op *operation, requested []string, policy *bcrv1.Policy, verdicts []*bcrv1.Verdict) {
	var wallets []string
	for _, verdict := range verdicts {
		wallets = append(wallets, verdict.GetWallet())
		c.checkVerdict(op, verdict.GetWallet(), policy, verdict)
	}
	c.expect(ruleBatchOrder, op, slices.Equal(wallets, requested),
		"the wallets of %d verdicts differ from the %d requested", len(wallets), len(requested))
}

// checkVerdict expects EVENTS_FOUND for any proven match from the policy's first height on, even above its
// through_height.
func (c *checker) checkVerdict(op *operation, wallet string, policy *bcrv1.Policy, verdict *bcrv1.Verdict) {
	index, reason := op.getCommitIndex(), verdict.GetReason()
	e := c.evaluatePolicy(wallet, policy, index)
	c.coverage[fmt.Sprint("verdict ", verdict.GetKind(), " ", reason)]++
	required := c.boundRequiredEnd(policy, op.Start, index)
	requiredEnd, sweptEnd := convertToEndHeight(verdict.RequiredHeight, 0), convertToEndHeight(verdict.SweptHeight, e.heights.from)
	matches := c.chain.selectMatches(wallet, e.terms, heightRange{e.heights.from, maxHeight})
	if verdict.GetKind() == kindClean {
		end := max(required.lower, sweptEnd, e.heights.through+1)
		c.expect(ruleCleanIsTrue, op, !c.hasEventBelow(matches, end), "%s has a matching event below height %d", wallet, end)
		if !hasThroughHeight(policy) {
			c.checkCleanIsConfirmed(op, op.Start, sweptEnd)
		}
	}
	// Only the policies with a now_timestamp are past max_head_age.
	isHeadTooOld := policy.GetNowTimestamp() != 0
	consistency, _ := op.getConsistency()
	var isJustified bool
	switch {
	case reason == reasonEventProven || verdict.GetEvent() != nil || c.isAnyProvenAt(wallet, e.terms, matches, index):
		isJustified = reason == reasonEventProven && c.isProvenMatch(wallet, matches, verdict, index)
	case reason == reasonSourceUnconfirmed:
		isJustified = !hasThroughHeight(policy)
		c.checkUnconfirmed(op, op.Start, e, required)
	case reason == reasonHeadUnconfirmed:
		isJustified = !hasThroughHeight(policy) && (consistency != nil || op.End-op.Start >= getMaxLag(policy))
	case isHeadTooOld && reason != reasonHistoryUnclaimed && reason != reasonTailUnclaimed:
		// The age of a head is known only if the coverage reaches it.
		isJustified = c.expect(ruleHeadAge, op, reason == reasonHeadTooOld, "got %v", verdict)
	default:
		c.expect(ruleRequiredHeight, op, required.contains(requiredEnd), "it requires the heights below %d, expected %v", requiredEnd, required)
		finalEnd, swept := e.findEndHeight(e.eligible, stageFinal), e.boundSweptEnd()
		c.expect(ruleVerdictHeights, op,
			convertToEndHeight(verdict.FinalHeight, e.heights.from) == finalEnd && swept.contains(sweptEnd) &&
				(verdict.SweptHeight == nil || verdict.GetSweptTimestamp() == c.chain.timestamps[sweptEnd-1]),
			"got %v, expected final claims below %d and swept ones below %v", verdict, finalEnd, swept)
		isJustified = e.allowsReason(reason, bounds{requiredEnd, requiredEnd}, bounds{sweptEnd, sweptEnd})
	}
	if !c.expect(ruleVerdictRead, op, isJustified && verdict.GetKind() == kindsByReason[reason] && verdict.GetWallet() == wallet,
		"the claims about %s do not justify %v", wallet, verdict) {
		return
	}
	if verdict.GetKind() == kindClean || verdict.GetKind() == kindPending || verdict.GetCoverage() != nil {
		c.checkCoverage(op, e, verdict)
	}
	if reason == reasonHistoryUnclaimed || reason == reasonTailUnclaimed || len(verdict.GetGaps()) > 0 {
		c.checkVerdictGaps(op, e, verdict)
	}
}

// mayBeConcealed reports whether a false claim can hide target, which needs sweep threshold 0.
func (c *checker) mayBeConcealed(target *event) bool {
	return !c.requiresSweep && c.omittedEvents[target]
}

func (c *checker) hasEventBelow(events []*event, endHeight uint64) bool {
	return slices.ContainsFunc(events, func(item *event) bool { return item.height < endHeight && !c.mayBeConcealed(item) })
}

// eventReport is a verdict, or a change of one.
type eventReport interface {
	GetEvent() *bcrv1.Event
	GetEventClaimId() string
}

// isProvenMatch reports whether the reported event is one of matches, and proven by the reported claim at index.
func (c *checker) isProvenMatch(wallet string, matches []*event, reported eventReport, index uint64) bool {
	found, claim := c.chain.findEvent(reported.GetEvent()), c.claims[reported.GetEventClaimId()]
	return slices.Contains(matches, found) && claim.isProvenAt(found, index) &&
		(claim.seal.GetSeriesId() != 0 || claim.getScope().GetSubject() == wallet)
}

// checkCoverage checks that coverage spans the policy's heights, and that it names eligible claims and series that cover it.
func (c *checker) checkCoverage(op *operation, e evaluation, verdict *bcrv1.Verdict) {
	coverage, eligible := verdict.GetCoverage(), e.eligible
	isFinal := verdict.GetReason() != reasonHistoryOpen
	if isFinal {
		eligible = selectStage(eligible, stageFinal)
	}
	// The burn is that of the highest minimum bond with which the eligible claims cover the policy's heights.
	var expectedBurn uint64
	for _, item := range eligible {
		bond := item.seal.GetClaim().GetBond()
		hasBond := func(other span) bool { return other.seal.GetClaim().GetBond() >= bond }
		if bond-bond/2 > expectedBurn && len(findGaps(selectSpans(eligible, hasBond), e.heights, e.terms...)) == 0 {
			expectedBurn = bond - bond/2
		}
	}
	claimIDs := coverage.GetClaimIds()
	named := selectSpans(eligible, func(item span) bool { return slices.Contains(claimIDs, item.seal.GetClaimId()) })
	areIDsEligible := len(named) == len(claimIDs) && uint64(len(claimIDs)) == min(coverage.GetClaimCount(), maxNamedIDCount)
	named = append(named, selectSpans(eligible, func(item span) bool {
		return slices.Contains(coverage.GetSeriesIds(), item.seal.GetSeriesId()) ||
			item.seal.GetSeriesId() == 0 && coverage.GetIdsTruncated() && coverage.GetClaimCount() > maxNamedIDCount
	})...)
	heights := heightRange{coverage.GetFromHeight(), coverage.GetThroughHeight()}
	c.expect(ruleVerdictCoverage, op,
		heights.from <= e.heights.from && heights.through >= e.heights.through &&
			areIDsEligible && len(findGaps(named, heights, e.terms...)) == 0 && coverage.GetBondsReturned() == isFinal &&
			coverage.GetBurnIfRefuted() == expectedBurn && coverage.GetThroughTimestamp() == c.chain.timestamps[heights.through],
		"got %v for heights %v, expected burn %d; its claims are eligible: %t", coverage, e.heights, expectedBurn, areIDsEligible)
}

// checkVerdictGaps compares the gaps in any order, each as the text of its ranges and its encoded terms.
func (c *checker) checkVerdictGaps(op *operation, e evaluation, verdict *bcrv1.Verdict) {
	// The tail starts after the target. A timestamp names no height, so any eligible span that reaches it may end the history.
	var historyEnds []uint64
	for _, item := range e.eligible {
		if item.through >= e.heights.through && verdict.RequiredHeight != nil {
			historyEnds = append(historyEnds, item.through+1)
		}
	}
	if verdict.GetReason() == reasonTailUnclaimed {
		e.eligible, e.heights.through = e.spans, verdict.GetRequiredHeight()
	}
	var actual []string
	for _, gap := range verdict.GetGaps() {
		e.extendHeights(gap.GetRanges())
		actual = append(actual, fmt.Sprintf("%v %x", convertRanges(gap.GetRanges()), encodeFilter(gap.GetTerms())))
	}
	slices.Sort(actual)
	request, isSingle := op.Request.Message.(*bcrv1.GetVerdictRequest)
	var expected []string
	isEqual := slices.ContainsFunc(append(historyEnds, maxHeight), func(historyEnd uint64) bool {
		spans := e.listCountedSpans(historyEnd)
		omitsFullTerms := !isSingle || request.GetOmitFullGapTerms()
		expected = e.describeGaps(spans, omitsFullTerms)
		return slices.Equal(actual, expected) || verdict.GetGapsTruncated() && e.isJustifiedTruncation(spans, actual, omitsFullTerms)
	})
	c.expect(ruleVerdictGaps, op, isEqual, "got %.200q for %s, expected %.200q", actual, verdict.GetWallet(), expected)
}

// listCountedSpans returns the eligible spans, and the parts of all others from historyEnd on.
func (e *evaluation) listCountedSpans(historyEnd uint64) []span {
	spans := slices.Clone(e.eligible)
	for _, item := range e.spans {
		if item.from = max(item.from, historyEnd); item.from <= item.through {
			spans = append(spans, item)
		}
	}
	return spans
}

// describeGaps returns the sorted gaps that spans leave in e.heights.
func (e *evaluation) describeGaps(spans []span, omitsFullTerms bool) []string {
	termsByRanges := map[string][]term{}
	for _, required := range e.terms {
		if gaps := findGaps(spans, e.heights, required); len(gaps) > 0 {
			ranges := fmt.Sprint(gaps)
			termsByRanges[ranges] = append(termsByRanges[ranges], required)
		}
	}
	return e.formatGaps(termsByRanges, omitsFullTerms)
}

func (e *evaluation) formatGaps(termsByRanges map[string][]term, omitsFullTerms bool) (described []string) {
	for ranges, terms := range termsByRanges {
		if len(terms) == len(e.terms) && omitsFullTerms {
			terms = nil
		}
		described = append(described, fmt.Sprintf("%s %x", ranges, encodeFilter(buildFilter(terms))))
	}
	slices.Sort(described)
	return described
}
