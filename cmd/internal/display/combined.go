package display

import (
	"strings"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// FormatCombinedVerdict describes verdict, and then each part as FormatVerdict does. eventTimestamps has one element for each part.
func FormatCombinedVerdict(verdict *bcrv1.CombinedVerdict, policyName string, eventTimestamps []uint64) string {
	var rows table
	rows.addRow("Verdict\t%s", FormatVerdictKind(verdict.GetKind()))
	rows.addRow("Wallet\t%s", verdict.GetWallet())
	rows.addRow("Policy\t%s", policyName)
	if verdict.GetChain() != "" {
		rows.addRow("Reason\t%s on %s", FormatVerdictReason(verdict.GetReason()), verdict.GetChain())
	}
	if verdict.GetSweptTimestamp() != 0 {
		rows.addRow("Oldest swept block\t%s", formatTimestampWithAge(verdict.GetSweptTimestamp()))
	}
	sections := []string{rows.String()}
	for i, part := range verdict.GetParts() {
		var rows table
		rows.addRow("Chain\t%s (%d): %s", part.GetChain(), part.GetVerdict().GetChainId(), FormatVerdictKind(part.GetVerdict().GetKind()))
		if version := part.GetVerdict().GetPolicyVersion(); version != "" {
			rows.addRow("Policy\t%s", version)
		}
		if part.GetVerdict().GetReason() == bcrv1.VerdictReason_VERDICT_REASON_CHAIN_UNAVAILABLE {
			rows.addReason(part.GetVerdict())
		} else {
			rows.addEvidence(part.GetVerdict(), part.GetCommitIndex(), eventTimestamps[i])
		}
		sections = append(sections, rows.String())
	}
	return strings.Join(sections, "\n\n")
}
