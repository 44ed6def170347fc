package registry

import (
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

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
	txn := beginTransaction(db, state{counters: counters{QueueHead: emptyQueueHead}, settings: &settings{}})
	defer txn.discardWrites()
	*txn.editSettings() = settings{
		registryID: initial.RegistryID,
		epoch:      firstEpoch,
		source:     initial.Source,
		attestors:  initial.Attestors,
		limits:     initial.Limits,
		sweep:      initial.Sweep,
		watermarks: make([]uint64, len(initial.Sweep.Watchers)),
		designated: initial.DesignatedAccounts,
	}
	for _, definition := range initial.Series {
		if err := txn.applyAddSeries(definition.ToProto()); err != nil {
			return err
		}
	}
	var decisionCount uint64
	for chunk := range slices.Chunk(sortBalances(initial.Balances), genesisRecordSize) {
		var record registrypb.FeedRecord
		for _, next := range chunk {
			if err := txn.updateBalance(next.account, funds{}, funds{available: next.amount}); err != nil {
				return err
			}
			record.GenesisBalances = append(record.GenesisBalances, &bcrv1.Balance{Account: hexfield.FormatAddress(next.account), Amount: next.amount})
		}
		decisionCount += uint64(len(chunk))
		txn.putMessage(keyspace.FeedTable.MakeKey(0, decisionCount-1), &record)
	}
	if err := txn.commitAndWait(); err != nil {
		return err
	}
	return db.flushMemTables()
}

// BeginEpoch durably converts a state that was restored from a backup into the first state of a new cluster. The
// commit index stays. Watermarks return to 0, and the window of every open claim starts again. The backup had every
// pack, so the state no longer has an archive. With shouldFreeze, the epoch begins frozen.
func (s *Store) BeginEpoch(epoch uint64, shouldFreeze bool) error {
	txn := beginTransaction(s.database, s.latest.Load().state)
	defer txn.discardWrites()
	if epoch <= txn.settings.epoch {
		return fmt.Errorf("registry epoch %d is not above the backup's epoch %d", epoch, txn.settings.epoch)
	}
	edited := txn.editSettings()
	edited.epoch, edited.frozen = epoch, edited.frozen || shouldFreeze
	edited.watermarks, edited.seriesWatermarks = make([]uint64, len(edited.watermarks)), nil
	edited.awaitsCheckpoint = true
	edited.archive, edited.archivedThroughPack, edited.hasArchivedPack, edited.restoredPackCount = nil, 0, false, txn.GetPackCount()
	txn.applied = statemachine.Applied{Index: txn.counters.CommitIndex}
	txn.counters.EpochStartMs = txn.counters.ClockMs
	txn.resetQueue()
	view, err := txn.commitWrites()
	if err != nil {
		return err
	}
	s.publishView(view)
	s.database.waitForCommit()
	return s.database.flushMemTables()
}

// GetEpoch implements statemachine.StateMachine.
func (s *Store) GetEpoch() uint64 { return s.latest.Load().settings.epoch }
