package display

import (
	"strings"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var markSuffixes = map[bcrv1.EventMark]string{
	bcrv1.EventMark_EVENT_MARK_THIRD_PARTY_PAYMENT: " (paid by a liquidator or another account; not counted)",
	bcrv1.EventMark_EVENT_MARK_SELF_LIQUIDATION:    " (closed by the borrower)",
}

// FormatHistory describes a wallet's whole history under the named policy.
func FormatHistory(history *bcrv1.GetHistoryResponse, wallet, policyName string) string {
	var rows table
	rows.addRow("Wallet\t%s", wallet)
	rows.addRow("Policy\t%s", policyName)
	rows.addRow("Commit index\t%d", history.GetCommitIndex())
	rows.addRow("First height\t%d", history.GetFirstHeight())
	var ranges []string
	for _, heights := range history.GetCompleteRanges() {
		ranges = append(ranges, formatHeights(heights))
	}
	if len(ranges) > 0 {
		rows.addRow("Complete\tat heights %s; unknown at others", strings.Join(ranges, ", "))
	}
	if history.GetComplete() {
		rows.addRow("Events\t%d", history.GetEventCount())
	} else {
		rows.addRow("Events\tunknown, but at least %d: final claims do not cover this policy's range (bcr claim submit)", history.GetEventCount())
	}
	if history.GetUncountedEventCount() > 0 {
		rows.addRow("Not counted\t%d", history.GetUncountedEventCount())
	}
	if history.GetEventCount() > 0 {
		rows.addRow("First\t%s", formatTimestamp(history.GetFirstTimestamp()))
		rows.addRow("Last\t%s\n", formatTimestamp(history.GetLastTimestamp()))
	}
	for _, event := range history.GetEvents() {
		rows.addRow("%s  %s%s", formatTimestamp(event.GetTimestamp()), FormatEventWithAmounts(event.GetEvent()), markSuffixes[event.GetMark()])
	}
	return rows.String()
}
