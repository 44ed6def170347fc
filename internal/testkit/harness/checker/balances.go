package checker

import (
	"cmp"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
)

// P3: each bond settles exactly once, returned or split with exactly one refuter, and the sum of all balances stays
// constant. The accounting here is deliberately separate from that of the product's audit.

// checkSettlements requires each sealed claim to have settled by the end of the run, and each settlement to be final or refuted.
func (a *Analysis) checkSettlements(result *Result) {
	for i := range a.Outcomes {
		if outcome := &a.Outcomes[i]; outcome.Seal != nil && !a.Setup.AllowsOpenClaims {
			result.CheckCondition(outcome.Settlement != nil, "the bond of %+v never settled", &a.Claims[i])
		}
	}
	for i := range a.Decisions {
		if decision := &a.Decisions[i]; decision.Kind == history.Settlement {
			result.CheckCondition(decision.Status == statusFinal || decision.Status == statusRefuted, "%+v settles a claim with status %v", decision, decision.Status)
		}
	}
}

// balanceCheck compares one response with the balances at its commit index.
type balanceCheck struct {
	commitIndex uint64
	run         func(*balances)
}

// checkBalances replays the feed, and compares each response that shows a balance with the replayed state.
func (a *Analysis) checkBalances(result *Result) {
	checks := append(a.listBalanceChecks(result), balanceCheck{math.MaxUint64, func(*balances) {}})
	slices.SortFunc(checks, func(left, right balanceCheck) int { return cmp.Compare(left.commitIndex, right.commitIndex) })
	state := balances{accounts: map[common.Address]*history.Funds{}, requests: map[common.Hash]*history.Decision{}}
	remaining := a.Decisions
	for _, check := range checks {
		for ; len(remaining) > 0 && remaining[0].CommitIndex <= check.commitIndex; remaining = remaining[1:] {
			state.applyDecision(&remaining[0], result)
		}
		check.run(&state)
	}
}

func (a *Analysis) listBalanceChecks(result *Result) (checks []balanceCheck) {
	for i := range a.BalanceReads {
		if read := &a.BalanceReads[i]; read.IsSuccess() {
			checks = append(checks, balanceCheck{read.CommitIndex, func(state *balances) {
				expected := state.getAccount(read.Account)
				result.CheckCondition(read.Funds == *expected, "the balance %+v differs from the feed's %+v", read, expected)
			}})
		}
	}
	for i := range a.SupplyReads {
		if read := &a.SupplyReads[i]; read.IsSuccess() {
			checks = append(checks, balanceCheck{read.CommitIndex, func(state *balances) {
				result.CheckCondition(read.Total == state.genesisSupply && read.Funds == state.sum,
					"the supply %+v differs from the feed's %+v, with %d at genesis", read, &state.sum, state.genesisSupply)
			}})
		}
	}
	for i := range a.SealWrites {
		if write := &a.SealWrites[i]; write.Reason == apierror.InsufficientFunds {
			checks = append(checks, balanceCheck{write.CommitIndex, func(state *balances) {
				planned := &a.Claims[write.Target]
				funds := state.getAccount(planned.Account)
				result.CheckCondition(funds.Available < planned.Bond, "%+v was refused by %+v although its account had %+v", planned, write, funds)
			}})
		}
	}
	return checks
}

// balances is the state of a replay.
type balances struct {
	accounts      map[common.Address]*history.Funds
	sum           history.Funds
	genesisSupply uint64
	commitIndex   uint64
	// requests has a key for each applied claim or transfer id. The value is the seal while the claim is open.
	requests map[common.Hash]*history.Decision
}

func (b *balances) getAccount(address common.Address) *history.Funds {
	if b.accounts[address] == nil {
		b.accounts[address] = new(history.Funds)
	}
	return b.accounts[address]
}

func (b *balances) applyDecision(decision *history.Decision, result *Result) {
	result.CheckCondition(decision.CommitIndex >= b.commitIndex, "the feed is out of order at %+v", decision)
	b.commitIndex = decision.CommitIndex
	switch decision.Kind {
	case history.GenesisBalance:
		result.CheckCondition(len(b.requests) == 0, "the genesis balance %+v follows another decision", decision)
		b.genesisSupply += decision.Amount
		b.creditAccount(decision.Account, decision.Amount)
	case history.AppliedTransfer:
		b.debitAccount(decision, result)
		b.creditAccount(decision.Counterparty, decision.Amount)
		b.requests[decision.ID] = nil
	case history.Seal:
		b.debitAccount(decision, result)
		b.getAccount(decision.Account).Escrowed += decision.Amount
		b.sum.Escrowed += decision.Amount
		b.requests[decision.ID] = decision
	case history.Settlement:
		b.settleBond(decision, result)
	case history.Evidence:
	}
}

func (b *balances) creditAccount(account common.Address, amount uint64) {
	b.getAccount(account).Available += amount
	b.sum.Available += amount
}

func (b *balances) debitAccount(decision *history.Decision, result *Result) {
	_, isRepeated := b.requests[decision.ID]
	result.CheckCondition(!isRepeated, "%+v was applied twice", decision)
	funds := b.getAccount(decision.Account)
	result.CheckCondition(funds.Available >= decision.Amount, "%+v overdraws %+v", decision, funds)
	funds.Available -= decision.Amount
	b.sum.Available -= decision.Amount
}

func (b *balances) settleBond(settlement *history.Decision, result *Result) {
	seal := b.requests[settlement.ID]
	if !result.CheckCondition(seal != nil, "%+v settles a claim that is not open", settlement) {
		return
	}
	b.requests[settlement.ID] = nil
	bond := seal.Amount
	expected := [3]uint64{bond, 0, 0}
	if settlement.Status == statusRefuted {
		expected = [3]uint64{0, bond / 2, bond - bond/2}
	}
	result.CheckCondition(expected == [3]uint64{settlement.Amount, settlement.PaidAmount, settlement.BurnedAmount} && settlement.Account == seal.Account,
		"%+v does not settle the bond of %+v", settlement, seal)
	b.getAccount(seal.Account).Escrowed -= bond
	b.sum.Escrowed -= bond
	b.creditAccount(seal.Account, settlement.Amount)
	b.creditAccount(settlement.Counterparty, settlement.PaidAmount)
	b.sum.Burned += settlement.BurnedAmount
}
