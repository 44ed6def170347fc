package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

func init() { registerCommand(newRotateCommand) }

func newRotateCommand() *cobra.Command {
	const installOnReplicas = "Copy each replica's files to its host, and restart the replicas one at a time."
	const installGenesis = installOnReplicas + "\nGive genesis.json or ca.crt to every other daemon and client."
	var layout provision.Layout
	var connection connectionFlags
	command := &cobra.Command{Use: "rotate", Short: "Replace the TLS certificates, their authority, the signing keys or the operator token"}
	connection.bindFlags(command)
	addStep := func(name, summary string, rotate func(provision.Layout) ([]string, error), nextStep string) *cobra.Command {
		step := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			if err := checkRotatable(layout, name, connection.chainName); err != nil {
				return err
			}
			// New certificates change no genesis file, and a registry whose certificates have expired cannot answer.
			if err := connection.importRevocations(command, layout, name != "certificates"); err != nil {
				return err
			}
			paths, err := rotate(layout)
			if err != nil {
				return err
			}
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), "wrote", path)
			}
			fmt.Fprintln(command.OutOrStdout(), nameDistributedFile(layout, nextStep))
			return nil
		}}
		serializeCommands(&layout, step)
		step.PreRunE = requireNamedChain(&layout)
		step.Flags().StringVar((*string)(&layout), "dir", "", "cluster `directory` that bcr init wrote (required)")
		requireFlags(step, "dir")
		command.AddCommand(step)
		return step
	}
	addStep("token", "Replace the operator token", func(layout provision.Layout) ([]string, error) {
		return provision.RotateOperatorToken(layout, connection.chainName)
	}, installOnReplicas)
	addStep("certificates", "Replace every certificate and its key, using the newest authority", provision.RotateCertificates, installOnReplicas)
	addStep("add-authority", "Create a certificate authority, and trust it beside the current one", provision.AddAuthority,
		installGenesis+"\nOnly then run bcr rotate certificates.")
	addStep("retire-authority", "Trust only the newest certificate authority", provision.RetireAuthorities, installGenesis)
	var voterIDs []uint
	signers := addStep("signers", "Create new keys for signing verdicts; lenders must then trust the new genesis file",
		func(layout provision.Layout) ([]string, error) {
			var ids []uint64
			for _, id := range voterIDs {
				ids = append(ids, uint64(id))
			}
			return provision.RotateSigners(layout, ids)
		}, installOnReplicas+"\nGive genesis.json to every lender. Earlier certificates verify only with the earlier file.")
	signers.Flags().UintSliceVar(&voterIDs, "voters", nil, "`ids` of the voters that bcr cluster status shows (required)")
	requireFlags(signers, "voters")
	return command
}

func nameDistributedFile(layout provision.Layout, instruction string) string {
	if layout.HasSeveralChains() {
		return strings.ReplaceAll(instruction, "genesis.json", "chains.json")
	}
	return instruction
}

// checkRotatable returns an error if the step stepName must not change layout. chainName is the value of --chain.
func checkRotatable(layout provision.Layout, stepName, chainName string) error {
	if _, err := layout.SelectChains(chainName); err != nil {
		return err
	}
	if chainName != "" && stepName != "token" && layout.HasSeveralChains() {
		return fmt.Errorf("the chains share the keys of bcr rotate %s, so it acts on all of them: omit --chain", stepName)
	}
	chains, err := layout.ListChains()
	for _, chain := range chains {
		err = cmp.Or(err, chain.Layout.CheckNoRestoredData())
	}
	return err
}

// requireNamedChain keeps a command from copying a genesis file without a chain id, as v0.2.0 wrote it, to a replica.
func requireNamedChain(layout *provision.Layout) func(*cobra.Command, []string) error {
	return func(*cobra.Command, []string) error {
		// The command itself reports a missing flag or an unreadable file.
		if document, err := genesis.Load(layout.GenesisPath()); err == nil && document.Source.ChainID == 0 {
			return fmt.Errorf(`%s names no chain: add the EIP-155 id to its source, as in "chain_id": "1"`, layout.GenesisPath())
		}
		return nil
	}
}
