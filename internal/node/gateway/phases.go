package gateway

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/internal/node/sealing"
)

// arrivalTimeKey is the context key of the time at which the headers of a request were read.
type arrivalTimeKey struct{}

// measurePhases returns commit with histograms of the time before and in it, which a client cannot tell apart.
func measurePhases(commit sealing.CommitFunc, metrics prometheus.Registerer) sealing.CommitFunc {
	buckets := prometheus.ExponentialBucketsRange(0.0001, 30, 48)
	verifyDurations := promauto.With(metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "bcr_gateway_verify_seconds", Help: "Time from the headers of a claim's request to its verified proofs, the upload included.", Buckets: buckets,
	})
	commitDurations := promauto.With(metrics).NewHistogram(prometheus.HistogramOpts{
		Name: "bcr_gateway_commit_seconds", Help: "Time from a claim's verified proofs to the replicas' answer, the write of its pack included.", Buckets: buckets,
	})
	return func(ctx context.Context, candidates []*sealing.Candidate) {
		startTime := time.Now()
		commit(ctx, candidates)
		arrivalTime, _ := ctx.Value(arrivalTimeKey{}).(time.Time)
		for _, candidate := range candidates {
			if candidate.IsVerified {
				verifyDurations.Observe(startTime.Sub(arrivalTime).Seconds())
				commitDurations.Observe(time.Since(startTime).Seconds())
			}
		}
	}
}
