package verdict_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const agingMaxAgeMs = 100_000

// agingLender follows the borrower with a max_age of agingMaxAgeMs and no tail, from the time of block 9, which is the head.
type agingLender struct {
	*subscriber
	state *registrytest.Registry
	now   time.Time
}

func newAgingLender(t registrytest.TB) *agingLender {
	state, now := registrytest.New(t), time.Now()
	state.AddBlocks(10)
	required, err := verdict.PolicyFromProto(&bcrv1.Policy{
		Filter: state.NewFilter(registrytest.Liquidation).ToProto(), AllowNonstandard: true, MinBond: 3, MinWindowMs: 200,
		NowTimestamp: state.Chain.Header(9).Timestamp, MaxAgeMs: agingMaxAgeMs, MaxLagOff: true,
	}, state.Chain.Source, now)
	require.NoError(t, err)
	return &agingLender{newSubscriber(t, *required, []common.Address{registrytest.Borrower}), state, now}
}

func (l *agingLender) sealClaim(fromHeight, throughHeight, windowMs uint64) {
	statement := l.state.NewClaim(fromHeight, throughHeight)
	statement.WindowMs = windowMs
	l.state.Seal(statement)
}

// addSeries registers a series with windowMs, and returns its name.
func (l *agingLender) addSeries(firstHeight, windowMs uint64) string {
	definition := l.state.NewSeriesDefinition()
	definition.Name, definition.FirstHeight, definition.WindowMs = fmt.Sprintf("window-%d", windowMs), &firstHeight, windowMs
	l.state.MustApply(registry.EncodeAddSeries(definition))
	return definition.Name
}

func (l *agingLender) sealSeriesClaim(fromHeight, throughHeight, windowMs uint64, omitted ...ledger.Position) *registry.Seal {
	statement := l.state.NewSeriesClaim(fromHeight, throughHeight)
	statement.WindowMs = windowMs
	return l.state.Seal(statement, omitted...)
}

// readAfter advances both clocks, and returns the verdict on which the stream and a single read agree.
func (l *agingLender) readAfter(t require.TestingT, elapsedMs uint64) *bcrv1.Verdict {
	l.state.AdvanceClock(elapsedMs)
	l.now = l.now.Add(time.Duration(elapsedMs) * time.Millisecond)
	l.policy.AdvanceClock(l.now)
	return l.checkAllVerdicts(t, l.state.View(), l.now)[0]
}

func TestVerdictIsPendingExactlyIfWaitingMakesItClean(t *testing.T) {
	const stepMs, stepCount = 15_000, 9
	rapid.Check(t, func(t *rapid.T) {
		lender := newAgingLender(t)
		for range rapid.IntRange(1, 6).Draw(t, "claimCount") {
			fromHeight := rapid.Uint64Range(0, 9).Draw(t, "fromHeight")
			lender.sealClaim(fromHeight, 9-rapid.Uint64Range(0, 9-fromHeight).Draw(t, "depth"), stepMs*rapid.Uint64Range(1, stepCount).Draw(t, "windowSteps"))
		}
		first, becomesClean := lender.readAfter(t, 0), false
		for range stepCount {
			becomesClean = lender.readAfter(t, stepMs).GetKind() == clean || becomesClean
		}
		require.Equal(t, becomesClean, first.GetKind() == pending)
		require.Equal(t, becomesClean, len(first.GetGaps()) == 0)
	})
}

func TestPendingEndsOnceAStalledClockMakesTheClaimTooLate(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(0, 9, agingMaxAgeMs)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 500))
	lender.now = lender.now.Add(time.Millisecond)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	lender.state.AdvanceClock(1)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 0))
}

func TestGroupsOfLateClaimsHideNoTimelyOne(t *testing.T) {
	lender := newAgingLender(t)
	for _, windowMs := range []uint64{agingMaxAgeMs + 1, agingMaxAgeMs} {
		for index := range 500 {
			if lender.sealClaim(0, 9, 1<<20); index == 100 {
				lender.sealClaim(0, 9, windowMs)
			}
		}
		require.Equal(t, windowMs == agingMaxAgeMs, lender.readAfter(t, 0).GetKind() == pending)
	}
}

