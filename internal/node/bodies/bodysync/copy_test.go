package bodysync

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

const firstSegmentPath = "/bodies/00000001.bodies"

// waitForCopyResult repeats CopyMissing on replica 1 until its error is expected.
func (c *testCluster) waitForCopyResult(expected error) {
	c.t.Helper()
	require.Eventually(c.t, func() bool { return errors.Is(c.replicas[1].CopyMissing(c.t.Context()), expected) }, 30*time.Second, time.Millisecond)
}

func TestCopyMissingCopiesTheOtherBodiesAndFailsWhileAHolderIsDisconnected(t *testing.T) {
	cluster := newCluster(t)
	for range 2 * maxConcurrentFetches {
		cluster.sealClaim(3)
	}
	available, _ := cluster.sealClaim(2)
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	cluster.waitForCopyResult(errNoReachableCopy)
	require.True(t, cluster.replicas[1].hasBody(available))
}

func TestCopyMissingDoesNotWaitForAReplicaThatLackedTheBody(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim()
	cluster.waitForCopyResult(nil)
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	cluster.waitForCopyResult(nil)
}

func TestCopyMissingFailsWhileTheOnlyHolderHasAReadError(t *testing.T) {
	for name, endReadError := range map[string]func(*testReplica) error{
		"the error ends":         func(holder *testReplica) error { holder.isUnreadable.Store(false); return nil },
		"the file is moved away": func(holder *testReplica) error { return holder.fs.Remove(firstSegmentPath) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t)
			reader, holder := cluster.replicas[1], cluster.replicas[3]
			unreadable, _ := cluster.sealClaim(3)
			available, _ := cluster.sealClaim(2)
			holder.isUnreadable.Store(true)
			require.Eventually(t, func() bool {
				err := reader.CopyMissing(t.Context())
				return err == nil || strings.Contains(err.Error(), "replica 3 may have it") && reader.hasBody(available)
			}, 30*time.Second, time.Millisecond)
			require.False(t, reader.config.Store.IsLost(unreadable.ClaimID))
			_, err := holder.getOrRepairBody(t.Context(), unreadable)
			require.NotErrorIs(t, err, errNoCopy)

			require.NoError(t, endReadError(holder))
			cluster.waitForCopyResult(nil)
			require.Equal(t, !holder.isUnreadable.Load(), reader.hasBody(unreadable))
		})
	}
}

func TestCopyMissingReplacesTheBodiesOfADeletedSegment(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(1, 2)
	cluster.waitForCopyResult(nil)
	require.NoError(t, cluster.replicas[1].fs.Remove(firstSegmentPath))
	cluster.waitForCopyResult(nil)
	require.True(t, cluster.hasEveryBody(1))
}

func TestScrubContinuesAfterALostBody(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim()
	corrupt, _ := cluster.sealClaim(1, 2)
	cluster.waitForCopyResult(nil)
	segment, err := cluster.replicas[1].fs.OpenReadWrite(firstSegmentPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = segment.WriteAt([]byte("corrupt"), 0)
	require.NoError(t, errors.Join(err, segment.Close()))
	require.ErrorIs(t, cluster.replicas[1].scrubBodies(t.Context()), errNoCopy)
	cluster.replicas[1].config.Store.WaitForBacklog(t.Context())
	_, err = cluster.replicas[1].config.Store.Get(corrupt.ClaimID)
	require.NoError(t, err)
}

// newSlowLinkCluster returns a cluster in which replica 1 needs three times its FetchTimeout to fetch the only body.
func newSlowLinkCluster(t *testing.T) *testCluster {
	const transferTime = 150 * time.Millisecond
	cluster := newCluster(t)
	cluster.sealClaim(2)
	cluster.replicas[1].config.FetchTimeout = transferTime / 3
	cluster.replicas[2].config.Transport.HandleCall(methodGet, func(ctx context.Context, peerID uint64, request []byte) ([]byte, error) {
		if err := wait.Sleep(ctx, transferTime); err != nil {
			return nil, err
		}
		return cluster.replicas[2].handleGet(ctx, peerID, request)
	})
	return cluster
}

func TestCopyMissingFinishesOnALinkSlowerThanTheFetchTimeout(t *testing.T) {
	cluster := newSlowLinkCluster(t)
	cluster.waitForCopyResult(nil)
	require.True(t, cluster.hasEveryBody(1))
}

func TestRepeatedReadSucceedsOnALinkSlowerThanTheFetchTimeout(t *testing.T) {
	cluster := newSlowLinkCluster(t)
	require.Eventually(t, func() bool {
		_, err := cluster.replicas[1].GetBody(t.Context(), cluster.state.listSealed()[0])
		return err == nil
	}, 30*time.Second, time.Millisecond)
}

func TestRepeatedReadSucceedsWithADeadlineShorterThanTheTransfer(t *testing.T) {
	cluster := newSlowLinkCluster(t)
	reader := cluster.replicas[1]
	require.True(t, reader.copyLock.TryAcquire(1)) // As for a corrupt body, no copy of missing bodies fetches it.
	var running sync.WaitGroup
	running.Go(func() { reader.Run(t.Context()) })
	t.Cleanup(running.Wait)
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), reader.config.FetchTimeout/2)
		defer cancel()
		_, err := reader.GetBody(ctx, cluster.state.listSealed()[0])
		return err == nil
	}, 30*time.Second, 10*time.Millisecond)
}

func TestScrubRepairsOnALinkSlowerThanTheFetchTimeout(t *testing.T) {
	cluster := newSlowLinkCluster(t)
	cluster.replicas[1].fetchedSequence.Store(1)
	require.Eventually(t, func() bool {
		return cluster.replicas[1].scrubBodies(t.Context()) == nil && cluster.hasEveryBody(1)
	}, 30*time.Second, time.Millisecond)
}

func TestCopyFailureNamesTheDisconnectedReplica(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(3)
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		assert.ErrorContains(attempt, cluster.replicas[1].CopyMissing(t.Context()), "replicas [3] are unreachable")
	}, 30*time.Second, time.Millisecond)
}
