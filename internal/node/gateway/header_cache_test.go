package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/sealing/sealingpb"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestGatewayIsUnreadyWhileItsHeaderTableIsStalled(t *testing.T) {
	var cache headerCache
	cache.isFilled.Store(true)
	status, now := &sealingpb.ReplicaStatus{Checkpoint: &bcrv1.Checkpoint{Height: 9}}, time.Now()
	for i, step := range []struct {
		headerCount uint64
		isReady     bool
	}{{5, true}, {5, true}, {5, false}, {6, true}, {10, true}, {10, true}, {10, true}} {
		now = now.Add(maxHeaderStall)
		cache.recordProgress(step.headerCount, status, now)
		require.Equal(t, step.isReady, cache.checkFilled() == nil, "step %d", i)
	}
}
