package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const revocationCheckTimeout = 5 * time.Second

// importRevocations precedes a command whose genesis files the operator distributes. It copies the revocations of --genesis
// to layout, and fails if the registry has one that no file records. A registry that does not answer is no error, because it
// may need the command's files to start.
func (f *connectionFlags) importRevocations(command *cobra.Command, layout provision.Layout) error {
	var copies []*genesis.Genesis
	if f.genesisPath != "" {
		published, err := f.loadGenesis()
		if err != nil {
			return err
		}
		copies = append(copies, published)
	}
	merged, err := provision.MergeRevocations(layout, copies...)
	if err != nil {
		return err
	}
	cluster := connectionFlags{genesisPath: layout.GenesisPath(), registryURLs: f.registryURLs}
	unfreezeEpoch, err := cluster.fetchUnfreezeEpoch(command.Context())
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "The registry did not answer, so the revocations are those of the genesis files in --dir and of --genesis.")
	} else if !merged.HasUnfreeze(unfreezeEpoch) {
		return fmt.Errorf("%s lacks the unfreeze to attestor epoch %d: set --genesis to the file that bcr cluster unfreeze updated", layout.GenesisPath(), unfreezeEpoch)
	}
	return nil
}

func (f *connectionFlags) fetchUnfreezeEpoch(ctx context.Context) (uint64, error) {
	registry, err := f.newClient()
	if err != nil {
		return 0, err
	}
	defer registry.Close()
	ctx, cancel := context.WithTimeout(ctx, revocationCheckTimeout)
	defer cancel()
	response, err := registry.ListSeries(ctx, &bcrv1.ListSeriesRequest{})
	return response.GetUnfreezeEpoch(), err
}
