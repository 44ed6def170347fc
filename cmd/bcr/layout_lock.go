package main

import (
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// serializeCommands makes each of commands run under the lock of layout.
func serializeCommands(layout *provision.Layout, commands ...*cobra.Command) {
	for _, serialized := range commands {
		run := serialized.RunE
		serialized.RunE = func(command *cobra.Command, arguments []string) error {
			if root := layout.GetRoot(); root != *layout {
				return fmt.Errorf("--dir %s is one chain of a cluster directory; expected --dir %s", *layout, root)
			}
			lock, err := layout.Lock(command.Context(), newWaitReporter(command))
			if err != nil {
				return err
			}
			defer lock.Close()
			return run(command, arguments)
		}
	}
}

// layoutMutex serializes the changes that the chains of one command make to their common files.
var layoutMutex sync.Mutex

// editGenesis applies edit to the present content of the --genesis file, which another command may have replaced meanwhile.
func (f *connectionFlags) editGenesis(command *cobra.Command, edit func(*genesis.Genesis) error) error {
	chain, err := f.loadChain()
	if err != nil {
		return err
	}
	layoutMutex.Lock()
	defer layoutMutex.Unlock()
	return provision.EditGenesis(command.Context(), f.genesisPath, chain.Name, newWaitReporter(command), edit)
}

func newWaitReporter(command *cobra.Command) func(provision.Layout) {
	return func(layout provision.Layout) {
		fmt.Fprintf(command.ErrOrStderr(), "Waiting for another command that changes %s.\n", layout)
	}
}
