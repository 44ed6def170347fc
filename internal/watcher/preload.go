package watcher

import (
	"context"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/policy"
)

// preloadInterval bounds how long a merged or downloaded segment stays unprepared.
const preloadInterval = 10 * time.Second

// preloadIndexes keeps the local indexes prepared for the registry's default policy until ctx ends. Most claims have its filter and
// no members. One watcher of a process runs it. See journal/watcher-cost.md.
func (w *Watcher) preloadIndexes(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, preloadInterval) {
		var builtin policy.Policy
		if state, err := w.readRegistry(ctx); err == nil {
			builtin, _ = policy.GetRegistryCatalog(state).GetBuiltin(policy.NeverLiquidated) // A chain without it has no filter to prepare.
		}
		for _, prepared := range w.Indexes.indexes {
			index.Preload(ctx, prepared.Index, builtin.Filter)
		}
	}
}
