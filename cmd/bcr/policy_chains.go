package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func newPolicyPinCommand() *cobra.Command {
	var flags connectionFlags
	command := &cobra.Command{
		Use:     "pin",
		Short:   "Print the key chains of a policy file, which requires each chain's current registry",
		Example: "  bcr policy pin --genesis chains.json >> lender.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			chains, err := flags.loadChains()
			if err != nil {
				return err
			}
			var text strings.Builder
			text.WriteString("\nchains:\n") // The file that this is appended to may lack a final line break.
			for _, chain := range chains {
				fmt.Fprintf(&text, "  %q:\n    registry_id: %q\n", chain.Name, chain.Genesis.RegistryID)
			}
			_, err = fmt.Fprint(command.OutOrStdout(), text.String())
			return err
		},
	}
	flags.bindFlags(command)
	return command
}

func newPolicyRequirementsCommand() *cobra.Command {
	var flags struct {
		connectionFlags
		requirementFlags
	}
	command := &cobra.Command{
		Use:   "requirements",
		Short: "Print, as JSON, each required chain's registry and policy, for CombinedService and the TypeScript client",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			chains, err := flags.loadCombinedChains(command, &flags.connectionFlags)
			if err == nil && chains == nil {
				chains, err = flags.loadChains()
			}
			if err != nil {
				return err
			}
			request := new(bcrv1.GetCombinedVerdictRequest)
			for _, chain := range chains {
				connection := flags.connectionFlags
				connection.chainName = chain.Name
				state, err := connection.fetchRegistry(command.Context())
				if err != nil {
					return fmt.Errorf("get the policy date of the chain %s: %w", chain.Name, err)
				}
				resolved, err := flags.resolvePolicy(command, chain.Genesis.RegistryID, policy.GetRegistryCatalog(state))
				if err == nil {
					err = flags.applyOverrides(command, &resolved)
				}
				if err != nil {
					return err
				}
				required := &bcrv1.ChainRequirement{Chain: chain.Name, RegistryId: chain.Genesis.RegistryID.Hex(), Policy: resolved.ToReport()}
				if command.Flags().Changed("through-height") {
					required.Policy.Target = &bcrv1.Policy_ThroughHeight{ThroughHeight: flags.throughHeight}
				}
				request.Requirements = append(request.Requirements, required)
			}
			return writeJSON(command.OutOrStdout(), request)
		},
	}
	flags.bindFlags(command)
	flags.bindRequirement(command)
	return command
}

// loadPinnedPolicy returns the result of load, or, of a file with several chains, the entry of the selected chain.
func (f *connectionFlags) loadPinnedPolicy(nameOrPath string, catalog policy.Catalog, load func(string) (policy.Policy, error)) (policy.Policy, error) {
	loaded, err := load(nameOrPath)
	if !errors.Is(err, policy.ErrPinsChains) {
		return loaded, err
	}
	initial, err := f.loadGenesis()
	if err != nil {
		return loaded, fmt.Errorf("%s has several chains: %w", nameOrPath, err)
	}
	return catalog.LoadForRegistry(nameOrPath, initial.RegistryID.Hex())
}
