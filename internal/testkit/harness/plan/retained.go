package plan

import (
	"math/rand/v2"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// NewRetainedClaimDrawer returns a function that draws the claims of an aged registry, without their authorization and
// members root. It is safe for concurrent use.
//
// The claims have the mix, wallets and bonds of config, so a run's writes and verdicts meet them. Yet they change no
// verdict that the checker expects: an empty one is on a wallet that is never liquidated, and reaches neither height 0
// nor a renewal's range, and the others have a filter that no run uses.
func (c *Corpus) NewRetainedClaimDrawer(config *workload.Workload) (func(*rand.Rand) claim.Claim, error) {
	unusedFilter, err := claim.NewFilter([]claim.Term{
		{Contract: c.chain.Token(2), Topic0: simulated.TransferTopic, Slot: claim.Topic1},
		{Contract: c.chain.Token(3), Topic0: simulated.TransferTopic, Slot: claim.Topic2},
	})
	return func(random *rand.Rand) claim.Claim {
		drawer := claimDrawer{Plan: &Plan{workload: config}, random: random, nextWalletRank: random.IntN(config.WalletCount)}
		drawn := claim.Claim{Bond: drawAmount(random), WindowMs: uint64(config.Window.Milliseconds())}
		drawn.FromHeight = 1 + random.Uint64N(c.headHeight*7/10)
		drawn.ThroughHeight = drawn.FromHeight + random.Uint64N(c.headHeight/10)
		if class := drawer.workload.DrawClass(drawer.random); class.MaxMembers > 0 {
			drawn.Subject, drawn.Filter = new(c.chain.Wallet(random.IntN(trackedWalletCount))), unusedFilter
			drawn.MemberCount = uint32(class.ChooseMemberCount(random.IntN(class.MemberSetCount)))
			return drawn
		}
		for drawn.Filter = c.filters[history.LiquidationFilter]; drawn.Subject == nil || len(c.liquidations[*drawn.Subject]) > 0; {
			drawn.Subject = new(c.chain.Wallet(drawer.drawWalletRank()))
		}
		return drawn
	}, err
}
