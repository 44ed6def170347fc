package registry

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
	"github.com/wuyan-lending/bcr/internal/registry/statedelta"
	"github.com/wuyan-lending/bcr/internal/registry/statedir"
)

// claimsPerScan have a few MB in each table that keyspace.DivideRange divides. One goroutine reads those at less than half the speed of the
// claim files. See journal/rebuild.md.
const claimsPerScan = 8192

// WriteSnapshot writes all of the newest state to writer.
func (s *Store) WriteSnapshot(writer io.Writer) error { return s.WriteSnapshotFrom(writer, nil) }

// GetApplied returns the log position that v reflects.
func (v *View) GetApplied() statemachine.Applied { return v.applied }

// WriteSnapshot writes v to writer in the form that Store.RestoreSnapshot reads.
func (v *View) WriteSnapshot(writer io.Writer) error {
	return snapshotstream.Write(writer, statedir.FormatVersion, func(visit snapshotstream.Visitor) error { return v.scanState(nil, claimlog.Extents{}, visit) })
}

// scanState visits each replicated pair from lower on, in key order, wherever it is stored. lower precedes keyspace.AddressTable.
// It skips the logged values through the ends of omitted.
func (v *View) scanState(lower []byte, omitted claimlog.Extents, visit snapshotstream.Visitor) error {
	// An error of visit must not fail the database. A long scan must end if that has failed, because Store.Reopen waits for its view.
	var visitErr error
	visitChecked := func(key, value []byte) error {
		if visitErr = v.database.CheckHealth(); visitErr == nil {
			visitErr = visit(key, value)
		}
		return visitErr
	}
	omitted[claimlog.Positions].Last = max(omitted[claimlog.Positions].Last, uint64(v.GetEvictedThrough()))
	scanPebbleBefore := func(end keyspace.Table) error {
		bounds := keyspace.DivideRange(lower, end.MakeKey(), uint64(v.LastSequence())/claimsPerScan+1, uint64(v.CommitIndex()))
		lower = end.MakeUpperBound()
		return snapshotstream.ScanConcurrently(len(bounds)-1, func(i int, visit snapshotstream.Visitor) error {
			return v.tables.ScanRange(bounds[i], bounds[i+1], func(key, value []byte) (bool, error) { return true, visit(key, value) })
		}, visitChecked)
	}
	err := scanPebbleBefore(keyspace.AddressTable)
	if err == nil {
		err = v.addresses.ScanRows(v.tables.Source, visitChecked)
	}
	for kind, logged := range keyspace.LoggedTables {
		if err == nil {
			err = scanPebbleBefore(logged)
		}
		if key := logged.MakeKey(0); err == nil {
			err = v.database.claims.ScanValues(&v.extents, claimlog.Kind(kind), omitted[kind].Last+1, func(number uint64, value []byte) error {
				return visitChecked(keyspace.AppendNumbers(key[:1], number), value)
			})
		}
	}
	if err == nil {
		err = scanPebbleBefore(keyspace.FirstLocalTable)
	}
	if visitErr != nil {
		return visitErr
	}
	return v.database.RecordFailure(err)
}

// RestoreSnapshot atomically and durably replaces the state. It reads nothing past the end of the snapshot.
func (s *Store) RestoreSnapshot(reader io.Reader) error {
	err := s.createGeneration(func(db *database) error {
		formatVersion, err := snapshotstream.ReadHeader(reader, statedir.FormatVersion)
		if err != nil {
			return err
		}
		scan := func(visit snapshotstream.Visitor) error { return snapshotstream.ReadPairs(reader, visit) }
		if formatVersion < statedir.FormatVersion {
			return s.fillFromEarlierFormat(db, scan)
		}
		builder := stateBuilder{database: db}
		if previous, err := s.acquireLatest(); err == nil {
			defer previous.Release()
			builder.previous = previous
		}
		return builder.fillDatabase(scan)
	})
	if err != nil {
		return fmt.Errorf("restore snapshot: %w", err)
	}
	if err := s.directory.RemoveQuarantine(); err != nil {
		s.config.Logger.Warn("removing quarantined state failed", "error", err)
	}
	return nil
}

