package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/genesis"
)

// lenderFlags are the wallet or book that a lender asks about, the policy, and the files for the answer.
type lenderFlags struct {
	requirementFlags
	connection      *connectionFlags
	wallet          string
	walletsPath     string
	columns         book.Columns
	groupColumn     string
	outputPath      string
	certificatePath string
}

// bindLenderFlags binds the flags of f. groupEffect describes the row of a group.
func (f *lenderFlags) bindLenderFlags(command *cobra.Command, groupEffect string) {
	f.bindRequirement(command)
	command.Flags().StringVar(&f.wallet, "wallet", "", "the wallet's `address`")
	command.Flags().StringVar(&f.walletsPath, "wallets", "", "CSV `file` with a column of wallets, or - for standard input")
	command.Flags().StringVar(&f.columns.Wallet, "column", "", "`header` or number of the wallets' column, if several hold addresses")
	command.Flags().StringSliceVar(&f.columns.Kept, "keep-columns", nil, "`headers` or numbers of input columns to copy to the output, as text")
	command.Flags().StringVar(&f.groupColumn, "group-by", "", "`header` or number of the column that names the borrower; "+groupEffect)
	command.Flags().StringVarP(&f.outputPath, "output", "o", "", "`file` for a book's rows; JSON Lines if it ends in .jsonl (default: standard output)")
	command.Flags().StringVar(&f.certificatePath, "certificate", "", "`file` for the signed answer; see bcr certificate")
	cliflag.BindForce(command)
	command.MarkFlagsOneRequired("wallet", "wallets")
	for _, name := range []string{"wallets", "column", "keep-columns", "group-by", "output"} {
		command.MarkFlagsMutuallyExclusive("wallet", name)
	}
}

// prepareFlags makes the column of --group-by the first kept one, and refuses an unusable --certificate before any request.
func (f *lenderFlags) prepareFlags(command *cobra.Command) error {
	if f.groupColumn != "" {
		isGroup := func(name string) bool { return strings.EqualFold(name, f.groupColumn) }
		f.columns.Kept = slices.Insert(slices.DeleteFunc(f.columns.Kept, isGroup), 0, f.groupColumn)
	}
	certificatePath, _ := filepath.Abs(f.certificatePath) // Without a working directory, writing the file fails too.
	outputPath, _ := filepath.Abs(f.outputPath)
	switch {
	case !command.Flags().Changed("certificate"):
		return nil
	case f.certificatePath == "" || f.certificatePath == standardStreamPath || certificatePath == outputPath:
		return errors.New("--certificate must name a file of its own")
	}
	return cliflag.CheckOutputPath(command, f.certificatePath)
}

func (f *lenderFlags) getFormat(command *cobra.Command) book.Format {
	return book.Format{KeptColumns: f.columns.Kept, IsGrouped: f.groupColumn != "", JSONLines: isJSONRequested(command) || filepath.Ext(f.outputPath) == ".jsonl"}
}

// readCombinedBook reads --wallets, whose chain prefixes must name one of chains.
func (f *lenderFlags) readCombinedBook(command *cobra.Command, chains []genesis.Chain) ([]book.Entry, book.Format, error) {
	format, chainIDs := f.getFormat(command), []uint64(nil)
	for _, chain := range chains {
		format.Chains, chainIDs = append(format.Chains, chain.Name), append(chainIDs, chain.Genesis.Source.ChainID)
	}
	entries, err := readTextInput(command, f.walletsPath, func(input io.Reader) ([]book.Entry, error) { return book.Read(input, f.columns, chainIDs...) })
	return entries, format, err
}

// newProgressReporter returns the ReportProgress of a book with rowCount rows.
func (f *lenderFlags) newProgressReporter(rowCount int) func(int) {
	progress := progressbar.DefaultSilent(int64(rowCount))
	if term.IsTerminal(int(os.Stderr.Fd())) && (f.outputPath != "" || !term.IsTerminal(int(os.Stdout.Fd()))) {
		progress = progressbar.Default(int64(rowCount), "wallets")
	}
	return func(addedCount int) { _ = progress.Add(addedCount) }
}

func reportFirstInvalidRow(command *cobra.Command, entries []book.Entry) {
	if index := slices.IndexFunc(entries, func(entry book.Entry) bool { return entry.Err != nil }); index >= 0 {
		fmt.Fprintf(command.ErrOrStderr(), "The first invalid row is on line %d: %v\n", entries[index].Line, entries[index].Err)
	}
}
