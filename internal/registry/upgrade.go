package registry

import (
	"cmp"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/migration"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/fingerprint"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/matchindex"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/snapshotstream"
	"github.com/wuyan-lending/bcr/internal/registry/statedir"
)

// derivedPerTransaction is the number of the claims or matches that deriveIndexes commits together.
const derivedPerTransaction = 4096

// upgradeGeneration replaces the generation of earlier, which has an earlier format version, with a converted copy. It releases
// earlier, and removes it only once the copy is durable and current.
func (s *Store) upgradeGeneration(earlier *database) error {
	start := time.Now()
	s.config.Logger.Info("copying the state into the current format", "directory", earlier.directory, "format", statedir.FormatVersion)
	source := migration.StateDirectory{FS: s.config.FS, Path: earlier.directory, Database: earlier.pebble}
	err := s.createGeneration(func(db *database) error {
		return cmp.Or(s.fillFromEarlierFormat(db, source.ScanPairs), earlier.CheckHealth())
	})
	earlier.obsolete.Store(err == nil)
	earlier.releaseReference()
	<-earlier.closed
	if err != nil {
		s.retired.Wait()
		return fmt.Errorf("copy %s into format version %d, which needs as much free disk space again: %w", earlier.directory, statedir.FormatVersion, err)
	}
	s.config.Logger.Info("the state has the current format", "claims", s.latest.Load().LastSequence(), "duration", time.Since(start))
	return nil
}

// openWithoutFingerprint opens a state that is of v0.2.0 or earlier, or has lost its marker, and compares the genesis with what
// that state retains of its own. That excludes the limits and the sweep quorum, which commands overwrite.
func (s *Store) openWithoutFingerprint() error {
	original := *s.config.Genesis
	if err := s.openCurrent(nil); err != nil {
		return err
	}
	view := s.latest.Load()
	original.Series = original.Series[:min(len(original.Series), len(view.series))]
	if designated := view.settings.Designated; len(view.series)+len(designated.Keepers)+len(designated.Relays) == 0 {
		original.DesignatedAccounts = claim.DesignatedAccounts{}
	}
	original.Source, original.Balances = view.settings.Source, make(map[common.Address]uint64)
	if view.settings.Attestors.Epoch <= original.Attestors.Epoch {
		original.Attestors = view.settings.Attestors
	}
	var record registrypb.FeedRecord
	err := view.tables.ScanRange(keyspace.FeedTable.MakeKey(0), keyspace.FeedTable.MakeKey(1), func(key, value []byte) (bool, error) {
		err := view.tables.DecodeValue(key, value, &record)
		for _, balance := range record.GetGenesisBalances() {
			original.Balances[common.HexToAddress(balance.GetAccount())] = balance.GetAmount()
		}
		return true, err
	})
	if err == nil {
		err = s.checkGenesis(fingerprint.ComputeWithoutChain(&original))
	}
	if err != nil {
		return err
	}
	return s.storeFingerprint()
}

// fillFromEarlierFormat is fillDatabase for the pairs of an earlier format version.
func (s *Store) fillFromEarlierFormat(db *database, scan func(snapshotstream.Visitor) error) error {
	if err := (&stateBuilder{database: db}).fillDatabase(func(add snapshotstream.Visitor) error { return scan(migration.ConvertPairs(add)) }); err != nil {
		return err
	}
	loaded, err := loadState(db, s.config.Genesis)
	if err != nil {
		return err
	}
	return cmp.Or(deriveIndexes(db, loaded), db.flushMemTables())
}

// deriveIndexes writes what apply would have written about the claims and matches of a converted state: the wallets' records,
// the topics of their events, and the status counts.
func deriveIndexes(db *database, current state) error {
	// runTransaction commits the writes of derive, which have rules version 0 like those of the converted claims.
	runTransaction := func(derive func(*transaction) error) error {
		txn := beginTransaction(db, current)
		defer txn.releaseResources()
		if err := derive(txn); err != nil {
			return err
		}
		current = txn.state
		return txn.commitAndWait()
	}
	var err error
	for first := Sequence(1); first <= current.counters.LastSequence && err == nil; first += derivedPerTransaction {
		err = runTransaction(func(txn *transaction) error {
			return txn.deriveFromClaims(claimlog.Range{First: first, Last: min(first+derivedPerTransaction-1, txn.counters.LastSequence)})
		})
	}
	for next := keyspace.WalletTable.MakeKey(); next != nil && err == nil; {
		err = runTransaction(func(txn *transaction) (err error) {
			next, err = txn.deriveTopics(next)
			return err
		})
	}
	return err
}

func (t *transaction) deriveFromClaims(sequences claimlog.Range) error {
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	for sequence := sequences.First; sequence <= sequences.Last; sequence++ {
		stored, err := loader.loadClaim(sequence)
		if err == nil {
			err = t.addSpan(stored)
		}
		if err == nil && stored.settlement != nil && !stored.isCoverage() {
			err = t.recordCoverageLoss(stored)
		}
		if err != nil {
			return err
		}
		t.cache.counts.CountSeal(&t.tables, sequence, stored.isInSeries())
		if stored.settlement != nil {
			t.cache.counts.CountSettlements(&t.tables, sequence, sequence, stored.isInSeries(), stored.getStatus())
		}
		if stored.settlement.GetHasLateEvidence() {
			t.cache.counts.CountDisproof(&t.tables, sequence, stored.isInSeries())
		}
	}
	return nil
}

// deriveTopics reads some keys of keyspace.WalletTable from lower on. It returns the next one, or nil after the last.
func (t *transaction) deriveTopics(lower []byte) (next []byte, _ error) {
	count := 0
	err := t.tables.ScanRange(lower, keyspace.WalletTable.MakeUpperBound(), func(key, _ []byte) (bool, error) {
		if count++; count > derivedPerTransaction {
			next = append(next, key...)
			return false, nil
		}
		if wallet, topic0, isMatch := matchindex.DecodeKey(key); isMatch {
			return true, t.addTopic(wallet, topic0)
		}
		return true, nil
	})
	return next, err
}
