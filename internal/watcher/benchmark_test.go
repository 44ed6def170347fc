package watcher_test

import (
	"context"
	"fmt"
	"math/big"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const benchmarkWindow = time.Second

// Every event of a sweepBenchmark is of activeWallet, so an empty claim is false on it and true on idleWallet.
var activeWallet, idleWallet = common.Address{0xfa}, common.Address{0xfb}

// sweepBenchmark is a cluster with three designated watchers, and the slowest settlements on it.
type sweepBenchmark struct {
	*testing.B
	cluster  *devnet.Cluster
	registry *client.Client
	account  *client.Account
	senders  sync.WaitGroup

	mutex     sync.Mutex
	slowest   map[bcrv1.ClaimStatus]time.Duration
	sealCount atomic.Int64
}

func buildTerm(number int) claim.Term {
	return claim.Term{Contract: common.BigToAddress(big.NewInt(int64(1 + number))), Topic0: common.Hash{1}, Slot: claim.Topic1}
}

// startSweepBenchmark returns once a block is attested that has eventCount events of the first termCount terms.
func startSweepBenchmark(b *testing.B, config devnet.Config, termCount, eventCount int) *sweepBenchmark {
	config.DesignatedCount = 3
	s := &sweepBenchmark{B: b, cluster: devnettest.Start(b, config), slowest: map[bcrv1.ClaimStatus]time.Duration{}}
	s.registry = devnettest.NewClient(b, s.cluster)
	s.account = client.NewAccount(s.registry, devnettest.LoadFundedKey(b, s.cluster))
	events := make([]simulated.ExtraEvent, eventCount)
	for i := range events {
		term := buildTerm(i % termCount)
		events[i] = simulated.ExtraEvent{Contract: term.Contract, Topics: []common.Hash{term.Topic0, common.BytesToHash(activeWallet[:])}}
	}
	height, err := s.cluster.AddEvents(b.Context(), events...)
	require.NoError(b, err)
	require.Eventually(b, func() bool { return s.readHeadHeight() > height }, time.Minute, 100*time.Millisecond)
	return s
}

func (s *sweepBenchmark) readHeadHeight() uint64 {
	state, err := s.registry.GetRegistry(s.Context(), &bcrv1.GetRegistryRequest{})
	assert.NoError(s, err)
	return state.GetCheckpoint().GetHeight()
}

func (s *sweepBenchmark) sealClaim(scope claim.Scope) (*bcrv1.SubmitClaimResponse, error) {
	scope.SourceID = s.cluster.Genesis.Source.ID
	statement := claim.Claim{Scope: scope, Bond: 1000, WindowMs: uint64(benchmarkWindow.Milliseconds()), MembersRoot: claim.EmptyMembersRoot}
	seal, err := s.account.SubmitClaim(s.Context(), statement, nil)
	if err == nil {
		s.sealCount.Add(1)
	}
	return seal, err
}

func (s *sweepBenchmark) timeSettlement(scope claim.Scope) {
	seal, err := s.sealClaim(scope)
	if apierror.ReasonOf(err) == apierror.Overloaded {
		return
	}
	sealTime, status := time.Now(), statusOpen
	for assert.NoError(s, err) && status == statusOpen && wait.Sleep(s.Context(), 50*time.Millisecond) == nil {
		var response *bcrv1.GetClaimResponse
		response, err = s.registry.GetClaim(s.Context(), &bcrv1.GetClaimRequest{Sequence: seal.GetSequence()})
		status = response.GetClaim().GetStatus()
	}
	assert.Equal(s, *scope.Subject == activeWallet, status == bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slowest[status] = max(s.slowest[status], time.Since(sealTime))
}

func (s *sweepBenchmark) reportMetrics() {
	s.ReportMetric(float64(s.sealCount.Load())/s.Elapsed().Seconds(), "claims/s")
	s.ReportMetric(s.slowest[bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED].Seconds(), "slowest-refutation-s")
	s.ReportMetric((s.slowest[bcrv1.ClaimStatus_CLAIM_STATUS_FINAL] - benchmarkWindow).Seconds(), "finalization-delay-s")
}

// BenchmarkWideFalseClaims seals, for 2 minutes and as fast as a cluster admits them, empty claims of 400 terms that omit all
// 25,000 events of one block. Meanwhile it times the settlement of such a claim, and of a true one, twice a second.
func BenchmarkWideFalseClaims(b *testing.B) {
	const termCount, senderCount = 400, 32
	s := startSweepBenchmark(b, devnet.Config{SweepThreshold: 2, WatcherCount: 3}, termCount, 25_000)
	var terms []claim.Term
	for number := range termCount {
		terms = append(terms, buildTerm(number))
	}
	filter, err := claim.NewFilter(terms)
	require.NoError(b, err)
	falseScope := claim.Scope{ThroughHeight: s.readHeadHeight(), Subject: &activeWallet, Filter: filter}
	trueScope := claim.Scope{ThroughHeight: falseScope.ThroughHeight, Subject: &idleWallet, Filter: filter}
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
		for range senderCount {
			s.senders.Go(func() {
				for ctx.Err() == nil {
					_, _ = s.sealClaim(falseScope) // The throttle may refuse it.
				}
			})
		}
		for wait.Sleep(ctx, 500*time.Millisecond) == nil {
			s.senders.Go(func() { s.timeSettlement(falseScope) })
			s.senders.Go(func() { s.timeSettlement(trueScope) })
		}
		s.senders.Wait()
		cancel()
	}
	s.reportMetrics()
}

// BenchmarkGroupsOfNewFilters offers 3,000 claims a second for 30 s, in groups of 500 of which 10 are false. Each has its own
// filter of 6 to 28 terms, and ends at the head. 300 further watchers share 8 processors.
func BenchmarkGroupsOfNewFilters(b *testing.B) {
	const groupSize, groupsPerSecond, falseInterval = 500, 6, 50
	addWatchers := func(name string, command *exec.Cmd) {
		if name == "watcher-4" {
			command.Env = append(command.Environ(), "GOMAXPROCS=8")
			for number := 1; number < 300; number++ {
				command.Args = append(command.Args, "--payee", fmt.Sprintf("0x%040d", number))
			}
		}
	}
	for _, threshold := range []int{0, 2} {
		b.Run(fmt.Sprint("threshold=", threshold), func(b *testing.B) {
			s := startSweepBenchmark(b, devnet.Config{SweepThreshold: threshold, WatcherCount: 4, EditCommand: addWatchers}, 1, 1)
			termNumber := 0
			drawFilter := func(termCount int) *claim.Filter {
				terms := []claim.Term{buildTerm(0)}
				for ; len(terms) < termCount; termNumber++ {
					terms = append(terms, buildTerm(termNumber))
				}
				filter, err := claim.NewFilter(terms)
				require.NoError(b, err)
				return filter
			}
			for ticks := time.Tick(time.Second / groupsPerSecond); b.Loop(); s.senders.Wait() {
				for range 30 * groupsPerSecond {
					<-ticks
					headHeight := s.readHeadHeight()
					for index := range groupSize {
						s.startClaim(claim.Scope{ThroughHeight: headHeight, Filter: drawFilter(6 + index%23)}, index%falseInterval)
					}
				}
			}
			s.reportMetrics()
		})
	}
}

// startClaim makes the claim of variant 0 false, and times variants 0 and 1.
func (s *sweepBenchmark) startClaim(scope claim.Scope, variant int) {
	if variant == 0 {
		scope.Subject = &activeWallet
	} else {
		scope.Subject = new(common.BytesToAddress(scope.Filter.Hash().Bytes()))
	}
	s.senders.Go(func() {
		if variant <= 1 {
			s.timeSettlement(scope)
		} else {
			_, _ = s.sealClaim(scope) // The throttle may refuse it.
		}
	})
}
