package client_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// startSilentReplicas returns the URLs of servers that never answer, and the number of their requests other than probes.
func startSilentReplicas(t *testing.T, network *simulatedNetwork, count int) (urls []string, callCount *atomic.Int64) {
	callCount = new(atomic.Int64)
	for range count {
		urls = append(urls, network.startServer(t, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/readyz" {
				callCount.Add(1)
			}
			<-t.Context().Done()
		})))
	}
	return urls, callCount
}

func TestCallSkipsEverySilentReplicaWithoutATimeout(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		urls, silentCallCount := startSilentReplicas(t, network, 3)
		registry := network.newClient(t, client.Config{ReplicaURLs: append(urls, network.startReplica(t, &fakeReplica{})), AttemptTimeout: time.Hour})
		_, err := registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: "0x01"})
		require.NoError(t, err)
		require.EqualValues(t, 1, silentCallCount.Load())
	})
}

func TestSlowCallStaysWithAReplicaThatAnswersProbes(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		body, err := proto.Marshal(&bcrv1.GetVerdictResponse{Verdict: &bcrv1.Verdict{}})
		require.NoError(t, err)
		probes := make(chan struct{}, 100)
		slowURL := network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/readyz" {
				probes <- struct{}{}
				return
			}
			for range 4 {
				<-probes
			}
			writer.Header().Set("Content-Type", "application/proto")
			_, _ = writer.Write(body)
		}))
		otherURLs, otherCallCount := startSilentReplicas(t, network, 1)
		registry := network.newClient(t, client.Config{ReplicaURLs: append([]string{slowURL}, otherURLs...), AttemptTimeout: time.Hour})
		_, err = registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{})
		require.NoError(t, err)
		require.Zero(t, otherCallCount.Load())
	})
}

func TestClientOpensAtMostMaxConnectionsPerReplica(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		var dialCount atomic.Int64
		countDial := func(ctx context.Context, protocol, address string) (net.Conn, error) {
			dialCount.Add(1)
			return network.DialContext(ctx, protocol, address)
		}
		url := network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(20 * time.Millisecond)
			writer.Header().Set("Content-Type", "application/proto")
		}))
		registry := newClient(t, client.Config{ReplicaURLs: []string{url}, DialContext: countDial, MaxConnectionsPerReplica: 2, AttemptTimeout: time.Hour})
		var calls errgroup.Group
		for range 20 {
			calls.Go(func() error {
				_, err := registry.Refute(t.Context(), &bcrv1.RefuteRequest{})
				return err
			})
		}
		require.NoError(t, calls.Wait())
		require.LessOrEqual(t, dialCount.Load(), int64(2))
	})
}

func TestUnconfirmedVerdictIsReadFromTheOtherReplicas(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		startReplica := func(reason bcrv1.VerdictReason) string {
			body, err := proto.Marshal(&bcrv1.GetVerdictResponse{Verdict: &bcrv1.Verdict{Reason: reason}})
			require.NoError(t, err)
			return network.startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Type", "application/proto")
				_, _ = writer.Write(body)
			}))
		}
		const unconfirmed, confirmed = bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED, bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED
		for _, lastReason := range []bcrv1.VerdictReason{confirmed, unconfirmed} {
			urls := []string{startReplica(unconfirmed), network.startServer(t, http.NotFoundHandler()), startReplica(lastReason)}
			response, err := network.newClient(t, client.Config{ReplicaURLs: urls}).GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{})
			require.NoError(t, err)
			require.Equal(t, lastReason, response.GetVerdict().GetReason())
		}
	})
}

// streamingReplica sends one change, and keeps the stream open.
type streamingReplica struct {
	bcrv1connect.UnimplementedRegistryServiceHandler
	reason bcrv1.VerdictReason
}

func (r streamingReplica) StreamVerdicts(ctx context.Context, _ *bcrv1.StreamVerdictsRequest, stream *connect.ServerStream[bcrv1.StreamVerdictsResponse]) error {
	err := stream.Send(&bcrv1.StreamVerdictsResponse{Changes: []*bcrv1.VerdictChange{{Reason: r.reason}}})
	<-ctx.Done()
	return err
}

func TestFollowerReportsAnUnconfirmedVerdictOnlyFromTheLastReplica(t *testing.T) {
	runOnSimulatedNetwork(t, func(t *testing.T, network *simulatedNetwork) {
		const unconfirmed = bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED
		for _, lastReason := range []bcrv1.VerdictReason{0, unconfirmed} {
			var urls []string
			for _, reason := range []bcrv1.VerdictReason{unconfirmed, unconfirmed, lastReason} {
				_, handler := bcrv1connect.NewRegistryServiceHandler(streamingReplica{reason: reason})
				urls = append(urls, network.startServer(t, handler))
			}
			request := &bcrv1.StreamVerdictsRequest{Wallets: []string{"0x" + strings.Repeat("1", 40)}}
			err := network.newClient(t, client.Config{ReplicaURLs: urls}).FollowVerdicts(t.Context(), request, func(response *bcrv1.StreamVerdictsResponse) error {
				require.Equal(t, lastReason, response.GetChanges()[0].GetReason())
				return io.EOF
			})
			require.ErrorIs(t, err, io.EOF)
		}
	})
}
