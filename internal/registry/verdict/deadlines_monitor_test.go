package verdict_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

// TestStreamFollowsTheDeadlinesOfSeveralClaims moves the two clocks independently, across each deadline and in both directions.
func TestStreamFollowsTheDeadlinesOfSeveralClaims(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lender := newAgingLender(t)
		for height := uint64(0); height < 10; height += 2 {
			lender.sealClaim(height, height+1, agingMaxAgeMs+rapid.Uint64Range(0, 6).Draw(t, "excessMs")-3)
		}
		for range 12 {
			lender.readAfter(t, 0)
			lender.state.AdvanceClock(rapid.Uint64Range(0, 3).Draw(t, "registryMs"))
			lender.now = lender.now.Add(time.Duration(rapid.IntRange(0, 3).Draw(t, "lenderMs")) * time.Millisecond)
		}
	})
}

func TestStartDelayOfOneClaimCountsAfterTheDeadlineOfAnother(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(5, 9, agingMaxAgeMs)
	lender.state.Tick(0)
	lender.sealClaim(0, 4, agingMaxAgeMs)
	requireVerdict(t, pending, historyOpen, lender.checkAllVerdicts(t, lender.state.View(), lender.now)[0])
	lender.state.Append(statemachine.Entry{Tick: &statemachine.Tick{StartDelayMs: 1}})
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
}

func (l *agingLender) sealTerms(fromHeight, throughHeight, windowMs uint64, terms ...claim.Term) {
	statement := l.state.NewClaim(fromHeight, throughHeight)
	statement.Filter, statement.WindowMs = l.state.NewFilter(terms...), windowMs
	l.state.Seal(statement)
}

// sealAllButLastLiquidations adds unrelatedTerm to the policy, so that no series claims every term. Timely claims then cover all but
// the liquidations of block 9, which they need in order to be recent. A late claim keeps the frontier of the open claims constant.
func (l *agingLender) sealAllButLastLiquidations(t *testing.T) {
	l.policy.Filter = l.state.NewFilter(registrytest.Liquidation, unrelatedTerm)
	l.sealTerms(0, 9, lateWindowMs, registrytest.Liquidation, unrelatedTerm)
	l.sealTerms(0, 9, agingMaxAgeMs, unrelatedTerm)
	l.sealTerms(0, 8, agingMaxAgeMs, registrytest.Liquidation)
	requireVerdict(t, unknown, historyUnclaimed, l.readAfter(t, 0))
}

func TestStreamFollowsTheDeadlineOfASeriesOfOneTerm(t *testing.T) {
	const windowMs = agingMaxAgeMs - 1
	lender := newAgingLender(t)
	lender.addSeries(9, windowMs)
	lender.addSeries(9, registrytest.WindowMs) // This one stays without claims.
	lender.sealAllButLastLiquidations(t)
	lender.sealSeriesClaim(9, 9, windowMs)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 0))

	lender.readAfter(t, 2)
	lender.state.AddBlocks(1)
	lender.sealSeriesClaim(10, 10, windowMs)
	lender.readAfter(t, 0) // The series' last deadline has changed, but no height through 9.
}

func TestStreamCountsASeriesWithAWindowOfMaxAgeOnceItIsFinal(t *testing.T) {
	lender := newAgingLender(t)
	lender.addSeries(9, agingMaxAgeMs)
	lender.sealSeriesClaim(9, 9, agingMaxAgeMs)
	lender.state.AdvanceClock(agingMaxAgeMs - 1)
	lender.sealAllButLastLiquidations(t)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 1))
}

func TestSlowSearchReplacesTheDeadlinesOfAnEarlierOne(t *testing.T) {
	lender := newAgingLender(t)
	t.Cleanup(lender.monitor.Close)
	lender.state.AddBlocks(1)
	lender.sealClaim(0, 9, lateWindowMs)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	sealSlowClaims(lender.state, registrytest.Borrower)
	lender.sealClaim(0, 9, agingMaxAgeMs)
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 0))
}

func TestClaimOfARetiredSeriesCanMakeALateClaimTimely(t *testing.T) {
	lender := newAgingLender(t)
	lender.sealClaim(0, 9, agingMaxAgeMs+1)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
	lender.state.AddBlocks(1)
	name := lender.addSeries(10, 50_000)
	lender.sealSeriesClaim(10, 10, 50_000)
	lender.state.MustApply(registry.EncodeRetireSeries(name))
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 0))
}

func TestLateSeriesDoesNotReplaceAFinalClaimThatAnotherLoses(t *testing.T) {
	lender, omitted := newAgingLender(t), ledger.Position{Height: 10}
	names := []string{lender.addSeries(9, registrytest.WindowMs), lender.addSeries(10, agingMaxAgeMs-1)}
	lender.sealSeriesClaim(9, 9, registrytest.WindowMs)
	lender.state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Watcher))
	incomplete := lender.sealSeriesClaim(10, 10, registrytest.WindowMs, omitted)
	lender.readAfter(t, 20_000)
	lender.sealSeriesClaim(10, 10, agingMaxAgeMs-1)
	lender.sealClaim(0, 8, 90_000) // It is timely for block 10, and late for block 9.
	for _, name := range names {
		lender.state.MustApply(registry.EncodeRetireSeries(name))
	}
	requireVerdict(t, pending, historyOpen, lender.readAfter(t, 0))
	require.Nil(t, lender.state.SubmitEvidence(incomplete, omitted).Err)
	requireVerdict(t, unknown, historyUnclaimed, lender.readAfter(t, 0))
}
