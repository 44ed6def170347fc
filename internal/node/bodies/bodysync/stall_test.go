package bodysync

import (
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodystore"
)

func TestWaitCompleteNamesWhatItCannotReach(t *testing.T) {
	for expected, replicaIDs := range map[string][]uint64{"replica 3 is unreachable": {1, 3}, "replicas [3] are unreachable": {1}} {
		cluster := newCluster(t)
		cluster.sealClaim(3)
		cluster.replicas[1].config.StallTimeout = time.Second
		require.NoError(t, cluster.replicas[3].config.Transport.Close())
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var err error
		// A stalled machine can make replica 2 unreachable too.
		for ctx.Err() == nil && (err == nil || !strings.Contains(err.Error(), expected)) {
			err = cluster.replicas[1].WaitVerified(ctx, replicaIDs, 1+len(replicaIDs)/2, 1, 1)
		}
		require.NoError(t, ctx.Err(), "expected %q, got %v", expected, err)
		require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
	}
}

func TestStallDetectorEndsOnlyAWaitThatCannotSucceed(t *testing.T) {
	getTime := func(seconds int64) time.Time { return time.Unix(seconds, 0) }
	onlyResponsive := func(expectedID uint64) func(uint64) bool { return func(id uint64) bool { return id == expectedID } }
	blockedErr := apierror.New(blockedReason, "no space")

	detector := newStallDetector([]uint64{1}, 1, time.Minute, getTime(0))
	require.NoError(t, detector.checkProgress(getTime(59), onlyResponsive(0)), "a late start")
	detector.recordResult(1, getTime(59), blockedErr)
	require.NoError(t, detector.checkProgress(getTime(9000), onlyResponsive(1)), "a long copy")
	detector.recordResult(1, getTime(9000), context.DeadlineExceeded)
	detector.recordResult(1, getTime(9001), blockedErr)
	require.NoError(t, detector.checkProgress(getTime(9001), onlyResponsive(1)), "a new failure")
	detector.recordResult(1, getTime(9061), blockedErr)
	require.ErrorContains(t, detector.checkProgress(getTime(9061), onlyResponsive(1)), "replica 1: no space")

	detector = newStallDetector(allVoters, 2, time.Minute, getTime(0))
	detector.recordResult(1, getTime(1), nil)
	require.NoError(t, detector.checkProgress(getTime(100), onlyResponsive(2)), "a complete and a responsive replica")
	require.NoError(t, detector.checkProgress(getTime(159), onlyResponsive(0)))
	require.ErrorContains(t, detector.checkProgress(getTime(160), onlyResponsive(0)), "replica 2 is unreachable; replica 3 is unreachable")
}

func TestFailedBodyWriteCountsAsBlocked(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(2, 3)
	cluster.replicas[1].isDiskFull.Store(true)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := cluster.replicas[1].handleComplete(context.Background(), 2, make([]byte, 8))
		assert.ErrorIs(t, err, errorfs.ErrInjected)
		assert.Equal(t, blockedReason, apierror.ReasonOf(err))
	}, 30*time.Second, time.Millisecond)
}

func TestLaggingReplicaCountsAsBlockedOnlyIfItsLogIsBlocked(t *testing.T) {
	cluster := newCluster(t)
	var logErr error
	cluster.replicas[1].config.CheckLog = func() error { return logErr }
	requestCompletion := func() error {
		_, err := cluster.replicas[1].handleComplete(t.Context(), 2, binary.BigEndian.AppendUint64(nil, 100))
		return err
	}
	for range 2 {
		require.Equal(t, apierror.Recovering, apierror.ReasonOf(requestCompletion()), "a long copy")
	}
	logErr = errors.New("no leader")
	require.Equal(t, blockedReason, apierror.ReasonOf(requestCompletion()))
	cluster.sealClaim()
	require.Equal(t, apierror.Recovering, apierror.ReasonOf(requestCompletion()), "the applied index has advanced")
	require.ErrorContains(t, requestCompletion(), "applied index 1 stays below 100: no leader")
}

