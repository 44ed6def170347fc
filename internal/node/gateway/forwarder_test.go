package gateway

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/sealing"
	"github.com/wuyan-lending/bcr/internal/node/sealing/sealingpb"
	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

var testMembers = map[uint64]string{1: "first", 2: "second"}

// fakeReplicas answers the first batch with firstErr, or never if that is nil, and each later one with laterOutcome.
type fakeReplicas struct {
	firstErr     error
	laterOutcome sealing.Outcome
	firstID      atomic.Uint64
}

func (*fakeReplicas) SetPeers(map[uint64]string) {}

func (f *fakeReplicas) Call(ctx context.Context, to uint64, _ lanes.Lane, method string, _ []byte) ([]byte, error) {
	switch isFirst := method == sealing.MethodCommit && f.firstID.CompareAndSwap(0, to); {
	case f.firstErr == nil && f.firstID.Load() == to:
		<-ctx.Done()
		return nil, ctx.Err()
	case isFirst:
		return nil, f.firstErr
	case method == sealing.MethodCommit:
		return sealing.EncodeOutcomes([]sealing.Outcome{f.laterOutcome})
	default:
		return proto.Marshal(&sealingpb.ReplicaStatus{CommitIndex: 1, RegistryEpoch: 1, PeerAddresses: testMembers})
	}
}

// forwardClaim starts with one member, so the other is known only from its status.
func forwardClaim(t *testing.T, fake *fakeReplicas) (outcome sealing.Outcome) {
	replicas := newReplicaSet(fake, func(_, _ *sealingpb.ReplicaStatus) bool { return true }, nil)
	go replicas.pollReplicas(t.Context(), map[uint64]string{1: testMembers[1]})
	synctest.Wait()
	filter, err := claim.NewFilter([]claim.Term{{Slot: claim.Topic1}})
	require.NoError(t, err)
	candidate := &sealing.Candidate{IsVerified: true, Finish: func(final sealing.Outcome) { outcome = final }}
	candidate.Claim = &claim.Claim{Scope: claim.Scope{Filter: filter}}
	newForwarder(replicas, nil).commitUnpacked(t.Context(), []*sealing.Candidate{candidate})
	return candidate.ConcludeOutcome(outcome)
}

func TestRefusalAfterAResendIsAnUnknownOutcome(t *testing.T) {
	overdraft, storedOverdraft := &apierror.Error{Reason: apierror.InsufficientFunds}, &apierror.Error{Reason: apierror.InsufficientFunds, Stored: true}
	noQuorum := &apierror.Error{Reason: apierror.NoQuorum}
	for name, test := range map[string]struct {
		firstErr, laterErr error
		expected           apierror.Reason
	}{
		"lost, then sealed":            {io.EOF, nil, 0},
		"lost, then refused":           {io.EOF, overdraft, apierror.OutcomeUnknown},
		"lost, then refused for good":  {io.EOF, storedOverdraft, apierror.InsufficientFunds},
		"lost, then without a quorum":  {io.EOF, noQuorum, apierror.OutcomeUnknown},
		"not sent, then refused":       {transport.ErrNotSent, overdraft, apierror.InsufficientFunds},
		"refused by every one of them": {noQuorum, noQuorum, apierror.NoQuorum},
	} {
		synctest.Test(t, func(t *testing.T) {
			outcome := forwardClaim(t, &fakeReplicas{firstErr: test.firstErr, laterOutcome: sealing.Outcome{Err: test.laterErr}})
			require.Equal(t, test.expected, apierror.ReasonOf(outcome.Err), name)
		})
	}
}

func TestBatchLeavesASilentReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime, sealed := time.Now(), sealing.Outcome{CommitIndex: 9, Sequence: 1}
		require.Equal(t, sealed, forwardClaim(t, &fakeReplicas{laterOutcome: sealed}))
		require.LessOrEqual(t, time.Since(startTime), statusInterval+statusTimeout+retryDelay)
	})
}

func TestLeaderGetsOnlyABatchThatEveryFollowerHasFailed(t *testing.T) {
	replicas := &replicaSet{latest: &sealingpb.ReplicaStatus{LeaderId: 1}, ready: map[*upstream]struct{}{{id: 1}: {}, {id: 2, candidateCount: 100}: {}}}
	for followerAttemptCount, expectedID := range []uint64{2, 1} {
		selected, _, err := replicas.selectUpstream(1, map[uint64]int{2: followerAttemptCount})
		require.NoError(t, err)
		require.Equal(t, expectedID, selected.id)
	}
}

func TestSlowFollowerGetsOnlyABatchThatEveryOtherReplicaHasFailed(t *testing.T) {
	replicas := &replicaSet{latest: &sealingpb.ReplicaStatus{LeaderId: 1}, ready: map[*upstream]struct{}{
		{id: 1, readDelay: 30 * time.Millisecond}: {}, {id: 2, readDelay: 100 * time.Millisecond}: {}, {id: 3, readDelay: 50 * time.Millisecond, candidateCount: 100}: {},
	}}
	attemptCounts := map[uint64]int{}
	for _, expectedID := range []uint64{3, 1, 2} {
		selected, _, err := replicas.selectUpstream(1, attemptCounts)
		require.NoError(t, err)
		require.Equal(t, expectedID, selected.id)
		attemptCounts[selected.id]++
	}
}

func TestGatewayStopsInAnotherRegistryEpoch(t *testing.T) {
	var failure error
	cache := &headerCache{fail: func(err error) { failure = err }}
	require.False(t, cache.followStatus(&sealingpb.ReplicaStatus{RegistryEpoch: 1}, &sealingpb.ReplicaStatus{RegistryEpoch: 2}))
	require.ErrorContains(t, failure, "registry epoch changed")
}

// countingReplicas counts the polls of each of five idle replicas.
type countingReplicas struct{ pollCounts [5]atomic.Int64 }

func (*countingReplicas) SetPeers(map[uint64]string) {}

func (c *countingReplicas) Call(_ context.Context, to uint64, _ lanes.Lane, _ string, _ []byte) ([]byte, error) {
	c.pollCounts[to-1].Add(1)
	return proto.Marshal(&sealingpb.ReplicaStatus{CommitIndex: 1, PeerAddresses: map[uint64]string{1: "a", 2: "b", 3: "c", 4: "d", 5: "e"}})
}

func TestReadyReplicasTakeTurnsToAnswerPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 10
		fake := new(countingReplicas)
		replicas := newReplicaSet(fake, func(_, _ *sealingpb.ReplicaStatus) bool { return true }, nil)
		go replicas.pollReplicas(t.Context(), map[uint64]string{1: "a"})
		time.Sleep(roundCount*time.Duration(len(fake.pollCounts))*statusInterval + statusInterval/2)
		for i := range fake.pollCounts {
			require.EqualValues(t, 1+roundCount, fake.pollCounts[i].Load())
		}
	})
}
