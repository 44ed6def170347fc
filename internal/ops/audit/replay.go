package audit

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// balance is the funds of an account, or of all accounts.
type balance struct{ available, escrowed uint64 }

// openClaim is what the check of a settlement needs to know about the seal.
type openClaim struct {
	account string
	bond    uint64
	// earliestFinalMs is the clock at the seal plus the window.
	earliestFinalMs uint64
}

// replay recomputes balances and settlements from the decision feed. It shares no code with the state machine.
type replay struct {
	balances map[string]balance
	burned   uint64
	// genesisSupply is the sum of the genesis balances.
	genesisSupply uint64
	// claims has an entry for every seal, which is nil once the claim is settled.
	claims map[common.Hash]*openClaim
	// seriesClaims holds the series claims that are open, or final without late evidence.
	seriesClaims map[common.Hash]seriesClaim
	transferIDs  map[common.Hash]bool
	// last is the latest decision, or nil.
	last *bcrv1.Decision
}

func newReplay() *replay {
	return &replay{
		balances: make(map[string]balance), claims: make(map[common.Hash]*openClaim), seriesClaims: make(map[common.Hash]seriesClaim),
		transferIDs: make(map[common.Hash]bool),
	}
}

// applyDecision returns an error if decision violates a rule.
func (r *replay) applyDecision(decision *bcrv1.Decision) error {
	previous := r.last
	r.last = decision
	if previous != nil && !isSuccessor(previous, decision) {
		return fmt.Errorf("its cursor or clock does not follow commit index %d, ordinal %d, clock %d ms",
			previous.GetCursor().GetCommitIndex(), previous.GetCursor().GetOrdinal(), previous.GetClockMs())
	}
	switch kind := decision.GetKind().(type) {
	case *bcrv1.Decision_GenesisBalance:
		if decision.GetCursor().GetCommitIndex() != 0 {
			return errors.New("it creates funds after genesis")
		}
		r.genesisSupply += kind.GenesisBalance.GetAmount()
		r.creditAccount(kind.GenesisBalance.GetAccount(), balance{available: kind.GenesisBalance.GetAmount()})
		return nil
	case *bcrv1.Decision_Transfer:
		id := common.HexToHash(kind.Transfer.GetTransferId())
		if r.transferIDs[id] {
			return fmt.Errorf("transfer %s is applied twice", id)
		}
		r.transferIDs[id] = true
		amount := balance{available: kind.Transfer.GetAmount()}
		if err := r.debitAccount(kind.Transfer.GetSender(), amount); err != nil {
			return err
		}
		r.creditAccount(kind.Transfer.GetRecipient(), amount)
		return nil
	case *bcrv1.Decision_Seal:
		return r.applySeal(kind.Seal, decision.GetClockMs())
	case *bcrv1.Decision_Settlement:
		return r.applySettlement(kind.Settlement, decision.GetClockMs())
	case *bcrv1.Decision_Evidence:
		delete(r.seriesClaims, common.HexToHash(kind.Evidence.GetClaimId()))
		if open, isSealed := r.claims[common.HexToHash(kind.Evidence.GetClaimId())]; !isSealed || open != nil {
			return fmt.Errorf("evidence names claim %s, which is not settled", kind.Evidence.GetClaimId())
		}
		return nil
	default:
		return errors.New("its kind is unknown")
	}
}

func isSuccessor(previous, next *bcrv1.Decision) bool {
	before, after := previous.GetCursor(), next.GetCursor()
	isSameEntry := after.GetCommitIndex() == before.GetCommitIndex() && after.GetOrdinal() == before.GetOrdinal()+1
	isLaterEntry := after.GetCommitIndex() > before.GetCommitIndex() && after.GetOrdinal() == 0
	return (isSameEntry || isLaterEntry) && next.GetClockMs() >= previous.GetClockMs()
}

func (r *replay) creditAccount(account string, amount balance) {
	current := r.balances[account]
	r.balances[account] = balance{current.available + amount.available, current.escrowed + amount.escrowed}
}

