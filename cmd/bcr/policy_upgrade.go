package main

import (
	"cmp"
	"errors"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/ops/successor"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

type policyUpgradeFlags struct {
	clusterFlags
	requirementFlags
	seriesName    string
	walletsPath   string
	columns       book.Columns
	isPreparation bool
}

func newPolicyUpgradeCommand() *cobra.Command {
	var flags policyUpgradeFlags
	command := &cobra.Command{
		Use:   "upgrade [FILE]",
		Short: "Move the built-in policies to their newest versions, or a policy file's series to its added terms",
		Long: `Move the built-in policies to their newest versions, or a policy file's series to its added terms.

Each affected series gets a successor, and the added terms are covered from the first height. The command waits
until that coverage is final, which takes at least one challenge window. Without FILE, it then moves the bare names.
No verdict is interrupted: the added terms get the longest window of any borrower's claim, unless --min-window states
the most that a lender requires. That flag is required if the window exceeds the series' by over an hour, and --min-bond
if such a claim has a higher bond than the series.
If the command is stopped, run it again.`,
		Example: `  bcr policy upgrade
  bcr policy upgrade --prepare --wallets book.csv >changes.csv
  bcr policy upgrade lender.yaml`,
		Args: cobra.MaximumNArgs(1),
		RunE: flags.upgradeChains,
	}
	flags.connectionFlags.bindFlags(command)
	flags.bindToken(command)
	flags.bindRequirement(command)
	command.Flags().StringVar(&flags.seriesName, "name", "", "`name` of the series of FILE (default: the policy's)")
	command.Flags().StringVar(&flags.walletsPath, "wallets", "", "CSV `file` of wallets; those whose verdict under FILE or --policy changes are printed as CSV")
	command.Flags().StringVar(&flags.columns.Wallet, "column", "", "`header` or number of the wallets' column, if several hold addresses")
	command.Flags().BoolVar(&flags.isPreparation, "prepare", false, "stop before the bare names move")
	return command
}

func (f *policyUpgradeFlags) upgradeChains(command *cobra.Command, arguments []string) error {
	if split, _ := f.splitByChain(); len(split) > 1 && f.walletsPath != "" {
		return errors.New("--wallets compares the verdicts of one chain: set --chain")
	}
	return f.forEachChain(f.upgradePolicy)(command, arguments)
}

func (f *policyUpgradeFlags) upgradePolicy(command *cobra.Command, chain *clusterFlags, arguments []string) error {
	registry, token, err := chain.newOperatorClient()
	if err != nil {
		return err
	}
	defer registry.Close()
	var entries []book.Entry
	if f.walletsPath != "" {
		if entries, err = readBook(command, registry, f.walletsPath, f.columns); err != nil {
			return err
		}
	}
	upgrade, err := successor.PlanUpgrade(command.Context(), registry, f.buildUpgradeRequest(command, arguments))
	if err != nil {
		return err
	}
	if len(upgrade.Series) == 0 && upgrade.PolicyDate == "" {
		command.PrintErrln("Every built-in policy already has its newest version.")
		return nil
	}
	admin := registry.NewAdmin(token)
	for _, definition := range upgrade.Series {
		if _, err := admin.AddSeries(command.Context(), &bcrv1.AddSeriesRequest{Definition: definition.ToProto()}); err != nil {
			return err
		}
		command.PrintErrf("Active series: %s\n", display.FormatSeriesDefinition(definition.ToProto()))
	}
	reportWait := func(cause string) { command.PrintErrf("Waiting: %s.\n", cause) }
	if err := upgrade.CompleteCoverage(command.Context(), registry, admin, reportWait); err != nil {
		return err
	}
	if f.walletsPath != "" {
		if err := f.printChangedVerdicts(command, registry, upgrade, entries); err != nil {
			return err
		}
	}
	if upgrade.PolicyDate == "" || f.isPreparation {
		command.PrintErrln("The added terms have final coverage.")
		return nil
	}
	if _, err = admin.SetPolicyDate(command.Context(), &bcrv1.SetPolicyDateRequest{PolicyDate: upgrade.PolicyDate}); err == nil {
		command.PrintErrf("Bare names now mean the versions of %s. End the replaced series with bcr series retire.\n", upgrade.PolicyDate)
	}
	return err
}

func (f *policyUpgradeFlags) buildUpgradeRequest(command *cobra.Command, arguments []string) successor.UpgradeRequest {
	request := successor.UpgradeRequest{ComparedPolicy: f.nameOrPath, SeriesName: f.seriesName, FirstHeight: f.firstHeight}
	if len(arguments) > 0 {
		request.Reference = arguments[0]
	}
	overrideIfSet(command, "min-bond", &request.MinBond, &f.minBond)
	overrideIfSet(command, "min-window", &request.MinWindowMs, new(uint64(f.minWindow.Milliseconds())))
	return request
}

func (f *policyUpgradeFlags) printChangedVerdicts(command *cobra.Command, registry *client.Client, upgrade successor.Upgrade, entries []book.Entry) error {
	overrideIfSet(command, "first-height", &upgrade.Current.FirstHeight, f.firstHeight)
	overrideIfSet(command, "first-height", &upgrade.Next.FirstHeight, f.firstHeight)
	current, currentErr := f.buildRequirement(command, upgrade.Current)
	next, nextErr := f.buildRequirement(command, upgrade.Next)
	if err := cmp.Or(currentErr, nextErr); err != nil {
		return err
	}
	rowCount, err := book.WriteDifferences(command.Context(), registry, current, next, entries, command.OutOrStdout())
	if err == nil {
		command.PrintErrf("%d of %d rows change their verdict or are invalid.\n", rowCount, len(entries))
	}
	return err
}
