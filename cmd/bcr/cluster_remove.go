package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/ops/revocation"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func newRemoveReplicaCommand(flags *clusterFlags) *cobra.Command {
	return newReplicaCommand(flags, "remove ID", "Remove a replica once the others hold its bodies", func(command *cobra.Command, flags *clusterFlags, id uint64) error {
		status, err := flags.fetchClusterStatus(command.Context())
		if err != nil {
			return err
		}
		listed, err := flags.fetchSeries(command.Context())
		if err != nil {
			return err
		}
		// The call is also needed for a former member, whose bodies an interrupted command may not have waited for.
		summary := fmt.Sprintf("Replica %d is not a member", id)
		if slices.ContainsFunc(status.GetReplicas(), func(report *cliv1.ReplicaReport) bool { return report.GetReplicaId() == id }) {
			summary = fmt.Sprintf("Replica %d is removed", id)
		}
		fmt.Fprintln(command.ErrOrStderr(), "Waiting until the other replicas have verified their packs; their logs show the progress.")
		var response *bcrv1.RemoveReplicaResponse
		removeReplica := func(admin bcrv1connect.AdminServiceClient, ctx context.Context, request *bcrv1.RemoveReplicaRequest) (*bcrv1.RemoveReplicaResponse, error) {
			response, err = admin.RemoveReplica(ctx, request)
			return response, err
		}
		if err := callAdmin(command, flags, summary, removeReplica, &bcrv1.RemoveReplicaRequest{ReplicaId: id}); err != nil || len(response.GetSuccessions()) == 0 {
			return err
		}
		if flags.genesisPath == "" {
			_, err = fmt.Fprintln(command.ErrOrStderr(), "Repeat the command with --genesis, to record the change of signers for those who verify certificates.")
			return err
		}
		document, err := flags.editGenesisWithUnfreezes(command, listed, func(document *genesis.Genesis) error {
			return revocation.AddSignerChange(document, response.GetSuccessions(), time.Now())
		})
		if err != nil {
			return fmt.Errorf("replica %d is removed, but the genesis file is unchanged; repeat the command with --genesis set to a current, writable copy: %w", id, err)
		}
		if err := revocation.CheckUnfreezes(document, flags.genesisPath, listed); err != nil {
			return fmt.Errorf("replica %d is removed, and the genesis file records that, but do not publish it yet: %w", id, err)
		}
		_, err = fmt.Fprintf(command.ErrOrStderr(), "%s records the change of signers. Publish it to everyone who verifies certificates.\n", flags.genesisPath)
		return err
	})
}
