package registry

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/deadlinetable"
	"github.com/wuyan-lending/bcr/internal/registry/fingerprint"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/settings"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// genesisMarkerName holds the fingerprint of the initial state.
const genesisMarkerName = "genesis"

// GetFingerprint returns the fingerprint of Config.Genesis, which takes seconds for millions of balances.
func (s *Store) GetFingerprint() fingerprint.Fingerprint { return s.getFingerprint() }

// checkGenesis returns an error unless the configured genesis has the fingerprint original. It may add the chain id.
func (s *Store) checkGenesis(original fingerprint.Fingerprint) error {
	if names := original.ListEdits(s.getFingerprint()); len(names) > 0 {
		return apierror.New(apierror.WrongRegistry, "the genesis file differs in %s from the one that created the state in %s: "+
			"restore the file, and change a running registry with the operator's commands", strings.Join(names, ", "), s.directory.Path)
	}
	return nil
}

// openWithGenesis opens the current generation, unless another genesis created it. The fingerprint is kept outside the
// generations, so that it also guards the replay that replaces a corrupt one.
func (s *Store) openWithGenesis() error {
	stored, err := s.directory.ReadMarker(genesisMarkerName)
	if err != nil {
		return err
	}
	current, err := s.directory.ReadCurrent()
	switch {
	case err != nil:
	case stored != "":
		// openCurrent makes the check itself before it replaces a generation.
		s.storedFingerprint = fingerprint.Fingerprint(stored)
		err = s.openCurrent(nil)
		if err = cmp.Or(s.checkGenesis(s.storedFingerprint), err); err == nil && s.storedFingerprint != s.getFingerprint() {
			err = s.storeFingerprint()
		}
		return err
	case current.Number == 0:
		err = s.storeFingerprint()
	default:
		return s.openWithoutFingerprint()
	}
	if err != nil {
		return err
	}
	return s.openCurrent(nil)
}

func (s *Store) storeFingerprint() error {
	return s.directory.MoveMarker(genesisMarkerName, string(s.getFingerprint()))
}

const (
	firstEpoch = 1
	// genesisRecordSize is the number of genesis balances in one feed record.
	genesisRecordSize = 256
)

// writeGenesis writes the state at commit index 0 into the empty db.
func (s *Store) writeGenesis(db *database) error {
	if err := db.openAddressTable(); err != nil {
		return err
	}
	initial := s.config.Genesis
	txn := beginTransaction(db, state{counters: counters{QueueHead: deadlinetable.EndPosition}, settings: new(settings.Settings)})
	defer txn.releaseResources()
	*txn.editSettings() = settings.Settings{
		RegistryID: initial.RegistryID,
		Epoch:      firstEpoch,
		Source:     initial.Source,
		Attestors:  initial.Attestors,
		Limits:     initial.Limits,
		Sweep:      initial.Sweep,
		Watermarks: make([]uint64, len(initial.Sweep.Watchers)),
		Designated: initial.DesignatedAccounts,
	}
	for _, definition := range initial.Series {
		if err := txn.applyAddSeries(definition.ToProto()); err != nil {
			return err
		}
	}
	var decisionCount uint64
	for chunk := range slices.Chunk(fingerprint.SortBalances(initial.Balances), genesisRecordSize) {
		var record registrypb.FeedRecord
		for _, next := range chunk {
			if err := txn.updateBalance(next.Account, funds{}, funds{available: next.Amount}); err != nil {
				return err
			}
			record.GenesisBalances = append(record.GenesisBalances, &bcrv1.Balance{Account: hexfield.FormatAddress(next.Account), Amount: next.Amount})
		}
		decisionCount += uint64(len(chunk))
		txn.putMessage(keyspace.FeedTable.MakeKey(0, decisionCount-1), &record)
	}
	if err := txn.commitAndWait(); err != nil {
		return err
	}
	return db.flushMemTables()
}
