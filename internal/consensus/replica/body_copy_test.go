package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRefusalNamesWhyTheCopyOfBodiesFails(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.replicas[3].stop()
	copyErr := errors.New("the last holder is unreachable")
	cluster.copyErr.Store(&copyErr)
	cluster.startReplica(3)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		assert.ErrorContains(attempt, cluster.replicas[3].GetStatus().Refusal, copyErr.Error())
	}, testTimeout, 10*time.Millisecond)
	cluster.copyErr.Store(nil)
	cluster.requireSuccess(func() error { return cluster.replicas[3].GetStatus().Refusal })
}
