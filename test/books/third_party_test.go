package books_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// firstClaimedWallet is the index of the first wallet that a third party claims. Tests liquidate those before it.
const firstClaimedWallet = 10

// thirdParty seals true claims on wallets that have no events.
type thirdParty struct {
	*followedBook
	registry *client.Client
	account  *client.Account
}

func startThirdParty(t testing.TB, walletCount int) *thirdParty {
	t.Setenv("GOMAXPROCS", "4") // The streams must outnumber a replica's workers on any machine.
	book := startFollowedBook(t, devnet.Config{ReplicaCount: 3}, firstClaimedWallet+walletCount)
	registry := devnettest.NewClient(t, book.Cluster)
	return &thirdParty{book, registry, client.NewAccount(registry, devnettest.LoadFundedKey(t, book.Cluster))}
}

// drawPartialFilters returns count filters of termCount of the terms.
func drawPartialFilters(t testing.TB, terms []claim.Term, count, termCount int) (filters []*claim.Filter) {
	terms, random := slices.Clone(terms), rand.New(rand.NewPCG(1, 2))
	for range count {
		random.Shuffle(len(terms), func(i, j int) { terms[i], terms[j] = terms[j], terms[i] })
		filter, err := claim.NewFilter(slices.Clone(terms[:termCount]))
		require.NoError(t, err)
		filters = append(filters, filter)
	}
	return filters
}

func (p *thirdParty) sealClaim(walletIndex int, filter *claim.Filter, fromHeight, throughHeight uint64) error {
	_, err := p.account.SubmitClaim(p.t.Context(), claim.Claim{
		Scope: claim.Scope{
			SourceID: p.Genesis.Source.ID, Subject: new(registrytest.DeriveWallet(walletIndex)), Filter: filter, FromHeight: fromHeight, ThroughHeight: throughHeight,
		},
		Bond: 10 * p.Genesis.Limits.MinBond, WindowMs: 1000, MembersRoot: claim.EmptyMembersRoot,
	}, nil)
	return err
}

// sealPartialClaims seals a claim with each of filters, through the head, on each of walletCount wallets.
func (p *thirdParty) sealPartialClaims(walletCount int, filters []*claim.Filter) error {
	var group errgroup.Group
	group.SetLimit(256)
	for _, filter := range filters {
		status, err := p.registry.GetRegistry(p.t.Context(), &bcrv1.GetRegistryRequest{})
		if err != nil {
			return err
		}
		for i := range walletCount {
			group.Go(func() error { return p.sealClaim(firstClaimedWallet+i, filter, 0, status.GetCheckpoint().GetHeight()) })
		}
	}
	return group.Wait()
}

// repeatUntilStopped calls task in a loop on another goroutine.
func repeatUntilStopped(t testing.TB, task func()) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopped.Load() && t.Context().Err() == nil {
			task()
		}
	})
	stop = func() { isStopped.Store(true); group.Wait() }
	t.Cleanup(stop)
	return stop
}

// measureAlerts liquidates wallets, and returns the longest time from a GetVerdict that shows the event until its row.
func (p *thirdParty) measureAlerts(count int) (maxDelay time.Duration) {
	for i := range count {
		p.liquidateWallet(i)
		start := time.Now()
		p.waitForRows("EVENTS_FOUND", i+1)
		maxDelay = max(maxDelay, time.Since(start))
	}
	return maxDelay
}

