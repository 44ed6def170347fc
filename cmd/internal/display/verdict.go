package display

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxListedItems bounds the claims and ranges in a verdict's text.
const maxListedItems = 5

// FormatVerdictReason returns a reason's name, such as TAIL_UNSWEPT, or "" for a clean verdict.
func FormatVerdictReason(reason bcrv1.VerdictReason) string {
	if reason == bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED {
		return ""
	}
	return strings.TrimPrefix(bcrv1.VerdictReason_name[int32(reason)], "VERDICT_REASON_")
}

// FormatOptionalHeight returns height in decimal, or "" for nil.
func FormatOptionalHeight(height *uint64) string {
	if height == nil {
		return ""
	}
	return strconv.FormatUint(*height, 10)
}

// FormatVerdictKind returns a verdict's name, such as CLEAN.
func FormatVerdictKind(kind bcrv1.VerdictKind) string {
	return strings.TrimPrefix(bcrv1.VerdictKind_name[int32(kind)], "VERDICT_KIND_")
}

// FormatVerdict describes a verdict under the named policy. eventTimestamp is that of its event's block, or 0 if unknown.
func FormatVerdict(response *bcrv1.GetVerdictResponse, policyName string, eventTimestamp uint64) string {
	verdict := response.GetVerdict()
	var rows table
	rows.addRow("Verdict\t%s", FormatVerdictKind(verdict.GetKind()))
	rows.addRow("Wallet\t%s", verdict.GetWallet())
	rows.addRow("Policy\t%s", policyName)
	if verdict.GetChainId() != 0 {
		rows.addRow("Chain\t%d", verdict.GetChainId())
	}
	rows.addEvidence(verdict, response.GetCommitIndex(), eventTimestamp)
	return rows.String()
}

func (t *table) addReason(verdict *bcrv1.Verdict) {
	if verdict.GetRemedy() != "" {
		t.addRow("Reason\t%s: %s", FormatVerdictReason(verdict.GetReason()), verdict.GetRemedy())
	}
}

// addEvidence adds what verdict rests on, or what it lacks.
func (t *table) addEvidence(verdict *bcrv1.Verdict, commitIndex, eventTimestamp uint64) {
	t.addReason(verdict)
	if verdict.GetLookbackHeight() != 0 {
		t.addRow("Lookback\tfrom height %d; the verdict says nothing about earlier blocks", verdict.GetLookbackHeight())
	}
	if coverage := verdict.GetCoverage(); coverage != nil {
		t.addCoverage(coverage)
	}
	if event := verdict.GetEvent(); event != nil {
		t.addEvent(event, verdict.GetChainId(), eventTimestamp)
		t.addRow("Claim\t%s", verdict.GetEventClaimId())
	} else {
		t.addRow("Final height\t%s", cmp.Or(FormatOptionalHeight(verdict.FinalHeight), "none"))
		t.addRow("Swept height\t%s", cmp.Or(FormatOptionalHeight(verdict.SweptHeight), "none"))
		if verdict.SweptHeight != nil {
			t.addRow("Swept block\t%s; the verdict says nothing about later blocks", formatTimestampWithAge(verdict.GetSweptTimestamp()))
		}
		t.addRow("Required height\t%s", cmp.Or(FormatOptionalHeight(verdict.RequiredHeight), "none: this verdict says nothing about the latest blocks"))
	}
	for _, gap := range verdict.GetGaps() {
		t.addRow("Not covered\t%s", FormatGap(gap))
	}
	if verdict.GetGapsTruncated() {
		t.addRow("Note\tthe coverage is fragmented, so these gaps include covered heights or terms")
	}
	t.addRow("Commit index\t%d", commitIndex)
}

func formatTimestampWithAge(seconds uint64) string {
	age := max(time.Since(time.Unix(int64(seconds), 0)), 0)
	if dayCount := int(age.Hours() / 24); dayCount >= 2 {
		return fmt.Sprintf("%s (%d days old)", formatTimestamp(seconds), dayCount)
	}
	return fmt.Sprintf("%s (%s old)", formatTimestamp(seconds), age.Truncate(time.Second))
}

func (t *table) addCoverage(coverage *bcrv1.Coverage) {
	t.addRow("Heights\t%s", formatHeights(coverage))
	t.addRow("Last block\t%s", formatTimestampWithAge(coverage.GetThroughTimestamp()))
	if coverage.GetBondsReturned() {
		t.addRow("Bonds\treturned; a refutation within the window would have burned at least %d", coverage.GetBurnIfRefuted())
	} else {
		t.addRow("Bonds\tat stake only for the open claims; a refutation burns at least %d", coverage.GetBurnIfRefuted())
	}
	if coverage.GetClaimCount() > 0 {
		t.addRow("Claims\t%s", joinItems(coverage.GetClaimIds(), int(coverage.GetClaimCount()), "\n\t"))
	}
	for _, seriesID := range coverage.GetSeriesIds() {
		t.addRow("Series\t%d", seriesID)
	}
}

// FormatGap describes a gap's ranges and terms in one line.
func FormatGap(gap *bcrv1.Gap) string {
	ranges := make([]string, len(gap.GetRanges()))
	for i, heights := range gap.GetRanges() {
		ranges[i] = formatHeights(heights)
	}
	return fmt.Sprintf("heights %s for %s", joinItems(ranges, len(ranges), ", "), cmp.Or(formatFilter(gap.GetTerms()), "all terms"))
}

// joinItems lists the first few of items, which are the first of totalCount.
func joinItems(items []string, totalCount int, separator string) string {
	if items = items[:min(len(items), maxListedItems)]; len(items) == totalCount {
		return strings.Join(items, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(items, separator), separator, totalCount-len(items))
}

// FormatUnclaimedAdvice says how to cover walletCount wallets that are HISTORY_UNCLAIMED on chain, which may be empty.
func FormatUnclaimedAdvice(walletCount int, chain string) string {
	location, flag := "", ""
	if chain != "" {
		location, flag = " on "+chain, " --chain "+chain
	}
	return fmt.Sprintf("HISTORY_UNCLAIMED%s: %d. Each needs its borrower's claim, or all need a series from height 0 with your policy, bond and window.\n"+
		"The operator adds one with: bcr series add%s --first-height 0", location, walletCount, flag)
}
