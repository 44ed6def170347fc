package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/hostile"
)

func newHoldCommand() *cobra.Command {
	var held hostile.HeldRequests
	command := &cobra.Command{
		Use:   "hold-requests REPLICA_URL...",
		Short: "Keep requests open on replicas until standard input ends (started by hostile workloads)",
		Args:  cobra.MinimumNArgs(1),
		Run: func(command *cobra.Command, replicaURLs []string) {
			ctx, cancel := context.WithCancel(command.Context())
			go func() {
				defer cancel()
				_, _ = io.Copy(io.Discard, command.InOrStdin()) // An error also means that the parent has gone.
			}()
			held.Run(ctx, replicaURLs)
		},
	}
	command.Flags().IntVar(&held.StalledRefutationCount, "stalled-refutations", 0, "requests without a body on each replica")
	command.Flags().IntVar(&held.SweepStreamCount, "sweep-streams", 0, "subscriptions on each replica")
	command.Flags().IntVar(&held.FloodingHostCount, "flooding-hosts", 0, "hosts that send failing refutations to each replica")
	return command
}
