package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/internal/testkit/harness"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/aging"
)

func newBookAgeCommand() *cobra.Command {
	var flags bookFlags
	var aged aging.Config
	var sourceURL, keyPath string
	command := &cobra.Command{
		Use:   "age WORKLOAD.json --book FILE --genesis FILE --key FILE --source URL --state-dir DIRECTORY",
		Short: "Write a state with old claims of other wallets than the book's, which each replica then gets as data/state",
		Long:  "Age needs the genesis file with the book's balances. Of the cluster, only the source must run.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config, book, err := flags.loadInputs(command, args[0])
			if err != nil {
				return err
			}
			aged.Genesis = flags.target.Genesis
			aged.DrawClaim, err = book.NewRetainedClaimDrawer(config)
			if err = errors.Join(err, harness.DescribeRegistry(command.Context(), sourceURL, keyPath, &aged)); err != nil {
				return err
			}
			newLogger(command).Info("aging the registry", "claim_count", aged.ClaimCount, "directory", aged.Directory)
			_, err = aging.BuildState(command.Context(), aged)
			return err
		},
	}
	flags.bindBookPath(command)
	flags.bindTarget(command)
	command.Flags().StringVar(&keyPath, "key", "", "key `file` of an account that genesis funds")
	command.Flags().StringVar(&sourceURL, "source", "", "`URL` of a source")
	command.Flags().StringVar(&aged.Directory, "state-dir", "", "new `directory` for the state")
	command.Flags().IntVar(&aged.ClaimCount, "retained-claims", 6_000_000, "number of old claims")
	command.Flags().BoolVar(&aged.EvictsPositions, "evict", false, "evict their positions, as an archive with --allow-eviction does")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("key"), command.MarkFlagRequired("source"), command.MarkFlagRequired("state-dir")))
	return command
}
