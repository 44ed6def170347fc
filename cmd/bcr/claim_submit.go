package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/policy"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

type submitFlags struct {
	*clientFlags
	policyFlags
	wallet        string
	walletsPath   string
	columns       book.Columns
	throughHeight uint64
	bond          uint64
	window        time.Duration
	maxAge        time.Duration
	isEmpty       bool
	shouldWait    bool
}

func newClaimSubmitCommand(shared *clientFlags) *cobra.Command {
	flags := &submitFlags{clientFlags: shared}
	command := &cobra.Command{
		Use:   "submit",
		Short: "Bond claims over the heights of a wallet's history that are not covered yet",
		Long: `Bond claims over the heights of a wallet's history that are not covered yet.

The source finds and proves the wallet's events under the policy. A history of more than 10,000 events
becomes several claims, each with its own bond. Run the command again to renew the coverage.`,
		Example: "  bcr claim submit --wallet 0x... --policy never-liquidated --bond 1000 --wait",
		Args:    cobra.NoArgs,
		RunE:    flags.withClient(flags.submitClaims),
	}
	flags.bindSource(command)
	flags.bindGateways(command)
	flags.bindKey(command)
	flags.bindPolicy(command)
	flags.bindLookback(command)
	command.Flags().StringVar(&flags.wallet, "wallet", "", "`address` that the claims are about (default: the key's)")
	command.Flags().Uint64Var(&flags.throughHeight, "through-height", 0, "last `height` to cover (default: the attested head)")
	command.Flags().Uint64Var(&flags.bond, "bond", 0, "`amount` to bond on each claim (default: the policy's minimum, or the registry's for the claim's size)")
	command.Flags().DurationVar(&flags.window, "window", 0, "`duration` of the challenge window (default: the policy's or the registry's minimum)")
	command.Flags().DurationVar(&flags.maxAge, "max-age", 0, "`duration` for which your lender accepts final coverage (default: the policy's, or 24h)")
	command.MarkFlagsMutuallyExclusive("max-age", "through-height")
	command.Flags().BoolVar(&flags.isEmpty, "empty", false, "claim that there is no event without consulting a source or series; if there is one, the bond is lost")
	command.Flags().BoolVar(&flags.shouldWait, "wait", false, "wait until the claims are settled; exit 2 unless all are FINAL")
	command.Flags().StringVar(&flags.walletsPath, "wallets", "", "CSV `file` with a column of wallets to claim for; repeat the command to resume")
	command.Flags().StringVar(&flags.columns.Wallet, "column", "", "`header` or number of the wallets' column, if several hold addresses")
	for _, name := range []string{"wallet", "empty", "wait"} {
		command.MarkFlagsMutuallyExclusive("wallets", name)
	}
	return command
}

func (f *submitFlags) submitClaims(command *cobra.Command, registry *client.Client, _ []string) error {
	account, err := f.loadAccount(registry)
	if err != nil {
		return err
	}
	var source bcrv1connect.SourceServiceClient = emptySource{}
	if !f.isEmpty {
		if source, err = f.newSource(command.Context()); err != nil {
			return err
		}
	}
	state, err := registry.GetRegistry(command.Context(), &bcrv1.GetRegistryRequest{})
	if err != nil {
		return err
	}
	history, err := f.buildHistory(command, registry, state)
	if err != nil {
		return err
	}
	throughHeight, err := registry.FindThroughHeight(command.Context(), history)
	if apierror.ReasonOf(err) == apierror.WindowOutOfRange {
		return fmt.Errorf("%w; if your lender accepts older coverage, pass its --max-age", err)
	}
	if err != nil {
		return err
	}
	history.DefersRenewal = f.walletsPath != "" && history.ThroughHeight == nil
	history.ThroughHeight = &throughHeight
	if f.walletsPath != "" {
		return f.claimBook(command, registry, account, source, history)
	}
	seals, err := account.ClaimHistory(command.Context(), source, history)
	var claimIDs []string
	// These bonds are in escrow whatever fails next.
	for _, seal := range seals {
		claimIDs = append(claimIDs, seal.GetClaimId())
		fmt.Fprintln(command.ErrOrStderr(), "Sealed claim", seal.GetClaimId())
	}
	if err != nil {
		return err
	}
	if len(seals) == 0 && f.shouldWait { // An interrupted command can have left open claims.
		if claimIDs, err = waitForCoveringClaims(command.Context(), registry, account, history); err != nil {
			return err
		}
	}
	if err := f.reportClaims(command, registry, claimIDs); err != nil || len(seals) > 0 || !f.shouldWait {
		return err
	}
	return waitForSeries(command.Context(), registry, history, state)
}

// waitForCoveringClaims waits for the open claims of account that history relies on, earliest deadline first, and returns their
// ids. It leaves out each claim that is still open once final claims cover its heights.
func waitForCoveringClaims(ctx context.Context, registry *client.Client, account *client.Account, history client.History) (claimIDs []string, _ error) {
	open, err := account.ListCoveringClaims(ctx, history)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(open, func(left, right *bcrv1.SealedClaim) int {
		return cmp.Compare(left.GetRemainingWindowMs(), right.GetRemainingWindowMs())
	})
	for _, sealed := range open {
		covering, listErr := account.ListCoveringClaims(ctx, history)
		current, readErr := registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: sealed.GetClaimId()})
		isCovering := slices.ContainsFunc(covering, func(other *bcrv1.SealedClaim) bool { return other.GetClaimId() == sealed.GetClaimId() })
		if listErr == nil && readErr == nil && !isCovering && current.GetClaim().GetStatus() == bcrv1.ClaimStatus_CLAIM_STATUS_OPEN {
			continue
		}
		// This waits through an outage, so a failed read above does not end the command.
		if _, err := registry.WaitForSettlement(ctx, sealed.GetClaimId()); err != nil {
			return nil, err
		}
		claimIDs = append(claimIDs, sealed.GetClaimId())
	}
	return claimIDs, nil
}

