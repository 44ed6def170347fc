package main

import (
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/cmd/internal/display"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func init() { register(newPolicyCommand) }

func newPolicyCommand() *cobra.Command {
	command := &cobra.Command{Use: "policy", Short: "Show built-in policies and check policy files"}
	bindJSONFlag(command)
	var chain policy.Chain
	list := &cobra.Command{
		Use:   "list",
		Short: "List the built-in policies",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			list := new(bcrv1.PolicyList)
			for _, builtin := range chain.ListBuiltins() {
				list.Policies = append(list.Policies, builtin.ToReport())
			}
			return printResult(command, list, display.FormatPolicyList(list))
		},
	}
	show := &cobra.Command{
		Use:   "show NAME|FILE",
		Short: "Check a policy and show every term of its filter",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			loaded, err := chain.Load(args[0])
			if err != nil {
				return err
			}
			return printResult(command, loaded.ToReport(), display.FormatPolicy(loaded))
		},
	}
	for _, offline := range []*cobra.Command{list, show} {
		offline.Flags().Uint64Var((*uint64)(&chain), "chain-id", uint64(policy.Mainnet), "`id` of the chain whose built-in policies to use")
	}
	command.AddCommand(list, show)
	return command
}
