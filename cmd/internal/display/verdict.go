package display

import (
	"cmp"
	"fmt"
	"strings"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxListedItems bounds the claims and ranges in a verdict's text. Its JSON has them all.
const maxListedItems = 5

// FrozenNotice explains a verdict from a frozen registry.
const FrozenNotice = "the registry is frozen until it has new attestors, so no coverage counts"

// FormatVerdictKind returns a verdict's name, such as CLEAN.
func FormatVerdictKind(kind bcrv1.VerdictKind) string {
	return strings.TrimPrefix(bcrv1.VerdictKind_name[int32(kind)], "VERDICT_KIND_")
}

// FormatVerdict describes a verdict under the named policy.
func FormatVerdict(response *bcrv1.GetVerdictResponse, policyName string) string {
	verdict := response.GetVerdict()
	var rows table
	rows.addRow("Verdict\t%s", FormatVerdictKind(verdict.GetKind()))
	rows.addRow("Wallet\t%s", verdict.GetWallet())
	rows.addRow("Policy\t%s", policyName)
	if coverage := verdict.GetCoverage(); coverage != nil {
		rows.addRow("Heights\t%s", formatHeights(coverage))
		rows.addRow("Last block\t%s", formatTimestamp(coverage.GetThroughTimestamp()))
		rows.addRow("Burn if refuted\t%d", coverage.GetBurnIfRefuted())
		rows.addRow("Claims\t%s", joinItems(coverage.GetClaimIds(), "\n\t"))
	}
	if event := verdict.GetEvent(); event != nil {
		rows.addRow("Event\t%s", FormatEvent(event))
		rows.addRow("Contract\t%s", event.GetContract())
		rows.addRow("Claim\t%s", verdict.GetEventClaimId())
	}
	if verdict.GetFrozen() {
		rows.addRow("Note\t%s", FrozenNotice)
	}
	for _, gap := range verdict.GetGaps() {
		rows.addRow("Not covered\t%s", FormatGap(gap))
	}
	rows.addRow("Commit index\t%d", response.GetCommitIndex())
	return rows.String()
}

// FormatGap describes a gap's ranges and terms in one line.
func FormatGap(gap *bcrv1.Gap) string {
	ranges := make([]string, len(gap.GetRanges()))
	for i, heights := range gap.GetRanges() {
		ranges[i] = formatHeights(heights)
	}
	return fmt.Sprintf("heights %s for %s", joinItems(ranges, ", "), cmp.Or(formatFilter(gap.GetTerms()), "all terms"))
}

func joinItems(items []string, separator string) string {
	if len(items) <= maxListedItems {
		return strings.Join(items, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(items[:maxListedItems], separator), separator, len(items)-maxListedItems)
}
