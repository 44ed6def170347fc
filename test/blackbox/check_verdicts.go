package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	kindClean       = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	kindEventsFound = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
	kindPending     = bcrv1.VerdictKind_VERDICT_KIND_PENDING
	kindUnknown     = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN
)

// heightRange is inclusive.
type heightRange struct{ from, through uint64 }

// evaluation is what a policy requires, and the claims about one wallet that meet it at one commit index.
type evaluation struct {
	terms   []term
	heights heightRange
	// maxGapHeight is the policy's through_height or, under a through_timestamp, the highest attested height.
	maxGapHeight       uint64
	final, finalOrOpen []*claimState
}

// extendHeights raises the end of e.heights to that of ranges, up to maxGapHeight. A through_timestamp names no
// height, so its gaps can continue past the first block that satisfies it.
func (e *evaluation) extendHeights(ranges []*bcrv1.HeightRange) {
	for _, item := range ranges {
		e.heights.through = max(e.heights.through, min(item.GetThroughHeight(), e.maxGapHeight))
	}
}

// evaluatePolicy reports false if the wallet has a claim of another client, whose members are unknown.
func (c *checker) evaluatePolicy(wallet string, policy *bcrv1.Policy, index uint64) (evaluation, bool) {
	e := evaluation{
		terms:        listTerms(policy.GetFilter()),
		heights:      heightRange{policy.GetFirstHeight(), max(policy.GetFirstHeight(), policy.GetThroughHeight())},
		maxGapHeight: policy.GetThroughHeight(),
	}
	if policy.GetThroughTimestamp() != 0 {
		e.maxGapHeight = c.attestedHeight
	}
	if policy.GetBuiltin() != "" {
		e.terms = c.chain.builtinTerms
	}
	endHeight := c.chain.firstHeight + uint64(len(c.chain.blocks))
	for e.heights.through < endHeight && c.chain.timestamps[e.heights.through] < policy.GetThroughTimestamp() {
		e.heights.through++
	}
	for _, claim := range c.claimsBySubject[wallet] {
		if claim.scope == nil {
			c.coverage["verdict skipped: another client has a claim about the wallet"]++
			return e, false
		}
		signed := claim.seal.GetClaim()
		isCoverage := claim.isSealedAt(index) && !claim.hasOmissionAt(index) &&
			signed.GetBond() >= policy.GetMinBond() && signed.GetWindowMs() >= policy.GetMinWindowMs()
		if settlement := claim.getSettlementAt(index); isCoverage && settlement == nil {
			e.finalOrOpen = append(e.finalOrOpen, claim)
		} else if isCoverage && settlement.GetStatus() == statusFinal {
			e.final, e.finalOrOpen = append(e.final, claim), append(e.finalOrOpen, claim)
		}
	}
	return e, true
}

// findGaps returns the maximal ranges of heights at which claims do not cover all of terms.
func findGaps(claims []*claimState, heights heightRange, terms ...term) []heightRange {
	var gaps, merged []heightRange
	compareFrom := func(left, right heightRange) int { return cmp.Compare(left.from, right.from) }
	for _, required := range terms {
		// The first element is a sentinel, which ends the last gap.
		covered := []heightRange{{heights.through + 1, heights.through + 1}}
		for _, claim := range claims {
			if claim.scope.GetFromHeight() <= heights.through && slices.Contains(claim.terms, required) {
				covered = append(covered, heightRange{claim.scope.GetFromHeight(), claim.scope.GetThroughHeight()})
			}
		}
		slices.SortFunc(covered, compareFrom)
		nextHeight := heights.from
		for _, part := range covered {
			if nextHeight < part.from {
				gaps = append(gaps, heightRange{nextHeight, part.from - 1})
			}
			nextHeight = max(nextHeight, part.through+1)
		}
	}
	slices.SortFunc(gaps, compareFrom)
	for _, gap := range gaps {
		if last := len(merged) - 1; last >= 0 && gap.from <= merged[last].through+1 {
			merged[last].through = max(merged[last].through, gap.through)
		} else {
			merged = append(merged, gap)
		}
	}
	return merged
}

func convertRanges(ranges []*bcrv1.HeightRange) (converted []heightRange) {
	for _, item := range ranges {
		converted = append(converted, heightRange{item.GetFromHeight(), item.GetThroughHeight()})
	}
	return converted
}

func (c *checker) checkGapRanges(op *operation, request *bcrv1.GetGapsRequest, ranges []*bcrv1.HeightRange) {
	if e, ok := c.evaluatePolicy(request.GetWallet(), request.GetPolicy(), op.getCommitIndex()); ok {
		e.extendHeights(ranges)
		actual, expected := convertRanges(ranges), findGaps(e.finalOrOpen, e.heights, e.terms...)
		c.expect(ruleGapsRead, op, slices.Equal(actual, expected), "got %v, expected %v", actual, expected)
	}
}

func (c *checker) checkBatch(op *operation, request *bcrv1.BatchGetVerdictsRequest, verdicts []*bcrv1.Verdict) {
	var wallets []string
	for _, verdict := range verdicts {
		wallets = append(wallets, verdict.GetWallet())
		c.checkVerdict(op, verdict.GetWallet(), request.GetPolicy(), verdict)
	}
	c.expect(ruleBatchOrder, op, slices.Equal(wallets, request.GetWallets()),
		"the wallets of %d verdicts differ from the %d requested", len(wallets), len(request.GetWallets()))
}

