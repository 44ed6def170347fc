package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
)

// sequenceRange is the claims from first through last. Consecutive claims that become final in one tick with one deadline
// share a key of keyspace.SettlementTable.
type sequenceRange struct{ first, last Sequence }

func (r sequenceRange) makeSettlementKey() []byte {
	if r.first == r.last {
		return keyspace.SettlementTable.MakeKey(uint64(r.last))
	}
	return keyspace.SettlementTable.MakeKey(uint64(r.last), uint64(r.first))
}

func decodeSettlementKey(key []byte) sequenceRange {
	return sequenceRange{first: Sequence(keyspace.ReadNumber(key[len(key)-keyspace.NumberSize:], 0)), last: Sequence(keyspace.ReadNumber(key[1:], 0))}
}

const sequencesPerWord = 64

// settledSet is a bitmap of the settled claims of one state, whose words are loaded on demand. Spans are not in seal
// order, so a seek for each would cost ten times as much as their scan.
type settledSet struct {
	cursor keyspace.Cursor
	words  map[Sequence]uint64
}

func (s *settledSet) containsClaim(sequence Sequence) (_ bool, err error) {
	first := sequence - sequence%sequencesPerWord
	word, isLoaded := s.words[first]
	if !isLoaded {
		if word, err = s.loadWord(first); err != nil {
			return false, err
		}
		if s.words == nil {
			s.words = make(map[Sequence]uint64)
		}
		s.words[first] = word
	}
	return word>>(sequence-first)&1 != 0, nil
}

func (s *settledSet) loadWord(first Sequence) (word uint64, _ error) {
	for next, end := first, first+sequencesPerWord; next < end; {
		key, _, err := s.cursor.SeekKey(keyspace.SettlementTable.MakeKey(uint64(next)))
		if key == nil || err != nil {
			return word, err
		}
		settled := decodeSettlementKey(key)
		for next = max(next, settled.first); next <= settled.last && next < end; next++ {
			word |= 1 << (next - first)
		}
	}
	return word, nil
}

// settleClaim is settleClaims for one claim and any status.
func (t *transaction) settleClaim(settlement *registrypb.Settlement, open storedClaim) error {
	if err := t.settleClaims(settlement, open.sequence, []claimTerms{open.getTerms()}); err != nil || settlement.GetStatus() == statusFinal {
		return err
	}
	return t.recordCoverageLoss(open)
}

// settleClaims is the only way out of the open status. It completes and stores settlement, and moves the bonds. The claims
// are consecutive from first on, and either all or none are in a series. The caller has seen in this transaction that they have
// no settlement, and adds the feed record.
func (t *transaction) settleClaims(settlement *registrypb.Settlement, first Sequence, claims []claimTerms) error {
	if len(claims) == 0 {
		return nil
	}
	settled := sequenceRange{first, first + Sequence(len(claims)) - 1}
	settlement.CommitIndex, settlement.ClockMs = uint64(t.counters.CommitIndex), uint64(t.counters.ClockMs)
	t.putMessage(settled.makeSettlementKey(), settlement)
	if t.counters.OpenClaimCount -= uint64(len(claims)); t.counters.OpenClaimCount == 0 {
		t.counters.SettledThrough = t.counters.LastSequence
	}
	t.cache.counts.CountSettlements(&t.tables, settled.first, settled.last, claims[0].isInSeries, settlement.GetStatus())
	for i := range claims {
		open, sequence := &claims[i], first+Sequence(i)
		if recent := t.recentClaims.findTerms(sequence); recent != nil {
			recent.isSettled = true
		}
		if open.hasSubject && settlement.GetStatus() == statusFinal {
			t.maxFinalSequence = max(t.maxFinalSequence, sequence)
			t.recordWalletChange(open.walletSlots, walletversions.CoverageGain)
		}
		if err := t.releaseBond(open.account, open.bond, settlement); err != nil {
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
	if shared.first == shared.last {
		return
	}
	t.deleteKey(shared.makeSettlementKey())
	for _, subrange := range []sequenceRange{{shared.first, sequence - 1}, {sequence, sequence}, {sequence + 1, shared.last}} {
		if subrange.first <= subrange.last {
			t.putMessage(subrange.makeSettlementKey(), settled.settlement)
		}
	}
}
