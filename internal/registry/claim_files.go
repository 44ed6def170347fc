package registry

import (
	"cmp"
	"errors"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/registry/appendlog"
	"github.com/wuyan-lending/bcr/internal/registry/hashindex"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

const (
	// From DefaultCacheBytes on, each log buffers 8 MiB, and a table of the index holds 262,144 entries.
	cacheBytesPerBufferByte, cacheBytesPerIndexEntry = 48, 1536
	// maxValuesPerRead is the read-ahead of a scan of a log.
	maxValuesPerRead = 256
)

// loggedTables lists the tables that are keyed by sequence and written once, in key order, with the names of their logs.
var loggedTables = [...]struct {
	table table
	name  string
}{{inlineBodyTable, "inline-bodies"}, {claimTable, "claims"}, {positionsTable, "positions"}}

// claimFiles is the part of a database that is outside Pebble: a log for each of loggedTables, and an index of the claims
// in those logs by id and by address.
//
// The counters in Pebble say how many claims exist, and the logs are synced before Pebble flushes a memtable. So after a
// crash the logs hold at least the claims of the recovered state, and the replay overwrites the rest.
type claimFiles struct {
	// The claims through baseSequence are in Pebble, where format versions 1 and 2 stored them, with their ids and addresses.
	// Replicas can differ in it, because a snapshot moves every claim to the logs.
	baseSequence Sequence
	logs         map[table]*appendlog.Log
	index        *hashindex.Index
}

// openClaimFiles opens the files of the claims through lastSequence. It must precede every write to d.
func (d *database) openClaimFiles(config Config, lastSequence Sequence) error {
	files, cacheBytes := &d.claimFiles, min(cmp.Or(config.CacheBytes, DefaultCacheBytes), DefaultCacheBytes)
	source := &reader{state: state{counters: counters{LastSequence: lastSequence}}, database: d, tables: d.pebble}
	err := source.scanInOrder(claimTable.makeKey(), claimTable.makeUpperBound(), true, func(key, _ []byte) (bool, error) {
		files.baseSequence = Sequence(readNumber(key[1:], 0))
		return false, nil
	})
	if err != nil {
		return err
	}
	files.logs = make(map[table]*appendlog.Log)
	for _, logged := range loggedTables {
		log, err := appendlog.Open(appendlog.Config{
			FS: config.FS, Path: config.FS.PathJoin(d.directory, logged.name),
			BaseSequence: uint64(files.baseSequence), LastSequence: uint64(lastSequence), BufferBytes: int(cacheBytes / cacheBytesPerBufferByte),
		})
		if err != nil {
			return err
		}
		files.logs[logged.table] = log
	}
	var indexedSequence uint64
	files.index, indexedSequence, err = hashindex.Open(hashindex.Config{
		FS: config.FS, Directory: d.directory,
		BaseSequence: uint64(files.baseSequence), LastSequence: uint64(lastSequence), TableEntryCount: int(cacheBytes / cacheBytesPerIndexEntry),
		ReportFailure: d.guard.Fail,
	})
	if err != nil {
		return err
	}
	var addErr error
	err = source.scanRecords(Sequence(indexedSequence+1), int(lastSequence), func(sequence Sequence, record *registrypb.Claim) {
		addErr = cmp.Or(addErr, files.indexClaim(sequence, record))
	})
	return cmp.Or(err, d.checkHealth(), addErr, filesystem.SyncDirectory(config.FS.OpenDir, d.directory))
}

// appendClaim stores the claim that seal creates. record is its encoded record.
func (f *claimFiles) appendClaim(sequence Sequence, seal pendingSeal, record []byte) error {
	return cmp.Or(
		f.logs[claimTable].Append(uint64(sequence), record),
		f.logs[positionsTable].Append(uint64(sequence), seal.GetPositions()),
		f.logs[inlineBodyTable].Append(uint64(sequence), seal.inlineBody),
		f.indexClaim(sequence, seal.GetClaim()),
	)
}

func (f *claimFiles) syncLogs() (err error) {
	for _, log := range f.logs {
		err = errors.Join(err, log.Sync())
	}
	return err
}

func (f *claimFiles) getSizeBytes() uint64 {
	size := f.index.GetSizeBytes()
	for _, log := range f.logs {
		size += log.GetSizeBytes()
	}
	return size
}

func (f *claimFiles) closeFiles() (err error) {
	if f.index != nil {
		err = f.index.Close()
	}
	for _, log := range f.logs {
		err = errors.Join(err, log.Close())
	}
	return err
}

// readLoggedValues returns the values that one of loggedTables has for 1 to maxCount claims from first on. The value of
// a claim without a key is empty.
func (r *reader) readLoggedValues(logged table, first Sequence, maxCount int) ([][]byte, error) {
	if first == 0 || first > r.counters.LastSequence {
		return nil, r.newRefusal(apierror.NotFound, "no claim has sequence %d; the claim count is %d", first, r.counters.LastSequence)
	}
	if first <= r.database.baseSequence {
		value, err := r.getBytes(logged.makeKey(uint64(first)))
		return [][]byte{value}, err
	}
	values, err := r.database.logs[logged].ReadValues(uint64(first), min(maxCount, int(r.counters.LastSequence-first+1)))
	// A long scan must end when the database fails, because Store.Reopen waits for its view.
	return values, cmp.Or(r.database.recordFailure(err), r.database.checkHealth())
}

// getLoggedValue returns the value that one of loggedTables has for sequence, or nil.
func (r *reader) getLoggedValue(logged table, sequence Sequence) ([]byte, error) {
	values, err := r.readLoggedValues(logged, sequence, 1)
	if err != nil || len(values[0]) == 0 {
		return nil, err
	}
	return values[0], nil
}

// scanState calls visit for each key from lower on, in key order, wherever it is stored. lower precedes loggedTables.
func (r *reader) scanState(lower []byte, visit func(key, value []byte) error) error {
	visitAll := func(key, value []byte) (bool, error) { return true, visit(key, value) }
	for _, logged := range loggedTables {
		if err := r.scanRange(lower, logged.table.makeUpperBound(), visitAll); err != nil {
			return err
		}
		if err := r.scanLog(logged.table, visit); err != nil {
			return err
		}
		lower = logged.table.makeUpperBound()
	}
	return r.scanRange(lower, nil, visitAll)
}

func (r *reader) scanLog(logged table, visit func(key, value []byte) error) (err error) {
	var values [][]byte
	key := logged.makeKey(0)
	for sequence := r.database.baseSequence + 1; sequence <= r.counters.LastSequence && err == nil; sequence++ {
		if len(values) == 0 {
			if values, err = r.readLoggedValues(logged, sequence, maxValuesPerRead); err != nil {
				return err
			}
		}
		if len(values[0]) > 0 {
			err = visit(appendNumbers(key[:1], uint64(sequence)), values[0])
		}
		values = values[1:]
	}
	return err
}
