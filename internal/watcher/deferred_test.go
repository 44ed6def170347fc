package watcher_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/watcher"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// deferredReadCounter counts the subscriptions that read deferred claims, which are those without skip_settled.
type deferredReadCounter struct {
	*fakeRegistry
	subscriptionCount atomic.Int64
}

func (c *deferredReadCounter) FollowSweep(ctx context.Context, request *bcrv1.StreamSweepRequest, handle func(*bcrv1.StreamSweepResponse) error) error {
	if !request.GetSkipSettled() {
		c.subscriptionCount.Add(1)
	}
	return c.fakeRegistry.FollowSweep(ctx, request, handle)
}

// Expected to fail: a backup counts each claim once, and reads many pages of deferred claims with one subscription.
func TestKnownIssueDeferredClaimsAreReadByPageAndRecounted(t *testing.T) {
	const firstBurstCount, secondBurstCount, minDeferredCount = 360_000, 40_000, 30_000
	runWithFixture(t, func(f *fixture) {
		metrics, reads := prometheus.NewRegistry(), &deferredReadCounter{fakeRegistry: f.registry}
		f.config.Metrics, f.config.Registry = watcher.NewMetrics(metrics), reads
		f.index.scopeLatency, f.registry.assignedCount = time.Millisecond, math.MaxInt
		f.startWatchers(1)
		// Each burst exceeds maxBackupWeight, and the counts between them make room for the start of the second.
		for _, claimCount := range []int{firstBurstCount, secondBurstCount} {
			for range claimCount {
				f.sealClaim(statusOpen, 1)
			}
			time.Sleep(10 * time.Second)
		}
		require.Zero(f, reads.subscriptionCount.Load(), "deferred claims wait until no first count is queued")
		time.Sleep((firstBurstCount+secondBurstCount)*f.index.scopeLatency + time.Minute)
		f.Logf("%d counts, %d subscriptions", getCheckedCount(f.T, metrics), reads.subscriptionCount.Load())
		require.Greater(f, getCheckedCount(f.T, metrics), firstBurstCount+secondBurstCount)
		require.Greater(f, reads.subscriptionCount.Load(), int64(minDeferredCount/maxResponseRecords))
	})
}
