package devnet

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// describeSource returns the descriptor of the source, which it creates if need be.
func (c *Cluster) describeSource() (source.Descriptor, error) {
	descriptor, err := source.LoadDescriptor(filepath.Join(c.config.SourceDirectory, source.DescriptorFile))
	if errors.Is(err, fs.ErrNotExist) {
		return source.Init(c.config.SourceDirectory, source.InitOptions{})
	}
	return descriptor, err
}

func waitForSourceCheckpoint(ctx context.Context, url string, checkPrecondition func() error) (checkpoint *bcrv1.Checkpoint, err error) {
	sources, err := client.NewSources([]string{url}, "")
	if err != nil {
		return nil, err
	}
	err = pollUntilSuccess(ctx, checkPrecondition, func(ctx context.Context) error {
		response, err := sources[0].GetSource(ctx, &bcrv1.GetSourceRequest{})
		if checkpoint = response.GetCheckpoint().GetCheckpoint(); checkpoint == nil && err == nil {
			return errors.New("the source has no checkpoint")
		}
		return err
	})
	return checkpoint, err
}

func (c *Cluster) newSourceProcess(registryArgs ...string) *Process {
	args := []string{"source", "serve", "--data-dir", c.config.SourceDirectory, "--listen", formatAddress(c.ports.basePort)}
	if c.config.Preset != "" {
		args = append(args, "--preset", c.config.Preset)
	}
	return c.newProcess("source", slices.Concat(args, registryArgs, c.config.SourceArgs))
}

func (c *Cluster) startSource() error {
	if c.config.SourceURL != "" {
		return nil
	}
	if _, err := provision.EnsureAccountKey(c.Layout.RelayKeyPath()); err != nil {
		return err
	}
	c.Source = c.newSourceProcess("--genesis", c.Layout.GenesisPath(), "--relay-key", c.Layout.RelayKeyPath())
	return c.Source.Start()
}

// AddEvents restarts the source of a simulated chain with events in its next block, and returns that block's height.
func (c *Cluster) AddEvents(ctx context.Context, events ...simulated.ExtraEvent) (height uint64, err error) {
	c.Source.Stop()
	chain, err := simulated.Load(c.config.SourceDirectory)
	if err != nil {
		return 0, err
	}
	if height, _, err = chain.Sync(ctx); err != nil {
		return 0, err
	}
	for i := range events {
		events[i].Height = height
	}
	_, err = simulated.Open(c.config.SourceDirectory, chain.Config(), events, height)
	return height, errors.Join(err, c.Source.Start())
}
