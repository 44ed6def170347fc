package display

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/policy"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// formatFilter returns the name of the built-in policy that has this filter in any version, or else its term count.
// It returns "" for an absent filter.
func formatFilter(message *bcrv1.Filter) string {
	if message == nil {
		return ""
	}
	filter, err := claim.FilterFromProto(message)
	if err != nil {
		return "an invalid filter"
	}
	for _, chain := range []policy.Chain{policy.Mainnet, policy.OPMainnet, policy.Base, policy.Arbitrum} {
		if builtin, found := chain.FindVersion(filter.Hash()); found {
			return builtin.Name
		}
	}
	return formatCount(len(filter.Terms()), "term")
}

// FormatPolicyList describes each policy in one row.
func FormatPolicyList(list *cliv1.PolicyList) string {
	rows := table{"NAME\tTERMS\tDESCRIPTION"}
	for _, report := range list.GetPolicies() {
		rows.addRow("%s\t%d\t%s", report.GetName(), report.GetTermCount(), report.GetDescription())
	}
	return rows.String()
}

// FormatPolicy describes a policy and each of its terms.
func FormatPolicy(lenderPolicy policy.Policy) string {
	report := lenderPolicy.ToReport()
	var rows table
	rows.addRow("Policy\t%s", report.GetName())
	if report.GetDescription() != "" {
		rows.addRow("Description\t%s", report.GetDescription())
	}
	if report.GetChainId() != 0 {
		rows.addRow("Chain id\t%d", report.GetChainId())
	}
	if report.GetDate() != "" {
		rows.addRow("Date\t%s", report.GetDate())
	}
	for _, exclusion := range report.GetExclusions() {
		rows.addRow("Excludes\t%s", exclusion)
	}
	rows.addRow("Filter\t%s, hash %s", formatCount(int(report.GetTermCount()), "term"), report.GetFilterHash())
	rows.addRow("First height\t%d", report.GetFirstHeight())
	if report.GetLookbackMs() != 0 {
		rows.addRow("Lookback\t%s", formatLookback(report.GetLookbackMs()))
	}
	rows.addRow("Minimum bond\t%d", report.GetMinBond())
	rows.addRow("Minimum window\t%s", formatMilliseconds(report.GetMinWindowMs()))
	rows.addRow("Maximum age\t%s", formatMilliseconds(report.GetMaxAgeMs()))
	if report.GetMaxLagOff() {
		rows.addRow("Maximum lag\toff")
	} else {
		rows.addRow("Maximum lag\t%s", formatMilliseconds(report.GetMaxLagMs()))
		rows.addRow("Maximum head age\t%s", formatMilliseconds(report.GetMaxHeadAgeMs()))
	}
	rows.addRow("\nCONTRACT\tSLOTS\tEVENT")
	for _, clause := range lenderPolicy.Filter.Clauses() {
		for _, contract := range clause.Contracts {
			rows.addRow("%s\t%s\t%s", contract, clause.Slots, policy.NameEvent(contract, clause.Topic0))
		}
	}
	return rows.String()
}

func formatLookback(lookbackMs uint64) string {
	if dayMs := uint64(24 * 3_600_000); lookbackMs%dayMs == 0 {
		return formatCount(int(lookbackMs/dayMs), "day")
	}
	return formatMilliseconds(lookbackMs)
}

// FormatLookbackSuffix returns the text that follows the name of a policy with the given lookback on each of its chains.
func FormatLookbackSuffix(lookbacksMs ...uint64) string {
	switch lookbackMs := slices.Max(lookbacksMs); lookbackMs {
	case 0:
		return ""
	case slices.Min(lookbacksMs):
		return ", with a lookback of " + formatLookback(lookbackMs)
	default:
		return ", with a lookback that depends on the chain"
	}
}

// FormatPolicyCheck lists the events of each term, and then the unlisted contracts.
func FormatPolicyCheck(report *cliv1.PolicyCheck) string {
	rows := table{"CONTRACT\tEVENT\tSLOT\tEVENTS\tLATEST"}
	emptyCount := 0
	for _, term := range report.GetTerms() {
		latest := fmt.Sprintf("height %d, %s", term.GetLastHeight(), cmp.Or(term.GetLastWallet(), "no address in the slot"))
		if term.GetEventCount() == 0 {
			latest, emptyCount = "-", emptyCount+1
		}
		name := policy.NameEvent(common.HexToAddress(term.GetContract()), common.HexToHash(term.GetTopic0()))
		rows.addRow("%s\t%s\t%s\t%d\t%s", term.GetContract(), name, term.GetSlot(), term.GetEventCount(), latest)
	}
	rows.addRow("\nTerms without events in heights %d to %d: %d of %d",
		report.GetCounted().GetFromHeight(), report.GetCounted().GetThroughHeight(), emptyCount, len(report.GetTerms()))
	if scanned := report.GetScanned(); scanned != nil {
		rows.addRow("Unlisted emitters of these events in heights %d to %d: %d", scanned.GetFromHeight(), scanned.GetThroughHeight(), len(report.GetUnlisted()))
	}
	for _, emitter := range report.GetUnlisted() {
		layout, _ := policy.FindEvent(common.HexToHash(emitter.GetTopic0()))
		rows.addRow("%s\t%s\t%s, the latest at height %d",
			emitter.GetContract(), cmp.Or(layout.Name(), emitter.GetTopic0()), formatCount(int(emitter.GetEventCount()), "event"), emitter.GetLastHeight())
	}
	return rows.String()
}