func TestDisconnectedReplicaCountsAsBlockedOnlyIfItStoresNoBody(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	cluster.sealClaim(2, 3)
	cluster.waitForCopyResult(nil)
	cluster.sealClaim(2, 3)
	for _, peerID := range []uint64{2, 3} {
		require.NoError(t, cluster.replicas[peerID].config.Transport.Close())
		require.Eventually(t, func() bool { return !receiver.isConnected(peerID) }, 30*time.Second, time.Millisecond)
	}
	for _, isBlocked := range []bool{false, true} {
		_, err := receiver.handleComplete(t.Context(), 2, make([]byte, 8))
		require.ErrorIs(t, err, errNoMajority)
		require.Equal(t, isBlocked, apierror.ReasonOf(err) == blockedReason)
	}
}

func TestFailedBodyWriteCountsAsBlockedOnlyIfNoOtherSucceeded(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	cluster.sealClaim(2, 3)
	cluster.waitForCopyResult(nil)
	receiver.isDiskFull.Store(true)
	cluster.sealClaim(2, 3)
	_, err := receiver.handleComplete(t.Context(), 2, make([]byte, 8))
	require.Error(t, err)
	require.NotEqual(t, blockedReason, apierror.ReasonOf(err))
}

func TestCopyThatWaitsForABlockedLogCountsAsBlocked(t *testing.T) {
	cluster := newCluster(t)
	cluster.sealClaim(2, 3)
	logErr := errors.New("no leader")
	cluster.replicas[1].config.WaitForLog = func(context.Context) error { return logErr }
	_, err := cluster.replicas[1].handleComplete(t.Context(), 2, make([]byte, 8))
	require.ErrorIs(t, err, logErr)
	require.Equal(t, blockedReason, apierror.ReasonOf(err))
}

func TestUnreachableBodyCountsAsBlockedWhileNewBodiesAreStored(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	cluster.sealClaim(3)
	require.NoError(t, cluster.replicas[3].config.Transport.Close())
	cluster.waitForCopyResult(errNoReachableCopy)
	var err error
	require.Eventually(t, func() bool { // A stalled machine can make replica 2 unreachable too.
		reference, _ := cluster.sealClaim(2)
		_, err = receiver.handleComplete(t.Context(), 2, make([]byte, 8))
		return receiver.hasBody(reference) && errors.Is(err, errNoReachableCopy) && !errors.Is(err, bodystore.ErrSearchIncomplete)
	}, 30*time.Second, time.Millisecond)
	require.Equal(t, blockedReason, apierror.ReasonOf(err))
}

func TestRecoveringReplicaConfirmsNoBodies(t *testing.T) {
	receiver := newCluster(t).replicas[1]
	isRecovering, logErr := true, error(nil)
	receiver.config.IsRecovering, receiver.config.CheckLog = func() bool { return isRecovering }, func() error { return logErr }
	requestCompletion := func() error {
		_, err := receiver.handleComplete(t.Context(), 2, make([]byte, 16))
		return err
	}
	require.Equal(t, apierror.Recovering, apierror.ReasonOf(requestCompletion()))
	logErr = errors.New("its data directory is from an earlier epoch")
	require.Equal(t, blockedReason, apierror.ReasonOf(requestCompletion()))
	require.ErrorContains(t, requestCompletion(), logErr.Error())
	isRecovering, logErr = false, nil
	require.NoError(t, requestCompletion())
}

func TestBodyOutsideAReachableMinorityCountsAsBlockedWhileNewBodiesAreStored(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	cluster.sealClaim(2, 3)
	for _, peerID := range []uint64{2, 3} {
		require.NoError(t, cluster.replicas[peerID].config.Transport.Close())
		require.Eventually(t, func() bool { return !receiver.isConnected(peerID) }, 30*time.Second, time.Millisecond)
	}
	receiver.copiedCount.Add(1) // It stands for a newly sealed body from a replica of that minority.
	_, err := receiver.handleComplete(t.Context(), 2, make([]byte, 8))
	require.ErrorIs(t, err, errNoMajority)
	require.Equal(t, blockedReason, apierror.ReasonOf(err))
}

