package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { registerCommand(newVerdictCommand) }

type verdictFlags struct {
	lenderFlags
	shouldFollow       bool
	listsOutageWallets bool
	cursorPath         string
	// coveredTime is zero without --covers.
	coveredTime time.Time
}

func newVerdictCommand() *cobra.Command {
	var flags verdictFlags
	command := &cobra.Command{
		Use:   "verdict (--wallet ADDRESS | --wallets FILE)",
		Short: "Evaluate a wallet, or a book of wallets, under a policy; exit 0 only for CLEAN",
		Long: `Evaluate a wallet, or a book of wallets, under a policy.

The exit code is 0 for CLEAN, 2 for EVENTS_FOUND, 3 for PENDING, 4 for UNKNOWN and 1 for an error.
A book gives CSV, or JSON Lines under --json, and exits 0 only if every row is CLEAN.

If --genesis has several chains and --chain names none, the verdict combines them all, or those that the policy file pins.
It is the first of EVENTS_FOUND, UNKNOWN, PENDING and CLEAN that any chain has, and a silent chain is UNKNOWN.

With --follow, a book gives a row for each wallet and then for each change of its verdict, until it is interrupted.
It exits 1 if no replica has answered for 15 s.`,
		Example: `  bcr verdict --wallet 0x... --policy never-liquidated --min-bond 1000 --max-age 6h
  bcr verdict --wallet 0x... --covers now --certificate loan.json
  bcr verdict --wallets book.csv --policy lender.yaml --output verdicts.csv
  bcr verdict --wallets book.csv --follow --cursor book.cursor --output changes.jsonl`,
		Args: cobra.NoArgs,
	}
	shared := bindClientFlags(command)
	flags.connection = &shared.connectionFlags
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if flags.cursorPath != "" && !flags.shouldFollow {
			return errors.New("--cursor requires --follow")
		}
		chains, err := flags.loadCombinedChains(command, flags.connection)
		if err = cmp.Or(err, flags.prepareFlags(command)); err != nil {
			return err
		}
		if chains != nil {
			return flags.printCombinedVerdicts(command, chains)
		}
		return shared.withClient(flags.printVerdicts)(command, arguments)
	}
	flags.bindLenderFlags(command, "gives the row of each one's worst wallet")
	command.Flags().BoolVar(&flags.shouldFollow, "follow", false, "report each change of the book's verdicts")
	command.Flags().BoolVar(&flags.listsOutageWallets, "outage-per-wallet", false, "with --follow, report an outage in a row for each wallet, instead of in one row")
	command.Flags().StringVar(&flags.cursorPath, "cursor", "", "`file` that lets --follow resume: it then reports only what changed, and appends to --output")
	command.Flags().Func("covers", "wait until a CLEAN verdict covers this `time`: now, or as in 2027-01-09T14:30:00Z", flags.setCoveredTime)
	command.MarkFlagsMutuallyExclusive("covers", "wallets")
	command.MarkFlagsMutuallyExclusive("covers", "through-height")
	command.MarkFlagsMutuallyExclusive("follow", "certificate")
	command.MarkFlagsMutuallyExclusive("follow", "group-by")
	command.MarkFlagsMutuallyExclusive("follow", "wallet")
	return command
}

func (f *verdictFlags) printVerdicts(command *cobra.Command, registry *client.Client, _ []string) error {
	lenderPolicy, err := f.loadPolicy(command, registry)
	if err != nil {
		return err
	}
	requirement, err := f.buildRequirement(command, lenderPolicy)
	if err != nil {
		return err
	}
	if f.shouldFollow && lenderPolicy.Version != "" { // The replicas then apply a policy upgrade to the running streams.
		requirement.Builtin, requirement.Filter = f.nameOrPath, nil
	}
	if f.walletsPath != "" {
		return f.underwriteBook(command, registry, requirement)
	}
	response, err := f.fetchVerdict(command, registry, requirement)
	if err != nil {
		return err
	}
	eventTimestamp := fetchEventTimestamp(command.Context(), registry, response.GetVerdict().GetEvent())
	suffix := f.connection.formatChainSuffix() + display.FormatLookbackSuffix(requirement.GetLookbackMs())
	if err := printResult(command, response, display.FormatVerdict(response, cmp.Or(lenderPolicy.Version, lenderPolicy.Name)+suffix, eventTimestamp)); err != nil {
		return err
	}
	return requireClean(response.GetVerdict().GetKind())
}

// readBook reads the book at path, whose chain prefixes must name the chain of registry.
func readBook(command *cobra.Command, registry *client.Client, path string, columns book.Columns) ([]book.Entry, error) {
	state, err := registry.GetRegistry(command.Context(), &bcrv1.GetRegistryRequest{})
	if err != nil {
		return nil, err
	}
	return readTextInput(command, path, func(input io.Reader) ([]book.Entry, error) {
		return book.Read(input, columns, state.GetSource().GetChainId())
	})
}

func (f *verdictFlags) underwriteBook(command *cobra.Command, registry *client.Client, requirement *bcrv1.Policy) error {
	entries, err := readBook(command, registry, f.walletsPath, f.columns)
	if err != nil {
		return err
	}
	if f.shouldFollow {
		return f.followBook(command, registry, requirement, entries)
	}
	underwriter := book.Underwriter{Registry: registry, Policy: requirement, Format: f.getFormat(command)}
	return f.writeBook(command, underwriter, entries, func(underwriter book.Underwriter, output io.Writer) (book.Summary, error) {
		return f.certifyBook(command, registry, underwriter, entries, output)
	})
}

// writeBook writes the verdicts of entries to --output, through certify if --certificate is set, and then a summary.
func (f *verdictFlags) writeBook(
	command *cobra.Command, underwriter book.Underwriter, entries []book.Entry, certify func(book.Underwriter, io.Writer) (book.Summary, error),
) error {
	unclaimedCounts := map[string]int{}
	underwriter.ReportProgress = f.newProgressReporter(len(entries))
	underwriter.ReportUnclaimed = func(chain string) { unclaimedCounts[chain]++ }
	var summary book.Summary
	err := writeOutput(command, f.outputPath, func(output io.Writer) (err error) {
		if f.certificatePath != "" {
			summary, err = certify(underwriter, output)
		} else {
			summary, err = underwriter.WriteVerdicts(command.Context(), entries, output)
		}
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(command.ErrOrStderr(), summary)
	reportFirstInvalidRow(command, entries)
	for _, chain := range slices.Sorted(maps.Keys(unclaimedCounts)) {
		fmt.Fprintln(command.ErrOrStderr(), display.FormatUnclaimedAdvice(unclaimedCounts[chain], chain))
	}
	return requireClean(summary.GetWorstKind())
}

// requireClean makes the number of any other kind the exit code.
func requireClean(kind bcrv1.VerdictKind) error {
	if kind == bcrv1.VerdictKind_VERDICT_KIND_CLEAN {
		return nil
	}
	return exitError{max(int(kind), 1)}
}
