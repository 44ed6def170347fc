package verdict_test

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// lateWindowMs is the window of a claim whose blocks all exceed agingMaxAgeMs before it is final.
const lateWindowMs = 2 * agingMaxAgeMs

func TestGapsOfAnAccountIncludeExactlyItsLateClaims(t *testing.T) {
	type openClaim struct{ fromHeight, throughHeight, windowMs uint64 }
	const timelyMs = registrytest.WindowMs
	for name, test := range map[string]struct {
		claims []openClaim
		// seriesHeight, unless 0, is the first height of a series without claims.
		seriesHeight uint64
		// newWindowMs is the window of the request, by default timelyMs.
		newWindowMs, startDelayMs, elapsedMs uint64
		headAgeSeconds                       int64
		expected                             []*bcrv1.HeightRange
	}{
		"two late claims":          {claims: []openClaim{{0, 4, lateWindowMs}, {5, 9, lateWindowMs}}, expected: newRanges(0, 9)},
		"late first claim":         {claims: []openClaim{{0, 4, lateWindowMs}, {5, 9, timelyMs}}, expected: newRanges(0, 4)},
		"late last claim":          {claims: []openClaim{{0, 4, timelyMs}, {5, 9, lateWindowMs}}, expected: newRanges(5, 9)},
		"adjacent series":          {claims: []openClaim{{0, 9, lateWindowMs}}, seriesHeight: 10},
		"gap before the series":    {claims: []openClaim{{0, 9, lateWindowMs}}, seriesHeight: 11, expected: newRanges(0, 9)},
		"series after a successor": {claims: []openClaim{{0, 4, lateWindowMs}, {5, 9, timelyMs}}, seriesHeight: 10},
		"series after a gap":       {claims: []openClaim{{5, 9, lateWindowMs}}, seriesHeight: 10, expected: newRanges(0, 4)},
		"partly elapsed window":    {claims: []openClaim{{0, 9, lateWindowMs}}, elapsedMs: lateWindowMs - agingMaxAgeMs},
		"old head, timely claim":   {claims: []openClaim{{0, 9, 50_000}}, headAgeSeconds: 50},
		"old head, late claim":     {claims: []openClaim{{0, 9, 50_001}}, headAgeSeconds: 50, expected: newRanges(0, 9)},
		"head beyond max_age":      {claims: []openClaim{{0, 9, 50_000}}, headAgeSeconds: 101, expected: newRanges(0, 9)},
		"head in the future":       {claims: []openClaim{{0, 9, agingMaxAgeMs}}, headAgeSeconds: -1},
		"recent successor":         {claims: []openClaim{{0, 4, agingMaxAgeMs}, {5, 9, timelyMs}}},
		"recent claim after a gap": {claims: []openClaim{{5, 9, agingMaxAgeMs}}, expected: newRanges(0, 4)},
		"new claim is no sooner":   {claims: []openClaim{{0, 9, 30_000}}, headAgeSeconds: 90, elapsedMs: 10_000, newWindowMs: 20_000},
		"new claim is late too":    {claims: []openClaim{{0, 9, lateWindowMs}}, newWindowMs: agingMaxAgeMs},
		"delayed equal window":     {claims: []openClaim{{0, 9, 30_000}}, headAgeSeconds: 90, startDelayMs: 1, newWindowMs: 30_000},
	} {
		t.Run(name, func(t *testing.T) {
			lender := newAgingLender(t)
			if test.seriesHeight != 0 {
				lender.state.AddSeries(test.seriesHeight)
			}
			for _, open := range test.claims {
				lender.sealClaim(open.fromHeight, open.throughHeight, open.windowMs)
			}
			lender.state.Append(statemachine.Entry{Tick: &statemachine.Tick{StartDelayMs: test.startDelayMs}})
			lender.state.AdvanceClock(test.elapsedMs)
			require.Equal(t, test.expected, lender.getAccountGaps(t, registrytest.Borrower, cmp.Or(test.newWindowMs, timelyMs), test.headAgeSeconds))
		})
	}
}

func TestLateClaimIsNoGapIfTheMinimumWindowIsAsLong(t *testing.T) {
	for _, windowMs := range []uint64{50_000, lateWindowMs} {
		lender := newAgingLender(t)
		lender.sealClaim(0, 9, windowMs)
		lender.state.Append(statemachine.Entry{Tick: &statemachine.Tick{StartDelayMs: 1}})
		require.Equal(t, newRanges(0, 9), lender.getAccountGaps(t, registrytest.Borrower, 0, 90))
		limits := lender.state.View().Limits()
		limits.MinWindowMs = windowMs
		lender.state.MustApply(registry.EncodeLimits(limits))
		require.Empty(t, lender.getAccountGaps(t, registrytest.Borrower, 0, 90))
	}
}

