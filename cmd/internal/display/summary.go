package display

import (
	"cmp"
	"fmt"
	"strings"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/summary"
)

// FormatEventKind returns a name such as bad_debt.
func FormatEventKind(kind bcrv1.EventKind) string {
	return strings.ToLower(strings.TrimPrefix(kind.String(), "EVENT_KIND_"))
}

// FindRemedy returns that of the first part of counted that is not complete, or "".
func FindRemedy(counted *bcrv1.CombinedSummary) (remedy string) {
	for _, part := range counted.GetParts() {
		remedy = cmp.Or(remedy, part.GetSummary().GetRemedy())
	}
	return remedy
}

// FormatSummary describes counted under the named policy, and what it proves about bounds.
func FormatSummary(counted *bcrv1.CombinedSummary, bounds summary.Bounds, policyName string) string {
	var rows table
	var limits []string
	if bounds.AtLeast != nil {
		limits = append(limits, fmt.Sprintf("at least %d", *bounds.AtLeast))
	}
	if bounds.AtMost != nil {
		limits = append(limits, fmt.Sprintf("at most %d", *bounds.AtMost))
	}
	if limits != nil {
		rows.addRow("Result\t%s: %s", bounds.Check(counted), strings.Join(limits, " and "))
	}
	rows.addRow("Wallet\t%s", counted.GetWallet())
	rows.addRow("Policy\t%s", policyName)
	if count := summary.ComputeTotal(counted.GetTallies()).GetCount(); counted.GetComplete() {
		rows.addRow("Events\t%d", count)
	} else {
		rows.addRow("Events\tunknown, but at least %d", count)
	}
	for _, tally := range counted.GetTallies() {
		rows.addRow("  %s\t%s", FormatEventKind(tally.GetKind()), formatTally(tally))
	}
	for _, part := range counted.GetParts() {
		rows.addSummaryPart(part)
	}
	return rows.String()
}

func formatTally(tally *bcrv1.EventTally) string {
	text := fmt.Sprint(tally.GetCount())
	if tally.GetCount() > 0 {
		text += fmt.Sprintf(", from %s to %s", formatTimestamp(tally.GetFirstTimestamp()), formatTimestamp(tally.GetLastTimestamp()))
	}
	if tally.GetUncountedCount() > 0 {
		text += fmt.Sprintf(" (and %d paid by a liquidator or another account; not counted)", tally.GetUncountedCount())
	}
	return text
}

func (t *table) addSummaryPart(part *bcrv1.SummaryPart) {
	counted := part.GetSummary()
	t.addRow("Chain\t%s: %s from height %d", strings.TrimSpace(fmt.Sprintf("%s (%d)", part.GetChain(), counted.GetChainId())),
		formatCount(int(summary.ComputeTotal(counted.GetTallies()).GetCount()), "event"), counted.GetFromHeight())
	switch {
	case counted.GetComplete():
		t.addRow("  Complete\tthrough height %d", counted.GetThroughHeight())
	case counted.GetThroughHeight() > 0:
		t.addRow("  Complete\tonly through height %d", counted.GetThroughHeight())
	default:
		t.addRow("  Complete\tat no height")
	}
	if counted.GetRemedy() != "" {
		t.addRow("  Reason\t%s: %s", FormatVerdictReason(counted.GetReason()), counted.GetRemedy())
	}
	if counted.GetTimestamp() != 0 {
		t.addRow("  As of\t%s", formatTimestampWithAge(counted.GetTimestamp()))
	}
}
