package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { register(newVerdictCommand) }

type verdictFlags struct {
	policyFlags
	wallet        string
	walletsPath   string
	columns       book.Columns
	outputPath    string
	minBond       uint64
	minWindow     time.Duration
	maxAge        time.Duration
	maxLag        string
	maxHeadAge    time.Duration
	throughHeight uint64
}

func newVerdictCommand() *cobra.Command {
	var flags verdictFlags
	command := &cobra.Command{
		Use:   "verdict (--wallet ADDRESS | --wallets FILE)",
		Short: "Evaluate a wallet, or a book of wallets, under a policy; exit 0 only for CLEAN",
		Long: `Evaluate a wallet, or a book of wallets, under a policy.

The exit code is 0 for CLEAN, 2 for EVENTS_FOUND, 3 for PENDING, 4 for UNKNOWN and 1 for an error.
A book gives CSV, or JSON Lines under --json, and exits 0 only if every row is CLEAN.`,
		Example: `  bcr verdict --wallet 0x... --policy never-liquidated --min-bond 1000 --max-age 6h
  bcr verdict --wallets book.csv --policy lender.yaml --output verdicts.csv`,
		Args: cobra.NoArgs,
	}
	command.RunE = bindClientFlags(command).withClient(flags.printVerdicts)
	flags.bindPolicy(command)
	command.Flags().StringVar(&flags.wallet, "wallet", "", "the wallet's `address`")
	command.Flags().StringVar(&flags.walletsPath, "wallets", "", "CSV `file` with a column of wallets, or - for standard input")
	command.Flags().StringVar(&flags.columns.Wallet, "column", "", "`header` or number of the wallets' column, if several hold addresses")
	command.Flags().StringSliceVar(&flags.columns.Kept, "keep-columns", nil, "`headers` or numbers of input columns to copy to the output, as text")
	command.Flags().StringVarP(&flags.outputPath, "output", "o", "", "`file` for a book's verdicts; JSON Lines if it ends in .jsonl (default: standard output)")
	command.Flags().Uint64Var(&flags.minBond, "min-bond", 0, "ignore claims with a bond below this `amount` (default: the policy's)")
	command.Flags().DurationVar(&flags.minWindow, "min-window", 0, "ignore claims with a window below this `duration` (default: the policy's)")
	command.Flags().DurationVar(&flags.maxAge, "max-age", 0, "final claims must reach a block at most this `duration` old (default: the policy's, or 24h)")
	command.Flags().StringVar(&flags.maxLag, "max-lag", "",
		"swept claims must reach the head that was attested this `duration` ago; off ignores the latest blocks (default: the policy's, or 10s)")
	command.Flags().DurationVar(&flags.maxHeadAge, "max-head-age", 0, "the attested head must be at most this `duration` old (default: the policy's, or 1h)")
	command.Flags().Uint64Var(&flags.throughHeight, "through-height", 0, "ask about the past: final claims must reach this `height`, and need go no further")
	cliflag.BindForce(command)
	command.MarkFlagsOneRequired("wallet", "wallets")
	for _, name := range []string{"wallets", "column", "keep-columns", "output"} {
		command.MarkFlagsMutuallyExclusive("wallet", name)
	}
	for _, name := range []string{"max-age", "max-lag", "max-head-age"} {
		command.MarkFlagsMutuallyExclusive(name, "through-height")
	}
	return command
}

// overrideTail applies --max-lag and --max-head-age to lenderPolicy.
func (f *verdictFlags) overrideTail(command *cobra.Command, lenderPolicy *policy.Policy) error {
	maxLag, err := time.ParseDuration(f.maxLag)
	switch {
	case f.maxLag == "off":
		maxLag = policy.MaxLagOff
	case command.Flags().Changed("max-lag") && (err != nil || maxLag <= 0):
		return fmt.Errorf("--max-lag must be a positive duration or off, got %q", f.maxLag)
	case command.Flags().Changed("max-head-age") && f.maxHeadAge <= 0:
		return fmt.Errorf("--max-head-age must be a positive duration, got %s", f.maxHeadAge)
	}
	overrideIfSet(command, "max-lag", &lenderPolicy.MaxLag, maxLag)
	overrideIfSet(command, "max-head-age", &lenderPolicy.MaxHeadAge, f.maxHeadAge)
	return nil
}

func (f *verdictFlags) printVerdicts(command *cobra.Command, registry *client.Client, _ []string) error {
	lenderPolicy, err := f.loadPolicy(command, registry)
	if err != nil {
		return err
	}
	overrideIfSet(command, "min-bond", &lenderPolicy.MinBond, f.minBond)
	overrideIfSet(command, "min-window", &lenderPolicy.MinWindow, f.minWindow)
	overrideIfSet(command, "max-age", &lenderPolicy.MaxAge, f.maxAge)
	if err := f.overrideTail(command, &lenderPolicy); err != nil {
		return err
	}
	requirement := lenderPolicy.ToProtoAtTime(time.Now())
	overrideIfSet(command, "through-height", &requirement, lenderPolicy.ToProtoAtHeight(f.throughHeight))
	if f.walletsPath != "" {
		return f.underwriteBook(command, registry, requirement)
	}
	response, err := registry.GetVerdict(command.Context(), &bcrv1.GetVerdictRequest{Wallet: f.wallet, Policy: requirement})
	if err != nil {
		return err
	}
	if err := printResult(command, response, display.FormatVerdict(response, lenderPolicy.Name)); err != nil {
		return err
	}
	return requireClean(response.GetVerdict().GetKind())
}

func (f *verdictFlags) underwriteBook(command *cobra.Command, registry *client.Client, requirement *bcrv1.Policy) error {
	entries, err := readTextInput(command, f.walletsPath, func(input io.Reader) ([]book.Entry, error) { return book.Read(input, f.columns) })
	if err != nil {
		return err
	}
	progress := progressbar.DefaultSilent(int64(len(entries)))
	if term.IsTerminal(int(os.Stderr.Fd())) && (f.outputPath != "" || !term.IsTerminal(int(os.Stdout.Fd()))) {
		progress = progressbar.Default(int64(len(entries)), "wallets")
	}
	underwriter := book.Underwriter{
		Registry:       registry,
		Policy:         requirement,
		KeptColumns:    f.columns.Kept,
		JSONLines:      isJSONRequested(command) || filepath.Ext(f.outputPath) == ".jsonl",
		ReportProgress: func(rowCount int) { _ = progress.Add(rowCount) },
	}
	var summary book.Summary
	err = writeOutput(command, f.outputPath, func(output io.Writer) (err error) {
		summary, err = underwriter.WriteVerdicts(command.Context(), entries, output)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Fprintln(command.ErrOrStderr(), summary)
	for _, entry := range entries {
		if entry.Err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "The first invalid row is on line %d: %v\n", entry.Line, entry.Err)
			break
		}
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