// checkVerdict expects EVENTS_FOUND for any proven match from the policy's first height on, even above its
// through_height.
func (c *checker) checkVerdict(op *operation, wallet string, policy *bcrv1.Policy, verdict *bcrv1.Verdict) {
	index := op.getCommitIndex()
	e, ok := c.evaluatePolicy(wallet, policy, index)
	if !ok {
		return
	}
	c.coverage["verdict "+verdict.GetKind().String()]++
	matches := c.chain.selectMatches(wallet, e.terms, heightRange{e.heights.from, math.MaxUint64})
	if verdict.GetKind() == kindEventsFound || verdict.GetEvent() != nil {
		found := c.chain.findEvent(verdict.GetEvent())
		c.expect(ruleVerdictRead, op,
			slices.Contains(matches, found) && c.claims[verdict.GetEventClaimId()].isProvenAt(found, index),
			"the event is not a proven match: %v", verdict)
	}
	expected := kindUnknown
	var eligible []*claimState
	switch {
	case c.isAnyProvenAt(wallet, matches, index):
		expected = kindEventsFound
	case len(findGaps(e.final, e.heights, e.terms...)) == 0:
		expected, eligible = kindClean, e.final
	case len(findGaps(e.finalOrOpen, e.heights, e.terms...)) == 0:
		expected, eligible = kindPending, e.finalOrOpen
	}
	if !c.expect(ruleVerdictRead, op, verdict.GetKind() == expected && verdict.GetWallet() == wallet,
		"got %v for %s, expected %v for %s", verdict.GetKind(), verdict.GetWallet(), expected, wallet) {
		return
	}
	if eligible != nil || verdict.GetCoverage() != nil {
		c.checkCoverage(op, e, eligible, verdict.GetCoverage())
	}
	if expected == kindUnknown || len(verdict.GetGaps()) > 0 {
		c.checkVerdictGaps(op, e, verdict)
	}
}

// checkCoverage checks that coverage spans the policy's heights, and that it names eligible claims that cover it.
func (c *checker) checkCoverage(op *operation, e evaluation, eligible []*claimState, coverage *bcrv1.Coverage) {
	var named []*claimState
	// The burn is that of the highest minimum bond with which the eligible claims cover the policy's heights.
	expectedBurn, minNamedBurn := uint64(0), uint64(math.MaxUint64)
	for _, claim := range eligible {
		bond := claim.seal.GetClaim().GetBond()
		if slices.Contains(coverage.GetClaimIds(), claim.seal.GetClaimId()) {
			named, minNamedBurn = append(named, claim), min(minNamedBurn, bond-bond/2)
		}
		bonded := slices.DeleteFunc(slices.Clone(eligible), func(other *claimState) bool { return other.seal.GetClaim().GetBond() < bond })
		if len(findGaps(bonded, e.heights, e.terms...)) == 0 {
			expectedBurn = max(expectedBurn, bond-bond/2)
		}
	}
	if coverage.GetClaimCount() < uint64(len(named)) { // v0.2.0 has no claim count, and reports the lowest burn of the named claims.
		expectedBurn = minNamedBurn
	}
	heights := heightRange{coverage.GetFromHeight(), coverage.GetThroughHeight()}
	c.expect(ruleVerdictCoverage, op,
		heights.from <= e.heights.from && heights.through >= e.heights.through &&
			len(named) == len(coverage.GetClaimIds()) && len(findGaps(named, heights, e.terms...)) == 0 &&
			coverage.GetBurnIfRefuted() == expectedBurn && coverage.GetThroughTimestamp() == c.chain.timestamps[heights.through],
		"got %v for heights %v; %d of its claims are eligible", coverage, e.heights, len(named))
}

// checkVerdictGaps compares the gaps in any order, each as the text of its ranges and its encoded terms.
func (c *checker) checkVerdictGaps(op *operation, e evaluation, verdict *bcrv1.Verdict) {
	for _, gap := range verdict.GetGaps() {
		e.extendHeights(gap.GetRanges())
	}
	termsByRanges := map[string][]term{}
	for _, required := range e.terms {
		if gaps := findGaps(e.finalOrOpen, e.heights, required); len(gaps) > 0 {
			ranges := fmt.Sprint(gaps)
			termsByRanges[ranges] = append(termsByRanges[ranges], required)
		}
	}
	request, isSingle := op.Request.Message.(*bcrv1.GetVerdictRequest)
	var actual, expected []string
	for ranges, terms := range termsByRanges {
		if len(terms) == len(e.terms) && (!isSingle || request.GetOmitFullGapTerms()) {
			terms = nil
		}
		expected = append(expected, fmt.Sprintf("%s %x", ranges, encodeFilter(buildFilter(terms))))
	}
	for _, gap := range verdict.GetGaps() {
		actual = append(actual, fmt.Sprintf("%v %x", convertRanges(gap.GetRanges()), encodeFilter(gap.GetTerms())))
	}
	slices.Sort(actual)
	slices.Sort(expected)
	c.expect(ruleVerdictGaps, op, slices.Equal(actual, expected),
		"got %.200q for %s, expected %.200q", actual, verdict.GetWallet(), expected)
}
