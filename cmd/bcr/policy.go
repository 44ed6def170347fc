package main

import (
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/policy"
)

func init() { register(newPolicyCommand) }

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show built-in policies and check policy files"}
	bindJSONFlag(command)
	command.AddCommand(&cobra.Command{
		Use:   "list",
		Short: "List the built-in policies",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list := policy.ReportBuiltins()
			return printResult(command, list, display.FormatPolicyList(list))
		},
	}, &cobra.Command{
		Use:   "show NAME|FILE",
		Short: "Check a policy and show every term of its filter",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			loaded, err := policy.Load(args[0])
			if err != nil {
				return err
			}
			return printResult(command, loaded.ToReport(), display.FormatPolicy(loaded))
		},
	})
	return command
}
