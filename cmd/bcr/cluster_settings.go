package main

import (
	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/commandid"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// updateSettings calls send, which issues one command that repeats or relies on some settings of state. If another command of the operator
// follows that read, the registry refuses this one, and send is called again with a newer state.
func updateSettings(command *cobra.Command, flags *clusterFlags, send func(state *bcrv1.GetRegistryResponse) error) error {
	ctx := command.Context()
	defer command.SetContext(ctx)
	for {
		state, err := flags.fetchRegistry(ctx)
		if err != nil {
			return err
		}
		command.SetContext(commandid.NewContext(ctx, commandid.New(state.GetCommitIndex())))
		if err := send(state); apierror.ReasonOf(err) != apierror.Superseded {
			return err
		}
	}
}
