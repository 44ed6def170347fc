package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/ops/audit"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
)

func init() { registerCommand(newAuditCommand) }

// auditViolationExitCode distinguishes a finding from an audit that could not run.
const auditViolationExitCode = 2

func newAuditCommand() *cobra.Command {
	var flags clusterFlags
	var dataDirectory string
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check a running registry's balances, settlements, bodies and replicas",
		Long: "Recompute every balance and settlement from the decision feed, and check each body against its root.\n" +
			"With the operator's token, also compare the replicas' state hashes at one commit index.\n" +
			"The exit code is 0 without a violation, 2 with one, and 1 if the audit could not be completed.",
		Args: cobra.NoArgs,
		RunE: flags.forEachChain(func(command *cobra.Command, flags *clusterFlags, _ []string) (err error) {
			config := audit.Config{DataDirectory: dataDirectory, ReportProgress: progress.NewLogger("auditing")}
			if config.Client, err = flags.getClientConfig(); err != nil {
				return err
			}
			registry, err := flags.newClient()
			if err != nil {
				return err
			}
			defer registry.Close()
			if err := flags.checkRegistryID(command.Context(), registry); err != nil {
				return err
			}
			if flags.tokenPath != "" {
				if config.OperatorToken, err = flags.readToken(); err != nil {
					return err
				}
			}
			report, err := audit.Run(command.Context(), config)
			if err != nil {
				return err
			}
			if err := printResult(command, report, formatAuditReport(report)); err != nil || report.GetViolationCount() == 0 {
				return err
			}
			return exitError{auditViolationExitCode}
		}),
	}
	flags.bindFlags(command)
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "`directory` of the checkpoints from which the next audit continues (default: start at genesis)")
	return command
}

func formatAuditReport(report *cliv1.AuditReport) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Checked %d decisions: %d claims, %d settlements, %d bodies, %d accounts, total supply %d\n",
		report.GetDecisionCount(), report.GetClaimCount(), report.GetSettlementCount(), report.GetBodyCount(),
		report.GetAccountCount(), report.GetTotalSupply())
	if count := report.GetUnsignedCount(); count > 0 {
		fmt.Fprintf(&text, "%d claims and transfers of an earlier release have no stored signature\n", count)
	}
	if len(report.GetStateHashes()) == 0 {
		text.WriteString("State hashes are not compared without --token-file\n")
	}
	for _, replica := range report.GetStateHashes() {
		fmt.Fprintf(&text, "State of replica %d at commit index %d: %s\n", replica.GetReplicaId(), report.GetCommitIndex(), replica.GetStateHash())
	}
	fmt.Fprintf(&text, "Violations: %d", report.GetViolationCount())
	for _, violation := range report.GetViolations() {
		text.WriteString("\n  " + violation)
	}
	return text.String()
}