func TestLongWindowIsPendingOnlyIfASeriesKeepsTheCoverageRecent(t *testing.T) {
	for _, test := range []struct {
		bond, windowMs uint64
		expected       bcrv1.VerdictKind
	}{{3, 200, pending}, {2, 200, unknown}, {3, 199, unknown}, {3, agingMaxAgeMs, unknown}} {
		lender := newAgingLender(t)
		definition := lender.state.NewSeriesDefinition()
		definition.FirstHeight, definition.Bond, definition.WindowMs = new(uint64(10)), test.bond, test.windowMs
		lender.state.MustApply(registry.EncodeAddSeries(definition))
		lender.sealClaim(0, 9, 2*agingMaxAgeMs)
		require.Equal(t, test.expected, lender.readAfter(t, 0).GetKind(), test)
		lender.state.MustApply(registry.EncodeRetireSeries(definition.Name))
		requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	}
}

func TestSeriesWithAWindowOfMaxAgeCountsOnlyOnceFinal(t *testing.T) {
	lender := newAgingLender(t)
	definition, statement := lender.state.NewSeriesDefinition(), lender.state.NewSeriesClaim(0, 9)
	definition.FirstHeight, definition.WindowMs, statement.WindowMs = new(uint64), 2*agingMaxAgeMs, 2*agingMaxAgeMs
	lender.state.MustApply(registry.EncodeAddSeries(definition))
	lender.state.Seal(statement)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	lender.readAfter(t, 2*agingMaxAgeMs-1)
	lender.state.AddBlocks(16)
	lender.sealClaim(10, 25, registrytest.WindowMs)
	lender.readAfter(t, 0)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 1))
	requireVerdict(t, clean, noReason, lender.readAfter(t, registrytest.WindowMs))
}

func TestStartDelayCanMakeAClaimTooLate(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(0, 9, agingMaxAgeMs)
	requireVerdict(t, pending, historyOpen, lender.checkAllVerdicts(t, lender.state.View(), lender.now)[0])
	lender.state.Append(statemachine.Entry{Tick: &statemachine.Tick{StartDelayMs: 1}})
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
}

func TestFinalSeriesClaimReplacesALateClaim(t *testing.T) {
	lender := newAgingLender(t)
	definition, statement := lender.state.NewSeriesDefinition(), lender.state.NewSeriesClaim(0, 9)
	definition.FirstHeight, definition.WindowMs, statement.WindowMs = new(uint64), agingMaxAgeMs, agingMaxAgeMs
	lender.state.MustApply(registry.EncodeAddSeries(definition))
	lender.state.Seal(statement)
	lender.sealClaim(0, 9, 1<<20)
	lender.readAfter(t, agingMaxAgeMs-1)
	lender.now = lender.now.Add(time.Second)
	lender.state.AddBlocks(8)
	lender.sealClaim(10, 17, registrytest.WindowMs)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 1))
}

// hasAccountGaps reports whether account must seal a claim with windowMs to cover the borrower through the head.
func (l *agingLender) hasAccountGaps(t *testing.T, account common.Address, windowMs uint64) bool {
	return l.hasAccountGapsAfter(t, account, windowMs, 0)
}

// hasAccountGapsAfter is hasAccountGaps for a head that is ageMs old.
func (l *agingLender) hasAccountGapsAfter(t *testing.T, account common.Address, windowMs, ageMs uint64) bool {
	return len(l.getAccountGaps(t, account, windowMs, int64(ageMs/1000))) > 0
}

// getAccountGaps returns the ranges that account must claim with windowMs to cover the borrower through block 9.
func (l *agingLender) getAccountGaps(t *testing.T, account common.Address, windowMs uint64, headAgeSeconds int64) []*bcrv1.HeightRange {
	required, err := verdict.PolicyFromProto(&bcrv1.Policy{
		Filter: l.policy.Filter.ToProto(), AllowNonstandard: true, MinWindowMs: windowMs,
		NowTimestamp: uint64(int64(l.state.Chain.Header(9).Timestamp) + headAgeSeconds), Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: 9},
	}, l.state.Chain.Source, l.now)
	require.NoError(t, err)
	required.GapsMaxAgeMs = agingMaxAgeMs
	gaps, err := l.evaluator.GetGaps(t.Context(), l.state.View(), required, registrytest.Borrower, &account)
	require.NoError(t, err)
	return gaps
}

