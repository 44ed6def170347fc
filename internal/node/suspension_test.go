package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestEachReplicaRestartsWhileTwoOfFiveAreDown(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		cluster.stopReplica[4]()
		cluster.stopReplica[3]()
		time.Sleep(2 * time.Second)
		for index := range 3 {
			cluster.sealClaim(cluster.draftClaim(emptyHistory))
			cluster.stopReplica[index]()
			cluster.startReplica[index]()
			time.Sleep(2 * time.Second)
			require.NoError(t, getError(cluster.newDirectClient(index).GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})))
		}
		cluster.sealClaim(cluster.draftClaim(emptyHistory))
	})
}
