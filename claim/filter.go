package claim

import (
	"cmp"
	"crypto/sha256"
	"math/bits"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// MaxTerms is the most distinct terms of a filter.
const MaxTerms = 1024

// Term selects the events of one contract and signature that hold the scope's subject in one slot.
type Term struct {
	Contract common.Address
	Topic0   common.Hash
	Slot     Slot
}

// Compare orders terms by contract, topic 0 and slot.
func (t Term) Compare(other Term) int {
	if order := t.Contract.Cmp(other.Contract); order != 0 {
		return order
	}
	return cmp.Or(t.Topic0.Cmp(other.Topic0), cmp.Compare(t.Slot, other.Slot))
}

// TermGroup is the terms of a filter that share a contract and a topic 0. No event is in two groups.
type TermGroup struct {
	Contract common.Address
	Topic0   common.Hash
	Slots    SlotMask
}

type groupKey struct {
	contract common.Address
	topic0   common.Hash
}

// Filter is a non-empty set of terms, either all with a slot or all with NoSlot. It is immutable: callers
// must not modify what its methods return.
type Filter struct {
	terms        []Term
	groups       []TermGroup
	groupIndexes map[groupKey]int
	// firstTermIndexes holds the index in terms of each group's first term.
	firstTermIndexes []int
	encoded          []byte
	hash             common.Hash
	getMessage       func() *bcrv1.Filter
	getWithoutSlots  func() *Filter
}

// NewFilter returns the filter with the given terms, which may repeat and be in any order.
func NewFilter(terms []Term) (*Filter, error) {
	terms = slices.Compact(slices.SortedFunc(slices.Values(terms), Term.Compare))
	if len(terms) == 0 {
		return nil, apierror.New(apierror.InvalidScope, "filter has no terms")
	}
	if len(terms) > MaxTerms {
		return nil, newTermLimitError()
	}
	filter := &Filter{terms: slices.Clone(terms), groupIndexes: make(map[groupKey]int, len(terms))}
	for termIndex, term := range terms {
		if term.Slot > Data7 {
			return nil, apierror.New(apierror.InvalidScope, "filter has the unknown slot %d", term.Slot)
		}
		if (term.Slot != NoSlot) != filter.HasSlots() {
			return nil, apierror.New(apierror.InvalidScope, "filter mixes clauses with and without slots")
		}
		key := groupKey{term.Contract, term.Topic0}
		if _, exists := filter.groupIndexes[key]; !exists {
			filter.groupIndexes[key] = len(filter.groups)
			filter.groups = append(filter.groups, TermGroup{Contract: term.Contract, Topic0: term.Topic0})
			filter.firstTermIndexes = append(filter.firstTermIndexes, termIndex)
		}
		filter.groups[len(filter.groups)-1].Slots |= term.Slot.Mask()
	}
	filter.encoded = encodeClauses(filter.Clauses())
	filter.hash = sha256.Sum256(filter.encoded)
	filter.getMessage = sync.OnceValue(func() *bcrv1.Filter { return clausesToProto(filter.Clauses()) })
	filter.getWithoutSlots = sync.OnceValue(filter.removeSlots)
	return filter, nil
}

func (f *Filter) removeSlots() *Filter {
	terms := make([]Term, len(f.groups))
	for i, group := range f.groups {
		terms[i] = Term{Contract: group.Contract, Topic0: group.Topic0}
	}
	filter, _ := NewFilter(terms) // There are no more terms than f has, and all have NoSlot.
	return filter
}

func newTermLimitError() error {
	return apierror.New(apierror.InvalidScope, "filter expands to more than %d terms", MaxTerms)
}

// Terms returns the terms in ascending order.
func (f *Filter) Terms() []Term { return f.terms }

// Groups returns the term groups in the order of their terms.
func (f *Filter) Groups() []TermGroup { return f.groups }

// Encode returns the canonical encoding.
func (f *Filter) Encode() []byte { return f.encoded }

// Hash returns the SHA-256 of the canonical encoding.
func (f *Filter) Hash() common.Hash { return f.hash }

// HasSlots reports whether the filter is for a scope with a subject or an all-wallet scope.
func (f *Filter) HasSlots() bool { return f.terms[0].Slot != NoSlot }

// Matches reports whether event matches a term. subject is nil in a scope without one.
func (f *Filter) Matches(event *ledger.Event, subject *common.Address) bool {
	_, _, matches := f.matchEvent(event, subject)
	return matches
}

// AppendMatchingTerms appends the index in Terms of each term that event matches. Without a subject, those are all the
// terms of the event's contract and topic 0.
func (f *Filter) AppendMatchingTerms(dst []int, event *ledger.Event, subject *common.Address) []int {
	groupIndex, slots, matches := f.matchEvent(event, subject)
	if !matches {
		return dst
	}
	if subject == nil {
		slots = f.groups[groupIndex].Slots
	}
	for slot := range (slots & f.groups[groupIndex].Slots).All() {
		dst = append(dst, f.getTermIndex(groupIndex, slot))
	}
	return dst
}

// getTermIndex returns the index in Terms of the group's term with slot, which the group must have.
func (f *Filter) getTermIndex(groupIndex int, slot Slot) int {
	return f.firstTermIndexes[groupIndex] + bits.OnesCount16(uint16(f.groups[groupIndex].Slots&(slot.Mask()-1)))
}

// matchEvent also returns the event's group, and every slot that holds subject, in the filter or not.
func (f *Filter) matchEvent(event *ledger.Event, subject *common.Address) (groupIndex int, slots SlotMask, matches bool) {
	if len(event.Topics) == 0 {
		return 0, 0, false
	}
	if subject != nil { // This test is cheaper than the lookup, and rejects more events.
		if slots = MatchSubject(event, *subject); slots == 0 {
			return 0, 0, false
		}
	}
	groupIndex, found := f.findGroup(event)
	if !found {
		return 0, 0, false
	}
	if subject == nil {
		return groupIndex, NoSlot.Mask(), true
	}
	return groupIndex, slots, slots&f.groups[groupIndex].Slots != 0
}

// findGroup returns the index of the group with the contract and topic 0 of event.
func (f *Filter) findGroup(event *ledger.Event) (groupIndex int, found bool) {
	const maxScannedGroups = 16 // Up to that many, a scan is faster than hashing the key.
	if len(f.groups) > maxScannedGroups {
		groupIndex, found = f.groupIndexes[groupKey{event.Contract, event.Topics[0]}]
		return groupIndex, found
	}
	for i := range f.groups {
		if group := &f.groups[i]; isEqualAddress(&group.Contract, &event.Contract) && isEqualHash(&group.Topic0, &event.Topics[0]) {
			return i, true
		}
	}
	return 0, false
}
