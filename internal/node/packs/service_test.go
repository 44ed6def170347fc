package packs

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
	"github.com/wuyan-lending/bcr/ledger"
)

const waitTimeout = time.Minute

var (
	allVoters     = []uint64{1, 2, 3}
	errNearlyFull = apierror.New(apierror.StorageFailure, "the disk is nearly full")
	discardLogger = slog.New(slog.DiscardHandler)
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testCluster is three services on real connections, with one state. Each sealed pack takes one commit index.
type testCluster struct {
	t              *testing.T
	replicas       map[uint64]*testReplica
	archiveURL     string
	voters         []uint64
	archivedNumber atomic.Uint64

	mutex sync.Mutex
	packs []registry.Pack
}

type testReplica struct {
	*Service
	cluster *testCluster
	writer  *Writer

	isDiskFull, isNearlyFull, hasReserve, isHung, isWriteHung, isCopyingLog atomic.Bool
}

func newCluster(t *testing.T, edits ...func(*Config)) *testCluster {
	c := &testCluster{t: t, replicas: map[uint64]*testReplica{}, archiveURL: "file://" + t.TempDir(), voters: allVoters}
	for _, endpoint := range transporttest.NewCluster(t, len(allVoters)) {
		r := &testReplica{cluster: c}
		store, err := packstore.Open(packstore.Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(r.injectError)), Directory: "/bodies", Logger: discardLogger})
		require.NoError(t, err)
		config := Config{Store: store, State: c, Host: r, Transport: endpoint, Archive: new(archive.Client), Logger: discardLogger}
		for _, edit := range edits {
			edit(&config)
		}
		r.Service = NewService(config)
		r.writer = NewWriter(WriterConfig{Transport: endpoint, Local: r.Service, Archive: config.Archive, Logger: discardLogger})
		t.Cleanup(func() {
			require.NoError(t, r.Close())
			require.NoError(t, store.Close())
		})
		c.replicas[endpoint.ID()] = r
	}
	return c
}

