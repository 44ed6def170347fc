package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const burstClaimCount, burstConnectionCount = 30, 280

// connectRefuters opens burstConnectionCount HTTP/2 connections to one replica.
func (c *testCluster) connectRefuters() (refuters []bcrv1connect.RegistryServiceClient) {
	for index := range burstConnectionCount {
		refuters = append(refuters, newHTTP2Client(c.t, c.GetReplica(1).ClientURL, &http.Transport{}))
		require.NoError(c.t, getError(refuters[index].GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})))
	}
	return refuters
}

// sendRefutationBurst seals burstClaimCount false claims, and has every refuter refute all of them concurrently.
func (c *testCluster) sendRefutationBurst(refuters []bcrv1connect.RegistryServiceClient) (latencies []time.Duration) {
	var refutations []*bcrv1.RefuteRequest
	for range burstClaimCount {
		refutations = append(refutations, c.sealFalseClaim(longWindowMs))
	}
	latencies = make([]time.Duration, burstClaimCount*len(refuters))
	reasons, startTime := make([]apierror.Reason, len(latencies)), time.Now()
	runConcurrently(len(latencies), func(index int) {
		refutation, refuterIndex := refutations[index%burstClaimCount], index/burstClaimCount
		request := &bcrv1.RefuteRequest{ClaimId: refutation.GetClaimId(), Proof: refutation.GetProof(), Payee: fmt.Sprintf("0x%040x", refuterIndex+1)}
		reasons[index] = apierror.ReasonOf(getError(refuters[refuterIndex].Refute(c.t.Context(), request)))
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
	refuters := cluster.connectRefuters()
	var latencies []time.Duration
	for b.Loop() {
		latencies = append(latencies, cluster.sendRefutationBurst(refuters)...)
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
}
