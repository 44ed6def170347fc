package bodysync

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodystore"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// sharedState is the State of every test replica. Each claim takes one commit index.
type sharedState struct {
	mutex  sync.Mutex
	sealed []Reference
}

func (s *sharedState) listSealed() []Reference {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.sealed)
}

func (s *sharedState) GetAppliedIndex() uint64 { return uint64(len(s.listSealed())) }

func (s *sharedState) GetLastSequence() (uint64, error) { return uint64(len(s.listSealed())), nil }

func (s *sharedState) IsSealed(claimID common.Hash) (bool, error) {
	return slices.ContainsFunc(s.listSealed(), func(sealed Reference) bool { return sealed.ClaimID == claimID }), nil
}

func (s *sharedState) ListBodies(afterSequence uint64) ([]Reference, uint64, error) {
	const pageSize = 3
	sealed := s.listSealed()
	lastSequence := min(afterSequence+pageSize, uint64(len(sealed)))
	return sealed[afterSequence:lastSequence], lastSequence, nil
}

type testReplica struct {
	*Syncer
	fs         vfs.FS
	isDiskFull atomic.Bool
	// isUnreadable makes the reads of the first segment fail.
	isUnreadable atomic.Bool
}

type testCluster struct {
	t        *testing.T
	state    sharedState
	replicas map[uint64]*testReplica
}

var allVoters = []uint64{1, 2, 3}

func newCluster(t *testing.T) *testCluster {
	cluster, logger := &testCluster{t: t, replicas: make(map[uint64]*testReplica)}, slog.New(slog.DiscardHandler)
	for _, endpoint := range transporttest.NewCluster(t, len(allVoters)) {
		replica := new(testReplica)
		replica.fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if replica.isDiskFull.Load() && operation.Kind == errorfs.OpFileWrite {
				return errorfs.ErrInjected
			}
			if replica.isUnreadable.Load() && operation.Kind == errorfs.OpFileReadAt && operation.Path == firstSegmentPath {
				return syscall.EIO
			}
			return nil
		}))
		store, err := bodystore.Open(bodystore.Config{FS: replica.fs, Directory: "/bodies", Logger: logger})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		replica.Syncer = New(Config{
			Store: store, Transport: endpoint, State: &cluster.state, Logger: logger,
			CheckReserveSpace: func(uint64) error { return refuseDiskSpace() }, GetVoters: func() []uint64 { return allVoters },
		})
		cluster.replicas[endpoint.ID()] = replica
	}
	return cluster
}

// sealClaim seals a new claim whose body only holders have.
func (c *testCluster) sealClaim(holders ...uint64) (Reference, []byte) {
	event := ledger.Event{Position: ledger.Position{Height: c.state.GetAppliedIndex()}}
	members := event.AppendPacked(nil)
	root, err := claim.Members(members).ComputeRoot()
	require.NoError(c.t, err)
	reference := Reference{ClaimID: event.LeafHash(), MembersRoot: root}
	for _, holder := range holders {
		_, err := c.replicas[holder].ReplicateBody(c.t.Context(), reference.ClaimID, bodycodec.CompressMembers(members), []uint64{holder})
		require.NoError(c.t, err)
	}
	c.state.mutex.Lock()
	defer c.state.mutex.Unlock()
	c.state.sealed = append(c.state.sealed, reference)
	return reference, members
}

func (c *testCluster) hasEveryBody(replicaID uint64) bool {
	return !slices.ContainsFunc(c.state.listSealed(), func(reference Reference) bool {
		_, err := c.replicas[replicaID].config.Store.Get(reference.ClaimID)
		return err != nil
	})
}

func (c *testCluster) replicateBody() error {
	_, err := c.replicas[1].ReplicateBody(c.t.Context(), common.Hash{}, []byte("body"), allVoters)
	return err
}

func TestReplicateNeedsWritableMajority(t *testing.T) {
	cluster := newCluster(t)
	cluster.replicas[1].isDiskFull.Store(true)
	require.NoError(t, cluster.replicateBody())
	require.True(t, cluster.replicas[2].hasBody(Reference{}))
	require.True(t, cluster.replicas[3].hasBody(Reference{}))
	cluster.replicas[2].isDiskFull.Store(true)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(cluster.replicateBody()))
}

func TestReplicateNeedsReachableMajority(t *testing.T) {
	cluster := newCluster(t)
	require.NoError(t, cluster.replicas[2].config.Transport.Close())
	require.NoError(t, cluster.replicateBody())
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(cluster.replicateBody()))
}

// pausableConnection withholds what it has read while isPaused is set.
type pausableConnection struct {
	net.Conn
	isPaused *atomic.Bool
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	for c.isPaused.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return count, err
}

func TestReplicateNeedsResponsiveMajority(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	var isPaused atomic.Bool
	senderConfig, peerConfig := transporttest.NewConfig(t, authority, 1), transporttest.NewConfig(t, authority, 2)
	senderConfig.Dial = func(ctx context.Context, peerID uint64, address string) (net.Conn, error) {
		connection, err := transport.DialTCP(ctx, peerID, address)
		return pausableConnection{connection, &isPaused}, err
	}
	sender := transporttest.Start(t, senderConfig)
	transporttest.Start(t, peerConfig)
	sender.SetPeers(map[uint64]string{2: peerConfig.Address})
	transporttest.WaitUntilConnected(t, sender, 2)

	isPaused.Store(true)
	defer isPaused.Store(false)
	_, err = New(Config{Transport: sender, State: new(sharedState)}).ReplicateBody(t.Context(), common.Hash{}, []byte("body"), []uint64{2})
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "unresponsive")
}

