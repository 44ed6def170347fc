package registry

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/wuyan-lending/bcr/internal/registry/addresstable"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// table is the first byte of a key. Numbers in keys are big-endian uint64 values, so a table that is keyed by
// sequence or commit index grows only at its end and is rarely rewritten by compactions.
//
// Snapshots and the state hash have the pairs of every table before firstLocalTable. Pebble stores them, except that package
// claimlog stores loggedTables, and that package addresstable keeps the recent changes of addressTable apart.
type table byte

const (
	appliedTable     table = 'A'                     // () -> statemachine.Applied
	countersTable    table = 'C'                     // () -> counters
	signerTable      table = 'G'                     // hash of the genesis signers, sequence -> SignerChange
	settingsTable    table = 'S'                     // () -> Settings
	seriesTable      table = 'T'                     // series id -> Series
	statusCountTable table = 'U'                     // shift, index of a bucket -> bucketCounts
	addressTable     table = addresstable.BasePrefix // 'a': address -> AddressRow
	inlineBodyTable  table = 'b'                     // sequence -> body, for claims of rules versions 0 to 4
	claimTable       table = 'c'                     // sequence -> Claim
	deadlineTable    table = 'd'                     // due clock, first sequence -> deadline, last sequence unless it is the first
	eventTable       table = 'e'                     // commit index, chunk unless it is 0 -> ProvenEvents
	feedTable        table = 'f'                     // commit index, last ordinal -> FeedRecord
	filterTable      table = 'g'                     // filter id -> encoded filter
	filterIDTable    table = 'h'                     // filter hash -> filter id
	packTable        table = 'j'                     // pack number -> Pack
	checkpointTable  table = 'k'                     // attestor epoch, height -> see encodeCheckpoint
	evidenceTable    table = 'l'                     // sequence, height, log index -> ()
	memberKindsTable table = 'm'                     // sequence -> Seal.MemberKinds
	seriesClaimTable table = 'n'                     // series id, through height -> sequence as a varint, for each claim in a Run
	backfillTable    table = 'o'                     // checkpoint height, sequence -> (), for each series claim that ends below its checkpoint
	positionsTable   table = 'p'                     // sequence -> claim.Positions
	conditionTable   table = 'q'                     // account, filter hash, subject -> sequence of the last conditional seal of rules version 4
	rotationTable    table = 'r'                     // attestor epoch -> Rotation
	settlementTable  table = 's'                     // last sequence, first sequence unless it is the last -> Settlement
	windowStartTable table = 't'                     // last sequence whose window a tick started -> start clock
	walletNodeTable  table = 'u'                     // sequence -> see package walletrecord
	outcomeTable     table = 'v'                     // id -> Outcome, for transfers and refused claims
	walletTable      table = 'w'                     // address, walletSection, ...

	// The local tables differ between replicas.
	firstLocalTable          = extentsTable
	extentsTable       table = 'y' // () -> claimlog.Extents
	addressChangeTable table = addresstable.ChangeLogPrefix
)

// loggedTables has the table of each log. They ascend.
var loggedTables = [claimlog.KindCount]table{
	claimlog.InlineBodies: inlineBodyTable, claimlog.Records: claimTable, claimlog.Packs: packTable,
	claimlog.MemberKinds: memberKindsTable, claimlog.Positions: positionsTable, claimlog.WalletNodes: walletNodeTable,
}

// walletSection follows the address in a key of walletTable.
type walletSection byte

const (
	matchSection walletSection = iota + 1 // see appendMatchKey
	lossSection                           // sequence -> (), for each claim on the wallet that is refuted, void or disproved
)

const (
	numberSize       = 8
	walletPrefixSize = 1 + common.AddressLength
	// walletHeaderSize is the size of a walletTable key through its section.
	walletHeaderSize = walletPrefixSize + 1
)

// appendNumbers appends each number in big-endian order.
func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		dst = binary.BigEndian.AppendUint64(dst, number)
	}
	return dst
}

// readNumber returns the number at index of a sequence that appendNumbers wrote.
func readNumber(encoded []byte, index int) uint64 {
	return binary.BigEndian.Uint64(encoded[index*numberSize:])
}

func (t table) makeKey(numbers ...uint64) []byte {
	return appendNumbers(append(make([]byte, 0, 1+len(numbers)*numberSize), byte(t)), numbers...)
}

func (t table) makeBytesKey(suffix []byte) []byte {
	return append(append(make([]byte, 0, 1+len(suffix)), byte(t)), suffix...)
}

// makeUpperBound returns the smallest key after every key of t.
func (t table) makeUpperBound() []byte { return (t + 1).makeKey() }

// appendKey appends the key of wallet's section that continues with numbers.
func (s walletSection) appendKey(dst []byte, wallet common.Address, numbers ...uint64) []byte {
	dst = append(append(dst, byte(walletTable)), wallet[:]...)
	return appendNumbers(append(dst, byte(s)), numbers...)
}

// splitKey returns the size of the part of key that bloom filters hold. All keys of a wallet share that part,
// so one filter probe skips a file that knows nothing about the wallet.
func splitKey(key []byte) int {
	if len(key) > walletPrefixSize && table(key[0]) == walletTable {
		return walletPrefixSize
	}
	return len(key)
}

var fileBoundaries = []table{
	addressTable, deadlineTable, eventTable, feedTable, filterTable, settlementTable, windowStartTable, outcomeTable, walletTable, extentsTable, addressChangeTable,
}

// findFileBoundary returns the key before which a file that begins at startKey must end, or nil. A file that
// reached from an earlier table into the end of a large append-only table would overlap all of that table, and
// its compaction would rewrite it.
func findFileBoundary(startKey []byte) []byte {
	for _, next := range fileBoundaries {
		if len(startKey) == 0 || table(startKey[0]) < next {
			return next.makeKey()
		}
	}
	return nil
}
