package devnet

import (
	"context"
	"errors"

	"github.com/wuyan-lending/bcr/internal/source/simulated"
)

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