// fillDatabase durably writes the pairs that scan visits into the empty database, and opens its address table.
func (b *stateBuilder) fillDatabase(scan func(snapshotstream.Visitor) error) error {
	b.tables.database = b.database
	err := scan(b.addPair)
	if b.merger != nil {
		if b.merger.Close(); err == nil && !b.isMerged {
			err = errors.New("the snapshot has a base and no digest")
		}
	}
	if err == nil {
		err = b.finishLogs()
	}
	if err := errors.Join(err, b.tables.finishTables()); err != nil {
		return err
	}
	db := b.database
	err = db.pebble.Ingest(context.Background(), b.tables.paths)
	if err := cmp.Or(db.CheckHealth(), err); err != nil {
		return err
	}
	return db.openAddressTable()
}

// stateBuilder writes pairs to the claim files and to table files. The pairs of each log ascend, and so do all the others.
type stateBuilder struct {
	database *database
	// previous is the state that the snapshot replaces, or nil.
	previous *View
	// merger is nil unless previous is the snapshot's base. isMerged is set by the last pair.
	merger   *statedelta.Merger
	isMerged bool
	tables   tableBuilder
	lastKey  []byte
	// counters is that of the snapshot, whose key precedes keyspace.LoggedTables.
	counters counters
	extents  claimlog.Extents
}

func (b *stateBuilder) addPair(key, value []byte) error {
	if kind := slices.Index(keyspace.LoggedTables[:], keyspace.Table(key[0])); kind >= 0 {
		return b.addLoggedPair(claimlog.Kind(kind), key, value)
	}
	if b.merger != nil {
		return b.mergePair(key, value)
	}
	if b.lastKey == nil && keyspace.Table(key[0]) == keyspace.ExtentsTable && b.extents == (claimlog.Extents{}) {
		return b.adoptBase(value)
	}
	return b.addTablePair(key, value)
}

func (b *stateBuilder) addTablePair(key, value []byte) error {
	if bytes.Compare(key, b.lastKey) <= 0 || keyspace.Table(key[0]) >= keyspace.FirstLocalTable {
		return fmt.Errorf("key %x does not follow key %x, or is in no table", key, b.lastKey)
	}
	b.lastKey = append(b.lastKey[:0], key...)
	if keyspace.Table(key[0]) == keyspace.CountersTable {
		if _, err := binary.Decode(value, binary.BigEndian, &b.counters); err != nil {
			return fmt.Errorf("decode counters: %w", err)
		}
		// A crash discards the whole generation, so the index may merge every claim.
		b.database.claims.Index.SetDurableSequence(uint64(b.counters.LastSequence))
	}
	return b.tables.addPair(key, value)
}

func (b *stateBuilder) addLoggedPair(kind claimlog.Kind, key, value []byte) error {
	if len(key) != 1+keyspace.NumberSize {
		return fmt.Errorf("key %x does not have one number", key)
	}
	number, last, isDense := keyspace.ReadNumber(key[1:], 0), b.extents[kind].Last, kind == claimlog.Records || kind == claimlog.Packs
	if number <= last || isDense && number != last+1 || Sequence(number) > b.counters.LastSequence {
		return fmt.Errorf("key %x does not follow number %d, or exceeds the claim count %d", key, last, b.counters.LastSequence)
	}
	if err := b.database.claims.AppendValue(&b.extents, kind, number, value); err != nil || kind != claimlog.Records {
		return err
	}
	return b.database.claims.IndexEncodedClaim(number, value)
}

// finishLogs extends the logs that every seal appends to through the last claim, syncs all, and adds their extents.
func (b *stateBuilder) finishLogs() error {
	claimCount := uint64(b.counters.LastSequence)
	for _, kind := range []claimlog.Kind{claimlog.Positions, claimlog.WalletNodes} {
		if last := b.extents[kind].Last; last != 0 && last < claimCount {
			if err := b.database.claims.AppendValue(&b.extents, kind, claimCount, nil); err != nil {
				return err
			}
		}
	}
	return cmp.Or(b.database.claims.Sync(), b.tables.addPair(keyspace.ExtentsTable.MakeKey(), keyspace.EncodeFixed(&b.extents)))
}
