package node_test

import (
	"context"
	"maps"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func interceptHeader(visit func(http.Header)) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			visit(request.Header())
			return next(ctx, request)
		}
	}
}

// newReplayingAdmins returns a client that records its last request's header, and one that sends requests with that header.
func (c *memoryCluster) newReplayingAdmins() (original, replaying bcrv1connect.AdminServiceClient, recorded http.Header) {
	token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(c.t, err)
	recorded = http.Header{"Authorization": {"Bearer " + token}}
	record := interceptHeader(func(header http.Header) { maps.Copy(recorded, header.Clone()) })
	replay := interceptHeader(func(header http.Header) { maps.Copy(header, recorded.Clone()) })
	original = c.newClient(client.Config{ReplicaURLs: c.urls, DialContext: c.network.DialContext, Interceptors: []connect.Interceptor{record}}).NewAdmin(token)
	return original, bcrv1connect.NewAdminServiceClient(c.httpClient, c.urls[1], client.WithDefaults(), connect.WithInterceptors(replay)), recorded
}

func newLimitsRequest(minBond uint64) *bcrv1.SetLimitsRequest {
	return &bcrv1.SetLimitsRequest{Limits: claim.Limits{MinBond: minBond, MinWindowMs: minWindowMs, MaxWindowMs: longWindowMs}.ToProto()}
}

func TestLateCopyOfAnOperatorCommandHasNoEffect(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		original, replaying, _ := c.newReplayingAdmins()
		first, err := original.SetLimits(t.Context(), newLimitsRequest(10))
		require.NoError(t, err)
		repeated, err := replaying.SetLimits(t.Context(), newLimitsRequest(10))
		require.NoError(t, err)
		assert.Equal(t, first.GetCommitIndex(), repeated.GetCommitIndex())

		_, err = c.admin.SetLimits(t.Context(), newLimitsRequest(20))
		require.NoError(t, err)
		c.stopReplica[1]()
		c.startReplica[1]()
		c.waitForClock(5000)
		_, err = replaying.SetLimits(t.Context(), newLimitsRequest(10))
		require.EqualValues(t, 20, c.getRegistry().GetLimits().GetMinBond())
		requireReason(t, apierror.Superseded, err)
		_, err = replaying.RemoveReplica(t.Context(), &bcrv1.RemoveReplicaRequest{ReplicaId: 5})
		requireReason(t, apierror.Superseded, err)
	})
}

func TestConcurrentOperatorCommandsSucceedWithAndWithoutAnID(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		_, direct, header := c.newReplayingAdmins()
		runConcurrently(6, func(index int) {
			admin := []bcrv1connect.AdminServiceClient{c.admin, direct}[index%2]
			_, err := admin.RevokeGateway(t.Context(), &bcrv1.RevokeGatewayRequest{GatewayId: uint64(index + 1)})
			assert.NoError(t, err)
		})
		for _, malformed := range []string{"7", "7-0", "7-1x"} {
			header.Set("Bcr-Command-Id", malformed)
			_, err := direct.SetLimits(t.Context(), newLimitsRequest(10))
			requireReason(t, apierror.InvalidArgument, err)
		}
	})
}

// startRemoval returns once the removal of replica 3 waits, because replicas 4 and 5 are stopped.
func (c *memoryCluster) startRemoval() <-chan error {
	c.stopReplica[3]()
	c.stopReplica[4]()
	time.Sleep(5 * time.Second)
	result := make(chan error, 1)
	go func() {
		_, err := c.admin.RemoveReplica(c.t.Context(), &bcrv1.RemoveReplicaRequest{ReplicaId: 3})
		result <- err
	}()
	time.Sleep(3 * time.Second)
	require.Empty(c.t, result)
	return result
}

func TestWaitingRemovalHasNoEffectAfterALaterAddition(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		result := c.startRemoval()
		_, err := c.admin.AddReplica(t.Context(), &bcrv1.AddReplicaRequest{Replica: c.Genesis.Replicas[2].ToProto()})
		require.NoError(t, err)
		c.startReplica[3]()
		c.startReplica[4]()
		require.ErrorContains(t, <-result, "command of the operator was applied")
	})
}

func TestWaitingAdditionHasNoEffectAfterALaterCommand(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		c.stopReplica[4]()
		time.Sleep(5 * time.Second)
		_, direct, _ := c.newReplayingAdmins()
		mistyped, result := c.Genesis.Replicas[4], make(chan error, 1)
		mistyped.ClientURL = "http://127.0.0.1:7599"
		go func() {
			_, err := direct.AddReplica(t.Context(), &bcrv1.AddReplicaRequest{Replica: mistyped.ToProto()})
			result <- err
		}()
		time.Sleep(time.Second)
		_, err := c.admin.SetLimits(t.Context(), newLimitsRequest(10))
		require.NoError(t, err)
		c.startReplica[4]()
		requireReason(t, apierror.Superseded, <-result)
	})
}
