package keyspace

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func readTable(t *rapid.T, source Source, target Table) map[string]string {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: target.MakeKey(), UpperBound: target.MakeUpperBound()})
	require.NoError(t, err)
	content := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		content[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return content
}

func TestWriteBufferAppliesWritesInProgramOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		require.NoError(t, err)
		defer db.Close()
		buffer := &WriteBuffer{Database: db, Previous: &WriteBuffer{Database: db}}
		buffer.Previous.Previous = buffer
		defer buffer.ClearWrites()
		defer buffer.Previous.ClearWrites()
		// previousContent is nil once the previous buffer is committed.
		var previousContent map[Table]map[string]string
		finishCommit := func(t *rapid.T) {
			if previousContent != nil {
				require.NoError(t, buffer.Previous.CommitWrites(func(func(key, value []byte)) {}))
			}
			for target, content := range previousContent {
				require.Equal(t, content, readTable(t, db, target))
			}
			previousContent = nil
		}
		expected := map[Table]map[string]string{DeadlineTable: {}, EventTable: {}}
		tables, numbers := rapid.SampledFrom([]Table{DeadlineTable, EventTable}), rapid.Uint64Max(2)
		drawKey := func(t *rapid.T) []byte {
			return tables.Draw(t, "table").MakeKey(numbers.Draw(t, "first"), numbers.Draw(t, "second"))
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				key, value := drawKey(t), rapid.String().Draw(t, "value")
				buffer.AddWrite(pebble.InternalKeyKindSet, key, []byte(value))
				expected[Table(key[0])][string(key)] = value
			},
			"delete": func(t *rapid.T) {
				key := drawKey(t)
				buffer.AddWrite(pebble.InternalKeyKindDelete, key, nil)
				delete(expected[Table(key[0])], string(key))
			},
			"clear": func(t *rapid.T) {
				target := tables.Draw(t, "table")
				buffer.AddWrite(pebble.InternalKeyKindRangeDelete, target.MakeKey(), target.MakeUpperBound())
				clear(expected[target])
			},
			"read": func(t *rapid.T) {
				target := tables.Draw(t, "table")
				require.Equal(t, expected[target], readTable(t, buffer, target))
			},
			"get": func(t *rapid.T) {
				key := drawKey(t)
				value, closer, err := buffer.Get(key)
				expectedValue, exists := expected[Table(key[0])][string(key)]
				if !exists {
					require.ErrorIs(t, err, pebble.ErrNotFound)
					return
				}
				require.NoError(t, err)
				require.Equal(t, expectedValue, string(value))
				require.NoError(t, closer.Close())
			},
			"exceed the search of a get": func(t *rapid.T) {
				for key := drawKey(t); buffer.CountWrites() < 1100; delete(expected[Table(key[0])], string(key)) {
					buffer.AddWrite(pebble.InternalKeyKindDelete, key, nil)
				}
			},
			"finish the commit": finishCommit,
			"start a commit": func(t *rapid.T) {
				finishCommit(t)
				previousContent = map[Table]map[string]string{DeadlineTable: maps.Clone(expected[DeadlineTable]), EventTable: maps.Clone(expected[EventTable])}
				buffer = buffer.Previous
				buffer.ClearWrites()
			},
		})
	})
}