func (r *replay) debitAccount(account string, amount balance) error {
	current := r.balances[account]
	if current.available < amount.available || current.escrowed < amount.escrowed {
		return fmt.Errorf("it takes %+v from account %s, which has %+v", amount, account, current)
	}
	r.balances[account] = balance{current.available - amount.available, current.escrowed - amount.escrowed}
	return nil
}

func (r *replay) applySeal(sealed *bcrv1.SealedClaim, clockMs uint64) error {
	id := common.HexToHash(sealed.GetClaimId())
	if _, isSealed := r.claims[id]; isSealed {
		return fmt.Errorf("claim %s is sealed twice", id)
	}
	r.claims[id] = nil
	statement, err := claim.FromProto(sealed.GetClaim())
	if err != nil {
		return fmt.Errorf("claim %s: %w", id, err)
	}
	open := &openClaim{account: hexfield.FormatAddress(statement.Account), bond: statement.Bond, earliestFinalMs: clockMs + statement.WindowMs}
	r.claims[id] = open
	if statement.IsAllWallet() {
		r.seriesClaims[id] = seriesClaim{seriesID: sealed.GetSeriesId(), Range: statement.GetRange()}
	}
	if err := r.debitAccount(open.account, balance{available: open.bond}); err != nil {
		return err
	}
	r.creditAccount(open.account, balance{escrowed: open.bond})
	if statement.ID() != id {
		return fmt.Errorf("claim %s differs from the statement that its id is the digest of", id)
	}
	if sealed.GetSequence() != uint64(len(r.claims)) {
		return fmt.Errorf("claim %s has sequence %d, expected %d", id, sealed.GetSequence(), len(r.claims))
	}
	return nil
}

func (r *replay) applySettlement(settlement *bcrv1.Settlement, clockMs uint64) error {
	id := common.HexToHash(settlement.GetClaimId())
	open := r.claims[id]
	if open == nil {
		return fmt.Errorf("claim %s is settled, but it is not open", id)
	}
	r.claims[id] = nil
	if settlement.GetStatus() != bcrv1.ClaimStatus_CLAIM_STATUS_FINAL {
		delete(r.seriesClaims, id)
	}
	if err := r.debitAccount(open.account, balance{escrowed: open.bond}); err != nil {
		return err
	}
	var returned, paid, burned uint64
	switch status := settlement.GetStatus(); status {
	case bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED:
		paid, burned = open.bond/2, open.bond-open.bond/2
		r.creditAccount(settlement.GetPayee(), balance{available: paid})
		r.burned += burned
	case bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, bcrv1.ClaimStatus_CLAIM_STATUS_VOID:
		returned = open.bond
		r.creditAccount(open.account, balance{available: returned})
		if status == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL && clockMs < open.earliestFinalMs {
			return fmt.Errorf("claim %s is final at clock %d ms, before its window ends at %d ms", id, clockMs, open.earliestFinalMs)
		}
	default:
		return fmt.Errorf("claim %s is settled with status %s", id, status)
	}
	if settlement.GetAccount() != open.account || settlement.GetReturnedAmount() != returned ||
		settlement.GetPaidAmount() != paid || settlement.GetBurnedAmount() != burned {
		return fmt.Errorf("settlement of claim %s must return %d to %s, pay %d and burn %d", id, returned, open.account, paid, burned)
	}
	return nil
}

func (r *replay) checkBalance(account string, reported *bcrv1.GetBalanceResponse) error {
	if actual := (balance{reported.GetAvailable(), reported.GetEscrowed()}); actual != r.balances[account] {
		return fmt.Errorf("account %s has %+v, but the feed gives %+v", account, actual, r.balances[account])
	}
	return nil
}

func (r *replay) checkSupply(reported *bcrv1.GetSupplyResponse) error {
	var sum balance
	for _, account := range r.balances {
		sum.available += account.available
		sum.escrowed += account.escrowed
	}
	if (balance{reported.GetAvailable(), reported.GetEscrowed()}) != sum || reported.GetBurned() != r.burned || reported.GetTotal() != r.genesisSupply {
		return fmt.Errorf("supply is {%v}, but the feed gives %+v with %d burned, of %d at genesis", reported, sum, r.burned, r.genesisSupply)
	}
	return nil
}
