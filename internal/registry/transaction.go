package registry

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// transaction accumulates the effects of log entries, and its reads see them. One goroutine owns it.
//
// There is no rollback within a transaction, so every command makes all of its checks before its first write.
type transaction struct {
	reader
	// batch is nil in a simulation, which discards writes.
	batch *pebble.Batch
	cache *writerCache
	// changedBalances holds the balances that commit writes.
	changedBalances map[common.Address]funds
	hasWrites       bool
	settingsChanged bool
	encodeBuffer    []byte
}

// beginTransaction starts a transaction on the latest state of db. The caller must close it.
func beginTransaction(db *database, base state) *transaction {
	batch := db.pebble.NewIndexedBatch()
	if db.writerCache == nil {
		db.writerCache = newWriterCache(base.counters.CommitIndex)
	}
	return &transaction{reader: reader{state: base, database: db, tables: batch}, batch: batch, cache: db.writerCache}
}

func (t *transaction) close() { _ = t.batch.Close() }

// The errors of batch writes surface in commit, which checks the health of the database.

func (t *transaction) putBytes(key, value []byte) {
	if t.hasWrites = true; t.batch != nil {
		_ = t.database.fail(t.batch.Set(key, value, nil))
	}
}

func (t *transaction) putMessage(key []byte, message proto.Message) {
	t.encodeBuffer = appendMessage(t.encodeBuffer[:0], message)
	t.putBytes(key, t.encodeBuffer)
}

func (t *transaction) deleteKey(key []byte) {
	if t.hasWrites = true; t.batch != nil {
		_ = t.database.fail(t.batch.Delete(key, nil))
	}
}

// deleteUniqueKey deletes a key that is written only once, ever. The tombstone vanishes together with the value,
// while that of deleteKey lasts until it reaches the lowest level.
func (t *transaction) deleteUniqueKey(key []byte) {
	if t.hasWrites = true; t.batch != nil {
		_ = t.database.fail(t.batch.SingleDelete(key, nil))
	}
}

func (t *transaction) clearTable(cleared table) {
	if t.hasWrites = true; t.batch != nil {
		_ = t.database.fail(t.batch.DeleteRange(cleared.makeKey(), cleared.makeUpperBound(), nil))
	}
}

// editSettings returns settings that the caller may change. Their slices are still shared, and must be replaced.
func (t *transaction) editSettings() *settings {
	if !t.settingsChanged {
		t.settings = new(*t.settings)
		t.settingsChanged, t.hasWrites = true, true
	}
	return t.settings
}

// commit writes everything atomically, without waiting for the disk.
func (t *transaction) commit() error {
	for account, balance := range t.changedBalances {
		t.putMessage(balanceTable.makeBytesKey(account[:]), &registrypb.Balance{Available: balance.available, Escrowed: balance.escrowed})
		t.cache.putBalance(account, balance)
	}
	if t.settingsChanged {
		t.putMessage(settingsTable.makeKey(), t.settings.toProto())
	}
	encodedCounters, err := binary.Append(nil, binary.BigEndian, &t.counters)
	if err != nil {
		return fmt.Errorf("encode counters: %w", err)
	}
	t.putBytes(countersTable.makeKey(), encodedCounters)
	t.putBytes(appliedTable.makeKey(), append(appendNumbers(nil, t.applied.Index), t.applied.Metadata...))
	if err := t.database.checkHealth(); err != nil {
		return err
	}
	return t.database.fail(commitSorted(t.database.pebble, t.batch))
}

// commitSorted commits the operations of batch in key order. The memtable is a skip list whose searches miss the
// CPU cache, and it starts each search from the previous key.
func commitSorted(db *pebble.DB, batch *pebble.Batch) error {
	type operation struct {
		kind       pebble.InternalKeyKind
		ordinal    int
		key, value []byte
	}
	operations := make([]operation, batch.Count())
	source := batch.Reader()
	for i := range operations {
		kind, key, value, _, err := source.Next()
		if err != nil {
			return err
		}
		if kind == pebble.InternalKeyKindRangeDelete {
			return batch.Commit(pebble.NoSync) // Its effect depends on the order of other keys.
		}
		operations[i] = operation{kind, i, key, value}
	}
	slices.SortFunc(operations, func(left, right operation) int {
		return cmp.Or(bytes.Compare(left.key, right.key), left.ordinal-right.ordinal)
	})
	sorted := db.NewBatchWithSize(batch.Len())
	defer sorted.Close()
	var err error
	for _, next := range operations {
		switch next.kind {
		case pebble.InternalKeyKindSet:
			err = sorted.Set(next.key, next.value, nil)
		case pebble.InternalKeyKindSingleDelete:
			err = sorted.SingleDelete(next.key, nil)
		default:
			err = sorted.Delete(next.key, nil)
		}
		if err != nil {
			return err
		}
	}
	return sorted.Commit(pebble.NoSync)
}

// appendMessage appends the encoding of message, all of whose strings must be valid UTF-8.
func appendMessage(dst []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(dst, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