func TestGetBodyReadsThroughWithFullDisk(t *testing.T) {
	cluster := newCluster(t)
	reference, expected := cluster.sealClaim(3)
	cluster.replicas[1].isDiskFull.Store(true)
	body, err := cluster.replicas[1].GetBody(t.Context(), reference)
	require.NoError(t, err)
	require.Equal(t, bodycodec.CompressMembers(expected), body)
}

func TestGetBodyRejectsPeerBodyWithAnotherRoot(t *testing.T) {
	cluster := newCluster(t)
	reference, _ := cluster.sealClaim(2, 3)
	reference.MembersRoot[0]++
	_, err := cluster.replicas[1].GetBody(t.Context(), reference)
	require.ErrorContains(t, err, "does not match members root")
	require.False(t, cluster.replicas[1].hasBody(reference))
}

func TestRunCopiesMissingBodies(t *testing.T) {
	cluster := newCluster(t)
	var running sync.WaitGroup
	running.Go(func() { cluster.replicas[1].Run(t.Context()) })
	t.Cleanup(running.Wait)
	for range 10 {
		cluster.sealClaim(2, 3)
	}
	require.Eventually(t, func() bool { return cluster.hasEveryBody(1) }, 20*time.Second, 10*time.Millisecond)
}

func TestScrubRepairsCorruptBody(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(1, 2)
	require.NoError(t, cluster.replicas[1].CopyMissing(t.Context()))
	segment, err := cluster.replicas[1].fs.Create("/bodies/00000001.bodies", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, segment.Close())
	require.False(t, cluster.hasEveryBody(1))
	require.NoError(t, cluster.replicas[1].scrubBodies(t.Context()))
	require.Eventually(t, func() bool { return cluster.hasEveryBody(1) }, 20*time.Second, 10*time.Millisecond)
}

func TestCopyMissingSkipsAndCountsLostBody(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim()
	available, _ := cluster.sealClaim(2)
	require.NoError(t, cluster.replicas[1].CopyMissing(t.Context()))
	require.True(t, cluster.replicas[1].hasBody(available))
	require.Equal(t, uint64(1), cluster.replicas[1].GetMissingCount())
	cursor, err := cluster.replicas[1].config.Store.GetCursor()
	require.NoError(t, err)
	require.Zero(t, cursor.Sequence)
}

func TestMissingCountDecreasesWithEachCopiedBody(t *testing.T) {
	const bodyCount = 3
	cluster := newCluster(t)
	for range bodyCount {
		cluster.sealClaim(2, 3)
	}
	permits := make(chan struct{}, bodyCount)
	for _, holder := range []*testReplica{cluster.replicas[2], cluster.replicas[3]} {
		holder.config.Transport.HandleCall(methodGet, func(ctx context.Context, peerID uint64, request []byte) ([]byte, error) {
			<-permits
			return holder.handleGet(ctx, peerID, request)
		})
	}
	defer close(permits)
	result := make(chan error, 1)
	go func() { result <- cluster.replicas[1].CopyMissing(t.Context()) }()
	for expectedCount := uint64(bodyCount); expectedCount > 0; expectedCount-- {
		require.Eventually(t, func() bool { return cluster.replicas[1].GetMissingCount() == expectedCount }, 20*time.Second, time.Millisecond)
		permits <- struct{}{}
	}
	require.NoError(t, <-result)
	require.Zero(t, cluster.replicas[1].GetMissingCount())
}

func TestCopyMissingFailsWithoutReachableMajority(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(2, 3)
	require.NoError(t, cluster.replicas[2].config.Transport.Close())
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	require.Error(t, cluster.replicas[1].CopyMissing(t.Context()))
}

func TestWaitCompleteMakesReplicasCopyEveryBody(t *testing.T) {
	cluster := newCluster(t)
	for i := range 20 {
		cluster.sealClaim(allVoters[i%len(allVoters)])
	}
	require.NoError(t, cluster.replicas[1].WaitComplete(t.Context(), allVoters, len(allVoters), 20))
	for _, voter := range allVoters {
		require.True(t, cluster.hasEveryBody(voter))
	}
}

func TestWaitCompleteWaitsForCommitIndex(t *testing.T) {
	cluster := newCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, cluster.replicas[1].WaitComplete(ctx, allVoters, 1, 1))
}

func TestReplicaIsIncompleteWhileOnlyHolderIsDisconnected(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(3)
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	require.Eventually(t, func() bool { return errors.Is(cluster.replicas[1].CopyMissing(t.Context()), errNoReachableCopy) }, 20*time.Second, time.Millisecond)
	_, err := cluster.replicas[1].handleComplete(t.Context(), 2, make([]byte, 8))
	require.ErrorIs(t, err, errNoReachableCopy)
}
