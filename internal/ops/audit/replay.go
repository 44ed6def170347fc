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
type balance struct{ Available, Escrowed uint64 }

// claimRecord is what the check of a settlement or of late evidence needs to know about the seal.
type claimRecord struct {
	IsOpen  bool
	Account common.Address
	Bond    uint64
	// EarliestFinalMs is the clock at the seal plus the window.
	EarliestFinalMs uint64
	// IsInSeries is set for a series claim that is open, or final without late evidence.
	IsInSeries bool
	SeriesID   uint64
	Range      claim.Range
}

// replay recomputes balances and settlements from the decision feed. It shares no code with the state machine.
type replay struct {
	*store
	summary
}

// applyDecision returns an error if decision violates a rule.
func (r *replay) applyDecision(decision *bcrv1.Decision) error {
	previous := r.Last
	if r.Last, r.DecisionCount = identifyDecision(decision), r.DecisionCount+1; r.DecisionCount > 1 && !isSuccessor(previous, r.Last) {
		return fmt.Errorf("its cursor or clock does not follow commit index %d, ordinal %d, clock %d ms", previous.CommitIndex, previous.Ordinal, previous.ClockMs)
	}
	switch kind := decision.GetKind().(type) {
	case *bcrv1.Decision_GenesisBalance:
		if decision.GetCursor().GetCommitIndex() != 0 {
			return errors.New("it creates funds after genesis")
		}
		r.GenesisSupply += kind.GenesisBalance.GetAmount()
		r.creditAccount(kind.GenesisBalance.GetAccount(), kind.GenesisBalance.GetAmount())
		return nil
	case *bcrv1.Decision_Transfer:
		id := common.HexToHash(kind.Transfer.GetTransferId())
		if _, isApplied := r.getBytes(transferPrefix + string(id[:])); isApplied {
			return fmt.Errorf("transfer %s is applied twice", id)
		}
		r.setBytes(transferPrefix+string(id[:]), nil)
		amount := kind.Transfer.GetAmount()
		if err := r.moveFunds(kind.Transfer.GetSender(), balance{Available: amount}, balance{}); err != nil {
			return err
		}
		r.creditAccount(kind.Transfer.GetRecipient(), amount)
		return nil
	case *bcrv1.Decision_Seal:
		return r.applySeal(kind.Seal, decision.GetClockMs())
	case *bcrv1.Decision_Settlement:
		return r.applySettlement(kind.Settlement, decision.GetClockMs())
	case *bcrv1.Decision_Evidence:
		id := common.HexToHash(kind.Evidence.GetClaimId())
		record, isSealed := r.getClaim(id)
		if record.IsInSeries {
			r.setClaim(id, r.removeFromSeries(id, record))
		}
		if !isSealed || record.IsOpen {
			return fmt.Errorf("evidence names claim %s, which is not settled", kind.Evidence.GetClaimId())
		}
		return nil
	default:
		return errors.New("its kind is unknown")
	}
}

func isSuccessor(previous, next decisionID) bool {
	isSameEntry := next.CommitIndex == previous.CommitIndex && next.Ordinal == previous.Ordinal+1
	isLaterEntry := next.CommitIndex > previous.CommitIndex && next.Ordinal == 0
	return (isSameEntry || isLaterEntry) && next.ClockMs >= previous.ClockMs
}

func (r *replay) getBalance(account string) (current balance, isKnown bool) {
	isKnown = r.getRecord(balancePrefix+account, &current)
	return current, isKnown
}

// moveFunds takes debit from account and adds credit, unless the account has less than debit.
func (r *replay) moveFunds(account string, debit, credit balance) error {
	current, isKnown := r.getBalance(account)
	if current.Available < debit.Available || current.Escrowed < debit.Escrowed {
		return fmt.Errorf("it takes %+v from account %s, which has %+v", debit, account, current)
	}
	if !isKnown {
		r.AccountCount++
	}
	for _, changed := range []*balance{&current, &r.Total} {
		*changed = balance{changed.Available - debit.Available + credit.Available, changed.Escrowed - debit.Escrowed + credit.Escrowed}
	}
	r.setRecord(balancePrefix+account, current)
	return nil
}

func (r *replay) creditAccount(account string, amount uint64) {
	_ = r.moveFunds(account, balance{}, balance{Available: amount}) // Only a debit fails.
}

func (r *replay) getClaim(id common.Hash) (record claimRecord, isSealed bool) {
	isSealed = r.getRecord(claimPrefix+string(id[:]), &record)
	return record, isSealed
}

