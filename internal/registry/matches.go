package registry

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
)

// A match records a proven event under its subject:
//
//	key:   topic 0, contract, slot mask, ^height, ^log index
//	value: attestor epoch, commit index and ordinal of the event in eventTable
//
// The latest event of a kind is first. Earlier ones are not deleted, so a write needs no read, and an unfreeze
// that revokes the latest event uncovers the one before it.
const (
	eventKindSize  = common.HashLength + common.AddressLength
	matchGroupSize = eventKindSize + 2
	matchKeySize   = walletHeaderSize + matchGroupSize + numberSize + 4
	matchValueSize = 3 * numberSize
)

func makeMatchKey(subject common.Address, event *ledger.Event) []byte {
	key := matchSection.appendKey(make([]byte, 0, matchKeySize), subject)
	key = append(append(key, event.Topics[0][:]...), event.Contract[:]...)
	key = binary.BigEndian.AppendUint16(key, uint16(claim.MatchSubject(event, subject)))
	return binary.BigEndian.AppendUint32(appendNumbers(key, ^event.Height), ^event.LogIndex)
}

// putMatches records events, which are proven and in the scope of record. An entry calls it at most once.
func (t *transaction) putMatches(record *registrypb.Claim, events []ledger.Event) {
	subject := getSubject(record)
	if subject == nil || len(events) == 0 {
		return
	}
	proven := &registrypb.ProvenEvents{ClaimId: record.GetId(), Events: make([][]byte, len(events))}
	var value [matchValueSize]byte
	for i := range events {
		proven.Events[i] = events[i].AppendPacked(nil)
		t.putBytes(makeMatchKey(*subject, &events[i]), appendNumbers(value[:0], record.GetAttestorEpoch(), t.counters.CommitIndex, uint64(i)))
	}
	t.putMessage(eventTable.makeKey(t.counters.CommitIndex), proven)
}

// EventQuery is a filter in the order of the match keys. It is immutable.
type EventQuery []queryKind

type queryKind struct {
	key   []byte
	slots claim.SlotMask
}

// NewEventQuery prepares filter for WalletReader.FindEvent.
func NewEventQuery(filter *claim.Filter) EventQuery {
	var query EventQuery
	for _, group := range filter.Groups() {
		query = append(query, queryKind{key: slices.Concat(group.Topic0[:], group.Contract[:]), slots: group.Slots})
	}
	slices.SortFunc(query, func(left, right queryKind) int { return bytes.Compare(left.key, right.key) })
	return query
}

// ProvenEvent is an event and the claim through which it was proven: as a member, an omission or late evidence.
type ProvenEvent struct {
	Event   ledger.Event
	ClaimID common.Hash
}

// FindEvent returns a proven event of the wallet that matches query at or after firstHeight, or nil. It
// alternates between the query and the wallet's keys, so the smaller of the two bounds its cost.
func (w *WalletReader) FindEvent(query EventQuery, firstHeight uint64) (*ProvenEvent, error) {
	w.target = matchSection.appendKey(w.target[:0], w.wallet)
	for {
		key, value, err := w.advanceToTarget(matchSection, matchKeySize, matchValueSize)
		if key == nil {
			return nil, err
		}
		index, isQueried := slices.BinarySearchFunc(query, key[:eventKindSize], func(kind queryKind, stored []byte) int {
			return bytes.Compare(kind.key, stored)
		})
		if query = query[index:]; len(query) == 0 {
			return nil, nil
		}
		slots, height := claim.SlotMask(binary.BigEndian.Uint16(key[eventKindSize:])), ^readNumber(key[matchGroupSize:], 0)
		switch {
		case !isQueried:
			w.target = append(w.target[:walletHeaderSize], query[0].key...)
		case slots&query[0].slots == 0 || height < firstHeight:
			w.skipPrefix(matchGroupSize)
		case w.view.settings.isRevoked(readNumber(value, 0), height):
			w.skipPrefix(len(key))
		default:
			return w.view.loadProvenEvent(readNumber(value, 1), readNumber(value, 2))
		}
	}
}

func (r *reader) loadProvenEvent(commitIndex, ordinal uint64) (*ProvenEvent, error) {
	var stored registrypb.ProvenEvents
	if err := r.requireMessage(eventTable.makeKey(commitIndex), &stored); err != nil {
		return nil, err
	}
	if ordinal >= uint64(len(stored.GetEvents())) {
		return nil, r.database.failCorrupt("event %d of commit index %d is missing", ordinal, commitIndex)
	}
	proven := &ProvenEvent{ClaimID: common.BytesToHash(stored.GetClaimId())}
	if _, err := proven.Event.Decode(stored.GetEvents()[ordinal]); err != nil {
		return nil, r.database.failCorrupt("event %d of commit index %d: %v", ordinal, commitIndex, err)
	}
	return proven, nil
}
