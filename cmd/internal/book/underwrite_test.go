package book_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// distantRegistry answers after latency and an upload, which takes uploadTime unless it shares the link. A call times out after 3 s.
type distantRegistry struct {
	cleanRegistry
	latency, uploadTime time.Duration
	uploadCount         atomic.Int64
}

func (r *distantRegistry) BatchGetVerdicts(ctx context.Context, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	const step = 10 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	r.uploadCount.Add(1)
	for sent := time.Duration(0); sent < r.uploadTime; sent += step / time.Duration(r.uploadCount.Load()) {
		time.Sleep(step)
	}
	r.uploadCount.Add(-1)
	time.Sleep(r.latency)
	response := new(bcrv1.BatchGetVerdictsResponse)
	for _, wallet := range request.GetWallets() {
		response.Verdicts = append(response.Verdicts, &bcrv1.Verdict{Wallet: wallet, Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN})
	}
	return response, ctx.Err()
}

func TestBatchesInFlightFitTheUplink(t *testing.T) {
	defer racedetector.LimitProcessors()()
	const batchCount = 32
	entries := listEntries(batchCount * 2000)
	for name, test := range map[string]struct{ latency, uploadTime, maxDuration time.Duration }{
		"128 KiB/s":     {0, 670 * time.Millisecond, batchCount * 700 * time.Millisecond},
		"2 Mbit/s":      {0, 350 * time.Millisecond, batchCount * 400 * time.Millisecond},
		"slow registry": {2 * time.Second, 0, 12 * time.Second}, // Rounds of 1, 2, 4, 8, 16 and 1 batches.
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				registry, startTime := &distantRegistry{latency: test.latency, uploadTime: test.uploadTime}, time.Now()
				summary, err := book.Underwriter{Registry: registry, ReportProgress: func(int) {}}.WriteVerdicts(t.Context(), entries, io.Discard)
				require.NoError(t, err)
				require.Equal(t, book.Summary{bcrv1.VerdictKind_VERDICT_KIND_CLEAN: len(entries)}, summary)
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
			})
		})
	}
}

// unfairRegistry starves its second call for 2.5 s, and records how many calls then run.
type unfairRegistry struct {
	distantRegistry
	callCount, runningCount atomic.Int64
	finalRunningCount       int64
}

func (r *unfairRegistry) BatchGetVerdicts(ctx context.Context, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	r.runningCount.Add(1)
	defer r.runningCount.Add(-1)
	if r.callCount.Add(1) == 2 {
		time.Sleep(2500 * time.Millisecond)
		r.finalRunningCount = r.runningCount.Load()
	}
	return r.distantRegistry.BatchGetVerdicts(ctx, request)
}

func TestQuickBatchesDoNotGrowTheWindowWhileOneStarves(t *testing.T) {
	defer racedetector.LimitProcessors()()
	synctest.Test(t, func(t *testing.T) {
		registry := &unfairRegistry{distantRegistry: distantRegistry{latency: 700 * time.Millisecond}}
		_, err := book.Underwriter{Registry: registry, ReportProgress: func(int) {}}.WriteVerdicts(t.Context(), listEntries(20*2000), io.Discard)
		require.NoError(t, err)
		require.EqualValues(t, 1, registry.finalRunningCount)
	})
}
