package endtoend

import (
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/index"
	"github.com/wuyan-lending/bcr/internal/index/remote"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// runningSource is the processes at BCR_BENCH_SOURCE_URLS, which serve a simulated chain with the seed of the presets.
type runningSource struct {
	urls       []string
	httpClient *http.Client
	// services has a client of each URL.
	services []bcrv1connect.SourceServiceClient
	chain    *simulated.Chain
	// history is the whole chain under the transfer filter of the standard mix.
	history claim.Scope
	// wallets has the blocks of sampled wallets, longest first.
	wallets []sampledWallet
	random  *rand.Rand
	// routed, unless empty, sends the claims, as Go clients do that have all the URLs.
	routed []*client.SourceSet
	// interval, unless 0, is the time between the starts of two claims, whether or not earlier ones have ended.
	interval time.Duration
}

type sampledWallet struct {
	rank   int
	blocks []index.HeightCount
}

func connectRunningSource(b *testing.B) *runningSource {
	if os.Getenv("BCR_BENCH_SOURCE_URLS") == "" {
		b.Skip("BCR_BENCH_SOURCE_URLS is not set")
	}
	s := &runningSource{urls: strings.Split(os.Getenv("BCR_BENCH_SOURCE_URLS"), ","), random: rand.New(rand.NewPCG(1, 2))}
	var err error
	s.httpClient, err = client.NewHTTPClient("")
	require.NoError(b, err)
	b.Cleanup(s.httpClient.CloseIdleConnections)
	s.services, err = client.NewSources(s.urls, "")
	require.NoError(b, err)
	if os.Getenv("BCR_BENCH_UNBATCHED") != "" { // As the TypeScript and JSON clients call.
		for i, url := range s.urls {
			s.services[i] = bcrv1connect.NewSourceServiceClient(s.httpClient, url, client.WithDefaults())
		}
	}
	config, err := simulated.GetPreset("medium")
	require.NoError(b, err)
	s.chain, err = simulated.New(config, nil)
	require.NoError(b, err)
	state, err := s.services[0].GetSource(b.Context(), &bcrv1.GetSourceRequest{})
	require.NoError(b, err)
	identity, _, err := ledger.SourceFromProto(state.GetSource())
	require.NoError(b, err)
	const roundedHeights = 100_000 // The chain grows between runs.
	s.history = claim.Scope{SourceID: identity.ID, ThroughHeight: (state.GetHead().GetHeight()+1)/roundedHeights*roundedHeights - 1}
	s.history.Filter, err = claim.NewFilter([]claim.Term{
		{Contract: s.chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1},
		{Contract: s.chain.Token(1), Topic0: simulated.TransferTopic, Slot: claim.Topic2},
	})
	require.NoError(b, err)
	lister := remote.NewClient(s.httpClient, s.urls[0])
	for rank := 4; rank < config.WalletCount/10; rank += 1 + rank/2000*rank/2000 {
		scope := s.history
		scope.Subject = new(s.chain.Wallet(rank))
		blocks, err := lister.ListHeights(b.Context(), scope, index.Limit{EventCount: 4 * claim.MaxMembers})
		require.NoError(b, err)
		s.wallets = append(s.wallets, sampledWallet{rank, blocks})
	}
	slices.SortStableFunc(s.wallets, func(left, right sampledWallet) int { return len(right.blocks) - len(left.blocks) })
	return s
}

// drawRequest returns a claim of about memberCount members. An empty one is of the built-in policy.
func (s *runningSource) drawRequest(b *testing.B, memberCount int) *bcrv1.PrepareClaimRequest {
	draft := claim.Claim{Scope: s.history}
	if memberCount == 0 {
		builtin, err := policy.Mainnet.GetBuiltin(policy.NeverLiquidated)
		require.NoError(b, err)
		draft.Filter, draft.Subject = builtin.Filter, new(s.chain.Wallet(s.random.IntN(s.chain.Config().WalletCount)))
	} else {
		wallet := s.wallets[s.random.IntN(sort.Search(len(s.wallets), func(i int) bool { return len(s.wallets[i].blocks) < memberCount }))]
		blocks := wallet.blocks[s.random.IntN(len(wallet.blocks)-memberCount+1):]
		draft.Subject, draft.FromHeight, draft.ThroughHeight = new(s.chain.Wallet(wallet.rank)), blocks[0].Height, blocks[0].Height
		for count := 0; len(blocks) > 0 && count+int(blocks[0].Count) <= memberCount; blocks = blocks[1:] {
			count, draft.ThroughHeight = count+int(blocks[0].Count), blocks[0].Height
		}
	}
	return &bcrv1.PrepareClaimRequest{Claim: draft.ToEncodedProto(), CompressMembers: true, OmitTypedData: true}
}

// drawMemberCount spreads count claims evenly over the quantiles of the mix of workloads/standard.json.
func drawMemberCount(claimIndex, count int) int {
	switch quantile := (float64(claimIndex) + 0.5) / float64(count); {
	case quantile < 0.7:
		return 0
	case quantile < 0.95:
		return int(math.Pow(101, (quantile-0.7)/0.25))
	case quantile < 0.995:
		return int(100 * math.Pow(100, (quantile-0.95)/0.045))
	default:
		return claim.MaxMembers
	}
}

func (s *runningSource) sumCPUSeconds(b *testing.B) (seconds float64) {
	for _, url := range s.urls {
		request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, url+"/metrics", nil)
		require.NoError(b, err)
		response, err := s.httpClient.Do(request)
		require.NoError(b, err)
		parser := expfmt.NewTextParser(model.UTF8Validation)
		families, err := parser.TextToMetricFamilies(response.Body)
		require.NoError(b, response.Body.Close())
		require.NoError(b, err)
		seconds += families["process_cpu_seconds_total"].GetMetric()[0].GetCounter().GetValue()
	}
	return seconds
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// countSegments returns the TCP segments sent in the network namespace, which should have no other users. Only Linux counts them.
func countSegments() float64 {
	if process, err := procfs.Self(); err == nil {
		if statistics, err := process.Snmp(); err == nil && statistics.OutSegs != nil {
			return *statistics.OutSegs
		}
	}
	return 0
}

// measureClaims sends b.N claims to the URLs in turn, and reports the CPU time of all the source's processes.
func (s *runningSource) measureClaims(b *testing.B, concurrency int, getMemberCount func(claimIndex, count int) int) {
	requests, latencies := make([]*bcrv1.PrepareClaimRequest, b.N), make([]time.Duration, b.N)
	for claimIndex, requestIndex := range s.random.Perm(b.N) {
		requests[requestIndex] = s.drawRequest(b, getMemberCount(claimIndex, b.N))
	}
	var startedCount, memberCount, retryCount atomic.Int64
	var callers sync.WaitGroup
	startSeconds, startClientTime, startSegments := s.sumCPUSeconds(b), readCPUTime(b), countSegments()
	b.ResetTimer()
	loadStart, isLarge := time.Now(), make([]bool, b.N)
	for range concurrency {
		callers.Go(func() {
			for i := int(startedCount.Add(1)) - 1; i < b.N; i = int(startedCount.Add(1)) - 1 {
				start, service := time.Now(), s.services[i%len(s.urls)]
				if s.interval > 0 {
					start = loadStart.Add(time.Duration(i) * s.interval)
					time.Sleep(time.Until(start))
				}
				if len(s.routed) > 0 {
					service = s.routed[i%len(s.routed)]
				}
				response, err := service.PrepareClaim(b.Context(), requests[i])
				for backoff := (wait.Backoff{Min: 50 * time.Millisecond, Max: time.Second}); apierror.IsRetryable(err) && backoff.Sleep(b.Context()) == nil; {
					retryCount.Add(1)
					response, err = service.PrepareClaim(b.Context(), requests[i])
				}
				if latencies[i] = time.Since(start); !assert.NoError(b, err) {
					return
				}
				memberCount.Add(int64(response.GetClaim().GetMemberCount()))
				isLarge[i] = response.GetClaim().GetMemberCount() > claim.MaxMembers/2
			}
		})
	}
	callers.Wait()
	var largeLatencies []time.Duration
	for i, latency := range latencies {
		if isLarge[i] {
			largeLatencies = append(largeLatencies, latency)
		}
	}
	if slices.Sort(largeLatencies); len(largeLatencies) > 0 {
		b.ReportMetric(largeLatencies[len(largeLatencies)*99/100].Seconds()*1e3, "large-p99-ms")
	}
	slices.Sort(latencies)
	b.ReportMetric((s.sumCPUSeconds(b)-startSeconds)*1e6/float64(b.N), "source-cpu-µs/claim")
	b.ReportMetric(float64((readCPUTime(b)-startClientTime).Microseconds())/float64(b.N), "client-cpu-µs/claim")
	b.ReportMetric((countSegments()-startSegments)/float64(b.N), "packets/claim")
	b.ReportMetric(float64(memberCount.Load())/float64(b.N), "members/claim")
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(latencies[b.N-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(float64(retryCount.Load())/float64(b.N), "retries/claim")
}

// BenchmarkRunningSource prepares claims through HTTP. Give it a count, such as -benchtime 20000x.
func BenchmarkRunningSource(b *testing.B) {
	s := connectRunningSource(b)
	const concurrency = 512
	b.Run("mix", func(b *testing.B) { s.measureClaims(b, concurrency, drawMemberCount) })
	b.Run("empty", func(b *testing.B) { s.measureClaims(b, concurrency, func(int, int) int { return 0 }) })
	b.Run("large", func(b *testing.B) { s.measureClaims(b, 1, func(int, int) int { return claim.MaxMembers }) })
	addClient := func() {
		services, err := client.NewSources(s.urls, "")
		require.NoError(b, err)
		s.routed = append(s.routed, client.NewSourceSet(services...))
	}
	addClient()
	b.Run("routed", func(b *testing.B) { s.measureClaims(b, concurrency, drawMemberCount) })
	b.Run("paced", func(b *testing.B) {
		s.interval = time.Millisecond
		defer func() { s.interval = 0 }()
		s.measureClaims(b, 4*concurrency, drawMemberCount)
	})
	for range 3 {
		addClient()
	}
	b.Run("overload", func(b *testing.B) { s.measureClaims(b, 16*concurrency, drawMemberCount) })
}
