package node_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/apierror/connecterror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestGetBodyReturnsTheCompressedMembers(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, subject := range []history{emptyHistory, inlineHistory, externalHistory} {
		draft := cluster.draftClaim(subject)
		response, err := cluster.newClientFrom(1).GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: cluster.sealClaim(draft).GetClaimId()})
		require.NoError(t, err)
		require.NotZero(t, response.GetCommitIndex())
		if subject.eventCount == 0 {
			require.Empty(t, response.GetBody())
		} else {
			require.NoError(t, packcodec.VerifyBody(response.GetBody(), draft.MembersRoot))
		}
	}
}

func TestMembersAndAbsenceProofsAreServedByEveryReplica(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		for subject, protocol := range map[history]connect.ClientOption{
			emptyHistory: connect.WithGRPC(), inlineHistory: connect.WithGRPCWeb(),
			externalHistory: connect.WithProtoJSON(), largestHistory: connect.WithGRPC(),
		} {
			draft := cluster.draftClaim(subject)
			request, claimID := draft.signRequest()
			_, err := newHTTP2Client(t, cluster.urls[0], &http.Transport{DialContext: cluster.network.DialContext}, protocol).SubmitClaim(t.Context(), request)
			require.NoError(t, err)
			for i := range cluster.urls {
				replica := cluster.newDirectClient(i)
				page, err := replica.ListMembers(t.Context(), &bcrv1.ListMembersRequest{ClaimId: claimID, Offset: draft.MemberCount / 2, Limit: 1})
				require.NoError(t, err)
				require.EqualValues(t, subject.eventCount, page.GetMemberCount())
				require.Len(t, page.GetMembers(), int(min(1, subject.eventCount)))
				for _, member := range page.GetMembers() {
					require.Equal(t, subject.eventCount/2+1, member.GetPosition().GetHeight())
				}

				absent := ledger.Position{Height: 2, LogIndex: 7}
				response, err := replica.GetAbsenceProof(t.Context(), &bcrv1.GetAbsenceProofRequest{ClaimId: claimID, Position: absent.ToProto()})
				require.NoError(t, err)
				proof, err := claim.AbsenceProofFromProto(response.GetProof())
				require.NoError(t, err)
				require.NoError(t, proof.Verify(draft.MembersRoot, absent))
			}
		}
	})
}

func TestVerdictsFollowSettlementAndEvidence(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	complete := cluster.draftClaim(emptyHistory)
	complete.ThroughHeight, complete.WindowMs = inlineHistory.eventCount, minWindowMs
	cluster.sealClaim(complete)
	unrefuted := cluster.sealFalseClaim(minWindowMs)
	cluster.waitUntil(func() bool { return cluster.getRegistry().GetOpenClaimCount() == 0 })
	_, err := cluster.client.Refute(t.Context(), unrefuted)
	requireReason(t, apierror.ClaimSettled, err)
	_, err = cluster.client.SubmitEvidence(t.Context(), &bcrv1.SubmitEvidenceRequest{ClaimId: unrefuted.GetClaimId(), Proof: unrefuted.GetProof()})
	require.NoError(t, err)

	policy := &bcrv1.Policy{Filter: testFilter.ToProto(), Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: complete.ThroughHeight}}
	wallets := []string{emptyHistory.wallet.Hex(), inlineHistory.wallet.Hex(), externalHistory.wallet.Hex()}
	batch, err := cluster.client.BatchGetVerdicts(t.Context(), &bcrv1.BatchGetVerdictsRequest{Wallets: wallets, Policy: policy})
	require.NoError(t, err)
	for i, expected := range []bcrv1.VerdictKind{
		bcrv1.VerdictKind_VERDICT_KIND_CLEAN, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN,
	} {
		single, err := cluster.client.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: wallets[i], Policy: policy})
		require.NoError(t, err)
		require.Equal(t, expected, single.GetVerdict().GetKind())
		require.Equal(t, expected, batch.GetVerdicts()[i].GetKind())
	}
}

// newVerdictRequest asks whether the wallet of subject has no event at height 0.
func newVerdictRequest(subject history) *bcrv1.GetVerdictRequest {
	return &bcrv1.GetVerdictRequest{
		Wallet: subject.wallet.Hex(), Policy: &bcrv1.Policy{Filter: testFilter.ToProto(), Target: &bcrv1.Policy_ThroughHeight{}},
	}
}

