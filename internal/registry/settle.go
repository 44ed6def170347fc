package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// settleClaim is the only way out of the open status. It completes and stores settlement, and moves the bond.
// The caller has seen in this transaction that open has no settlement, and adds the feed record.
func (t *transaction) settleClaim(open storedClaim, settlement *registrypb.Settlement) error {
	settlement.CommitIndex, settlement.ClockMs = t.counters.CommitIndex, t.counters.ClockMs
	t.putMessage(settlementTable.makeKey(open.sequence), settlement)
	if t.counters.OpenClaimCount--; t.counters.OpenClaimCount == 0 {
		t.counters.SettledCount = t.counters.ClaimCount
	}
	account, bond := getAccount(open.record), open.record.GetBond()
	if settlement.GetStatus() == statusFinal {
		t.finalizeSpan(open)
	} else {
		t.deleteSpan(openSection, open)
	}
	if settlement.GetStatus() != statusRefuted {
		return t.updateBalance(account, funds{escrowed: bond}, funds{available: bond})
	}
	if err := t.updateBalance(account, funds{escrowed: bond}, funds{}); err != nil {
		return err
	}
	paid, burned := claim.SplitBond(bond)
	t.counters.Burned += burned
	return t.updateBalance(common.BytesToAddress(settlement.GetPayee()), funds{}, funds{available: paid})
}
