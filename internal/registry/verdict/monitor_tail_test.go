package verdict_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestTailNeedsAWalletClaimUnlessTheSeriesClaimEveryTermOfIt(t *testing.T) {
	otherTerm := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{1}, Slot: claim.Topic1}
	for name, test := range map[string]struct {
		terms             []claim.Term
		seriesFirstHeight uint64
		expected          bool
	}{
		"stalled series":        {[]claim.Term{registrytest.Liquidation}, 10, false},
		"term without a series": {[]claim.Term{registrytest.Liquidation, otherTerm}, 10, true},
		"gap below the series":  {[]claim.Term{registrytest.Liquidation}, 11, true},
	} {
		state, required := registrytest.New(t), withTail
		required.Filter = state.NewFilter(test.terms...)
		state.AddBlocks(12)
		state.AddSeries(test.seriesFirstHeight)
		statement := state.NewClaim(0, 9)
		statement.Filter = required.Filter
		state.Seal(statement)
		state.AdvanceClock(registrytest.WindowMs)

		lender := newSubscriber(t, required, []common.Address{registrytest.Borrower})
		requireVerdict(t, unknown, tailUnclaimed, lender.checkAllVerdicts(t, state.View(), time.Now())[0])
		require.Equal(t, test.expected, lender.latest[hexfield.FormatAddress(registrytest.Borrower)].GetNeedsWalletClaim(), name)
		state.MustApply(registry.EncodeRetireSeries(registrytest.SeriesName))
		lender.checkAllVerdicts(t, state.View(), time.Now())
		require.True(t, lender.latest[hexfield.FormatAddress(registrytest.Borrower)].GetNeedsWalletClaim(), name)
	}
}

func TestSeriesThatLosesItsFirstClaimLeavesTheHistoryOfAWallet(t *testing.T) {
	state, now := newCleanRegistry(t), time.Now()
	state.AddSeries(10)
	state.AddBlocks(1, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Watcher))
	omitted := ledger.Position{Height: 10}
	seal := state.Seal(state.NewSeriesClaim(10, 10), omitted)
	state.AdvanceClock(registrytest.WindowMs)
	lender := newLender(t, state, state.Chain.Header(10).Timestamp, now)
	lender.requireReason(t, state, now, noReason)
	require.Nil(t, state.SubmitEvidence(seal, omitted).Err)
	lender.requireReason(t, state, now, tailUnclaimed)
}

func TestOneResponseTellsAnUnsweptClaimFromAnUnsweptSeries(t *testing.T) {
	state, required := newCleanRegistry(t), withTail
	required.Filter = state.NewFilter(registrytest.Liquidation)
	for _, heights := range [][2]uint64{{0, 8}, {9, 9}} {
		state.AdvanceClock(registrytest.WindowMs)
		statement := state.NewClaim(heights[0], heights[1])
		statement.Subject = &registrytest.Watcher
		state.Seal(statement)
	}
	state.AddSeries(10)
	state.AddBlocks(1)
	state.Seal(state.NewSeriesClaim(10, 10))
	lender := newSubscriber(t, required, []common.Address{registrytest.Borrower, registrytest.Watcher})
	for i, actual := range lender.checkAllVerdicts(t, state.View(), time.Now()) {
		requireVerdict(t, pending, tailUnswept, actual)
		require.Equal(t, lender.wallets[i] == registrytest.Watcher, lender.latest[actual.GetWallet()].GetNeedsWalletClaim())
	}
}

func TestStreamIsNotCleanOnceAClaimJoinsASeriesInTheFuture(t *testing.T) {
	state, now := newCleanRegistry(t), time.Now()
	evaluator := verdict.NewEvaluator(loadInlineMembers)
	evaluator.RecordHead(state.View(), now)
	state.AddBlocks(2)
	lender := newLender(t, state, state.Chain.Header(10).Timestamp-ledger.MaxClockSkewSeconds, now)
	lender.resumeOn(t, evaluator)
	state.AddSeries(11)
	state.Seal(state.NewSeriesClaim(11, 11))
	state.Restart(func() {})
	lender.requireReason(t, state, now, noReason)
	state.Seal(state.NewClaim(10, 10))
	state.AdvanceClock(registrytest.WindowMs)
	lender.requireReason(t, state, now, headInFuture)
}

func TestTailAfterAnOpenSeriesClaimNeedsNoWalletClaim(t *testing.T) {
	state, now := newCleanRegistry(t), time.Now()
	state.AddSeries(10)
	state.AddBlocks(1)
	state.Seal(state.NewSeriesClaim(10, 10))
	state.AddBlocks(1)
	lender := newLender(t, state, state.Chain.Header(11).Timestamp, now)
	lender.requireReason(t, state, now, tailUnclaimed)
	require.False(t, lender.latest[hexfield.FormatAddress(registrytest.Borrower)].GetNeedsWalletClaim())
}
