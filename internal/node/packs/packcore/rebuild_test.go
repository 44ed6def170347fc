package packcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyPacksFromBeforeTheStartCountAsARebuild(t *testing.T) {
	c := newCluster(t)
	rebuilt := c.replicas[3]
	c.sealPack(1, 2)
	rebuilt.spaceErr = errNearlyFull
	rebuilt.RecordStart(1)
	require.Error(t, rebuilt.complete())
	require.True(t, rebuilt.GetStatus().IsRebuilding)

	rebuilt.spaceErr = nil
	c.waitUntil(rebuilt.hasEveryPack)
	rebuilt.spaceErr = errNearlyFull
	c.sealPack(1, 2)
	c.runFor(time.Minute)
	require.NotZero(t, rebuilt.GetStatus().BacklogBytes)
	require.False(t, rebuilt.GetStatus().IsRebuilding)
}