func (r *testReplica) injectError(operation errorfs.Op) error {
	isSegment := strings.HasSuffix(operation.Path, ".bodies")
	if isSegment && r.isHung.Load() {
		<-r.cluster.t.Context().Done()
	}
	if isSegment && operation.Kind == errorfs.OpFileWrite && r.isWriteHung.Load() {
		<-r.cluster.t.Context().Done()
		return syscall.EIO
	}
	if isSegment && operation.Kind == errorfs.OpFileWrite && r.isDiskFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func (r *testReplica) WaitForLog(ctx context.Context) error {
	if r.isCopyingLog.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (r *testReplica) IsCopyingLog() bool      { return r.isCopyingLog.Load() }
func (r *testReplica) GetVoters() []uint64     { return r.cluster.voters }
func (*testReplica) CheckGateway(uint64) error { return nil }
func (*testReplica) IsRecovering() bool        { return false }
func (*testReplica) CheckLog() error           { return nil }

func (r *testReplica) CheckDiskSpace() error {
	if r.isNearlyFull.Load() {
		return errNearlyFull
	}
	return nil
}

func (r *testReplica) CheckReserveSpace(uint64) error {
	if r.isNearlyFull.Load() && !r.hasReserve.Load() {
		return errNearlyFull
	}
	return nil
}

func (c *testCluster) listSealed() []registry.Pack {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.packs)
}

func (c *testCluster) GetProgress() (packcore.Progress, error) {
	count := len(c.listSealed())
	return packcore.Progress{AppliedIndex: statemachine.CommitIndex(count), PackCount: registry.PackNumber(count), ArchiveURL: c.archiveURL, ArchivedNumber: registry.PackNumber(c.archivedNumber.Load())}, nil
}

func (*testCluster) ListLostPacks() ([]registry.PackNumber, error) { return nil, nil }

func (c *testCluster) ListPacks(after registry.PackNumber, maxCount int) ([]registry.Pack, error) {
	packs := c.listSealed()[after:]
	return packs[:min(maxCount, len(packs))], nil
}

// sealPack writes a pack of one body from writerID, and seals it unless that fails.
func (c *testCluster) sealPack(writerID uint64, placement packcore.Placement, priority packstore.Priority) (registry.Body, error) {
	event := ledger.Event{Position: ledger.Position{Height: uint64(len(c.listSealed()))}}
	members := claim.Members(event.AppendPacked(nil))
	root, err := members.ComputeRoot()
	require.NoError(c.t, err)
	entries := []packcore.Entry{{ClaimID: event.LeafHash(), Body: bodycodec.CompressMembers(members)}}
	reference, err := c.replicas[writerID].writer.StorePack(c.t.Context(), placement, priority, entries)
	if err != nil {
		return registry.Body{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pack := registry.Pack{Number: registry.PackNumber(len(c.packs) + 1), Name: reference.Name, Size: reference.Size, IsArchived: reference.ArchiveIndex != 0}
	c.packs = append(c.packs, pack)
	return registry.Body{ClaimID: entries[0].ClaimID, MembersRoot: root, MemberCount: 1, Pack: pack, Offset: entries[0].Offset, Size: uint32(len(entries[0].Body))}, nil
}

func (c *testCluster) sealPackOn(holderID uint64) registry.Body {
	body, err := c.sealPack(holderID, packcore.Placement{VoterIDs: []uint64{holderID}}, packstore.PriorityClaim)
	require.NoError(c.t, err)
	return body
}

func (c *testCluster) replicatePack() error {
	_, err := c.sealPack(1, packcore.Placement{VoterIDs: allVoters}, packstore.PriorityClaim)
	return err
}

func (r *testReplica) hasEveryPack() bool {
	return !slices.ContainsFunc(r.cluster.listSealed(), func(pack registry.Pack) bool {
		_, err := r.ReadLocalPack(pack)
		return err != nil
	})
}

func (r *testReplica) startRunning() {
	var running sync.WaitGroup
	running.Go(func() { r.Run(r.cluster.t.Context()) })
	r.cluster.t.Cleanup(running.Wait)
}

// waitForCopyResult repeats CopyMissing, because a stalled machine can make a peer unreachable.
func (r *testReplica) waitForCopyResult(expected error) {
	r.cluster.t.Helper()
	require.EventuallyWithT(r.cluster.t, func(t *assert.CollectT) { assert.ErrorIs(t, r.CopyMissing(r.cluster.t.Context()), expected) }, waitTimeout, time.Millisecond)
}

func TestPackNeedsAWritableMajority(t *testing.T) {
	c := newCluster(t)
	c.replicas[1].isDiskFull.Store(true)
	require.NoError(t, c.replicatePack())
	require.True(t, c.replicas[2].hasEveryPack() && c.replicas[3].hasEveryPack())
	c.replicas[2].isDiskFull.Store(true)
	require.Equal(t, apierror.StorageFailure, apierror.ReasonOf(c.replicatePack()))
}

func TestPackNeedsAReachableMajority(t *testing.T) {
	c := newCluster(t)
	require.NoError(t, c.replicas[2].config.Transport.Close())
	require.NoError(t, c.replicatePack())
	require.NoError(t, c.replicas[3].config.Transport.Close())
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(c.replicatePack()))
}

func TestReplicaThatCopiesTheLogGetsOnlyThePacksThatNeedIt(t *testing.T) {
	c := newCluster(t)
	behind := c.replicas[3]
	behind.isCopyingLog.Store(true)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.NoError(t, c.replicatePack())
		w := c.replicas[1].writer
		w.mutex.Lock()
		defer w.mutex.Unlock()
		assert.Equal(t, []bool{false, true}, []bool{w.deferrals[2] > 0, w.deferrals[3] > 0})
	}, waitTimeout, time.Millisecond)
	c.replicas[2].isDiskFull.Store(true)
	body, err := c.sealPack(1, packcore.Placement{VoterIDs: allVoters}, packstore.PriorityClaim)
	require.NoError(t, err)
	_, err = behind.ReadLocalBody(body)
	require.NoError(t, err)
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

func TestPackNeedsAResponsiveMajority(t *testing.T) {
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
	_, err = NewWriter(WriterConfig{Transport: sender}).StorePack(t.Context(), packcore.Placement{VoterIDs: []uint64{2}}, packstore.PriorityClaim, nil)
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(err))
	require.ErrorContains(t, err, "unresponsive")
}

func TestRemovedReplicaStoresNoPackOnMembers(t *testing.T) {
	c := newCluster(t)
	for _, memberID := range allVoters[1:] {
		c.replicas[memberID].config.Transport.SetPeers(nil)
	}
	require.ErrorContains(t, c.replicatePack(), "does not know replica 1 as a member")
}

