package verdict_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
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
	}
}