// runExpensiveStreams keeps 16 streams on each replica for wallets with partial claims of a 1,023-term policy. It requires that
// another wallet stays clean for longer than max_lag, which needs the keeper's progress.
func runExpensiveStreams(t testing.TB, walletCount, claimsPerWallet int) (maxAlertDelay time.Duration) {
	p := startThirdParty(t, walletCount)
	terms := make([]claim.Term, 1023)
	for i := range terms {
		terms[i] = claim.Term{Contract: registrytest.DeriveWallet(^i), Topic0: common.Hash{1}, Slot: claim.Topic1}
	}
	filters := drawPartialFilters(t, terms, claimsPerWallet, 16)
	require.NoError(t, p.sealPartialClaims(walletCount, filters))
	request := &bcrv1.StreamVerdictsRequest{Policy: &bcrv1.Policy{Filter: drawPartialFilters(t, terms, 1, len(terms))[0].ToEncodedProto(), AllowNonstandard: true}}
	for i := range walletCount {
		request.Wallets = append(request.Wallets, registrytest.DeriveWallet(firstClaimedWallet+i).Hex())
	}
	var responseCount atomic.Int64
	for _, replica := range slices.Repeat(p.ListReplicas(), 16) {
		repeatUntilStopped(t, func() { // A new stream searches every wallet again.
			stream, err := replica.Client.StreamVerdicts(t.Context(), request)
			if err == nil {
				for isPending := true; isPending && stream.Receive(); responseCount.Add(1) {
					isPending = stream.Msg().GetPendingCount() > 0
				}
				_ = stream.Close()
			}
		})
	}
	p.startCommand()
	p.waitForRows("CLEAN", firstClaimedWallet+walletCount)
	other := &bcrv1.GetVerdictRequest{Wallet: registrytest.DeriveWallet(firstClaimedWallet - 1).Hex(), Policy: &bcrv1.Policy{Builtin: policy.NeverLiquidated}}
	for start := time.Now(); time.Since(start) < policy.DefaultMaxLag*3/2; time.Sleep(100 * time.Millisecond) {
		response, err := p.registry.GetVerdict(t.Context(), other)
		require.NoError(t, err)
		require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_CLEAN, response.GetVerdict().GetKind(), response)
	}
	require.Greater(t, responseCount.Load(), int64(16*len(p.ListReplicas())))
	return p.measureAlerts(3)
}

// runClaimedBook starts a follower on wallets with partial claims, and alerts while more of those are sealed.
func runClaimedBook(t testing.TB, walletCount, claimsPerWallet int) (startTime, maxAlertDelay time.Duration, claimsPerSecond float64) {
	p := startThirdParty(t, walletCount)
	filters := drawPartialFilters(t, p.filter.Terms(), claimsPerWallet, len(p.filter.Terms())/2)
	require.NoError(t, p.sealPartialClaims(walletCount, filters))
	roundCount, start := 0, time.Now()
	stop := repeatUntilStopped(t, func() {
		assert.NoError(t, p.sealPartialClaims(walletCount, filters[roundCount%len(filters):][:1]))
		roundCount++
		_ = wait.Sleep(t.Context(), time.Until(start.Add(time.Duration(roundCount*walletCount)*time.Second/1500)))
	})
	defer stop()
	p.startCommand()
	p.waitForRows("CLEAN", firstClaimedWallet+walletCount)
	startTime, maxAlertDelay = time.Since(start), p.measureAlerts(firstClaimedWallet)
	stop()
	require.Equal(t, walletCount, p.verdictCounts["CLEAN"])
	return startTime, maxAlertDelay, float64(roundCount*walletCount) / time.Since(start).Seconds()
}

func TestExpensiveStreamsLeaveOtherWalletsClean(t *testing.T) {
	runExpensiveStreams(t, 512, 256)
}

func TestFollowAlertsWhileAThirdPartyClaimsItsBook(t *testing.T) {
	runClaimedBook(t, 520, 700)
}

func BenchmarkExpensiveStreams(b *testing.B) {
	b.ReportMetric(runExpensiveStreams(b, 512, 256).Seconds(), "alert-max-s")
}

func BenchmarkClaimedBook(b *testing.B) {
	startTime, maxAlertDelay, claimsPerSecond := runClaimedBook(b, 520, 700)
	b.ReportMetric(startTime.Seconds(), "start-s")
	b.ReportMetric(maxAlertDelay.Seconds(), "alert-max-s")
	b.ReportMetric(claimsPerSecond, "claims/s")
}