func TestReadFallsBackToAPeerAndRunCopiesThePack(t *testing.T) {
	c := newCluster(t)
	body, reader := c.sealPackOn(3), c.replicas[1]
	_, err := reader.ReadLocalBody(body)
	require.Error(t, err)
	expected, err := c.replicas[3].ReadLocalBody(body)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		compressed, err := reader.ReadBody(c.t.Context(), body)
		assert.NoError(t, err)
		assert.Equal(t, expected, compressed)
	}, waitTimeout, time.Millisecond)
	reader.startRunning()
	require.Eventually(t, reader.hasEveryPack, waitTimeout, 10*time.Millisecond)
}

func TestWaitCompleteMakesReplicasCopyEveryPack(t *testing.T) {
	c := newCluster(t)
	for i := range 20 {
		c.sealPackOn(allVoters[i%len(allVoters)])
	}
	require.NoError(t, c.replicas[1].WaitComplete(t.Context(), allVoters, len(allVoters), 20))
	for _, r := range c.replicas {
		require.True(t, r.hasEveryPack())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, c.replicas[1].WaitComplete(ctx, allVoters, 1, 21), context.DeadlineExceeded)
}

func TestWaitVerifiedNamesWhatBlocksIt(t *testing.T) {
	closeHolder := func(c *testCluster) { require.NoError(t, c.replicas[3].config.Transport.Close()) }
	for expected, test := range map[string]struct {
		replicaIDs  []uint64
		injectFault func(*testCluster)
	}{
		"replica 3 is unreachable":             {[]uint64{1, 3}, closeHolder},
		"replicas [3] are unreachable":         {[]uint64{1}, closeHolder},
		"the packs of replica 3 has not ended": {[]uint64{3}, func(c *testCluster) { c.replicas[3].isHung.Store(true) }},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, func(config *Config) { config.Timeout, config.StallTimeout = time.Second, time.Second })
			c.sealPackOn(3)
			test.injectFault(c)
			c.replicas[3].startRunning()
			// A stalled machine can make replica 2 unreachable too.
			require.EventuallyWithT(t, func(attempt *assert.CollectT) {
				err := c.replicas[1].WaitVerified(t.Context(), test.replicaIDs, 1+len(test.replicaIDs)/2, 1, 1)
				assert.ErrorContains(attempt, err, expected)
				assert.Equal(attempt, apierror.OutcomeUnknown, apierror.ReasonOf(err))
			}, waitTimeout, time.Millisecond)
		})
	}
}

func TestReplicaIsReadyBeforeItsCopyEndsOnlyBesideACompleteMajority(t *testing.T) {
	c := newCluster(t)
	c.sealPackOn(2)
	c.replicas[1].isCopyingLog.Store(true)
	c.replicas[3].isNearlyFull.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 10*completeRetryDelay)
	defer cancel()
	require.ErrorIs(t, c.replicas[1].CopyMissing(ctx), context.DeadlineExceeded)

	c.replicas[3].isNearlyFull.Store(false)
	require.NoError(t, c.replicas[1].CopyMissing(t.Context()))
	require.False(t, c.replicas[1].hasEveryPack())
	require.True(t, c.replicas[3].hasEveryPack())
}

// fillWriteQueue blocks the replica's writes of packs until the test ends, and queues new packs until one is refused.
func (r *testReplica) fillWriteQueue() {
	const writeCount = 160
	r.isWriteHung.Store(true)
	var writes sync.WaitGroup
	r.cluster.t.Cleanup(writes.Wait)
	results, record := make(chan error, writeCount), packstore.Record{Content: make([]byte, 1<<20)}
	for range writeCount {
		writes.Go(func() { results <- r.config.Store.Put(packstore.PriorityClaim, record) })
	}
	require.ErrorIs(r.cluster.t, <-results, packstore.ErrBacklog)
}

func TestRestartedReplicaIsReadyWhileEveryWriteQueueIsFullAndEveryVoterLacksPacks(t *testing.T) {
	c := newCluster(t)
	for _, holderIDs := range [][]uint64{{1, 2}, {1, 3}, {2, 3}} {
		_, err := c.sealPack(holderIDs[0], packcore.Placement{VoterIDs: holderIDs}, packstore.PriorityClaim)
		require.NoError(t, err)
	}
	for _, r := range c.replicas {
		r.fillWriteQueue()
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, c.replicas[1].CopyMissing(ctx))
	require.False(t, c.replicas[1].hasEveryPack())
}

func TestCopyThatAStartNeedsWaitsInAFullWriteQueue(t *testing.T) {
	c := newCluster(t)
	c.sealPackOn(2)
	c.replicas[1].fillWriteQueue()
	c.replicas[3].isNearlyFull.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 10*completeRetryDelay)
	defer cancel()
	require.ErrorIs(t, c.replicas[1].CopyMissing(ctx), context.DeadlineExceeded)
}

