package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplicaIsNotReadyWhileItsEventLoopIsBlocked(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	single := cluster.replicas[1]
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	single.BlockEventLoop(blocked.Done())
	require.Eventually(t, func() bool { return single.GetStatus().Refusal != nil }, testTimeout, 10*time.Millisecond)
	unblock()
	cluster.requireSuccess(func() error { return single.GetStatus().Refusal })
}

func TestWaitForLogFailsWhileRecoveryLacksReplies(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.replicas[2].stop()
	cluster.replicas[3].stop()
	cluster.startReplica(3)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, cluster.replicas[3].WaitForLog(ctx), "replica 3 is recovering")

	cluster.startReplica(2)
	cluster.requireSuccess(func() error { return cluster.replicas[3].WaitForLog(t.Context()) })
}
