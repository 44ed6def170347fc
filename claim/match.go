package claim

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// Slot is a 32-byte word of an event that can hold a subject.
type Slot uint8

// NoSlot is the slot of every term in a scope without a subject. The others are topics and data words.
const (
	NoSlot Slot = iota
	Topic1
	Topic2
	Topic3
	Data0
	Data1
	Data2
	Data3
	Data4
	Data5
	Data6
	Data7
)

const addressPadding = common.HashLength - common.AddressLength

var slotNames = []string{"none", "topic1", "topic2", "topic3", "data0", "data1", "data2", "data3", "data4", "data5", "data6", "data7"}

// ParseSlot parses "topic1" to "topic3" and "data0" to "data7".
func ParseSlot(name string) (Slot, error) {
	if index := slices.Index(slotNames, name); index > 0 {
		return Slot(index), nil
	}
	return NoSlot, apierror.New(apierror.InvalidScope, "unknown slot %.40q; expected topic1 to topic3 or data0 to data7", name)
}

// String returns the name that ParseSlot accepts.
func (s Slot) String() string {
	if s > Data7 {
		return fmt.Sprintf("Slot(%d)", uint8(s))
	}
	return slotNames[s]
}

// Mask returns the set that holds only s.
func (s Slot) Mask() SlotMask { return 1 << s }

// SlotMask is a set of slots.
type SlotMask uint16

// Has reports whether slot is in the set.
func (m SlotMask) Has(slot Slot) bool { return m&slot.Mask() != 0 }

// All iterates over the slots in ascending order.
func (m SlotMask) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for rest := uint16(m); rest != 0; rest &= rest - 1 {
			if !yield(Slot(bits.TrailingZeros16(rest))) {
				return
			}
		}
	}
}

// String returns the slots' names, separated by commas.
func (m SlotMask) String() string {
	var names []string
	for slot := range m.All() {
		names = append(names, slot.String())
	}
	return strings.Join(names, ", ")
}

// Match is a subject of an event, with every slot that holds it.
type Match struct {
	Subject common.Address
	Slots   SlotMask
}

// readSubject returns the subject in one slot of event, or nil. It is the only definition of a match:
// admission, refutation, verdicts and index keys all derive from it, so a member count and an index count
// always refer to the same events.
func readSubject(event *ledger.Event, slot Slot) *common.Address {
	var word []byte
	switch offset := (int(slot) - int(Data0)) * common.HashLength; {
	case slot < Data0 && int(slot) < len(event.Topics):
		word = event.Topics[slot][:]
	case slot >= Data0 && offset+common.HashLength <= len(event.DataPrefix) && len(event.Topics) > 0:
		word = event.DataPrefix[offset:]
	default:
		return nil
	}
	subject := (*common.Address)(word[addressPadding:])
	if [addressPadding]byte(word) != [addressPadding]byte{} || slot >= Data0 && !IsIndexedInData(subject) {
		return nil
	}
	return subject
}

// IsIndexedInData reports whether subject is at least 2^96. Smaller data words are mostly amounts.
func IsIndexedInData(subject *common.Address) bool {
	return binary.BigEndian.Uint64(subject[:]) != 0
}

// AppendMatches appends one Match for each distinct subject of event. An event without topics has none.
func AppendMatches(dst []Match, event *ledger.Event) []Match {
	start := len(dst)
	for slot := Topic1; slot <= lastSlot(event); slot++ {
		subject := readSubject(event, slot)
		if subject == nil {
			continue
		}
		index := start
		for index < len(dst) && dst[index].Subject != *subject {
			index++
		}
		if index == len(dst) {
			dst = append(dst, Match{Subject: *subject})
		}
		dst[index].Slots |= slot.Mask()
	}
	return dst
}

// MatchSubject returns the slots of event that hold subject.
func MatchSubject(event *ledger.Event, subject common.Address) SlotMask {
	// Only a word that ends like subject is read as a whole.
	const endOffset = common.HashLength - 8
	subjectEnd := binary.LittleEndian.Uint64(subject[common.AddressLength-8:])
	var slots SlotMask
	for i := 1; i < min(len(event.Topics), ledger.MaxTopics); i++ {
		slots |= selectSlot(Slot(i), binary.LittleEndian.Uint64(event.Topics[i][endOffset:]) == subjectEnd)
	}
	for slot, data := Data0, event.DataPrefix; slot <= Data7 && len(data) >= common.HashLength; slot, data = slot+1, data[common.HashLength:] {
		slots |= selectSlot(slot, binary.LittleEndian.Uint64(data[endOffset:]) == subjectEnd)
	}
	for slot := range slots.All() {
		if found := readSubject(event, slot); found == nil || !isEqualAddress(found, &subject) {
			slots &^= slot.Mask()
		}
	}
	return slots
}

// selectSlot returns the mask of slot if isSelected, and otherwise 0. It compiles without a branch.
func selectSlot(slot Slot, isSelected bool) (mask SlotMask) {
	if isSelected {
		mask = 1
	}
	return mask << (slot % 16)
}

// isEqualAddress and isEqualHash compare in parts, because == on more than 16 bytes calls a function.
func isEqualAddress(left, right *common.Address) bool {
	return [16]byte(left[:]) == [16]byte(right[:]) && [4]byte(left[16:]) == [4]byte(right[16:])
}

func isEqualHash(left, right *common.Hash) bool {
	return [16]byte(left[:]) == [16]byte(right[:]) && [16]byte(left[16:]) == [16]byte(right[16:])
}

// lastSlot returns an upper bound on the slots that event has.
func lastSlot(event *ledger.Event) Slot {
	return Topic3 + Slot(min(len(event.DataPrefix), ledger.DataPrefixSize)/common.HashLength)
}
