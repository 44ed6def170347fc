package watcher

import (
	"context"
	"errors"
	"fmt"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// CheckReady returns an error unless a replica, a source and every index answer, and no index has proven faulty.
func (c Config) CheckReady(ctx context.Context) error {
	return errors.Join(c.checkRegistryID(ctx), c.probeSources(ctx), c.probeIndexes(ctx), c.Indexes.CheckTrusted())
}

// warnUntilReady reveals a wrong URL or directory before a false claim depends on it.
func (c Config) warnUntilReady(ctx context.Context) {
	for wait.Sleep(ctx, warningInterval) == nil {
		err := c.CheckReady(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		c.Logger.Warn("the watcher is not ready", "error", err)
	}
}

func (c Config) probeSources(ctx context.Context) (failures error) {
	for _, source := range c.Sources {
		queryCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		response, err := source.GetSource(queryCtx, &bcrv1.GetSourceRequest{})
		cancel()
		if sourceID := response.GetSource().GetSourceId(); err == nil && sourceID != c.Genesis.Source.ID.Hex() {
			err = fmt.Errorf("source_id is %s, but genesis names %s", sourceID, c.Genesis.Source.ID)
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("source: %w", err))
	}
	return failures
}

// probeIndexes counts an arbitrary term in the source's first block, on every shard.
func (c Config) probeIndexes(ctx context.Context) error {
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	if err != nil {
		return err
	}
	source, results := c.Genesis.Source, make([]index.CountResult, 1)
	scopes := []claim.Scope{{SourceID: source.ID, FromHeight: source.FirstHeight, ThroughHeight: source.FirstHeight, Filter: filter}}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for _, probed := range c.Indexes.indexes {
		for shardIndex, subject := range index.SampleShardSubjects(probed.Index) {
			scopes[0].Subject = &subject
			if probed.CountEvents(ctx, scopes, results); results[0].Err != nil {
				return fmt.Errorf("index %s, shard %d: %w", probed.name, shardIndex, results[0].Err)
			}
		}
	}
	return nil
}
