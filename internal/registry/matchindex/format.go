// Package matchindex lists each wallet's proven events by kind and position. A match records one event under one wallet:
//
//	key:   topic 0, contract, slot mask, ^height, ^log index
//	value: attestor epoch, commit index, and chunk<<32 | ordinal of the event in keyspace.EventTable
//
// The latest event of a kind is first. Earlier ones are not deleted, so a write needs no read, and an unfreeze
// that revokes the latest event uncovers the one before it. The matches of a wallet's first claim may be InlineEvents instead.
package matchindex

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	kindSize = common.HashLength + common.AddressLength
	// The matches of a group have one kind and one slot mask.
	groupSize      = kindSize + 2
	positionOffset = keyspace.WalletHeaderSize + groupSize
	positionSize   = keyspace.NumberSize + 4

	// KeySize is that of every match.
	KeySize = positionOffset + positionSize
	// ValueSize is that of every match.
	ValueSize = 3 * keyspace.NumberSize
)

// Location is the position of an event in keyspace.EventTable.
type Location struct {
	CommitIndex statemachine.CommitIndex
	// Chunk numbers the values of one entry, and Ordinal the events of one value.
	Chunk, Ordinal uint64
}

// MakeChunkKey returns the key of the value that has the event.
func (l Location) MakeChunkKey() []byte {
	if l.Chunk == 0 {
		return keyspace.EventTable.MakeKey(uint64(l.CommitIndex))
	}
	return keyspace.EventTable.MakeKey(uint64(l.CommitIndex), l.Chunk)
}

// AppendKey appends the key that lists event under wallet.
func AppendKey(dst []byte, wallet common.Address, event *ledger.Event) []byte {
	dst = append(append(keyspace.MatchSection.AppendKey(dst, wallet), event.Topics[0][:]...), event.Contract[:]...)
	dst = binary.BigEndian.AppendUint16(dst, uint16(claim.MatchSubject(event, wallet)))
	return appendPosition(dst, event.Position)
}

func appendPosition(dst []byte, position ledger.Position) []byte {
	return binary.BigEndian.AppendUint32(keyspace.AppendNumbers(dst, ^position.Height), ^position.LogIndex)
}

// AppendValue appends the value of a match whose event a checkpoint of attestorEpoch proves.
func AppendValue(dst []byte, attestorEpoch uint64, location Location) []byte {
	return keyspace.AppendNumbers(dst, attestorEpoch, uint64(location.CommitIndex), location.Chunk<<32|location.Ordinal)
}

// DecodeKey returns the wallet and topic 0 of a key of keyspace.WalletTable, if it is that of a match.
func DecodeKey(key []byte) (wallet common.Address, topic0 common.Hash, isMatch bool) {
	if len(key) != KeySize {
		return wallet, topic0, false
	}
	return common.Address(key[1:]), common.Hash(key[keyspace.WalletHeaderSize:]), true
}

// DecodeCommitIndex returns the commit index at which the value of a match was written.
func DecodeCommitIndex(value []byte) statemachine.CommitIndex {
	return statemachine.CommitIndex(keyspace.ReadNumber(value, 1))
}

// Match is a decoded match.
type Match struct {
	// Position has only the height and the log index.
	Position      ledger.Position
	attestorEpoch uint64
	// location is set unless inlineEvent is.
	location    Location
	inlineEvent *ledger.Event
}

// decodeMatch takes the position from the end of key.
func decodeMatch(key, value []byte) Match {
	position, chunkAndOrdinal := key[len(key)-positionSize:], keyspace.ReadNumber(value, 2)
	return Match{
		Position:      ledger.Position{Height: ^keyspace.ReadNumber(position, 0), LogIndex: ^binary.BigEndian.Uint32(position[keyspace.NumberSize:])},
		attestorEpoch: keyspace.ReadNumber(value, 0),
		location:      Location{statemachine.CommitIndex(keyspace.ReadNumber(value, 1)), chunkAndOrdinal >> 32, chunkAndOrdinal & math.MaxUint32},
	}
}

// GetTopicBits returns the three bits that a match with topic0 sets in its wallet's topic filter. A policy has many contracts but
// few topics, so a filter of topics has fewer false positives than one of event kinds.
func GetTopicBits(topic0 common.Hash) uint64 {
	hash := xxhash.Sum64(topic0[:])
	return 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}
