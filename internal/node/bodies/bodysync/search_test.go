package bodysync

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodystore"
)

func TestPeerThatTimesOutDoesNotPreventTheSearch(t *testing.T) {
	cluster := newCluster(t)
	reader, holder := cluster.replicas[1], cluster.replicas[3]
	hidden, _ := cluster.sealClaim(3)
	absent, _ := cluster.sealClaim()
	require.NoError(t, holder.fs.Rename(firstSegmentPath, "/bodies/00000099.bodies"))
	reader.config.FetchTimeout = 100 * time.Millisecond
	cluster.replicas[2].config.Transport.HandleCall(methodGet, func(context.Context, uint64, []byte) ([]byte, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	})
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := reader.GetBody(t.Context(), hidden)
		assert.NoError(attempt, err)
	}, 30*time.Second, time.Millisecond)

	_, err := reader.fetchForRepair(t.Context(), absent)
	require.Error(t, err)
	require.NotErrorIs(t, err, errNoCopy, "replica 2 may have the body")
}

func TestReadReportsAnIncompleteSearchOnlyIfAPeerDoes(t *testing.T) {
	for message, expected := range map[string]bool{bodystore.ErrSearchIncomplete.Error(): true, "the method has no handler": false} {
		cluster := newCluster(t)
		reference, _ := cluster.sealClaim()
		for peerID, refusal := range map[uint64]error{
			2: apierror.New(apierror.StorageFailure, "input/output error"), 3: apierror.New(apierror.Recovering, "%s", message),
		} {
			cluster.replicas[peerID].config.Transport.HandleCall(methodGet, func(context.Context, uint64, []byte) ([]byte, error) { return nil, refusal })
		}
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			_, err := cluster.replicas[1].GetBody(t.Context(), reference)
			assert.ErrorContains(attempt, err, "replica 2 may have it")
			assert.Equal(attempt, expected, bodystore.IsSearchIncomplete(err))
		}, 30*time.Second, time.Millisecond)
	}
}