func TestReplicaThatRefusesToJoinNeitherTakesNorDeletesABody(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	orphanID := common.Hash{1}
	require.NoError(t, receiver.config.Store.Put(t.Context(), orphanID, []byte{1}, 0))
	receiver.isDiskFull.Store(true) // A failed write closes the segment, and only a closed one loses its orphans.
	require.Error(t, receiver.config.Store.Put(t.Context(), common.Hash{2}, []byte{1}, 0))
	receiver.isDiskFull.Store(false)
	cluster.sealClaim()
	isRecovering := true
	receiver.config.IsRecovering = func() bool { return isRecovering }
	receiver.config.CheckLog = func() error { return errors.New("its data directory is from an earlier epoch") }
	request := make([]byte, putHeaderBytes+1)
	for _, isRecovering = range []bool{true, false} {
		require.NoError(t, receiver.deleteOrphans(t.Context()))
		require.Equal(t, isRecovering, receiver.hasBody(Reference{ClaimID: orphanID}))
		_, err := receiver.handlePut(t.Context(), 2, request)
		require.Equal(t, isRecovering, apierror.ReasonOf(err) == apierror.Recovering)
	}
}

func TestCopyOnAFailedDiskCountsAsBlocked(t *testing.T) {
	receiver := newCluster(t).replicas[1]
	receiver.config.FetchTimeout = time.Millisecond
	receiver.config.CheckLog = func() error { return apierror.New(apierror.StorageFailure, "the disk is stalled") }
	require.NoError(t, receiver.copyLock.Acquire(t.Context(), 1)) // A copy whose write hangs holds the lock.
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := receiver.handleComplete(ctx, 2, make([]byte, 8))
	require.ErrorContains(t, err, "the disk is stalled")
	require.Equal(t, blockedReason, apierror.ReasonOf(err))
	require.NoError(t, ctx.Err())
}

func TestDiskFaultAfterProgressStartsANewStall(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	cluster.sealClaim(2, 3)
	cluster.waitForCopyResult(nil)
	receiver.config.FetchTimeout = time.Millisecond
	receiver.config.CheckLog = func() error { return apierror.New(apierror.StorageFailure, "the disk is stalled") }
	require.NoError(t, receiver.copyLock.Acquire(t.Context(), 1))
	for _, isBlocked := range []bool{false, true} {
		_, err := receiver.handleComplete(t.Context(), 2, make([]byte, 8))
		require.ErrorContains(t, err, "the disk is stalled")
		require.Equal(t, isBlocked, apierror.ReasonOf(err) == blockedReason)
	}
}

func TestVerificationOnAFailedDiskCountsAsBlocked(t *testing.T) {
	receiver := newCluster(t).replicas[1]
	receiver.config.FetchTimeout = time.Millisecond
	receiver.config.CheckLog = func() error { return apierror.New(apierror.StorageFailure, "the disk is stalled") }
	receiver.config.State = hungState{receiver.config.State, t.Context()}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	results := make(chan error, 1)
	go func() {
		_, err := receiver.handleComplete(ctx, 2, make([]byte, 16))
		results <- err
	}()
	select {
	case err := <-results:
		require.Equal(t, blockedReason, apierror.ReasonOf(err))
	case <-ctx.Done():
		require.Fail(t, "the verification did not end")
	}
}

// hungState is a State whose reads of the disk ignore the caller's context.
type hungState struct {
	State
	testCtx context.Context
}

func (s hungState) ListBodies(uint64) ([]Reference, uint64, error) {
	<-s.testCtx.Done()
	return nil, 0, s.testCtx.Err()
}

