package node_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/client"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const burstClaimCount, burstConnectionCount = 30, 280

// transportKey is the context key of the transport, and so the connection, on which contextClient sends a request.
type transportKey struct{}

type contextClient struct{}

func (contextClient) Do(request *http.Request) (*http.Response, error) {
	return request.Context().Value(transportKey{}).(*http.Transport).RoundTrip(request)
}

// connectRefuters opens burstConnectionCount HTTP/2 connections to one replica, and returns a context for each. They share
// one Connect client: each has its own sync.Pool, and refilling hundreds of them after a collection takes a global lock.
func (c *testCluster) connectRefuters() (service bcrv1connect.RegistryServiceClient, refuters []context.Context) {
	service = bcrv1connect.NewRegistryServiceClient(contextClient{}, c.GetReplica(1).ClientURL, client.WithDefaults())
	for index := range burstConnectionCount {
		transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetUnencryptedHTTP2(true)
		c.t.Cleanup(transport.CloseIdleConnections)
		refuters = append(refuters, context.WithValue(context.Background(), transportKey{}, transport))
		require.NoError(c.t, getError(service.GetRegistry(refuters[index], &bcrv1.GetRegistryRequest{})))
	}
	return service, refuters
}

// sendRefutationBurst seals burstClaimCount false claims, and has every refuter refute all of them concurrently.
func (c *testCluster) sendRefutationBurst(service bcrv1connect.RegistryServiceClient, refuters []context.Context) (latencies []time.Duration) {
	var refutations []*bcrv1.RefuteRequest
	for range burstClaimCount {
		refutations = append(refutations, c.sealFalseClaim(longWindowMs))
	}
	latencies = make([]time.Duration, burstClaimCount*len(refuters))
	reasons, startTime := make([]apierror.Reason, len(latencies)), time.Now()
	runConcurrently(len(latencies), func(index int) {
		refutation, refuterIndex := refutations[index%burstClaimCount], index/burstClaimCount
		request := &bcrv1.RefuteRequest{ClaimId: refutation.GetClaimId(), Proof: refutation.GetProof(), Payee: fmt.Sprintf("0x%040x", refuterIndex+1)}
		reasons[index] = apierror.ReasonOf(getError(service.Refute(refuters[refuterIndex], request)))
		latencies[index] = time.Since(startTime)
	})
	reasonCounts := map[apierror.Reason]int{}
	for _, reason := range reasons {
		reasonCounts[reason]++
	}
	require.Equal(c.t, map[apierror.Reason]int{0: burstClaimCount, apierror.ClaimSettled: len(reasons) - burstClaimCount}, reasonCounts)
	return latencies
}

// BenchmarkRefutationBurst fails if a refutation is refused for overload.
func BenchmarkRefutationBurst(b *testing.B) {
	cluster := startCluster(b)
	service, refuters := cluster.connectRefuters()
	var latencies []time.Duration
	for b.Loop() {
		latencies = append(latencies, cluster.sendRefutationBurst(service, refuters)...)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
}
