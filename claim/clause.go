package claim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/cache"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// maxExpandedTerms bounds the terms of overlapping clauses before duplicates are removed.
	maxExpandedTerms = 4 * MaxTerms
	// clausePrefixSize is the size of topic 0, the slot mask and the contract count.
	clausePrefixSize = common.HashLength + 2 + 2
	// maxEncodedFilterSize is reached with one clause per term.
	maxEncodedFilterSize = MaxTerms * (clausePrefixSize + common.AddressLength)
	// A decoded filter takes about filterBytes, and termBytes for each term.
	filterCacheBytes, filterBytes, termBytes = 128 << 20, 1024, 256
)

// Clause is the terms that combine one topic 0 with each of some contracts and each of some slots.
type Clause struct {
	Topic0    common.Hash
	Slots     SlotMask
	Contracts []common.Address
}

// NewFilterFromClauses returns the union of clauses.
func NewFilterFromClauses(clauses []Clause) (*Filter, error) {
	var terms []Term
	for _, clause := range clauses {
		var err error
		if terms, err = clause.appendTerms(terms); err != nil {
			return nil, err
		}
	}
	return NewFilter(terms)
}

func (c Clause) appendTerms(terms []Term) ([]Term, error) {
	if len(terms)+len(c.Contracts)*bits.OnesCount16(uint16(c.Slots)) > maxExpandedTerms {
		return nil, newTermLimitError()
	}
	for _, contract := range c.Contracts {
		for slot := range c.Slots.All() {
			terms = append(terms, Term{contract, c.Topic0, slot})
		}
	}
	return terms, nil
}

// Clauses returns the canonical clauses: one for each topic 0 and slot mask, in that order.
func (f *Filter) Clauses() []Clause {
	groups := slices.SortedStableFunc(slices.Values(f.groups), func(left, right TermGroup) int {
		return cmp.Or(left.Topic0.Cmp(right.Topic0), cmp.Compare(left.Slots, right.Slots))
	})
	var clauses []Clause
	for i, group := range groups {
		if i == 0 || group.Topic0 != groups[i-1].Topic0 || group.Slots != groups[i-1].Slots {
			clauses = append(clauses, Clause{Topic0: group.Topic0, Slots: group.Slots})
		}
		clause := &clauses[len(clauses)-1]
		clause.Contracts = append(clause.Contracts, group.Contract)
	}
	return clauses
}

func encodeClauses(clauses []Clause) []byte {
	var encoded []byte
	for _, clause := range clauses {
		encoded = append(encoded, clause.Topic0[:]...)
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(clause.Slots))
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(clause.Contracts)))
		for _, contract := range clause.Contracts {
			encoded = append(encoded, contract[:]...)
		}
	}
	return slices.Clip(encoded)
}

// decodeGroups iterates over the term groups of the complete clauses at the start of encoded.
func decodeGroups(encoded []byte) iter.Seq[TermGroup] {
	return func(yield func(TermGroup) bool) {
		for rest := encoded; len(rest) >= clausePrefixSize; {
			group := TermGroup{Topic0: common.Hash(rest), Slots: SlotMask(binary.BigEndian.Uint16(rest[32:]))}
			size := clausePrefixSize + int(binary.BigEndian.Uint16(rest[34:]))*common.AddressLength
			if len(rest) < size {
				return
			}
			for offset := clausePrefixSize; offset < size; offset += common.AddressLength {
				if group.Contract = common.Address(rest[offset:]); !yield(group) {
					return
				}
			}
			rest = rest[size:]
		}
	}
}

// FindSharedTerms iterates over the indexes in Terms of the terms that another filter has too. encoded is that
// filter's Encode, which is far cheaper to scan than to decode.
func (f *Filter) FindSharedTerms(encoded []byte) iter.Seq[int] {
	return func(yield func(int) bool) {
		for other := range decodeGroups(encoded) {
			groupIndex, found := f.groupIndexes[groupKey{other.Contract, other.Topic0}]
			if !found {
				continue
			}
			for slot := range (other.Slots & f.groups[groupIndex].Slots).All() {
				if !yield(f.getTermIndex(groupIndex, slot)) {
					return
				}
			}
		}
	}
}