func (r *replay) setClaim(id common.Hash, record claimRecord) {
	if record.IsInSeries {
		r.setRecord(getSeriesKey(id, record), seriesClaim{record.Range, !record.IsOpen})
	}
	if record.IsOpen || record.IsInSeries {
		r.setRecord(claimPrefix+string(id[:]), record)
	} else {
		r.setBytes(claimPrefix+string(id[:]), nil)
	}
}

func (r *replay) applySeal(sealed *bcrv1.SealedClaim, clockMs uint64) error {
	id := common.HexToHash(sealed.GetClaimId())
	if _, isSealed := r.getClaim(id); isSealed {
		return fmt.Errorf("claim %s is sealed twice", id)
	}
	r.ClaimCount++
	statement, err := claim.FromProto(sealed.GetClaim())
	if err != nil {
		r.setClaim(id, claimRecord{})
		return fmt.Errorf("claim %s: %w", id, err)
	}
	r.setClaim(id, claimRecord{
		IsOpen: true, Account: statement.Account, Bond: statement.Bond, EarliestFinalMs: clockMs + statement.WindowMs,
		IsInSeries: statement.IsAllWallet(), SeriesID: sealed.GetSeriesId(), Range: statement.GetRange(),
	})
	if err := r.moveFunds(hexfield.FormatAddress(statement.Account), balance{Available: statement.Bond}, balance{Escrowed: statement.Bond}); err != nil {
		return err
	}
	if statement.ID() != id {
		return fmt.Errorf("claim %s differs from the statement that its id is the digest of", id)
	}
	if sealed.GetSequence() != r.ClaimCount {
		return fmt.Errorf("claim %s has sequence %d, expected %d", id, sealed.GetSequence(), r.ClaimCount)
	}
	return nil
}

func (r *replay) applySettlement(settlement *bcrv1.Settlement, clockMs uint64) error {
	id := common.HexToHash(settlement.GetClaimId())
	open, _ := r.getClaim(id)
	if !open.IsOpen {
		return fmt.Errorf("claim %s is settled, but it is not open", id)
	}
	if open.IsOpen = false; open.IsInSeries && settlement.GetStatus() != bcrv1.ClaimStatus_CLAIM_STATUS_FINAL {
		open = r.removeFromSeries(id, open)
	}
	r.setClaim(id, open)
	account := hexfield.FormatAddress(open.Account)
	if err := r.moveFunds(account, balance{Escrowed: open.Bond}, balance{}); err != nil {
		return err
	}
	var returned, paid, burned uint64
	switch status := settlement.GetStatus(); status {
	case bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED:
		paid, burned = open.Bond/2, open.Bond-open.Bond/2
		r.creditAccount(settlement.GetPayee(), paid)
		r.Burned += burned
	case bcrv1.ClaimStatus_CLAIM_STATUS_FINAL, bcrv1.ClaimStatus_CLAIM_STATUS_VOID:
		returned = open.Bond
		r.creditAccount(account, returned)
		if status == bcrv1.ClaimStatus_CLAIM_STATUS_FINAL && clockMs < open.EarliestFinalMs {
			return fmt.Errorf("claim %s is final at clock %d ms, before its window ends at %d ms", id, clockMs, open.EarliestFinalMs)
		}
	default:
		return fmt.Errorf("claim %s is settled with status %s", id, status)
	}
	if settlement.GetAccount() != account || settlement.GetReturnedAmount() != returned ||
		settlement.GetPaidAmount() != paid || settlement.GetBurnedAmount() != burned {
		return fmt.Errorf("settlement of claim %s must return %d to %s, pay %d and burn %d", id, returned, account, paid, burned)
	}
	return nil
}

func (r *replay) checkBalance(account string, reported *bcrv1.GetBalanceResponse) error {
	expected, _ := r.getBalance(account)
	if actual := (balance{reported.GetAvailable(), reported.GetEscrowed()}); actual != expected {
		return fmt.Errorf("account %s has %+v, but the feed gives %+v", account, actual, expected)
	}
	return nil
}

func (r *replay) checkSupply(reported *bcrv1.GetSupplyResponse) error {
	if (balance{reported.GetAvailable(), reported.GetEscrowed()}) != r.Total || reported.GetBurned() != r.Burned || reported.GetTotal() != r.GenesisSupply {
		return fmt.Errorf("supply is {%v}, but the feed gives %+v with %d burned, of %d at genesis", reported, r.Total, r.Burned, r.GenesisSupply)
	}
	return nil
}
