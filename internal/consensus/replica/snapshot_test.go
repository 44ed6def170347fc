package replica_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

const (
	largeStateBytes  = 48 << 20
	retainedLogBytes = 4 << 20
	// linkQuantumBytes is the unit in which a meteredConnection reports what it has received.
	linkQuantumBytes = 1 << 20
)

// meteredConnection makes the speed of a link relative to the cluster's writes independent of the machine's speed.
type meteredConnection struct {
	net.Conn
	cluster       *testCluster
	receivedBytes int
}

func (c *testCluster) dialMetered(ctx context.Context, peerID uint64, address string) (net.Conn, error) {
	connection, err := transport.DialTCP(ctx, peerID, address)
	return &meteredConnection{Conn: connection, cluster: c}, err
}

func (m *meteredConnection) Read(buffer []byte) (int, error) {
	count, err := m.Conn.Read(buffer)
	for m.receivedBytes += count; m.receivedBytes >= linkQuantumBytes; m.receivedBytes -= linkQuantumBytes {
		if write := m.cluster.afterLinkQuantum.Load(); write != nil {
			(*write)()
		}
	}
	return count, err
}

// setWriteRatio makes the cluster commit ratio bytes for each byte of a snapshot stream.
func (c *testCluster) setWriteRatio(ratio float64) {
	writer, command := c.replicas[1], make([]byte, int(ratio*linkQuantumBytes))
	c.afterLinkQuantum.Store(new(func() {
		_, _ = writer.Propose(c.t.Context(), replica.PriorityNormal, command) // An election may refuse one write.
	}))
}

// startClusterWithLostDisk returns a cluster whose stopped replica 3 needs a snapshot of largeStateBytes.
func startClusterWithLostDisk(t *testing.T) *testCluster {
	replica.LimitRetainedLog(t, retainedLogBytes)
	cluster := startCluster(t, 3, 3)
	cluster.replicas[3].stop()
	delete(cluster.directories, 3)
	for range 16 {
		_, err := cluster.proposeCommand(1, strings.Repeat("\x00", retainedLogBytes/8))
		require.NoError(t, err)
	}
	for id := range uint64(2) {
		source := cluster.replicas[id+1]
		source.state.paddingBytes.Store(largeStateBytes)
		cluster.requireReplicated(1, id+1)
		require.Eventually(t, func() bool { return source.GetStatus().LogBytes < 2*retainedLogBytes }, testTimeout, time.Millisecond)
	}
	return cluster
}

// waitForRefusal waits for the replica with the lost disk.
func (c *testCluster) waitForRefusal(pattern string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		require.Regexp(t, pattern, fmt.Sprint(c.replicas[3].GetStatus().Refusal))
	}, testTimeout, time.Millisecond)
}

func TestSnapshotThatOutlastsRetainedLogConverges(t *testing.T) {
	cluster := startClusterWithLostDisk(t)
	cluster.setWriteRatio(0.3)
	cluster.startReplica(3)
	cluster.requireReplicated(1, 3)
	require.EqualValues(t, 1, cluster.replicas[3].state.restoreCount.Load())
}

func TestSnapshotThatIsSlowerThanWritesReportsTheCause(t *testing.T) {
	cluster := startClusterWithLostDisk(t)
	cluster.setWriteRatio(2)
	cluster.startReplica(3)
	cluster.waitForRefusal(`last snapshot failed: .* at [\d.]+ Mbit/s, is slower than the cluster's writes`)
	cluster.afterLinkQuantum.Store(nil)
	cluster.requireReplicated(1, 3)
}

func TestSnapshotIsRefusedUntilDiskHasSpace(t *testing.T) {
	cluster := startClusterWithLostDisk(t)
	cluster.disk.availableBytes.Store(40 << 20)
	cluster.startReplica(3)
	cluster.waitForRefusal("needs 316 MiB of free disk space, and 40 MiB are free")
	require.Zero(t, cluster.replicas[3].state.restoreCount.Load())
	cluster.disk.availableBytes.Store(316 << 20)
	cluster.requireReplicated(1, 3)
}

func TestSnapshotThatExhaustsDiskRaisesItsRequirement(t *testing.T) {
	cluster := startClusterWithLostDisk(t)
	cluster.disk.availableBytes.Store(400 << 20)
	cluster.afterLinkQuantum.Store(new(func() { cluster.disk.availableBytes.Store(1 << 20) }))
	cluster.startReplica(3)
	cluster.waitForRefusal("needs 600 MiB of free disk space")
	cluster.afterLinkQuantum.Store(nil)
	cluster.disk.availableBytes.Store(600 << 20)
	cluster.requireReplicated(1, 3)
}

func TestSnapshotSucceedsAfterDiskWasBrieflyFull(t *testing.T) {
	cluster := startClusterWithLostDisk(t)
	cluster.disk.availableBytes.Store(400 << 20)
	cluster.afterLinkQuantum.Store(new(sync.OnceFunc(func() { cluster.disk.availableBytes.Store(1 << 20) })))
	cluster.startReplica(3)
	cluster.waitForRefusal("MiB of free disk space")
	cluster.disk.availableBytes.Store(400 << 20)
	cluster.requireReplicated(1, 3)
}

func TestCheckLogFailsWithoutSpaceForASnapshotButNotDuringItsCopy(t *testing.T) {
	cluster := startClusterWithLostDisk(t)
	cluster.disk.availableBytes.Store(40 << 20)
	cluster.startReplica(3)
	receiver := cluster.replicas[3]
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.ErrorContains(t, receiver.GetStatus().CheckLog(), "enlarge the disk")
	}, testTimeout, time.Millisecond)

	copyCtx, resumeCopy := context.WithCancel(t.Context())
	defer resumeCopy()
	cluster.afterLinkQuantum.Store(new(func() { <-copyCtx.Done() }))
	cluster.disk.availableBytes.Store(316 << 20)
	require.Eventually(t, func() bool { return receiver.GetStatus().CheckLog() == nil }, testTimeout, time.Millisecond)
	require.False(t, receiver.GetStatus().Recovered)
}
