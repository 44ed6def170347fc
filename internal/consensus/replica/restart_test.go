package replica_test

import "testing"

func TestRemainingVotersRestartImmediatelyAfterARemoval(t *testing.T) {
	for name, proposerID := range map[string]uint64{"through the leader": 1, "through a follower": 2} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3, 3)
			cluster.requireSuccess(func() error { return cluster.replicas[1].HandOverLeadership(t.Context(), 1) })
			cluster.requireSuccess(func() error {
				_, err := cluster.replicas[proposerID].RemoveMember(t.Context(), 3, permitChanges)
				return err
			})
			for _, id := range []uint64{2, 3, 1} {
				cluster.replicas[id].stop()
			}
			cluster.startReplica(1)
			cluster.startReplica(2)
			cluster.requireReplicated(1, 2)
		})
	}
}
