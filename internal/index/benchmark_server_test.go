package index_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
)

// timedServer calls a handler without a network, and sums the CPU time of the calls.
type timedServer struct {
	b       *testing.B
	handler http.Handler
	cpuTime time.Duration
}

func (s *timedServer) Do(request *http.Request) (*http.Response, error) {
	recorder, startCPUTime := httptest.NewRecorder(), getCPUTime(s.b)
	s.handler.ServeHTTP(recorder, request)
	s.cpuTime += getCPUTime(s.b) - startCPUTime
	return recorder.Result(), nil
}

// BenchmarkServedCheck has 100 watchers ask a new server about the standard mix. As in the sweep feed, their batches differ.
func BenchmarkServedCheck(b *testing.B) {
	const watcherCount, roundLength, roundCount = 100, 4096, 16
	generator := newScopeGenerator(b)
	scopes := generator.drawScopes(roundCount*roundLength, (*scopeGenerator).drawStandardScope)
	expected, results := make([]index.CountResult, len(scopes)), make([]index.CountResult, roundLength)
	generator.reader.CountEvents(b.Context(), scopes, expected)
	server := &timedServer{b: b}
	for b.Loop() {
		reader := index.NewReader(generator.directory)
		server.handler = remote.NewServerHandler([]*index.Reader{reader}, prometheus.NewRegistry())
		served := remote.NewClient(server, "http://index.test")
		for i := range roundCount * watcherCount {
			scopeIndex := i / watcherCount * roundLength
			for batch := range slices.Chunk(scopes[scopeIndex:][:roundLength], 500+generator.random.IntN(1000)) {
				served.CountEvents(b.Context(), batch, results)
				for _, result := range results[:len(batch)] {
					if result.Err != nil || result.Count != expected[scopeIndex].Count {
						b.Fatalf("scope %d has the result %v, expected %v", scopeIndex, result, expected[scopeIndex])
					}
					scopeIndex++
				}
			}
		}
		require.NoError(b, reader.Close())
	}
	b.ReportMetric(float64(server.cpuTime.Microseconds())/float64(b.N*watcherCount*len(scopes)), "server-cpu-µs/check")
}
