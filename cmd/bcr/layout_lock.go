package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// serializeCommands makes each of commands run under the lock of layout.
func serializeCommands(layout *provision.Layout, commands ...*cobra.Command) {
	for _, serialized := range commands {
		run := serialized.RunE
		serialized.RunE = func(command *cobra.Command, arguments []string) error {
			lock, err := layout.Lock(command.Context(), newWaitReporter(command))
			if err != nil {
				return err
			}
			defer lock.Close()
			return run(command, arguments)
		}
	}
}

// editGenesis applies edit to the present content of the --genesis file, which another command may have replaced meanwhile.
func (f *connectionFlags) editGenesis(command *cobra.Command, edit func(*genesis.Genesis) error) error {
	return provision.EditGenesis(command.Context(), f.genesisPath, newWaitReporter(command), edit)
}

func newWaitReporter(command *cobra.Command) func(provision.Layout) {
	return func(layout provision.Layout) {
		fmt.Fprintf(command.ErrOrStderr(), "Waiting for another command that changes %s.\n", layout)
	}
}