func TestVerdictOmitsFullGapTermsOnlyOnRequest(t *testing.T) {
	t.Parallel()
	cluster, request := startCluster(t), newVerdictRequest(emptyHistory)
	for _, request.OmitFullGapTerms = range []bool{false, true} {
		response, err := cluster.client.GetVerdict(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, request.GetOmitFullGapTerms(), response.GetVerdict().GetGaps()[0].GetTerms() == nil)
	}
}

// sealFinalRenewals covers the wallet of emptyHistory through the head with two final claims, and returns their ids and a
// request with a tail. The blocks of the test chain are old.
func (c *testCluster) sealFinalRenewals() (claimIDs []string, _ *bcrv1.GetVerdictRequest) {
	for _, heights := range [][2]uint64{{0, 0}, {1, c.getRegistry().GetCheckpoint().GetHeight()}} {
		draft := c.draftClaim(emptyHistory)
		draft.FromHeight, draft.ThroughHeight, draft.WindowMs = heights[0], heights[1], minWindowMs
		claimIDs = append(claimIDs, c.sealClaim(draft).GetClaimId())
	}
	c.waitUntil(func() bool { return c.getRegistry().GetOpenClaimCount() == 0 })
	return claimIDs, &bcrv1.GetVerdictRequest{
		Wallet: emptyHistory.wallet.Hex(), Policy: &bcrv1.Policy{Filter: testFilter.ToProto(), NowTimestamp: 1},
	}
}

func TestWeakVerdictsExpireOnAReplicaWithoutAQuorum(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		_, request := cluster.sealFinalRenewals()
		getReason := func(maxLagMs uint64, consistency *bcrv1.Consistency) bcrv1.VerdictReason {
			request.Policy.MaxLagMs, request.Consistency = maxLagMs, consistency
			response, err := cluster.newDirectClient(0).GetVerdict(t.Context(), request)
			require.NoError(t, err)
			return response.GetVerdict().GetReason()
		}
		const unconfirmed = bcrv1.VerdictReason_VERDICT_REASON_HEAD_UNCONFIRMED
		require.NotEqual(t, unconfirmed, getReason(1000, nil))
		runConcurrently(3, func(i int) { cluster.stopReplica[2+i]() })
		time.Sleep(200 * time.Millisecond)
		for _, consistency := range []*bcrv1.Consistency{{Level: &bcrv1.Consistency_Stale{Stale: true}}, {Level: &bcrv1.Consistency_MinCommitIndex{}}} {
			require.NotEqual(t, unconfirmed, getReason(3_600_000, consistency))
			require.Equal(t, unconfirmed, getReason(200, consistency))
		}
	})
}

func TestClaimsOfAVerdictAreListedInPages(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	claimIDs, request := cluster.sealFinalRenewals()
	for offset, expectedNextOffset := range []uint64{1, 0} {
		page, err := cluster.client.ListVerdictClaims(t.Context(),
			&bcrv1.ListVerdictClaimsRequest{Wallet: request.GetWallet(), Policy: request.GetPolicy(), Offset: uint64(offset), PageSize: 1})
		require.NoError(t, err)
		require.Equal(t, claimIDs[offset:offset+1], page.GetClaimIds())
		require.Equal(t, []uint64{2, expectedNextOffset}, []uint64{page.GetClaimCount(), page.GetNextOffset()})
	}
}

func TestVerdictOfAResumedReplicaReflectsWhatItMissed(t *testing.T) {
	t.Parallel()
	cluster, request := startCluster(t), newVerdictRequest(emptyHistory)
	_, followers := cluster.splitRoles()
	paused := followers[0]
	for range 5 {
		reader := cluster.newClientFrom(slices.Index(cluster.ListReplicas(), paused))
		writer := cluster.newClientFrom(slices.Index(cluster.ListReplicas(), followers[1]))
		_, err := reader.GetVerdict(t.Context(), request)
		require.NoError(t, err)
		require.NoError(t, paused.Pause())
		submission, _ := cluster.draftClaim(emptyHistory).signRequest()
		sealed, err := writer.SubmitClaim(t.Context(), submission)
		require.NoError(t, err)
		time.AfterFunc(50*time.Millisecond, func() { _ = paused.Resume() }) // It fails only if the process has exited.
		response, err := reader.GetVerdict(t.Context(), request)
		require.NoError(t, err)
		require.GreaterOrEqual(t, response.GetCommitIndex(), sealed.GetCommitIndex())
	}
}