func TestNearlyFullReplicaIsReadyWithoutPacksOnlyBesideACompleteMajority(t *testing.T) {
	for name, test := range map[string]struct {
		voters                          []uint64
		isThirdFull, hasReserve, isHeld bool
		expected                        error
	}{
		"the others are complete":            {voters: allVoters},
		"only a minority is complete":        {voters: allVoters, isThirdFull: true, expected: packcore.ErrNoSpace},
		"the reserve has space":              {voters: allVoters, isThirdFull: true, hasReserve: true, isHeld: true},
		"a non-member does not count":        {voters: []uint64{1, 2}, expected: packcore.ErrNoSpace},
		"a non-member without packs is idle": {voters: []uint64{2}, isThirdFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, func(config *Config) { config.Timeout = 10 * completeRetryDelay })
			c.voters = test.voters
			c.sealPackOn(2)
			c.replicas[1].isNearlyFull.Store(true)
			c.replicas[1].hasReserve.Store(test.hasReserve)
			c.replicas[3].isNearlyFull.Store(test.isThirdFull)
			c.replicas[1].waitForCopyResult(test.expected)
			require.Equal(t, test.isHeld, c.replicas[1].hasEveryPack())
		})
	}
}

// sealUnderLoad seals a pack while writer 1 has had enough load for the archive.
func (c *testCluster) sealUnderLoad(priority packstore.Priority) registry.Body {
	placement, writer := packcore.Placement{VoterIDs: allVoters, ArchiveURL: c.archiveURL, ArchiveIndex: 1}, c.replicas[1].writer
	writer.mutex.Lock() // The last put of an earlier pack may still read the time.
	writer.router, writer.getTime = packcore.Router{}, func() time.Duration { return 0 }
	writer.router.SelectRoute(-250*time.Millisecond, placement, 1<<30)
	writer.mutex.Unlock()
	body, err := c.sealPack(1, placement, priority)
	require.NoError(c.t, err)
	return body
}

func TestArchivedPackIsReadVerifiedAndAFailingArchiveIsBypassed(t *testing.T) {
	c := newCluster(t)
	require.False(t, c.sealUnderLoad(packstore.PriorityClaim).Pack.IsArchived, "the archive has no marker")
	bucket, err := archive.Open(t.Context(), c.archiveURL, common.Hash{})
	require.NoError(t, err)
	require.NoError(t, bucket.Initialize(t.Context()))
	require.False(t, c.sealUnderLoad(packstore.PrioritySeries).Pack.IsArchived)
	var body registry.Body
	require.Eventually(t, func() bool { // A stalled machine makes the archive count as slow.
		body = c.sealUnderLoad(packstore.PriorityClaim)
		return body.Pack.IsArchived
	}, waitTimeout, time.Millisecond)
	reader := c.replicas[2]
	_, err = reader.ReadLocalBody(body)
	require.Error(t, err)
	_, err = reader.ReadBody(t.Context(), body)
	require.NoError(t, err)
	pack, err := reader.FetchPack(t.Context(), body.Pack)
	require.NoError(t, err)

	pack[len(pack)-1]++
	require.NoError(t, bucket.Put(t.Context(), archive.GetPackKey(body.Pack.Name), pack))
	requireUnavailable := func(expectedText string) {
		_, bodyErr := reader.ReadBody(t.Context(), body)
		_, packErr := reader.FetchPack(t.Context(), body.Pack)
		for _, err := range []error{bodyErr, packErr} {
			require.ErrorContains(t, err, expectedText)
			require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
		}
	}
	requireUnavailable("in the archive is damaged")
	paths, err := filepath.Glob(strings.TrimPrefix(c.archiveURL, "file://") + "/*/packs")
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(paths[0]))
	requireUnavailable("no such object")
}

func TestPackOfAnOldViewIsReadFromTheArchiveOnceVerified(t *testing.T) {
	c := newCluster(t)
	pack := c.sealPackOn(3).Pack
	content, err := c.replicas[3].ReadLocalPack(pack)
	require.NoError(t, err)
	bucket, err := archive.Open(t.Context(), c.archiveURL, common.Hash{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(bucket.Initialize(t.Context()), bucket.Put(t.Context(), archive.GetPackKey(pack.Name), content), c.replicas[3].config.Transport.Close()))
	c.archivedNumber.Store(1)
	fetched, err := c.replicas[1].FetchPack(t.Context(), pack)
	require.NoError(t, err)
	require.Equal(t, content, fetched)
}
