package bodysync

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

// newLostBodyCluster returns a cluster in which replica 1 has marked the only body as lost. Its segment on replica 3 is at /away.
func newLostBodyCluster(t *testing.T) (*testCluster, Reference) {
	cluster := newCluster(t)
	reference, _ := cluster.sealClaim(3)
	require.NoError(t, cluster.replicas[3].fs.Rename(firstSegmentPath, "/away"))
	cluster.waitForCopyResult(nil)
	require.True(t, cluster.replicas[1].config.Store.IsLost(reference.ClaimID))
	return cluster, reference
}

func TestRecoveredBodyNoLongerCountsAsLost(t *testing.T) {
	cluster, reference := newLostBodyCluster(t)
	require.NoError(t, cluster.replicas[3].fs.Rename("/away", firstSegmentPath))
	cluster.waitForCopyResult(nil)
	require.True(t, cluster.hasEveryBody(1))
	require.False(t, cluster.replicas[1].config.Store.IsLost(reference.ClaimID))
}

func TestPossibleCopyOfALostBodyFailsAVerificationButNotAStart(t *testing.T) {
	for _, reason := range []apierror.Reason{apierror.Recovering, apierror.StorageFailure} {
		cluster, _ := newLostBodyCluster(t)
		cluster.replicas[3].config.Transport.HandleCall(methodGet, func(context.Context, uint64, []byte) ([]byte, error) {
			return nil, apierror.New(reason, "the search has no result")
		})
		cluster.waitForCopyResult(nil)
		request := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1), 1)
		require.Eventually(t, func() bool {
			_, err := cluster.replicas[1].handleComplete(t.Context(), 2, request)
			return errors.Is(err, errNoReachableCopy)
		}, 30*time.Second, time.Millisecond, "reason %v", reason)
	}
}

func TestLostBodyFailsTheVerificationOfANearlyFullReplicaOnlyIfAPeerHasIt(t *testing.T) {
	cluster, _ := newLostBodyCluster(t)
	nearlyFull := cluster.replicas[1]
	nearlyFull.config.CheckDiskSpace = refuseDiskSpace
	request := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 1), 1)
	waitForVerification := func(expectedErr error) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, err := nearlyFull.handleComplete(context.Background(), 2, request)
			assert.ErrorIs(t, err, expectedErr)
		}, 30*time.Second, time.Millisecond)
	}
	waitForVerification(nil)
	require.NoError(t, cluster.replicas[3].fs.Rename("/away", firstSegmentPath))
	waitForVerification(errNoSpace)
}