// waitForSeries returns once the series claims that cover history are no longer open.
func waitForSeries(ctx context.Context, registry *client.Client, history client.History, state *bcrv1.GetRegistryResponse) error {
	request := &bcrv1.GetVerdictRequest{Wallet: history.Wallet.Hex(), Policy: &bcrv1.Policy{
		Filter: history.Filter.ToEncodedProto(), ChainId: state.GetSource().GetChainId(), AllowNonstandard: true,
		MinBond: cmp.Or(history.Bond, history.MinBond), MinWindowMs: cmp.Or(history.WindowMs, history.MinWindowMs),
		FirstHeight: max(history.FirstHeight, state.GetSource().GetFirstHeight()),
		LookbackMs:  history.LookbackMs,
		Target:      &bcrv1.Policy_ThroughHeight{ThroughHeight: *history.ThroughHeight},
	}}
	for backoff := (wait.Backoff{Min: 50 * time.Millisecond, Max: time.Second}); ; {
		response, err := registry.GetVerdict(ctx, request)
		if !apierror.IsRetryable(err) && response.GetVerdict().GetKind() != bcrv1.VerdictKind_VERDICT_KIND_PENDING {
			return err
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

func (f *submitFlags) buildHistory(command *cobra.Command, registry *client.Client, state *bcrv1.GetRegistryResponse) (client.History, error) {
	lenderPolicy, policyErr := f.loadPolicy(command, registry)
	wallet, walletErr := f.resolveAddress(registry, "--wallet", f.wallet)
	if err := cmp.Or(policyErr, walletErr); err != nil {
		return client.History{}, err
	}
	limits, err := claim.LimitsFromProto(state.GetLimits())
	history := client.History{
		Wallet:      wallet,
		Filter:      lenderPolicy.Filter,
		FirstHeight: lenderPolicy.FirstHeight,
		LookbackMs:  lenderPolicy.ToReport().GetLookbackMs(),
		MinBond:     lenderPolicy.MinBond,
		MinWindowMs: uint64(lenderPolicy.MinWindow.Milliseconds()),

		MayOmitProvenEvents: f.isEmpty,
		IgnoresSeries:       f.isEmpty,
	}
	overrideIfSet(command, "through-height", &history.ThroughHeight, &f.throughHeight)
	overrideIfSet(command, "max-age", &lenderPolicy.MaxAge, f.maxAge)
	if history.ThroughHeight == nil { // Coverage through a fixed height has no maximum age.
		history.MaxAgeMs = uint64(lenderPolicy.MaxAge.Milliseconds())
	}
	if lenderPolicy.MaxLag != policy.MaxLagOff {
		history.MaxLagMs = uint64(lenderPolicy.MaxLag.Milliseconds())
	}
	overrideIfSet(command, "bond", &history.Bond, f.bond)
	overrideIfSet(command, "window", &history.WindowMs, uint64(f.window.Milliseconds()))
	bond, windowMs := max(history.MinBond, limits.MinBond), max(history.MinWindowMs, limits.MinWindowMs)
	overrideIfSet(command, "bond", &bond, history.Bond)
	overrideIfSet(command, "window", &windowMs, history.WindowMs)
	return history, cmp.Or(err, limits.Check(bond, windowMs))
}

func (f *submitFlags) reportClaims(command *cobra.Command, registry *client.Client, claimIDs []string) error {
	report := new(cliv1.SubmissionReport)
	for _, claimID := range claimIDs {
		sealed, err := f.fetchClaim(command.Context(), registry, claimID)
		if err != nil {
			return err
		}
		report.Claims = append(report.Claims, sealed)
	}
	text := cmp.Or(display.FormatClaims(report.Claims...), "Nothing to claim: final claims, series or your open claims already cover these heights.")
	if err := printResult(command, report, text); err != nil || !f.shouldWait {
		return err
	}
	return requireFinal(report.Claims...)
}

func (f *submitFlags) fetchClaim(ctx context.Context, registry *client.Client, claimID string) (*bcrv1.SealedClaim, error) {
	if f.shouldWait {
		return registry.WaitForSettlement(ctx, claimID)
	}
	response, err := registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: claimID})
	return response.GetClaim(), err
}

// emptySource prepares every claim without members. ClaimHistory calls no other method.
type emptySource struct {
	bcrv1connect.SourceServiceClient
}

func (emptySource) PrepareClaim(_ context.Context, request *bcrv1.PrepareClaimRequest) (*bcrv1.PrepareClaimResponse, error) {
	request.Claim.MemberCount, request.Claim.MembersRoot = 0, claim.EmptyMembersRoot.Hex()
	return &bcrv1.PrepareClaimResponse{Claim: request.Claim}, nil
}
