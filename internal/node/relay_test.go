package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// sweepRecorder checks that a sweep feed has no gap, no repetition and no undefined filter.
type sweepRecorder struct {
	mutex                                    sync.Mutex
	recordCount, assignedCount, refutedCount int
	hasFilter                                map[uint64]bool
}

func (r *sweepRecorder) recordResponse(t *testing.T, response *bcrv1.StreamSweepResponse) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if response.GetResetsFilters() || r.hasFilter == nil {
		r.hasFilter = map[uint64]bool{}
	}
	for _, filter := range response.GetFilters() {
		r.hasFilter[filter.GetFilterId()] = true
	}
	records, err := claim.DecodeSweepRecords(nil, response.GetRecords())
	for _, record := range records {
		r.recordCount++
		assert.EqualValues(t, r.recordCount, record.Sequence)
		assert.True(t, r.hasFilter[record.FilterID])
	}
	assert.EqualValues(t, r.recordCount+1, response.GetNextSequence())
	r.assignedCount, r.refutedCount = r.assignedCount+int(response.GetAssignedCount()), r.refutedCount+len(response.GetRefutedSequences())
	return err
}

func TestRelayedSweepFeedIsCompleteThroughFailuresOfReplicasAndTheGateway(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		target := cluster.startGateway(1)
		var recorders []*sweepRecorder
		startSubscriber := func() {
			subscriber, err := client.New(client.Config{
				ReplicaURLs: cluster.Genesis.ListClientURLs(), GatewayURLs: []string{target.url}, RegistryID: cluster.Genesis.RegistryID,
				DialContext: cluster.network.DialContext, RetryTimeout: 5 * time.Second,
			})
			require.NoError(t, err)
			t.Cleanup(subscriber.Close)
			recorder := new(sweepRecorder)
			recorders = append(recorders, recorder)
			t.Cleanup(load.StartTask(t.Context(), func(ctx context.Context) {
				err := subscriber.FollowSweep(ctx, &bcrv1.StreamSweepRequest{FromSequence: 1}, func(response *bcrv1.StreamSweepResponse) error {
					return recorder.recordResponse(t, response)
				})
				assert.Error(t, ctx.Err(), err)
			}))
		}
		claimCount := 0
		sealClaims := func(startsSubscribers bool) (assignedCount int) {
			for range 4 {
				if startsSubscribers {
					startSubscriber()
				}
				runConcurrently(3, func(int) { cluster.sealFalseClaim(longWindowMs) })
				claimCount += 3
			}
			time.Sleep(8 * time.Second)
			for _, recorder := range recorders {
				recorder.mutex.Lock()
				require.Equal(t, claimCount, recorder.recordCount)
				assignedCount, recorder.assignedCount = assignedCount+recorder.assignedCount, 0
				recorder.mutex.Unlock()
			}
			return assignedCount
		}
		sealClaims(true)
		require.Equal(t, 12, sealClaims(false), "the relay's one subscription assigns each claim once")

		refutation := cluster.sealFalseClaim(longWindowMs)
		claimCount++
		require.NoError(t, getError(cluster.client.Refute(t.Context(), refutation)))
		time.Sleep(time.Second)
		for _, recorder := range recorders {
			recorder.mutex.Lock()
			require.Equal(t, 1, recorder.refutedCount)
			recorder.mutex.Unlock()
		}
		cluster.stopReplica[1]() // The gateway's feed comes from this one.
		sealClaims(true)
		target.stop()
		sealClaims(false)
	})
}
