package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/recentclaims"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/settlementtable"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
)

// settleClaim is settleClaims for one claim and any status.
func (t *transaction) settleClaim(settlement *registrypb.Settlement, open storedClaim) error {
	if err := t.settleClaims(settlement, open.sequence, []recentclaims.Terms{open.getTerms()}); err != nil || settlement.GetStatus() == statusFinal {
		return err
	}
	return t.recordCoverageLoss(open)
}

// settleClaims is the only way out of the open status. It completes and stores settlement, and moves the bonds. The claims
// are consecutive from first on, and either all or none are in a series. The caller has seen in this transaction that they have
// no settlement, and adds the feed record.
func (t *transaction) settleClaims(settlement *registrypb.Settlement, first Sequence, claims []recentclaims.Terms) error {
	if len(claims) == 0 {
		return nil
	}
	settled := claimlog.Range{First: first, Last: first + Sequence(len(claims)) - 1}
	settlement.CommitIndex, settlement.ClockMs = uint64(t.counters.CommitIndex), uint64(t.counters.ClockMs)
	t.putMessage(settlementtable.MakeKey(settled), settlement)
	if t.counters.OpenClaimCount -= uint64(len(claims)); t.counters.OpenClaimCount == 0 {
		t.counters.SettledThrough = t.counters.LastSequence
	}
	t.cache.counts.CountSettlements(&t.tables, settled.First, settled.Last, claims[0].IsInSeries, settlement.GetStatus())
	for i := range claims {
		open, sequence := &claims[i], first+Sequence(i)
		if recent := t.recentClaims.FindTerms(sequence); recent != nil {
			recent.IsSettled, recent.IsRefuted = true, settlement.GetStatus() == statusRefuted
		}
		if open.HasSubject && settlement.GetStatus() == statusFinal {
			t.maxFinalSequence = max(t.maxFinalSequence, sequence)
			t.recordWalletChange(open.WalletSlots, walletversions.CoverageGain)
		}
		if err := t.releaseBond(open.Account, open.Bond, settlement); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) releaseBond(account common.Address, bond uint64, settlement *registrypb.Settlement) error {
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

// separateSettlement gives settled a key of its own, so that its settlement can change.
func (t *transaction) separateSettlement(settled storedClaim) {
	shared, sequence := settled.settledWith, settled.sequence
	if shared.First == shared.Last {
		return
	}
	t.deleteKey(settlementtable.MakeKey(shared))
	for _, subrange := range []claimlog.Range{{First: shared.First, Last: sequence - 1}, {First: sequence, Last: sequence}, {First: sequence + 1, Last: shared.Last}} {
		if subrange.First <= subrange.Last {
			t.putMessage(settlementtable.MakeKey(subrange), settled.settlement)
		}
	}
}