func TestFailedBodyStoreCountsAsBlocked(t *testing.T) {
	receiver := newCluster(t).replicas[1]
	store, err := bodystore.Open(bodystore.Config{FS: vfs.NewMem(), Directory: "/bodies", Logger: receiver.config.Logger})
	require.NoError(t, err)
	require.NoError(t, store.Close())
	receiver.config.Store = store
	_, err = receiver.handleComplete(t.Context(), 2, make([]byte, 8))
	require.ErrorIs(t, err, bodystore.ErrIndexClosed)
	require.Equal(t, blockedReason, apierror.ReasonOf(err))
}

func TestVerificationOfNewClaimsIsNoProgressOfABlockedCopy(t *testing.T) {
	cluster := newCluster(t)
	receiver := cluster.replicas[1]
	cluster.sealClaim(2, 3)
	receiver.config.CheckDiskSpace = refuseDiskSpace
	var err error
	for range 3 {
		cluster.sealClaim(2, 3)
		_, err = receiver.handleComplete(t.Context(), 2, make([]byte, 16))
	}
	require.Equal(t, blockedReason, apierror.ReasonOf(err))
}

func TestRepairBodyDoesNotRepeatTheLocalRead(t *testing.T) {
	cluster := newCluster(t)
	reference, _ := cluster.sealClaim(1, 2)
	receiver := cluster.replicas[1]
	var requestCount atomic.Int64
	for _, peerID := range []uint64{2, 3} {
		peer := cluster.replicas[peerID]
		peer.config.Transport.HandleReadCall(methodGet, func(ctx context.Context, from uint64, request []byte) ([]byte, error) {
			requestCount.Add(1)
			return peer.handleGet(ctx, from, request)
		})
	}
	require.Eventually(t, func() bool {
		_, err := receiver.RepairBody(t.Context(), reference, bodystore.ErrUnreadable)
		return err == nil && requestCount.Load() > 0
	}, 30*time.Second, time.Millisecond)
}

// Expected to fail: a verification whose reads hang should count as blocked. The test passes while it does not if the log still works.
func TestKnownIssueHungBodyStoreBesideAWorkingLogEndsNoVerification(t *testing.T) {
	receiver := newCluster(t).replicas[1]
	receiver.config.FetchTimeout, receiver.config.StallTimeout = time.Millisecond, time.Millisecond
	receiver.config.State = hungState{receiver.config.State, t.Context()}
	var hasAnswered atomic.Bool
	go func() {
		_, _ = receiver.handleComplete(t.Context(), 2, make([]byte, 16))
		hasAnswered.Store(true)
	}()
	require.Never(t, hasAnswered.Load, 300*time.Millisecond, 10*time.Millisecond)
}

// growingState seals a claim before each listing, as a load does that outruns the reads of a slow disk.
type growingState struct {
	State
	sealClaim func()
}

func (s growingState) ListBodies(afterSequence uint64) ([]Reference, uint64, error) {
	s.sealClaim()
	return s.State.ListBodies(afterSequence)
}

func TestVerificationEndsAtTheClaimsThatPrecededIt(t *testing.T) {
	const initialClaimCount, maxAddedCount = 7, 100
	cluster := newCluster(t)
	for range initialClaimCount {
		cluster.sealClaim(1)
	}
	receiver, addedCount := cluster.replicas[1], 0
	receiver.config.State = growingState{receiver.config.State, func() {
		if addedCount < maxAddedCount {
			addedCount++
			cluster.sealClaim(1)
		}
	}}
	for range 2 { // A repeated call may have a later commit index, so it also reads the claims sealed since the first.
		sealedCount := cluster.state.GetAppliedIndex()
		require.NoError(t, receiver.verifyBodies(t.Context(), 1))
		require.GreaterOrEqual(t, receiver.verifier.sequence, sealedCount)
		require.Less(t, addedCount, maxAddedCount)
	}
}
