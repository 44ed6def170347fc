package node_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/gateway"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/rpc/httpserver"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// testGateway sends each request once, to one gateway.
type testGateway struct {
	bcrv1connect.RegistryServiceClient
	url     string
	stop    func()
	isReady func() bool
}

func (c *memoryCluster) startGateway(id uint64) *testGateway {
	return c.runGateway(id, c.addGateway(id))
}

func (c *memoryCluster) addGateway(id uint64) (url string) {
	url = fmt.Sprint("http://127.0.0.1:", 7700+id)
	require.NoError(c.t, provision.AddGateway(c.Layout, id, url))
	return url
}

func (c *memoryCluster) runGateway(id uint64, url string) *testGateway {
	config := gateway.Config{
		DataDirectory: c.Layout.GatewayDirectory(id), Listener: httpserver.Config{OpenSocket: c.network.Listen},
		Dial: func(ctx context.Context, _ uint64, address string) (net.Conn, error) {
			return c.network.DialContext(ctx, "tcp", address)
		},
	}
	started := &testGateway{
		RegistryServiceClient: bcrv1connect.NewRegistryServiceClient(c.httpClient, url, client.WithDefaults()), url: url,
		stop: load.StartTask(c.t.Context(), func(ctx context.Context) { assert.NoError(c.t, gateway.Run(ctx, config)) }),
		isReady: func() bool {
			response, err := c.httpClient.Get(url + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		},
	}
	c.t.Cleanup(started.stop)
	c.waitUntil(started.isReady)
	return started
}

func TestGatewayRefusesWhatAReplicaRefuses(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		target, ctx := cluster.startGateway(1), t.Context()
		for name, test := range badClaims {
			draft := cluster.draftClaim(inlineHistory)
			test.change(draft)
			request, _ := draft.signRequest()
			_, err := target.SubmitClaim(ctx, request)
			require.Equal(t, test.reason, apierror.ReasonOf(err), "%s: %v", name, err)
			require.Equal(t, test.memberIndex, apierror.From(err).MemberIndex, name)
		}
		underbonded := cluster.draftClaim(largestHistory)
		underbonded.Bond = 2
		request, _ := underbonded.signRequest()
		requireReason(t, apierror.BondOutOfRange, getError(target.SubmitClaim(ctx, request)))
		require.Zero(t, cluster.getRegistry().GetClaimCount())
	})
}

func TestGatewayTakesNoReadAndNoRefutation(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		target, ctx, refutation := cluster.startGateway(1), t.Context(), cluster.sealFalseClaim(longWindowMs)
		stream, err := target.Multiplex(ctx, &bcrv1.MultiplexRequest{Method: "GetRegistry", Requests: [][]byte{nil}})
		require.NoError(t, err)
		defer stream.Close()
		require.False(t, stream.Receive())
		for _, err := range []error{stream.Err(), getError(target.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})), getError(target.Refute(ctx, refutation))} {
			require.ErrorContains(t, err, "a gateway takes only SubmitClaim")
		}
		require.EqualValues(t, 1, cluster.getRegistry().GetOpenClaimCount())
	})
}

func TestClaimThroughAGatewayOutlivesItAndAMinority(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		target, ctx, memberCounts := cluster.startGateway(1), t.Context(), map[string]uint64{}
		for _, subject := range []history{emptyHistory, inlineHistory, externalHistory, largestHistory} {
			draft := cluster.draftClaim(subject)
			draft.Bond = 100 * testBond
			request, claimID := draft.signRequest()
			sealed, err := target.SubmitClaim(ctx, request)
			require.NoError(t, err)
			for _, server := range []bcrv1connect.RegistryServiceClient{target, cluster.client} {
				resent, err := server.SubmitClaim(ctx, request)
				require.NoError(t, err)
				require.True(t, proto.Equal(sealed, resent))
			}
			memberCounts[claimID] = subject.eventCount
		}
		target.stop()
		cluster.stopReplica[0]()
		cluster.stopReplica[1]()
		for claimID, memberCount := range memberCounts {
			listed, err := cluster.client.ListMembers(ctx, &bcrv1.ListMembersRequest{ClaimId: claimID, Limit: 500})
			require.NoError(t, err)
			require.Len(t, listed.GetMembers(), int(min(memberCount, 500)))
		}
	})
}

func TestRevokedGatewaySealsNothing(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, cluster *memoryCluster) {
		revoked, other, ctx := cluster.startGateway(1), cluster.startGateway(2), t.Context()
		token, err := provision.ReadOperatorToken(cluster.Layout.OperatorTokenPath())
		require.NoError(t, err)
		require.NoError(t, getError(cluster.client.NewAdmin(token).RevokeGateway(ctx, &bcrv1.RevokeGatewayRequest{GatewayId: 1})))
		request, _ := cluster.draftClaim(inlineHistory).signRequest()
		_, err = revoked.SubmitClaim(ctx, request)
		requireReason(t, apierror.Unavailable, err)
		require.ErrorContains(t, err, "revoked gateway 1")
		cluster.waitUntil(func() bool { return !revoked.isReady() })
		require.Zero(t, cluster.getRegistry().GetClaimCount())
		require.NoError(t, getError(other.SubmitClaim(ctx, request)))
	})
}
