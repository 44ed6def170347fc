package node_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/replica"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestClaimWhoseCallEndsDuringItsBodyWriteLocksItsBond(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		message, _ := cluster.draftClaim(externalHistory).signRequest()
		body, err := proto.Marshal(message)
		require.NoError(t, err)
		request, err := http.NewRequest(http.MethodPost, cluster.urls[0]+bcrv1connect.RegistryServiceSubmitClaimProcedure, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/proto")
		request.Header.Set("Connect-Timeout-Ms", "1") // Verification takes no injected time, and a round trip takes 2 ms.
		response, err := cluster.httpClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.EqualValues(t, testBond, cluster.getSupply().GetEscrowed())
	})
}

func TestConcurrentClaimsThatLockOneBondWriteOneBody(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		require.NoError(t, getError(cluster.admin.AddSeries(t.Context(), &bcrv1.AddSeriesRequest{Definition: testSeries.ToProto()})))
		resent, _ := cluster.draftClaim(externalHistory).signRequest()
		rivals, seriesDraft := make([]*bcrv1.SubmitClaimRequest, 8), cluster.draftSeriesClaim(0, 3497)
		for i := range rivals {
			rivals[i], _ = seriesDraft.signRequest()
		}
		for _, requests := range [][]*bcrv1.SubmitClaimRequest{slices.Repeat([]*bcrv1.SubmitClaimRequest{resent}, 8), rivals} {
			const writtenBytes = `bcr_packs_written_bytes_total{route="replicas"}`
			initialBytes, claimIDs := cluster.getMetric(writtenBytes), make([]string, len(requests))
			runConcurrently(len(requests), func(i int) {
				response, _ := cluster.newDirectClient(0).SubmitClaim(t.Context(), requests[i])
				claimIDs[i] = response.GetClaimId()
			})
			time.Sleep(time.Second)
			stored, err := cluster.client.GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: slices.Max(claimIDs)})
			require.NoError(t, err)
			assert.InEpsilon(t, len(stored.GetBody()), cluster.getMetric(writtenBytes)-initialBytes, 0.1)
		}
	})
}

func TestLargestSealFitsInACommand(t *testing.T) {
	terms := make([]claim.Term, claim.MaxTerms)
	for i := range terms {
		terms[i] = claim.Term{Topic0: common.Hash{byte(i), byte(i >> 8)}, Slot: claim.Topic1}
	}
	filter, err := claim.NewFilter(terms)
	require.NoError(t, err)
	event := ledger.Event{Topics: make([]common.Hash, 4)}
	event.SetData(make([]byte, 2*ledger.DataPrefixSize))
	require.Len(t, event.AppendPacked(nil), ledger.MaxPackedEventSize)
	const maxPositionBytes = 20
	command := registry.EncodeSealBatch(new(registry.PackReference), []*registry.Seal{{
		Claim:   &claim.Claim{Scope: claim.Scope{Subject: new(common.Address), Filter: filter}, MemberCount: claim.MaxMembers},
		Members: claim.VerifiedMembers{LastMatches: slices.Repeat([]ledger.Event{event}, claim.MaxMembers), Positions: make([]byte, maxPositionBytes*claim.MaxMembers)},
	}})
	require.LessOrEqual(t, len(command), replica.MaxCommandBytes-2*packcodec.TargetBytes, "the rest of its batch must fit too")
}

func TestReplicaWithSpaceRefusesWritesThatWouldFillTheReserveOfAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for _, nearlyFull := range cluster.ListReplicas()[3:] {
		require.NoError(t, os.WriteFile(filepath.Join(nearlyFull.Directory, nearlyFullMarker), nil, 0o600))
	}
	waitForReason := func(replicaID uint64, expected apierror.Reason) {
		cluster.waitUntil(func() bool {
			request, _ := cluster.draftClaim(emptyHistory).signRequest()
			target := cluster.GetReplica(replicaID).Client
			return apierror.ReasonOf(getError(target.SubmitClaim(t.Context(), request))) == expected &&
				apierror.ReasonOf(getError(target.SubmitTransfer(t.Context(), cluster.signTransfer(cluster.key, 1)))) == expected
		})
	}
	waitForReason(4, apierror.StorageFailure)
	waitForReason(5, apierror.StorageFailure)
	refutation := cluster.sealFalseClaim(longWindowMs)

	cluster.GetReplica(3).Stop()
	waitForReason(1, apierror.StorageFailure)
	cluster.requireRefuted(refutation)

	require.NoError(t, cluster.GetReplica(3).Start())
	waitForReason(1, 0)
}
