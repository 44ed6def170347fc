package packcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
)

func TestReplicasEvictArchivedPacksAndCopyOnlyTheOthers(t *testing.T) {
	c := newCluster(t)
	holder, absent := c.replicas[1], c.replicas[3]
	absent.spaceErr = errNearlyFull
	for range 3 {
		c.sealPack(1, 2)
		holder.restart() // Each pack has a segment of its own.
	}
	holder.config.CacheBytes, c.extraIndex = 1, 10
	c.runFor(time.Minute)
	require.True(t, holder.hasEveryPack())
	require.EqualValues(t, 3, absent.GetStatus().MissingCount)

	c.archivedNumber, c.packs[0].IsArchived, c.packs[1].IsArchived, absent.spaceErr = 2, true, true, nil
	c.runFor(time.Minute)
	require.True(t, holder.hasEveryPack(), "the operator has ended the eviction")
	c.allowsEviction = true
	c.runFor(time.Minute)
	for _, r := range []*testReplica{holder, absent} {
		require.Equal(t, []bool{false, false, true}, []bool{r.isIntact(c.packs[0]), r.isIntact(c.packs[1]), r.isIntact(c.packs[2])})
		require.NoError(t, r.verify(1))
		require.Zero(t, r.GetStatus().MissingCount)
	}
	require.True(t, c.replicas[2].hasEveryPack(), "it is within its limit")

	c.replicas[2].restart() // It ends the segment.
	c.replicas[2].reserveBytes = CacheSlackBytes - 1
	c.runFor(time.Minute)
	require.True(t, c.replicas[2].hasEveryPack(), "its segment has a pack that is not archived")
	c.archivedNumber, c.packs[2].IsArchived = 3, true
	c.runFor(time.Minute)
	require.False(t, c.replicas[2].isIntact(c.packs[0]), "its disk is low")
}

func TestReturnedCopyOfALostPackIsNotEvicted(t *testing.T) {
	c := newCluster(t)
	holder := c.replicas[1]
	for index := range 2 {
		c.sealPack(1, 2)
		c.packs[index].IsArchived = true
		holder.restart() // Each pack has a segment of its own.
	}
	holder.config.CacheBytes, c.extraIndex = 1, 10
	c.archivedNumber, c.allowsEviction, c.lostNumbers = 2, true, []registry.PackNumber{1}
	c.runFor(time.Minute)
	require.Equal(t, []bool{true, false}, []bool{holder.isIntact(c.packs[0]), holder.isIntact(c.packs[1])})
}