func TestAccountReplacesItsLateClaimOnce(t *testing.T) {
	for _, windowMs := range []uint64{agingMaxAgeMs, agingMaxAgeMs + 1} {
		lender := newAgingLender(t)
		statement := lender.state.NewClaim(0, 9)
		statement.WindowMs = windowMs
		account := lender.state.Seal(statement).Claim.Account
		require.Equal(t, windowMs > agingMaxAgeMs, lender.readAfter(t, 0).GetKind() == unknown)
		require.Equal(t, windowMs > agingMaxAgeMs, lender.hasAccountGaps(t, account, registrytest.WindowMs))
		require.False(t, lender.hasAccountGaps(t, account, windowMs), "a claim with the same window would be no sooner")
		lender.sealClaim(0, 9, registrytest.WindowMs)
		require.False(t, lender.hasAccountGaps(t, account, registrytest.WindowMs))
	}
}

func TestLateSeriesClaimIsAGapUntilItIsFinal(t *testing.T) {
	lender := newAgingLender(t)
	definition, statement := lender.state.NewSeriesDefinition(), lender.state.NewSeriesClaim(0, 9)
	definition.FirstHeight, definition.WindowMs, statement.WindowMs = new(uint64), agingMaxAgeMs, agingMaxAgeMs
	lender.state.MustApply(registry.EncodeAddSeries(definition))
	lender.state.Seal(statement)
	require.True(t, lender.hasAccountGaps(t, common.Address{1}, registrytest.WindowMs))
	lender.state.AdvanceClock(agingMaxAgeMs)
	require.False(t, lender.hasAccountGaps(t, common.Address{1}, registrytest.WindowMs))
}

func TestSeriesIsPendingOnlyIfItsBlocksAreRecentOnceFinal(t *testing.T) {
	const blockIntervalMs = 12_000
	for windowMs, expectedKinds := range map[uint64][]bcrv1.VerdictKind{
		agingMaxAgeMs - blockIntervalMs:        {pending, clean},
		agingMaxAgeMs - blockIntervalMs + 1000: {unknown},
	} {
		lender := newAgingLender(t)
		definition := lender.state.NewSeriesDefinition()
		definition.FirstHeight, definition.WindowMs = new(uint64), windowMs
		lender.state.MustApply(registry.EncodeAddSeries(definition))
		lender.readAfter(t, blockIntervalMs) // Each block is committed this long after its timestamp.
		var kinds []bcrv1.VerdictKind
		for fromHeight := uint64(0); fromHeight < 10+2*agingMaxAgeMs/blockIntervalMs; fromHeight = lender.state.Chain.Head() {
			statement := lender.state.NewSeriesClaim(fromHeight, lender.state.Chain.Head())
			statement.WindowMs = windowMs
			lender.state.Seal(statement)
			kinds = append(kinds, lender.readAfter(t, windowMs%blockIntervalMs).GetKind(), lender.readAfter(t, blockIntervalMs-windowMs%blockIntervalMs).GetKind())
			lender.state.AddBlocks(1)
		}
		require.ElementsMatch(t, expectedKinds, slices.Compact(slices.Sorted(slices.Values(kinds))), windowMs)
	}
}

func TestBorrowerCanReplaceASeriesClaimThatIsFinalTooLate(t *testing.T) {
	const delayMs = 12_000
	for _, windowMs := range []uint64{agingMaxAgeMs - delayMs, agingMaxAgeMs - delayMs + 1} {
		lender, isLate := newAgingLender(t), windowMs+delayMs > agingMaxAgeMs
		definition, statement := lender.state.NewSeriesDefinition(), lender.state.NewSeriesClaim(0, 9)
		definition.FirstHeight, definition.WindowMs, statement.WindowMs = new(uint64), windowMs, windowMs
		lender.state.MustApply(registry.EncodeAddSeries(definition))
		lender.readAfter(t, delayMs)
		lender.state.Seal(statement)
		require.Equal(t, isLate, len(lender.readAfter(t, 0).GetGaps()) > 0)
		require.Equal(t, isLate, lender.hasAccountGapsAfter(t, common.Address{1}, registrytest.WindowMs, delayMs))
		lender.sealClaim(0, 9, registrytest.WindowMs)
		requireVerdict(t, pending, historyOpen, lender.readAfter(t, 0))
		requireVerdict(t, clean, noReason, lender.readAfter(t, registrytest.WindowMs))
	}
}

