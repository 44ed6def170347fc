package registry

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
)

// A tableBuilder holds the pairs of at most maxTableWriterCount + 1 tables of targetTableBytes.
const targetTableBytes, maxTableWriterCount = 32 << 20, 3

// tableBuilder writes ascending pairs to table files, which Pebble ingests without compacting them. Each file has its own goroutine, because
// compressing and syncing them would be over half of a restore's serial work. See journal/rebuild.md.
//
// One goroutine calls its methods, and must call finishTables.
type tableBuilder struct {
	database *database
	paths    []string
	// pairs is the content of the next file, and writes has the unfinished files, oldest first.
	pairs  snapshotstream.Pairs
	writes []tableWrite
}

type tableWrite struct {
	pairs  snapshotstream.Pairs
	result chan error
}

func (b *tableBuilder) addPair(key, value []byte) error {
	if b.pairs = b.pairs.Append(key, value); len(b.pairs) < targetTableBytes {
		return nil
	}
	return b.startTable()
}

func (b *tableBuilder) startTable() (err error) {
	started := tableWrite{pairs: b.pairs, result: make(chan error, 1)}
	if b.pairs = nil; len(b.writes) == maxTableWriterCount {
		err = <-b.writes[0].result
		b.pairs, b.writes = b.writes[0].pairs[:0], b.writes[1:]
	}
	path := b.database.options.FS.PathJoin(b.database.directory, fmt.Sprintf("restore-%d", len(b.paths)))
	b.paths, b.writes = append(b.paths, path), append(b.writes, started)
	go func() { started.result <- b.database.writeTable(path, started.pairs) }()
	return err
}

// finishTables returns once no goroutine uses the database. Without an error, every file in b.paths is synced.
func (b *tableBuilder) finishTables() (err error) {
	if len(b.pairs) > 0 {
		err = b.startTable()
	}
	for _, write := range b.writes {
		err = cmp.Or(err, <-write.result)
	}
	return err
}

func (d *database) writeTable(path string, pairs snapshotstream.Pairs) error {
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(len(d.options.Levels)-1, d.pebble.TableFormat()))
	return errors.Join(pairs.Visit(writer.Set), writer.Close(), d.CheckHealth())
}