func TestReplicaWithoutAQuorumServesOnlyWeakReads(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	sealed := cluster.sealClaim(cluster.draftClaim(inlineHistory))
	minorityReplica := cluster.GetReplica(1).Client
	readClaim := func(consistency *bcrv1.Consistency) error {
		_, err := minorityReplica.GetClaim(t.Context(), &bcrv1.GetClaimRequest{Consistency: consistency, Sequence: 1})
		return err
	}
	cluster.waitUntil(func() bool { return readClaim(nil) == nil }) // An election can refuse the read.
	stream, err := minorityReplica.StreamSweep(t.Context(), &bcrv1.StreamSweepRequest{})
	require.NoError(t, err)
	defer stream.Close()
	for _, replica := range cluster.ListReplicas()[2:] {
		replica.Kill()
	}

	for stream.Receive() {
		require.LessOrEqual(t, stream.Msg().GetNextSequence(), uint64(2))
	}
	requireReason(t, apierror.NoQuorum, connecterror.Decode(stream.Err()))
	request, _ := cluster.draftClaim(emptyHistory).signRequest()
	_, err = minorityReplica.SubmitClaim(t.Context(), request)
	requireReason(t, apierror.NoQuorum, err)
	requireReason(t, apierror.NoQuorum, readClaim(nil))
	require.NoError(t, readClaim(&bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}))
	require.NoError(t, readClaim(&bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: sealed.GetCommitIndex()}}))
	require.True(t, apierror.IsRetryable(readClaim(&bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: 1 << 40}})))
}

func TestReadThatAReplicaCannotServeIsRefusedWithoutWaiting(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		replica := bcrv1connect.NewRegistryServiceClient(cluster.httpClient, cluster.urls[0])
		requireRefusal := func(expected apierror.Reason, consistency *bcrv1.Consistency) {
			startTime := time.Now()
			_, err := replica.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{Consistency: consistency})
			requireReason(t, expected, connecterror.Decode(err))
			require.Less(t, time.Since(startTime), 10*time.Millisecond) // A few round trips of memnet.
		}
		futureIndex := &bcrv1.Consistency{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: 1 << 40}}
		for _, stop := range cluster.stopReplica[2:] {
			stop()
		}
		time.Sleep(2 * time.Second)
		requireRefusal(apierror.NoQuorum, futureIndex)

		cluster.stopReplica[0]()
		cluster.startReplica[0]()
		time.Sleep(time.Second)
		for _, consistency := range []*bcrv1.Consistency{nil, futureIndex, {Level: &bcrv1.Consistency_MinCommitIndex{}}, {Level: &bcrv1.Consistency_Stale{Stale: true}}} {
			requireRefusal(apierror.Recovering, consistency)
		}
	})
}

func TestGetBlockTimesConvertsBetweenHeightsAndTimes(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t), t.Context()
	registry := cluster.newClientFrom(1)
	sealed, err := registry.GetClaim(ctx, &bcrv1.GetClaimRequest{ClaimId: cluster.sealClaim(cluster.draftClaim(emptyHistory)).GetClaimId()})
	require.NoError(t, err)
	height, timestamp := sealed.GetClaim().GetClaim().GetScope().GetThroughHeight(), sealed.GetClaim().GetThroughTimestamp()
	for searchTimestamp, expectedHeight := range map[uint64]*uint64{0: new(uint64(0)), timestamp: &height, timestamp + 1: nil} {
		response, err := registry.GetBlockTimes(ctx, &bcrv1.GetBlockTimesRequest{Heights: []uint64{height}, SearchTimestamp: &searchTimestamp})
		require.NoError(t, err)
		require.Equal(t, []uint64{timestamp}, response.GetTimestamps())
		require.Equal(t, expectedHeight, response.FoundHeight)
		require.GreaterOrEqual(t, response.GetCommitIndex(), sealed.GetCommitIndex())
	}
	for _, heightCount := range []int{0, 257} {
		_, err = registry.GetBlockTimes(ctx, &bcrv1.GetBlockTimesRequest{Heights: make([]uint64, heightCount)})
		requireReason(t, apierror.InvalidArgument, err)
	}
}