func TestVerdictIsSteadyNearADeadlineIfTheLendersClockAgrees(t *testing.T) {
	const stepMs = 100
	for _, skew := range []time.Duration{-400 * time.Millisecond, 0, 400 * time.Millisecond} {
		for windowMs, expected := range map[uint64]bcrv1.VerdictKind{agingMaxAgeMs - 1000: pending, agingMaxAgeMs - 900: unknown} {
			lender := newAgingLender(t)
			lender.sealClaim(0, 9, windowMs)
			for step := range 25 {
				now := time.Unix(int64(lender.state.Chain.Header(9).Timestamp)+1, 0).Add(time.Duration(step) * stepMs * time.Millisecond)
				required, err := verdict.PolicyFromProto(&bcrv1.Policy{
					Filter: lender.policy.Filter.ToProto(), AllowNonstandard: true, MaxAgeMs: agingMaxAgeMs, MaxLagOff: true, NowTimestamp: uint64(now.Add(skew).Unix()),
				}, lender.state.Chain.Source, now)
				require.NoError(t, err)
				require.Equal(t, expected, readLinearizably(t, lender.evaluator, lender.state, required, registrytest.Borrower).GetKind(), "%v, step %d", skew, step)
				lender.state.AdvanceClock(stepMs)
			}
		}
	}
}

func TestStartDelayOfAGroupedClaimAppliesOnlyToThatClaim(t *testing.T) {
	const claimCount = 20 * registry.GroupSize
	for _, isNeeded := range []bool{false, true} {
		lender := newAgingLender(t)
		lender.state.AddBlocks(claimCount)
		lender.now = lender.now.Add((claimCount - 10) * 12 * time.Second) // Block claimCount-1 is current.
		for height := range uint64(claimCount) {
			if isNeeded {
				lender.sealClaim(height, height, agingMaxAgeMs)
			} else if height < registry.GroupSize {
				lender.sealClaim(0, claimCount-1, agingMaxAgeMs)
			} else {
				lender.sealClaim(0, claimCount-1, lateWindowMs)
			}
			if height == 0 {
				lender.state.Append(statemachine.Entry{Tick: &statemachine.Tick{StartDelayMs: 1}})
			}
		}
		require.Equal(t, isNeeded, lender.readAfter(t, 0).GetKind() == unknown)
	}
}

func TestRestoreCanMakeAClaimTooLate(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(0, 9, agingMaxAgeMs)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 1))
	require.NoError(t, lender.state.Store.BeginEpoch(2, false))
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
}

func TestSeriesThatWasLateCountsAgainOnceItsClaimsAreFinal(t *testing.T) {
	lender := newAgingLender(t)
	lender.addSeries(9, registrytest.WindowMs)
	lender.readAfter(t, lateWindowMs)
	lender.sealSeriesClaim(9, 9, registrytest.WindowMs)
	lender.state.AddBlocks(17)
	lender.sealClaim(0, 26, lateWindowMs)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, registrytest.WindowMs))
}

func TestDeadlinesUseTheReplicasMillisecondsOnlyWithinTheMaxClockSkew(t *testing.T) {
	for skewMs, fractionMs := range map[int64]int64{-3_600_000: 0, -501: 0, -500: -500, 1499: 1499, 1500: 0} {
		for excessMs, expected := range []bcrv1.VerdictKind{pending, unknown} {
			lender := newAgingLender(t)
			timestamp := lender.state.Chain.Header(9).Timestamp
			lender.sealClaim(0, 9, uint64(agingMaxAgeMs-fractionMs+int64(excessMs)))
			required, err := verdict.PolicyFromProto(&bcrv1.Policy{
				Filter: lender.policy.Filter.ToProto(), AllowNonstandard: true, MaxAgeMs: agingMaxAgeMs, MaxLagOff: true, NowTimestamp: timestamp,
			}, lender.state.Chain.Source, time.UnixMilli(int64(timestamp)*1000+skewMs))
			require.NoError(t, err)
			require.Equal(t, expected, getVerdict(t, lender.state, *required).GetKind(), "skew of %d ms", skewMs)
		}
	}
}
