package index

import (
	"context"
	"runtime"
	"slices"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
)

// Preload prepares the local parts of prepared for a burst of counts, and returns once that is done or ctx has ended. It reads each
// large segment into memory, and finds the wallets that have an event of filter, unless that is nil, so that a count for any other
// wallet reads no segment. It changes no result, and repeats nothing in a later call. Calls for one index must not overlap.
func Preload(ctx context.Context, prepared Index, filter *claim.Filter) {
	switch prepared := prepared.(type) {
	case *ShardSet:
		for _, shard := range prepared.shards {
			Preload(ctx, shard, filter)
		}
	case *Reader:
		_ = prepared.refreshSegments() // The next query reports a failure.
		for ctx.Err() == nil && prepared.runPreloadStep(filter) {
			runtime.Gosched()
		}
	}
}

func (r *Reader) runPreloadStep(filter *claim.Filter) (hasWorked bool) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.ContainsFunc(r.segments, func(target *search.Target) bool { return target.RunPreloadStep(filter) })
}
