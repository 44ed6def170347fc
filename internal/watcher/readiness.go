package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxFeedSilence is several heartbeats of the sweep feed, and the time of a failover.
const maxFeedSilence = 3 * time.Second

// feedStatus is what readiness needs to know about one subscription.
type feedStatus struct {
	responseTime atomic.Pointer[time.Time]
	// failure is the error of the latest attempt since responseTime.
	failure atomic.Pointer[error]
}

func (s *feedStatus) checkFlowing() error {
	if responseTime := s.responseTime.Load(); responseTime != nil && time.Since(*responseTime) <= maxFeedSilence {
		return nil
	}
	silence := fmt.Errorf("the watcher has read no response of the sweep feed in the last %v", maxFeedSilence)
	if failure := s.failure.Load(); failure != nil {
		return fmt.Errorf("%w: %w", silence, *failure)
	}
	return silence
}

// CheckReady returns a problem unless the feeds of all watchers flow and a source answers, and an indexProblem unless every
// index covers dueHeight and none has proven faulty. The watchers share their sources and indexes.
func CheckReady(ctx context.Context, dueHeight uint64, watchers ...*Watcher) (problem, indexProblem error) {
	var feedErr error
	for _, checked := range watchers {
		feedErr = cmp.Or(feedErr, checked.fullFeed.checkFlowing(), checked.seriesFeed.checkFlowing())
	}
	shared := watchers[0]
	return errors.Join(feedErr, shared.probeSources(ctx)), errors.Join(shared.probeIndexes(ctx, dueHeight), shared.Indexes.CheckTrusted(ctx))
}

// warnUntilReady reveals a wrong URL or directory before a false claim depends on it.
func warnUntilReady(ctx context.Context, checkReady func() error, logger *slog.Logger) {
	for wait.Sleep(ctx, warningInterval) == nil {
		err := checkReady()
		if err == nil || ctx.Err() != nil {
			return
		}
		logger.Warn("the watcher is not ready", "error", err)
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

// probeIndexes counts an arbitrary term in the block at dueHeight or the source's first, on every shard.
func (w *Watcher) probeIndexes(ctx context.Context, dueHeight uint64) error {
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	if err != nil {
		return err
	}
	source, results := w.Genesis.Source, make([]index.CountResult, 1)
	height := max(dueHeight, source.FirstHeight)
	scopes := []claim.Scope{{SourceID: source.ID, FromHeight: height, ThroughHeight: height, Filter: filter}}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for position, probed := range w.Indexes.indexes {
		for shardIndex, subject := range index.SampleShardSubjects(probed.Index) {
			scopes[0].Subject = &subject
			probed.CountEvents(ctx, scopes, results)
			if err := cmp.Or(results[0].Err, w.checkCheckpoint(ctx, probed, results[0].Checkpoint, position == 0)); err != nil {
				return fmt.Errorf("index %s, shard %d: %w", probed.name, shardIndex, err)
			}
		}
		if err := probeUnlistedShards(ctx, probed, scopes[0]); err != nil {
			return fmt.Errorf("index %s: %w", probed.name, err)
		}
	}
	return nil
}

// probeUnlistedShards counts scope for more subjects than one shard has, in case probed is only a shard of an index.
func probeUnlistedShards(ctx context.Context, probed index.Index, scope claim.Scope) (err error) {
	var scopes [16]claim.Scope
	var results [len(scopes)]index.CountResult
	for i := range scopes {
		scope.Subject = &common.Address{byte(i + 1)}
		scopes[i] = scope
	}
	probed.CountEvents(ctx, scopes[:], results[:])
	for _, result := range results {
		err = cmp.Or(err, result.Err)
	}
	return err
}
