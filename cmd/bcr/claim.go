package main

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/display"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// exitNotFinal is the exit code of a wait for a claim that is REFUTED, VOID or DISPROVED.
	exitNotFinal = 2
	// maxClaimPageSize is the largest page that ListClaims serves.
	maxClaimPageSize = 1000
)

func init() { registerCommand(newClaimCommand) }

func newClaimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "claim",
		Short: "Submit and inspect claims",
		Long:  "Submit and inspect claims. CLAIM is a claim's id or its sequence number.",
	}
	flags := bindClientFlags(command)
	command.AddCommand(newClaimSubmitCommand(flags), newClaimShowCommand(flags), newClaimListCommand(flags),
		newClaimMembersCommand(flags), newClaimWaitCommand(flags), newClaimSignCommand(flags))
	return command
}

// withClaim adapts run to a command whose argument is a claim's id or sequence number.
func (f *clientFlags) withClaim(run func(command *cobra.Command, registry *client.Client, claimID string) error) func(*cobra.Command, []string) error {
	return f.withClient(func(command *cobra.Command, registry *client.Client, args []string) error {
		sequence, err := strconv.ParseUint(args[0], 10, 64)
		if err != nil {
			return run(command, registry, args[0])
		}
		if sequence == 0 {
			return apierror.New(apierror.NotFound, "no claim has sequence 0: sequence numbers start at 1")
		}
		response, err := registry.GetClaim(command.Context(), &bcrv1.GetClaimRequest{Sequence: sequence})
		if err != nil {
			return err
		}
		return run(command, registry, response.GetClaim().GetClaimId())
	})
}

func newClaimShowCommand(flags *clientFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "show CLAIM",
		Short: "Show a claim's scope, status and settlement",
		Args:  cobra.ExactArgs(1),
		RunE:  flags.withClaim(showClaim),
	}
}

func showClaim(command *cobra.Command, registry *client.Client, claimID string) error {
	response, err := registry.GetClaim(command.Context(), &bcrv1.GetClaimRequest{ClaimId: claimID})
	if err != nil {
		return err
	}
	return printResult(command, response, display.FormatClaims(response.GetClaim()))
}

func newClaimWaitCommand(flags *clientFlags) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait CLAIM",
		Short: "Wait until a claim is settled; exit 0 if it is FINAL, and 2 if it is REFUTED, VOID or DISPROVED",
		Args:  cobra.ExactArgs(1),
		RunE: flags.withClaim(func(command *cobra.Command, registry *client.Client, claimID string) error {
			ctx := command.Context()
			if timeout > 0 {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, timeout)
				defer cancel()
			}
			settled, err := registry.WaitForSettlement(ctx, claimID)
			if err != nil {
				return err
			}
			if err := showClaim(command, registry, claimID); err != nil {
				return err
			}
			return requireFinal(settled)
		}),
	}
	command.Flags().DurationVar(&timeout, "timeout", 0, "fail after this `duration` (default: never)")
	return command
}

func requireFinal(claims ...*bcrv1.SealedClaim) error {
	for _, sealed := range claims {
		if sealed.GetStatus() != bcrv1.ClaimStatus_CLAIM_STATUS_FINAL || sealed.GetHasLateEvidence() {
			return exitError{exitNotFinal}
		}
	}
	return nil
}

func newClaimListCommand(flags *clientFlags) *cobra.Command {
	var (
		request    bcrv1.ListClaimsRequest
		statusName string
		limit      uint32
	)
	command := &cobra.Command{
		Use:   "list",
		Short: "List claims in the order of their seals",
		Args:  cobra.NoArgs,
		RunE: flags.withClient(func(command *cobra.Command, registry *client.Client, _ []string) (err error) {
			if request.Status, request.HasLateEvidence, err = display.ParseClaimStatus(statusName); err != nil {
				return err
			}
			list, err := listClaims(command.Context(), registry, &request, int(cmp.Or(limit, math.MaxInt32)))
			if err != nil {
				return err
			}
			return printResult(command, list, display.FormatClaimList(list))
		}),
	}
	command.Flags().StringVar(&request.Subject, "wallet", "", "only claims about this `address`")
	command.Flags().StringVar(&request.Account, "account", "", "only claims bonded by this `address`")
	command.Flags().StringVar(&statusName, "status", "", "only claims that are open, final, disproved, refuted or void")
	command.Flags().Uint64Var(&request.FromSequence, "from-sequence", 1, "first sequence `number`")
	command.Flags().Uint32Var(&limit, "limit", 100, "largest `number` of claims, or 0 for all")
	return command
}

// listClaims joins pages until it has limit claims or there are no more.
func listClaims(ctx context.Context, registry *client.Client, request *bcrv1.ListClaimsRequest, limit int) (*bcrv1.ListClaimsResponse, error) {
	list := &bcrv1.ListClaimsResponse{NextSequence: max(request.GetFromSequence(), 1)}
	for list.NextSequence != 0 && len(list.Claims) < limit {
		request.FromSequence, request.PageSize = list.NextSequence, uint32(min(limit-len(list.Claims), maxClaimPageSize))
		page, err := registry.ListClaims(ctx, request)
		if err != nil {
			return nil, err
		}
		page.Claims = append(list.Claims, page.Claims...)
		list = page
	}
	return list, nil
}

func newClaimMembersCommand(flags *clientFlags) *cobra.Command {
	var request bcrv1.ListMembersRequest
	command := &cobra.Command{
		Use:   "members CLAIM",
		Short: "List a claim's members",
		Args:  cobra.ExactArgs(1),
		RunE: flags.withClaim(func(command *cobra.Command, registry *client.Client, claimID string) error {
			request.ClaimId = claimID
			page, err := registry.ListMembers(command.Context(), &request)
			if err != nil {
				return err
			}
			return printResult(command, page, display.FormatMembers(page, request.GetOffset()))
		}),
	}
	command.Flags().Uint32Var(&request.Offset, "offset", 0, "`index` of the first member")
	command.Flags().Uint32Var(&request.Limit, "limit", 0, "largest `number` of members (default: all)")
	return command
}
