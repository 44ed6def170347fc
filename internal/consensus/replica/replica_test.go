package replica_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestConcurrentProposalsGetTheirOwnResults(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	var group errgroup.Group
	for i := range 300 {
		group.Go(func() error {
			command := fmt.Sprint("command ", i)
			if result, err := cluster.proposeCommand(uint64(i%3+1), command); err != nil || result != command {
				return fmt.Errorf("%q returned %v: %w", command, result, err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestLinearizableReadSeesWriteOfAnotherReplica(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	for i := range uint64(30) {
		cluster.requireReplicated(i%3+1, (i+1)%3+1)
	}
}

func TestStoppedLeaderIsReplacedAndRejoins(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.requireSuccess(func() error { return cluster.replicas[2].HandOverLeadership(t.Context(), 1) })
	cluster.replicas[1].stop()
	cluster.requireReplicated(2, 3)
	cluster.startReplica(1)
	cluster.requireReplicated(2, 1)
}

func TestHandoverDoesNotTrustAnUnconfirmedLeader(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.requireSuccess(func() error { return cluster.replicas[1].HandOverLeadership(t.Context(), 1) })
	cluster.replicas[2].stop()
	cluster.replicas[3].stop()
	require.Error(t, cluster.replicas[1].HandOverLeadership(t.Context(), 1))
}

func TestHandoverDoesNotTrustAReplayedTerm(t *testing.T) {
	const observerID, targetID, lastID = 1, 2, 3
	cluster := startCluster(t, 5, 5)
	handOver := func(id uint64) {
		cluster.requireSuccess(func() error { return cluster.replicas[id].HandOverLeadership(t.Context(), id) })
	}
	handOver(4)
	fromTarget, fromLast := cluster.getLinkMutex(targetID, observerID), cluster.getLinkMutex(lastID, observerID)
	fromLast.Lock()
	defer fromLast.Unlock()
	fromTarget.Lock()
	release := sync.OnceFunc(fromTarget.Unlock)
	defer release()
	handOver(targetID)
	handOver(lastID)
	endedTerm := cluster.replicas[lastID].GetStatus().Term - 1

	time.AfterFunc(50*time.Millisecond, release) // The observer learns of the target's term during the call.
	observer := cluster.replicas[observerID]
	if observer.HandOverLeadership(t.Context(), targetID) == nil {
		require.Greater(t, observer.GetStatus().Term, endedTerm)
	}
}

func TestReplicaWithoutQuorumRefuses(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.replicas[1].stop()
	cluster.replicas[2].stop()
	ctx, cancel := cluster.replicas[3].CancelOnRefusal(t.Context())
	defer cancel()
	require.Eventually(t, func() bool { return ctx.Err() != nil }, testTimeout, time.Millisecond)
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(context.Cause(ctx)))

	_, err := cluster.replicas[3].Propose(t.Context(), replica.PriorityRefutation, []byte("refused"))
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(err))
	_, err = cluster.replicas[3].WaitLinearizable(t.Context())
	require.Equal(t, apierror.NoQuorum, apierror.ReasonOf(err))
}

func TestStoppedReplicaRefuses(t *testing.T) {
	stopped := startCluster(t, 1, 1).replicas[1]
	stopped.stop()
	_, err := stopped.Propose(t.Context(), replica.PriorityNormal, []byte("refused"))
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	require.Error(t, stopped.GetStatus().Refusal)
}

func TestCommandSizeIsLimited(t *testing.T) {
	single := startCluster(t, 1, 1).replicas[1]
	for _, size := range []int{0, replica.MaxCommandBytes + 1} {
		_, err := single.Propose(t.Context(), replica.PriorityNormal, make([]byte, size))
		require.Equal(t, apierror.LimitExceeded, apierror.ReasonOf(err))
	}
}

func TestWaitAppliedEndsWithItsContext(t *testing.T) {
	single := startCluster(t, 1, 1).replicas[1]
	require.NoError(t, single.WaitApplied(t.Context(), single.GetStatus().AppliedIndex+1))
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(single.WaitApplied(ctx, 1<<40)))
}

func permitChanges(context.Context) error { return nil }

func TestCallWithoutChangesInvalidatesAnEarlierChange(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	refusal, isSuperseded := apierror.New(apierror.Superseded, "superseded"), false
	addAfterCheck := func(ctx context.Context) error {
		if isSuperseded {
			return refusal
		}
		_, err := cluster.replicas[2].AddMember(ctx, cluster.members[2], permitChanges)
		isSuperseded = err == nil
		return err
	}
	cluster.requireSuccess(func() error {
		_, err := cluster.replicas[1].RemoveMember(t.Context(), 3, addAfterCheck)
		if require.Error(t, err); apierror.ReasonOf(err) == apierror.Superseded {
			return nil
		}
		return err
	})
	require.Equal(t, []uint64{1, 2, 3}, cluster.replicas[1].GetStatus().Membership.GetVoters())
}

func TestWaitingMembershipChangeEndsOnceSuperseded(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.requireSuccess(func() error { return cluster.replicas[1].GetStatus().Refusal })
	cluster.copyErr.Store(&assert.AnError)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	reason := apierror.Unavailable // The first check fails without ending the wait.
	changed := cluster.members[0]
	changed.ClientURL += "/changed"
	_, err := cluster.replicas[1].AddMember(ctx, changed, func(context.Context) error {
		defer func() { reason = apierror.Superseded }()
		return apierror.New(reason, "precondition failed")
	})
	require.Equal(t, apierror.Superseded, apierror.ReasonOf(err))
}

func TestWaitingMembershipChangeEndsOnAReplicaWithoutAQuorum(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.copyErr.Store(&assert.AnError)
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	changed, isWaiting := cluster.members[0], false
	changed.ClientURL += "/changed"
	var err error
	for !isWaiting && ctx.Err() == nil { // An election can refuse the call before it waits.
		_, err = cluster.replicas[1].AddMember(ctx, changed, func(context.Context) error {
			isWaiting = true
			cluster.replicas[2].stop()
			cluster.replicas[3].stop()
			return nil
		})
	}
	require.NoError(t, ctx.Err())
	require.Equal(t, apierror.OutcomeUnknown, apierror.ReasonOf(err))
}

func TestWaitForTransitionNamesTheUnreachableVoters(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	withoutCaller := replica.Membership{Members: []replica.Member{{ID: 2}, {ID: 3}}}
	require.ErrorContains(t, cluster.replicas[1].WaitForTransition(ctx, withoutCaller), "replicas [2 3] are unreachable")
}

func TestWaitForTransitionEndsIfTheReachableVotersHaveNoLeader(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.replicas[2].stop()
	cluster.replicas[3].stop()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	unapplied := replica.Membership{Index: 1 << 40, Members: []replica.Member{{ID: 1}}}
	require.ErrorContains(t, cluster.replicas[1].WaitForTransition(ctx, unapplied), "replicas [1] have had no leader")
}

func TestMemberIsAddedAndLeaderIsRemoved(t *testing.T) {
	cluster := startCluster(t, 3, 4)
	cluster.startReplica(4)
	cluster.requireSuccess(func() error {
		_, err := cluster.replicas[2].AddMember(t.Context(), cluster.members[3], permitChanges)
		return err
	})
	cluster.requireSuccess(func() error { return cluster.replicas[2].HandOverLeadership(t.Context(), 1) })
	cluster.requireSuccess(func() error {
		_, err := cluster.replicas[2].RemoveMember(t.Context(), 1, permitChanges)
		return err
	})
	cluster.requireReplicated(3, 4)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.ErrorContains(t, cluster.replicas[1].GetStatus().Refusal, "was removed")
	}, time.Minute, 10*time.Millisecond)
	cluster.replicas[1].stop()
	cluster.replicas[2].stop()
	cluster.requireReplicated(3, 4)
	require.Equal(t, []uint64{2, 3, 4}, cluster.replicas[4].GetStatus().Membership.GetVoters())
}

func TestRemovalOfANonMemberIsRecorded(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	for _, id := range []uint64{7, 7, 0} {
		cluster.requireSuccess(func() error {
			_, err := cluster.replicas[1].RemoveMember(t.Context(), id, permitChanges)
			return err
		})
	}
	cluster.requireReplicated(1, 2)
	membership := cluster.replicas[1].GetStatus().Membership
	require.True(t, membership.IsRemoved(7))
	require.Equal(t, []uint64{1, 2, 3}, membership.GetVoters())
}

func TestInvalidAdministrationIsRefused(t *testing.T) {
	single := startCluster(t, 1, 1).replicas[1]
	_, err := single.RemoveMember(t.Context(), 1, permitChanges)
	require.ErrorContains(t, err, "only voter")
	_, err = single.AddMember(t.Context(), replica.Member{ID: 1, PeerAddress: "another address"}, permitChanges)
	require.ErrorContains(t, err, "remove it first")
	_, err = single.AddMember(t.Context(), replica.Member{}, permitChanges)
	require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	require.ErrorContains(t, single.HandOverLeadership(t.Context(), 2), "not among the voters")
	require.ErrorContains(t, single.Vouch(t.Context(), bcrv1.VouchSubject_VOUCH_SUBJECT_UNSPECIFIED), "not waiting")
}

func TestAddMemberRejectsThePeerAddressOfAnotherMember(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	_, err := cluster.replicas[1].AddMember(t.Context(), replica.Member{ID: 2, PeerAddress: cluster.members[0].PeerAddress}, permitChanges)
	require.ErrorContains(t, err, "another member has peer address")
}

func TestEmptyDiskIsRefilledFromStreamedSnapshot(t *testing.T) {
	replica.LimitRetainedLog(t, 8<<10)
	cluster := startCluster(t, 3, 3)
	for range 200 {
		cluster.requireReplicated(1, 2)
	}
	cluster.replicas[3].stop()
	delete(cluster.directories, 3)
	cluster.startReplica(3)
	cluster.requireReplicated(1, 3)
	require.Positive(t, cluster.replicas[3].state.restoreCount.Load())
}

func TestOperatorCommandInvalidatesChangeInTransit(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	isSuperseded := false
	proposeAfterCheck := func(ctx context.Context) error {
		if isSuperseded {
			return apierror.New(apierror.Superseded, "superseded")
		}
		_, err := cluster.replicas[2].Propose(ctx, replica.PriorityOperator, []byte("later command"))
		isSuperseded = err == nil
		return err
	}
	err := retryUntilTimeout(func() error {
		_, err := cluster.replicas[1].RemoveMember(t.Context(), 3, proposeAfterCheck)
		return err
	})
	require.Equal(t, apierror.Superseded, apierror.ReasonOf(err))
	require.Equal(t, []uint64{1, 2, 3}, cluster.replicas[1].GetStatus().Membership.GetVoters())
}

func TestMemberLimitIgnoresEditedInitialMembers(t *testing.T) {
	cluster := startCluster(t, 2, 4)
	cluster.startReplica(3)
	addMember := func(proposerID, id uint64) error {
		return retryUntilTimeout(func() error {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			_, err := cluster.replicas[proposerID].AddMember(ctx, cluster.members[id-1], permitChanges)
			return err
		})
	}
	require.NoError(t, addMember(1, 3))
	cluster.replicas[3].stop()
	cluster.voterCount = 3
	cluster.startReplica(3)
	cluster.startReplica(4)
	require.ErrorContains(t, addMember(3, 4), "initialized with 2 replicas can have at most 3 members")
}

func TestRemovedReplicaCannotRead(t *testing.T) {
	cluster := startCluster(t, 3, 3)
	cluster.transports[0].HandleReadCall("read", func(context.Context, uint64, []byte) ([]byte, error) { return nil, nil })
	cluster.requireSuccess(func() error {
		_, err := cluster.replicas[1].RemoveMember(t.Context(), 3, permitChanges)
		return err
	})
	cluster.replicas[3].stop()
	for id, isRemoved := range map[uint64]bool{2: false, 3: true} {
		reader := cluster.transports[id-1]
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			stream, err := reader.OpenStream(t.Context(), 1, "snapshot")
			require.NoError(collect, err)
			defer stream.Close()
			_, snapshotErr := stream.Read(make([]byte, 1))
			_, callErr := reader.Call(t.Context(), 1, lanes.Body, "read", nil)
			if isRemoved {
				require.ErrorIs(collect, snapshotErr, io.EOF)
				require.ErrorContains(collect, callErr, "which was removed")
			} else {
				require.NoError(collect, errors.Join(snapshotErr, callErr))
			}
		}, testTimeout, 10*time.Millisecond)
	}
}
