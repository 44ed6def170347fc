package registry

import (
	"fmt"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// BeginEpoch durably converts a state that was restored from a backup into the first state of a new cluster. The
// commit index stays. Watermarks return to 0, and the window of every open claim starts again. The backup had every
// pack, so the state no longer has an archive. With shouldFreeze, the epoch begins frozen.
func (s *Store) BeginEpoch(epoch uint64, shouldFreeze bool) error {
	return s.beginEpoch(epoch, shouldFreeze, false)
}

// BeginEpochWithArchive is BeginEpoch for a restore that copies no archived pack, so the state keeps its archive.
func (s *Store) BeginEpochWithArchive(epoch uint64, shouldFreeze bool) error {
	return s.beginEpoch(epoch, shouldFreeze, true)
}

func (s *Store) beginEpoch(epoch uint64, shouldFreeze, keepsArchive bool) error {
	txn := beginTransaction(s.database, s.latest.Load().state)
	defer txn.releaseResources()
	if epoch <= txn.settings.Epoch {
		return fmt.Errorf("registry epoch %d is not above the backup's epoch %d", epoch, txn.settings.Epoch)
	}
	edited := txn.editSettings()
	edited.Epoch, edited.Frozen = epoch, edited.Frozen || shouldFreeze
	edited.Watermarks, edited.SeriesWatermarks = make([]uint64, len(edited.Watermarks)), nil
	edited.AwaitsCheckpoint = true
	if !keepsArchive {
		edited.Archive, edited.ArchivedThroughPack, edited.HasArchivedPack, edited.RestoredPackCount = nil, 0, false, txn.GetPackCount()
		txn.stopEviction() // The restored packs supply the positions that are already evicted.
	}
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
func (s *Store) GetEpoch() uint64 { return s.latest.Load().settings.Epoch }