func TestFinalClaimWithALongWindowIsNoGapAfterARestore(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(5, 9, 2*lateWindowMs)
	lender.sealClaim(0, 4, lateWindowMs)
	lender.state.AdvanceClock(lateWindowMs)
	require.NoError(t, lender.state.Store.BeginEpoch(2, false))
	require.Equal(t, newRanges(5, 9), lender.getAccountGaps(t, registrytest.Borrower, registrytest.WindowMs, 0))
}

func TestClaimThatAwaitsItsSweepAfterItsDeadlineIsNoGap(t *testing.T) {
	lender := newAgingLender(t)
	lender.state.MustApply(registry.EncodeSweepQuorum(claim.SweepQuorum{Watchers: []common.Address{registrytest.Watcher}, Threshold: 1}))
	lender.sealClaim(0, 9, 50_000)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 50_001))
	require.Empty(t, lender.getAccountGaps(t, registrytest.Borrower, registrytest.WindowMs, 0))
}

func TestLargestMaxAgeMakesNoSeriesClaimAGap(t *testing.T) {
	lender := newAgingLender(t)
	lender.addSeries(0, 50_000)
	lender.sealSeriesClaim(0, 9, 50_000)
	required, err := verdict.PolicyFromProto(&bcrv1.Policy{
		Filter: lender.policy.Filter.ToProto(), AllowNonstandard: true, NowTimestamp: lender.state.Chain.Header(9).Timestamp - 1, Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: 9},
	}, lender.state.Chain.Source, lender.now)
	require.NoError(t, err)
	required.GapsMaxAgeMs = math.MaxUint64
	gaps, err := lender.evaluator.GetGaps(t.Context(), lender.state.View(), required, registrytest.Borrower, &common.Address{1})
	require.NoError(t, err)
	require.Empty(t, gaps)
}

func TestOpenClaimAfterAGapIsNoGapUnderAMaxAge(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(5, 9, registrytest.WindowMs)
	require.Equal(t, newRanges(0, 4), lender.readAfter(t, 0).GetGaps()[0].GetRanges())
}

func TestSeriesThatIsBehindMaxAgeIsNoGap(t *testing.T) {
	for headAgeSeconds, expected := range map[int64][]*bcrv1.HeightRange{agingMaxAgeMs / 1000: newRanges(0, 9), agingMaxAgeMs/1000 + 1: nil} {
		lender := newAgingLender(t)
		lender.addSeries(0, 50_000)
		lender.sealSeriesClaim(0, 9, 50_000)
		require.Equal(t, expected, lender.getAccountGaps(t, common.Address{1}, registrytest.WindowMs, headAgeSeconds))
	}
}

func TestLateSeriesLeavesTheOpenClaimsOfATimelyOne(t *testing.T) {
	lender := newAgingLender(t)
	lender.addSeries(0, lateWindowMs)
	lender.addSeries(5, 50_000)
	lender.sealSeriesClaim(0, 9, lateWindowMs)
	lender.sealSeriesClaim(5, 9, 50_000)
	require.Equal(t, newRanges(0, 4), lender.getAccountGaps(t, common.Address{1}, registrytest.WindowMs, 0))
}

func TestRevokedOpenClaimOfAnAccountIsAGap(t *testing.T) {
	lender := newAgingLender(t)
	// An unfreeze voids only the first claims, and leaves the others open until a tick.
	sealOneHeightClaims(lender.state, lender.policy.Filter, 600, func(_ uint64, statement *claim.Claim) {
		statement.Subject, statement.FromHeight, statement.ThroughHeight = &registrytest.Watcher, 0, 9
	})
	lender.sealClaim(0, 9, registrytest.WindowMs)
	lender.state.Freeze()
	lender.state.Unfreeze(8)
	require.Equal(t, newRanges(0, 9), lender.getAccountGaps(t, registrytest.Borrower, registrytest.WindowMs, 0))
}

func TestMillisecondsOfTheReplicaCanMakeASeriesClaimAGap(t *testing.T) {
	for fraction, expected := range map[time.Duration][]*bcrv1.HeightRange{time.Millisecond: nil, 2 * time.Millisecond: newRanges(0, 9)} {
		lender := newAgingLender(t)
		lender.now = time.Unix(int64(lender.state.Chain.Header(9).Timestamp), 0).Add(fraction)
		lender.addSeries(0, agingMaxAgeMs-1)
		lender.sealSeriesClaim(0, 9, agingMaxAgeMs-1)
		require.Equal(t, expected, lender.getAccountGaps(t, common.Address{1}, registrytest.WindowMs, 0))
	}
}
