package bodysync

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// corruptSegments overwrites the first record header of every segment.
func (r *testReplica) corruptSegments(t *testing.T) {
	names, err := r.fs.List("/bodies")
	require.NoError(t, err)
	for _, name := range names {
		if name != "index" && name != "LOCK" {
			segment, err := r.fs.OpenReadWrite("/bodies/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = segment.WriteAt([]byte("corrupt"), 0)
			require.NoError(t, errors.Join(err, segment.Close()))
		}
	}
}

func TestWaitVerifiedReplacesDamagedBodiesOnceForEachStartIndex(t *testing.T) {
	cluster := newCluster(t)
	for range 7 {
		cluster.sealClaim(allVoters...)
	}
	remaining := allVoters[:2]
	require.NoError(t, cluster.replicas[1].WaitComplete(t.Context(), allVoters, len(allVoters), 7))
	for _, step := range []struct {
		startIndex       statemachine.CommitIndex
		isRepairExpected bool
	}{{6, true}, {6, false}, {7, true}} {
		for _, voter := range remaining {
			cluster.replicas[voter].corruptSegments(t)
		}
		require.NoError(t, cluster.replicas[1].WaitVerified(t.Context(), remaining, len(remaining), 7, step.startIndex))
		for _, voter := range remaining {
			require.Equal(t, step.isRepairExpected, cluster.hasEveryBody(voter), "replica %d, start index %d", voter, step.startIndex)
		}
	}
}

func TestKnownIssueDamageDuringAVerificationIsMissed(t *testing.T) {
	cluster, remaining := newCluster(t), allVoters[:2]
	cluster.sealClaim(allVoters...)
	require.NoError(t, cluster.replicas[1].WaitComplete(t.Context(), allVoters, len(allVoters), 1))
	for _, voter := range remaining {
		require.NoError(t, cluster.replicas[voter].verifyBodies(t.Context(), 1))
		cluster.replicas[voter].corruptSegments(t)
	}
	require.NoError(t, cluster.replicas[1].WaitVerified(t.Context(), remaining, len(remaining), 1, 1))
	require.False(t, slices.ContainsFunc(remaining, cluster.hasEveryBody))
}
