package revocation

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

// ImportConfig configures Import.
type ImportConfig struct {
	// Layout is one chain of a cluster directory, and Registry a client of that chain.
	Layout   provision.Layout
	Registry *client.Client
	// Copies are the genesis files of --genesis. Those of other registries have no effect.
	Copies []*genesis.Genesis
	// TrustsCopies means that the operator has named Copies as the published ones, so the registry need not answer.
	TrustsCopies bool
	// IsPublished means that lenders will get the command's genesis files, so a registry that does not answer is an error.
	// Otherwise only one that lists its unfreezes but not its signers is, because a stopped registry may need the files to start.
	IsPublished bool
	Warnings    io.Writer
}

// Import precedes a command whose genesis files the operator distributes. It copies the revocations of config.Copies to
// config.Layout, and fails if the registry has one that no file records.
func Import(ctx context.Context, config ImportConfig) error {
	merged, err := provision.MergeRevocations(config.Layout, config.Copies...)
	if err != nil {
		return err
	}
	for _, published := range config.Copies {
		reportDiscardedUnfreezes(config.Warnings, merged, published)
	}
	path, requiresAnswer, timeout := config.Layout.GenesisPath(), config.IsPublished && !config.TrustsCopies, fetchTimeout
	if requiresAnswer {
		timeout = requiredFetchTimeout
	}
	listed, certified, err := fetchRevocations(ctx, config.Registry, timeout)
	switch {
	case err != nil && listed != nil && !config.TrustsCopies:
		return fmt.Errorf("the registry issued no certificate, so the new genesis file could lack the removal of a signer: repeat the command, "+
			"or pass --genesis with the file that the last bcr cluster remove updated (%s if there was none): %w", getPublishedPath(config.Layout), err)
	case err != nil && requiresAnswer:
		return fmt.Errorf("the registry did not report its revocations, so the new genesis file could lack one: start it or set --registry, "+
			"or pass --genesis with the file that the last bcr cluster remove or unfreeze updated (%s if there was none): %w", getPublishedPath(config.Layout), err)
	case err != nil:
		fmt.Fprintln(config.Warnings, "The registry did not answer, so the revocations are those of the genesis files in --dir and of --genesis.")
	default:
		if err := provision.RecordStart(config.Layout); err != nil {
			return err
		}
	}
	return cmp.Or(CheckUnfreezes(merged, path, listed), checkRemovals(merged, path, certified.Successions))
}

func getPublishedPath(layout provision.Layout) string {
	if layout.HasSeveralChains() {
		return layout.ChainsPath()
	}
	return layout.GenesisPath()
}

// reportDiscardedUnfreezes names each unfreeze of published that merged lacks because of a restore.
func reportDiscardedUnfreezes(warnings io.Writer, merged, published *genesis.Genesis) {
	for _, unfreeze := range published.Unfreezes {
		if published.RegistryID == merged.RegistryID && !merged.HasUnfreeze(unfreeze.Attestors.Epoch) {
			fmt.Fprintf(warnings, "--genesis is of another cluster than --dir, as after a restore. "+
				"Its unfreeze to attestor epoch %d with last good height %d was not copied. If it is still needed, restore with --freeze and repeat it.\n",
				unfreeze.Attestors.Epoch, unfreeze.LastGoodHeight)
		}
	}
}
