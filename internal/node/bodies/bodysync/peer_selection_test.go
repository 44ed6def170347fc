package bodysync

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallReads makes a replica answer no request for a body, and returns the number of those requests.
func (c *testCluster) stallReads(replicaID uint64) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	c.replicas[replicaID].config.Transport.HandleCall(methodGet, func(ctx context.Context, _ uint64, _ []byte) ([]byte, error) {
		requestCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	return requestCount
}

func TestStalledPeerDoesNotOccupyEveryFetch(t *testing.T) {
	cluster := newCluster(t)
	for range 8 * maxConcurrentFetches {
		cluster.sealClaim(2)
	}
	cluster.stallReads(3)
	copier := cluster.replicas[1]
	copier.config.FetchTimeout = time.Hour
	var running sync.WaitGroup
	running.Go(func() { _ = copier.CopyMissing(t.Context()) })
	t.Cleanup(running.Wait)
	require.Eventually(t, func() bool {
		return len(slices.DeleteFunc(cluster.state.listSealed(), copier.hasBody)) < maxConcurrentFetches
	}, 30*time.Second, 10*time.Millisecond)
}

func TestPeerThatTimedOutIsAskedLast(t *testing.T) {
	cluster := newCluster(t)
	reference, _ := cluster.sealClaim(2)
	requestCount := cluster.stallReads(3)
	absent, _ := cluster.sealClaim()
	_, err := cluster.replicas[1].fetchBody(t.Context(), absent, 100*time.Millisecond)
	require.Error(t, err)
	// Replica 2 may have exceeded the same timeout on a busy machine.
	cluster.replicas[1].peers.finishFetch(cluster.replicas[1].peers.startFetch([]uint64{2}), true)
	for range 20 {
		_, err := cluster.replicas[1].fetchBody(t.Context(), reference, defaultFetchTimeout)
		require.NoError(t, err)
		require.LessOrEqual(t, requestCount.Load(), int64(1))
	}
}
