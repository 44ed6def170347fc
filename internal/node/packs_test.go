package node_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const replicatedPackSeries = `bcr_packs_written_total{route="replicas"}`

func TestGatewayGroupsBodiesIntoPacksThatNoReplicaSends(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		const claimCount = 40
		target, draft, claimIDs := c.startGateway(1), c.draftClaim(externalHistory), make([]string, claimCount)
		countSentBytes := func() (byteCount float64) {
			for _, url := range c.urls {
				byteCount += c.readMetric(c.httpClient, url, `bcr_peer_sent_bytes_total{lane="body"}`)
			}
			return byteCount
		}
		initialBytes := countSentBytes()
		runConcurrently(claimCount, func(i int) {
			var request *bcrv1.SubmitClaimRequest
			request, claimIDs[i] = draft.signRequest()
			assert.NoError(t, getError(target.SubmitClaim(t.Context(), request)))
		})
		require.Less(t, c.readMetric(c.httpClient, target.url, replicatedPackSeries), float64(claimCount/2))
		time.Sleep(2 * time.Second)
		for index := range c.urls {
			for _, claimID := range claimIDs {
				require.NoError(t, getError(c.newDirectClient(index).GetBody(t.Context(), &bcrv1.GetBodyRequest{ClaimId: claimID})))
			}
		}
		require.Equal(t, initialBytes, countSentBytes(), "every replica has every pack from the gateway")
	})
}

func TestClaimThatLocksNoBondOrHasNoMembersWritesNoPack(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		target := c.startGateway(1)
		sealed, _ := c.draftClaim(inlineHistory).signRequest()
		require.NoError(t, getError(c.client.SubmitClaim(t.Context(), sealed)))
		empty, _ := c.draftClaim(emptyHistory).signRequest()
		var err error
		unfundedDraft := c.draftClaim(externalHistory)
		unfundedDraft.key, err = crypto.GenerateKey()
		require.NoError(t, err)
		unfundedDraft.Account = crypto.PubkeyToAddress(unfundedDraft.key.PublicKey)
		unfunded, _ := unfundedDraft.signRequest()
		for request, expected := range map[*bcrv1.SubmitClaimRequest]apierror.Reason{sealed: 0, empty: 0, unfunded: apierror.InsufficientFunds} {
			requireReason(t, expected, getError(target.SubmitClaim(t.Context(), request)))
		}
		require.Zero(t, c.readMetric(c.httpClient, target.url, replicatedPackSeries))
	})
}
