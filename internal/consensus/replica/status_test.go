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
