// Package keyspace defines the tables of the registry's state, and reads and writes those that are in Pebble.
package keyspace

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/wuyan-lending/bcr/internal/registry/addresstable"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// Table is the first byte of a key. Numbers in keys are big-endian uint64 values, so a table that is keyed by
// sequence or commit index grows only at its end and is rarely rewritten by compactions.
//
// Snapshots and the state hash have the pairs of every table before FirstLocalTable. Pebble stores them, except that package
// claimlog stores LoggedTables, and that package addresstable keeps the recent changes of AddressTable apart.
type Table byte

// Each comment gives the rest of a key, and its value.
const (
	AppliedTable       Table = 'A'                     // () -> statemachine.Applied
	CountersTable      Table = 'C'                     // () -> counters
	SignerTable        Table = 'G'                     // hash of the genesis signers, sequence -> SignerChange
	SettingsTable      Table = 'S'                     // () -> Settings
	SeriesTable        Table = 'T'                     // series id -> Series
	StatusCountTable   Table = 'U'                     // shift, index of a bucket -> see package statuscounts
	AddressTable       Table = addresstable.BasePrefix // 'a': address -> AddressRow
	InlineBodyTable    Table = 'b'                     // sequence -> body, for claims of rules versions 0 to 4
	ClaimTable         Table = 'c'                     // sequence -> Claim
	DeadlineTable      Table = 'd'                     // due clock, first sequence -> deadline, last sequence unless it is the first
	EventTable         Table = 'e'                     // commit index, chunk unless it is 0 -> ProvenEvents
	FeedTable          Table = 'f'                     // commit index, last ordinal -> FeedRecord
	FilterTable        Table = 'g'                     // filter id -> encoded filter
	FilterIDTable      Table = 'h'                     // filter hash -> filter id
	PackTable          Table = 'j'                     // pack number -> Pack
	CheckpointTable    Table = 'k'                     // attestor epoch, height -> see package checkpointtable
	EvidenceTable      Table = 'l'                     // sequence, height, log index -> (), or 1 while the event may be a member
	KeptPositionsTable Table = 'm'                     // sequence -> as in PositionsTable, for each claim of a lost pack; and 0, its pack number -> ()
	SeriesClaimTable   Table = 'n'                     // series id, through height -> sequence as a varint, for each claim in a Run
	BackfillTable      Table = 'o'                     // checkpoint height, sequence -> (), for each series claim that ends below its checkpoint
	PositionsTable     Table = 'p'                     // sequence -> sealcodec.Positions
	ConditionTable     Table = 'q'                     // account, filter hash, subject -> sequence of the last conditional seal of rules version 4
	RotationTable      Table = 'r'                     // attestor epoch -> Rotation
	SettlementTable    Table = 's'                     // last sequence, first sequence unless it is the last -> Settlement
	WindowStartTable   Table = 't'                     // last sequence whose window a tick started -> start clock
	WalletNodeTable    Table = 'u'                     // sequence -> see package walletrecord
	OutcomeTable       Table = 'v'                     // id -> Outcome, for transfers and refused claims
	WalletTable        Table = 'w'                     // address, WalletSection, ...

	// The local tables differ between replicas.
	FirstLocalTable          = ExtentsTable
	ExtentsTable       Table = 'y' // () -> claimlog.Extents
	AddressChangeTable Table = addresstable.ChangeLogPrefix
)

// TableCount exceeds every table.
const TableCount = int(AddressChangeTable) + 1

// LoggedTables has the table of each log. They ascend.
var LoggedTables = [claimlog.KindCount]Table{
	claimlog.InlineBodies: InlineBodyTable, claimlog.Records: ClaimTable, claimlog.Packs: PackTable,
	claimlog.Positions: PositionsTable, claimlog.WalletNodes: WalletNodeTable,
}

// WalletSection follows the address in a key of WalletTable.
type WalletSection byte

// Each comment gives the rest of a key, and its value.
const (
	MatchSection WalletSection = iota + 1 // see package matchindex
	LossSection                           // sequence -> (), for each claim on the wallet that is refuted, void or disproved
)

const (
	// NumberSize is the size of a number in a key.
	NumberSize       = 8
	walletPrefixSize = 1 + common.AddressLength
	// WalletHeaderSize is the size of a WalletTable key through its section.
	WalletHeaderSize = walletPrefixSize + 1
)

// AppendNumbers appends each number in big-endian order.
func AppendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return dst
}

// ReadNumber returns the number at index of a sequence that AppendNumbers wrote.
func ReadNumber(encoded []byte, index int) uint64 {
	return binary.BigEndian.Uint64(encoded[index*NumberSize:])
}

// MakeKey returns the key of t that continues with numbers.
func (t Table) MakeKey(numbers ...uint64) []byte {
	return AppendNumbers(append(make([]byte, 0, 1+len(numbers)*NumberSize), byte(t)), numbers...)
}

// MakeBytesKey returns the key of t that continues with suffix.
func (t Table) MakeBytesKey(suffix []byte) []byte {
	return append(append(make([]byte, 0, 1+len(suffix)), byte(t)), suffix...)
}

// MakeUpperBound returns the smallest key after every key of t.
func (t Table) MakeUpperBound() []byte { return (t + 1).MakeKey() }

// AppendKey appends the key of wallet's section that continues with numbers.
func (s WalletSection) AppendKey(dst []byte, wallet common.Address, numbers ...uint64) []byte {
	dst = append(append(dst, byte(WalletTable)), wallet[:]...)
	return AppendNumbers(append(dst, byte(s)), numbers...)
}

// SplitKey returns the size of the part of key that bloom filters hold. All keys of a wallet share that part,
// so one filter probe skips a file that knows nothing about the wallet.
func SplitKey(key []byte) int {
	if len(key) > walletPrefixSize && Table(key[0]) == WalletTable {
		return walletPrefixSize
	}
	return len(key)
}

var fileBoundaries = []Table{
	AddressTable, DeadlineTable, EventTable, FeedTable, FilterTable, SettlementTable, WindowStartTable, OutcomeTable, WalletTable, ExtentsTable, AddressChangeTable,
}

// FindFileBoundary returns the key before which a file that begins at startKey must end, or nil. A file that
// reached from an earlier table into the end of a large append-only table would overlap all of that table, and
// its compaction would rewrite it.
func FindFileBoundary(startKey []byte) []byte {
	for _, next := range fileBoundaries {
		if len(startKey) == 0 || Table(startKey[0]) < next {
			return next.MakeKey()
		}
	}
	return nil
}
