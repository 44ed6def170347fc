package evm

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// smallPatterns alternates a block with one event and a block without receipts.
var smallPatterns = []string{"mainnet-15537393", "mainnet-1000"}

var batchRefusals = map[string]http.HandlerFunc{
	"HTTP 500": respondWithStatus(http.StatusInternalServerError), "-32007": respondWithErrorCode(-32007),
	"-32600": respondWithErrorCode(-32600), "closed connection": closeConnection,
}

// newRefusingProvider returns a provider that answers with refusal if isRefused reports true for a request's call count.
func newRefusingProvider(refusal http.HandlerFunc, isRefused func(callCount int) bool) *provider {
	return &provider{refuseRequest: func(response http.ResponseWriter, request *http.Request, callCount int) bool {
		if !isRefused(callCount) {
			return false
		}
		refusal(response, request)
		return true
	}}
}

func TestBatchSizeConvergesOnTheLimitWhateverTheError(t *testing.T) {
	for name, refusal := range batchRefusals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requestCounts [maxBlocksPerBatch + 1]atomic.Int64
			server := newRefusingProvider(refusal, func(callCount int) bool {
				requestCounts[callCount].Add(1)
				return callCount > 3
			})
			blockCount, _ := fetchAll(t, newTestEndpoint(t, server.startServing(t, 3000, smallPatterns...)))
			require.Equal(t, 3000, blockCount)
			require.Greater(t, requestCounts[3].Load(), int64(600), "most headers come in batches of 3")
			require.Less(t, requestCounts[maxBlocksPerBatch].Load(), int64(2*maxConcurrency))
		})
	}
}

// refuseEachSizeOnce refuses the first batch of 8, 4 and 2 calls, in that order.
func refuseEachSizeOnce() func(callCount int) bool {
	var refusedSize atomic.Int64
	refusedSize.Store(maxBlocksPerBatch)
	return func(callCount int) bool {
		return callCount > 1 && refusedSize.CompareAndSwap(int64(callCount), int64(callCount/2))
	}
}

func TestBatchSizeRecoversAfterTheEndpointAcceptsBatchesAgain(t *testing.T) {
	var singleCount, fullCount atomic.Int64
	server := newRefusingProvider(respondWithErrorCode(-32000), func(callCount int) bool {
		if callCount == 1 {
			singleCount.Add(1)
			return false
		}
		if singleCount.Load() < 300 {
			return true
		}
		fullCount.Add(int64(callCount / maxBlocksPerBatch))
		return false
	})
	endpoint := newTestEndpoint(t, server.startServing(t, 5000, smallPatterns...))
	fetchAll(t, endpoint)
	require.Greater(t, fullCount.Load(), int64(200))
}

// limitByBucket refuses calls above callRate a second, with a burst of one second.
func limitByBucket(callRate int) func(callCount int) bool {
	bucket := rate.NewLimiter(rate.Limit(callRate), callRate)
	return func(callCount int) bool { return !bucket.AllowN(time.Now(), callCount) }
}

// limitByWindow refuses the calls of each second after the first callRate, and for penalty after such a call.
func limitByWindow(callRate int, penalty time.Duration) func(callCount int) bool {
	var mutex sync.Mutex
	var blockedUntil time.Time
	callCounts := make(map[int64]int)
	return func(callCount int) bool {
		mutex.Lock()
		defer mutex.Unlock()
		now := time.Now()
		if now.Before(blockedUntil) {
			return true
		}
		if callCounts[now.Unix()] += callCount; callCounts[now.Unix()] <= callRate {
			return false
		}
		blockedUntil = now.Add(penalty)
		return true
	}
}

// BenchmarkLimitedEndpoint reads blocks of two calls each from an endpoint that is 50 ms away. A limit of 400 calls a
// second thus allows 200 blocks. lowest-blocks/s is that of the slowest 2 s.
func BenchmarkLimitedEndpoint(b *testing.B) {
	measure := func(name string, blockCount int, refusal http.HandlerFunc, isRefused func(int) bool) {
		b.Run(name, func(b *testing.B) {
			var acceptedCounts [1000]atomic.Int64
			var startTime time.Time
			server := newRefusingProvider(refusal, func(callCount int) bool {
				if isRefused(callCount) {
					return true
				}
				acceptedCounts[time.Since(startTime)/(2*time.Second)].Add(int64(callCount))
				return false
			})
			server.latency = 50 * time.Millisecond
			endpoint := newTestEndpoint(b, server.startServing(b, blockCount, smallPatterns[0]))
			endpoint.retryDelay, startTime = defaultRetryDelay, time.Now()
			for b.Loop() {
				fetchAll(b, endpoint)
			}
			b.ReportMetric(float64(b.N*blockCount)/b.Elapsed().Seconds(), "blocks/s")
			var blockRates []float64
			for i := range int(b.Elapsed()/(2*time.Second)) - 1 {
				blockRates = append(blockRates, float64(acceptedCounts[i].Load())/4)
			}
			if len(blockRates) > 0 {
				b.ReportMetric(slices.Min(blockRates), "lowest-blocks/s")
			}
		})
	}
	measure("unlimited", 10_000, nil, func(int) bool { return false })
	measure("three-failures", 10_000, respondWithErrorCode(-32000), refuseEachSizeOnce())
	for name, refusal := range batchRefusals {
		measure("batch-limit-3 "+name, 3000, refusal, func(callCount int) bool { return callCount > 3 })
	}
	for _, callRate := range []int{50, 400} {
		refusal := respondWithStatus(http.StatusTooManyRequests)
		measure(fmt.Sprint("bucket-", callRate), 20*callRate, refusal, limitByBucket(callRate))
		measure(fmt.Sprint("window-", callRate), 20*callRate, refusal, limitByWindow(callRate, 0))
		measure(fmt.Sprint("penalty-", callRate), 20*callRate, refusal, limitByWindow(callRate, time.Second))
	}
}
