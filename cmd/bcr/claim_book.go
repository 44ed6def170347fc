package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/progress"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// walletReasons are the refusals that concern one wallet, so the rest of a book continues.
var walletReasons = []apierror.Reason{apierror.InvalidScope, apierror.MembersMismatch, apierror.TooManyMembers, apierror.BondOutOfRange}

// readWallets returns the distinct wallets of the book in ascending order, in which replicas read them fastest.
func (f *submitFlags) readWallets(command *cobra.Command, registry *client.Client) (wallets []common.Address, invalidCount uint64, err error) {
	entries, err := readBook(command, registry, f.walletsPath, f.columns)
	for _, entry := range entries {
		if entry.Err != nil {
			invalidCount++
			fmt.Fprintf(command.ErrOrStderr(), "Line %d is invalid: %v\n", entry.Line, entry.Err)
			continue
		}
		wallets = append(wallets, entry.Wallet)
	}
	slices.SortFunc(wallets, common.Address.Cmp)
	return slices.Compact(wallets), invalidCount, err
}

func (f *submitFlags) claimBook(
	command *cobra.Command, registry *client.Client, account *client.Account, source bcrv1connect.SourceServiceClient, history client.History,
) error {
	wallets, invalidCount, err := f.readWallets(command, registry)
	if err != nil {
		return err
	}
	report := &cliv1.BookSubmissionReport{WalletCount: uint64(len(wallets)), FailedCount: invalidCount, ThroughHeight: *history.ThroughHeight}
	fmt.Fprintf(command.ErrOrStderr(), "Claiming %d wallets with --through-height %d.\n", len(wallets), report.GetThroughHeight())
	if err := account.ClaimBook(command.Context(), source, history, wallets, newBookRecorder(command.ErrOrStderr(), report)); err != nil {
		return fmt.Errorf("%w; %d claims are sealed, and the same command resumes", err, report.GetClaimCount())
	}
	text := fmt.Sprintf("Sealed %d claims for %d wallets through height %d; %d already covered, %d failed.",
		report.GetClaimCount(), report.GetWalletCount(), report.GetThroughHeight(), report.GetCoveredCount(), report.GetFailedCount())
	if report.GetDeferredCount() > 0 {
		text += fmt.Sprintf("\n%d wallets have an open claim of yours, and got no second one for newer heights; --through-height claims those too.", report.GetDeferredCount())
	}
	if err := printWriteResult(command, report, text); err != nil || report.GetFailedCount() == 0 {
		return err
	}
	return exitError{1}
}

// newBookRecorder returns the report function of ClaimBook, which counts in report and logs the progress.
func newBookRecorder(diagnostics io.Writer, report *cliv1.BookSubmissionReport) func(common.Address, []*bcrv1.SubmitClaimResponse, error) error {
	var mutex sync.Mutex
	var doneCount uint64
	logProgress := progress.NewLogger("claiming")
	return func(wallet common.Address, seals []*bcrv1.SubmitClaimResponse, err error) error {
		mutex.Lock()
		defer mutex.Unlock()
		doneCount++
		report.ClaimCount += uint64(len(seals))
		logProgress("wallets", doneCount, report.GetWalletCount())
		switch {
		case errors.Is(err, client.ErrRenewalDeferred):
			report.DeferredCount++
		case slices.Contains(walletReasons, apierror.ReasonOf(err)):
			report.FailedCount++
			fmt.Fprintf(diagnostics, "Wallet %s failed: %v\n", wallet, err)
		case err != nil:
			return fmt.Errorf("wallet %s: %w", wallet, err)
		case len(seals) == 0:
			report.CoveredCount++
		}
		return nil
	}
}
