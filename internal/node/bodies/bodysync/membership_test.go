package bodysync

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedReplicaStoresNoBodyOnMembers(t *testing.T) {
	cluster := newCluster(t)
	for _, memberID := range allVoters[1:] {
		cluster.replicas[memberID].config.Transport.SetPeers(nil)
	}
	require.Error(t, cluster.replicateBody())
	for _, memberID := range allVoters[1:] {
		require.False(t, cluster.replicas[memberID].hasBody(Reference{}))
	}
}