// Nearly every request names one of a few filters, so decoded filters are cached by their encoding's hash.
var (
	filterCache     = cache.New[uint64, *Filter](filterCacheBytes)
	filterCacheSeed = maphash.MakeSeed()
)

// DecodeFilter is the inverse of Filter.Encode, and accepts no other encoding. The result does not alias
// encoded.
func DecodeFilter(encoded []byte) (*Filter, error) {
	if len(encoded) > maxEncodedFilterSize {
		return nil, newTermLimitError()
	}
	key := maphash.Bytes(filterCacheSeed, encoded)
	if filter, found := filterCache.Get(key); found && bytes.Equal(filter.encoded, encoded) {
		return filter, nil
	}
	var clauses []Clause
	for group := range decodeGroups(encoded) {
		clauses = append(clauses, Clause{Topic0: group.Topic0, Slots: group.Slots, Contracts: []common.Address{group.Contract}})
	}
	filter, err := NewFilterFromClauses(clauses)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(filter.encoded, encoded) {
		return nil, apierror.New(apierror.InvalidScope, "filter.encoded is not a canonical encoding")
	}
	filterCache.Add(key, filter, filterBytes+termBytes*len(filter.terms))
	return filter, nil
}

// ToProto returns the filter as canonical clauses.
func (f *Filter) ToProto() *bcrv1.Filter { return f.getMessage() }

// ToEncodedProto returns the filter as its encoding, which is smaller and faster to decode.
func (f *Filter) ToEncodedProto() *bcrv1.Filter { return &bcrv1.Filter{Encoded: f.encoded} }

func clausesToProto(clauses []Clause) *bcrv1.Filter {
	filter := new(bcrv1.Filter)
	for _, clause := range clauses {
		message := &bcrv1.Clause{Topic0S: []string{clause.Topic0.Hex()}}
		for _, contract := range clause.Contracts {
			message.Contracts = append(message.Contracts, hexfield.FormatAddress(contract))
		}
		for slot := range (clause.Slots &^ NoSlot.Mask()).All() {
			message.Slots = append(message.Slots, slot.String())
		}
		filter.Clauses = append(filter.Clauses, message)
	}
	return filter
}

// FilterFromProto is the inverse of Filter.ToProto and of Filter.ToEncodedProto.
func FilterFromProto(message *bcrv1.Filter) (*Filter, error) {
	if len(message.GetClauses()) == 0 {
		return DecodeFilter(message.GetEncoded())
	}
	if len(message.GetEncoded()) > 0 {
		return nil, apierror.New(apierror.InvalidArgument, "filter sets both clauses and encoded")
	}
	var terms []Term
	for _, clause := range message.GetClauses() {
		var err error
		if terms, err = appendProtoTerms(terms, clause); err != nil {
			return nil, err
		}
	}
	return NewFilter(terms)
}

func appendProtoTerms(terms []Term, message *bcrv1.Clause) ([]Term, error) {
	if len(message.GetContracts()) == 0 || len(message.GetTopic0S()) == 0 {
		return nil, apierror.New(apierror.InvalidScope, "filter has a clause without contracts or without topic0s")
	}
	if len(message.GetContracts()) > maxExpandedTerms {
		return nil, newTermLimitError()
	}
	var clause Clause
	for _, name := range message.GetSlots() {
		slot, err := ParseSlot(name)
		if err != nil {
			return nil, err
		}
		clause.Slots |= slot.Mask()
	}
	clause.Slots = cmp.Or(clause.Slots, NoSlot.Mask())
	var parser hexfield.FieldParser
	for _, contract := range message.GetContracts() {
		clause.Contracts = append(clause.Contracts, parser.ParseAddress("filter.contracts", contract))
	}
	for _, topic0 := range message.GetTopic0S() {
		clause.Topic0 = parser.ParseHash("filter.topic0s", topic0)
		var err error
		if terms, err = clause.appendTerms(terms); err != nil {
			return nil, err
		}
	}
	return terms, parser.Err()
}
