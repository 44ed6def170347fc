package watcher_test

import (
	"context"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// BenchmarkWideFalseClaims seals, as fast as a cluster admits them, empty claims of 400 terms that omit all 25,000 events of one
// block. Meanwhile it times the settlement of such a claim, and of a true one, twice a second.
func BenchmarkWideFalseClaims(b *testing.B) {
	const termCount, eventCount, senderCount, window, duration = 400, 25_000, 32, time.Second, 2 * time.Minute
	cluster := devnettest.Start(b, devnet.Config{DesignatedCount: 3, SweepThreshold: 2, WatcherCount: 3})
	registry, subject, topic := devnettest.NewClient(b, cluster), common.Address{0xfa}, common.Hash{1}
	terms, events := make([]claim.Term, termCount), make([]simulated.ExtraEvent, eventCount)
	for i := range events {
		contract := common.BigToAddress(big.NewInt(int64(1 + i%termCount)))
		terms[i%termCount] = claim.Term{Contract: contract, Topic0: topic, Slot: claim.Topic1}
		events[i] = simulated.ExtraEvent{Contract: contract, Topics: []common.Hash{topic, common.BytesToHash(subject[:])}}
	}
	height, err := cluster.AddEvents(b.Context(), events...)
	require.NoError(b, err)
	filter, err := claim.NewFilter(terms)
	require.NoError(b, err)
	account := client.NewAccount(registry, devnettest.LoadFundedKey(b, cluster))
	sealClaim := func(wallet common.Address) (*bcrv1.SubmitClaimResponse, error) {
		scope := claim.Scope{SourceID: cluster.Genesis.Source.ID, ThroughHeight: height, Subject: &wallet, Filter: filter}
		return account.SubmitClaim(b.Context(), claim.Claim{Scope: scope, Bond: 1000, WindowMs: uint64(window.Milliseconds()), MembersRoot: claim.EmptyMembersRoot}, nil)
	}
	require.Eventually(b, func() bool { _, err := sealClaim(subject); return err == nil }, time.Minute, 100*time.Millisecond)

	var mutex sync.Mutex
	slowest, lastSequence := map[bcrv1.ClaimStatus]time.Duration{}, uint64(0)
	timeSettlement := func(wallet common.Address, expected bcrv1.ClaimStatus) {
		seal, err := sealClaim(wallet)
		sealTime, status := time.Now(), statusOpen
		for assert.NoError(b, err) && status == statusOpen && wait.Sleep(b.Context(), 20*time.Millisecond) == nil {
			var response *bcrv1.GetClaimResponse
			response, err = registry.GetClaim(b.Context(), &bcrv1.GetClaimRequest{Sequence: seal.GetSequence()})
			status = response.GetClaim().GetStatus()
		}
		assert.Equal(b, expected, status)
		mutex.Lock()
		defer mutex.Unlock()
		slowest[status], lastSequence = max(slowest[status], time.Since(sealTime)), max(lastSequence, seal.GetSequence())
	}
	for b.Loop() {
		ctx, cancel := context.WithTimeout(b.Context(), duration)
		var senders sync.WaitGroup
		for range senderCount {
			senders.Go(func() {
				for ctx.Err() == nil {
					_, _ = sealClaim(subject) // The throttle may refuse it.
				}
			})
		}
		for wait.Sleep(ctx, 500*time.Millisecond) == nil {
			senders.Go(func() { timeSettlement(subject, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED) })
			senders.Go(func() { timeSettlement(common.Address{0xfb}, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL) })
		}
		senders.Wait()
		cancel()
	}
	b.ReportMetric(float64(lastSequence)/b.Elapsed().Seconds(), "claims/s")
	b.ReportMetric(slowest[bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED].Seconds(), "slowest-refutation-s")
	b.ReportMetric((slowest[bcrv1.ClaimStatus_CLAIM_STATUS_FINAL] - window).Seconds(), "finalization-delay-s")
}
