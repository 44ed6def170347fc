package bodysync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
)

func TestNearlyFullReplicaStoresNoBodyUntilItHasSpace(t *testing.T) {
	cluster := newCluster(t)
	nearlyFull, refusal := cluster.replicas[3], error(apierror.New(apierror.StorageFailure, "the disk is nearly full"))
	nearlyFull.config.CheckDiskSpace = func() error { return refusal }
	reference, members := cluster.sealClaim(1, 2)
	_, err := nearlyFull.ReplicateBody(t.Context(), reference.ClaimID, bodycodec.CompressMembers(members), []uint64{3})
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	for range 2 {
		require.ErrorIs(t, nearlyFull.copyOverdueBodies(t.Context()), refusal)
	}
	require.False(t, cluster.hasEveryBody(3))
	require.EqualValues(t, 1, nearlyFull.GetMissingCount())

	refusal = nil
	require.NoError(t, nearlyFull.copyOverdueBodies(t.Context()))
	require.True(t, cluster.hasEveryBody(3))
}

func refuseDiskSpace() error { return apierror.New(apierror.StorageFailure, "the disk is nearly full") }

func TestNearlyFullReplicaBecomesReadyWithoutBodiesButIsNotComplete(t *testing.T) {
	cluster := newCluster(t)
	nearlyFull := cluster.replicas[1]
	nearlyFull.config.CheckDiskSpace = refuseDiskSpace
	reference, _ := cluster.sealClaim(2)
	cluster.waitForCopyResult(nil)
	require.False(t, nearlyFull.hasBody(reference))
	require.True(t, cluster.hasEveryBody(3))
	_, err := nearlyFull.handleComplete(t.Context(), 2, make([]byte, 8))
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(err))
	require.EqualValues(t, 1, nearlyFull.GetMissingCount())
}

func TestNearlyFullReplicaStaysUnreadyWhileOnlyAMinorityHasABody(t *testing.T) {
	cluster := newCluster(t)
	cluster.replicas[1].config.CheckDiskSpace, cluster.replicas[3].config.CheckDiskSpace = refuseDiskSpace, refuseDiskSpace
	cluster.replicas[1].config.FetchTimeout = 4 * completeRetryDelay
	cluster.sealClaim(2)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(cluster.replicas[1].CopyMissing(t.Context())))
}

func TestNearlyFullReplicaCopiesIntoItsReserveWithoutACompleteMajority(t *testing.T) {
	cluster := newCluster(t)
	nearlyFull := cluster.replicas[1]
	_, members := cluster.sealClaim(2, 3)
	cluster.sealClaim(1, 2)
	nearlyFull.config.CheckDiskSpace, cluster.replicas[3].config.CheckDiskSpace = refuseDiskSpace, refuseDiskSpace
	nearlyFull.config.FetchTimeout = 4 * completeRetryDelay
	usableBytes := uint64(len(bodycodec.CompressMembers(members))) - 1
	nearlyFull.config.CheckReserveSpace = func(pendingBytes uint64) error {
		if pendingBytes > usableBytes {
			return refuseDiskSpace()
		}
		return nil
	}
	cluster.waitForCopyResult(errNoSpace)
	require.False(t, cluster.hasEveryBody(1))

	usableBytes++
	cluster.waitForCopyResult(nil)
	require.True(t, cluster.hasEveryBody(1))
}

func TestNonMemberDoesNotCountTowardACompleteMajority(t *testing.T) {
	cluster := newCluster(t)
	nearlyFull := cluster.replicas[1]
	nearlyFull.config.CheckDiskSpace = refuseDiskSpace
	nearlyFull.config.GetVoters = func() []uint64 { return []uint64{1, 2} }
	cluster.sealClaim(2, 3)
	require.ErrorIs(t, nearlyFull.CopyMissing(t.Context()), errNoSpace)
}

func TestNonMemberWithoutBodiesDoesNotDelayReadiness(t *testing.T) {
	cluster := newCluster(t)
	cluster.replicas[1].config.CheckDiskSpace, cluster.replicas[3].config.CheckDiskSpace = refuseDiskSpace, refuseDiskSpace
	cluster.replicas[1].config.GetVoters = func() []uint64 { return []uint64{2} }
	cluster.sealClaim(2)
	cluster.waitForCopyResult(nil)
}
