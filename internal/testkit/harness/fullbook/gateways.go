package fullbook

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/checker"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/latency"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
)

// gatewayHistograms divide the phase that a client sees as one call.
var gatewayHistograms = []struct{ phaseName, metricName string }{
	{"upload and verify", "bcr_gateway_verify_seconds"},
	{"commit", "bcr_gateway_commit_seconds"},
}

// minGatewayShare allows for the claims that a client sends to a replica while the gateways fail, as during an election.
const minGatewayShare = 0.9

// GatewayPhase is the time that the gateways took for one step, since their start. Each latency is the upper bound of a bucket.
type GatewayPhase struct {
	Name    string          `json:"name"`
	Latency latency.Summary `json:"latency_ms"`
}

// measureGateways requires that the gateways, if any, carried the book. A client bypasses failing ones without an error.
func (r *run) measureGateways(ctx context.Context, cluster *load.Cluster) (phases []GatewayPhase, _ checker.Result) {
	var urls []string
	for _, generated := range r.results {
		urls = append(urls, generated.GatewayURLs...)
	}
	slices.Sort(urls)
	urls, result := slices.Compact(urls), checker.Result{Name: "gateways"}
	if len(urls) == 0 {
		return nil, result
	}
	for _, histogram := range gatewayHistograms {
		counts := map[float64]int{}
		for _, url := range urls {
			err := cluster.AddHistogram(ctx, url, histogram.metricName, counts)
			result.CheckCondition(err == nil, "read the gateway at %s: %v", url, err)
		}
		summary := latency.SummarizeHistogram(counts)
		result.CheckCondition(float64(summary.Count) >= math.Floor(minGatewayShare*float64(len(r.book.Claims))),
			"%s counts %d of the book's %d claims", histogram.metricName, summary.Count, len(r.book.Claims))
		phases = append(phases, GatewayPhase{histogram.phaseName, summary})
	}
	return phases, result
}

func checkGatewaysReady(ctx context.Context, cluster *load.Cluster, urls []string) error {
	for _, url := range urls {
		if _, err := cluster.DownloadURL(ctx, url+"/readyz"); err != nil {
			return fmt.Errorf("a gateway is not ready; it needs the same genesis file as the replicas: %w", err)
		}
	}
	return nil
}
