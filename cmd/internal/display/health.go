package display

import (
	"fmt"
	"strings"
	"text/tabwriter"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// FormatHealth returns a table of the links, their failed members and a conclusion, after an empty line.
func FormatHealth(health *bcrv1.Health) string {
	if health == nil {
		return "\n\nNo replica reported whether CLEAN is available."
	}
	var text, failures strings.Builder
	var weakest *bcrv1.Link
	var blockage string
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "\n\nLINK\tSTATE\tSPARE\tDETAIL\n")
	for _, link := range health.GetLinks() {
		spare := "-"
		if len(link.GetMembers()) > 0 {
			if spare = fmt.Sprint(link.GetSpareCount()); weakest == nil || link.GetSpareCount() < weakest.GetSpareCount() {
				weakest = link
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", link.GetName(), strings.TrimPrefix(link.GetState().String(), "LINK_STATE_"), spare, link.GetDetail())
		for _, member := range link.GetMembers() {
			if member.GetProblem() != "" {
				fmt.Fprintf(&failures, "  %s, %s: %s\n", link.GetName(), member.GetName(), member.GetProblem())
			}
		}
		if link.GetName() == health.GetBlockingLink() {
			blockage = fmt.Sprintf("CLEAN is blocked by the %s: %s", link.GetName(), link.GetDetail())
		}
	}
	table.Flush()
	if failures.Len() > 0 {
		fmt.Fprintf(&text, "\nFailures, as replica %d sees them:\n%s", health.GetReplicaId(), &failures)
	}
	if blockage != "" {
		return text.String() + "\n" + blockage
	}
	return fmt.Sprintf("%s\nCLEAN is available. Further failures that every link survives: %d.", &text, weakest.GetSpareCount())
}
