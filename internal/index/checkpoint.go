package index

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/ledger"
)

// checkpointName is the file with the attested checkpoint to which the index's blocks lead. It is durable before those
// blocks are added. A downloaded index has none until it is extended.
const checkpointName = "checkpoint.json"

func loadCheckpoint(directory string) (checkpoint *ledger.Checkpoint, _ error) {
	if err := statefile.Load(filepath.Join(directory, checkpointName), &checkpoint); !errors.Is(err, fs.ErrNotExist) {
		return checkpoint, err
	}
	return nil, nil
}

// GetCheckpoint returns the latest argument of SetCheckpoint on the directory, or nil. The caller must not modify it.
func (w *Writer) GetCheckpoint() *ledger.Checkpoint { return w.checkpoint.Load() }

// SetCheckpoint records the checkpoint whose blocks are added next. The caller has checked that the indexed blocks lead to it.
func (w *Writer) SetCheckpoint(checkpoint ledger.Checkpoint) error {
	if current := w.GetCheckpoint(); current != nil && *current == checkpoint {
		return nil
	}
	if err := statefile.Save(filepath.Join(w.directory, checkpointName), checkpoint); err != nil {
		return err
	}
	w.checkpoint.Store(&checkpoint)
	return nil
}

// DiscardBlocks empties the index, and logs cause.
func (w *Writer) DiscardBlocks(cause string) error {
	w.appendMutex.Lock()
	defer w.appendMutex.Unlock()
	w.mergeMutex.Lock()
	defer w.mergeMutex.Unlock()
	w.config.Logger.Warn("discarding the index", "directory", w.directory, "cause", cause)
	current, superseded, err := listSegmentFiles(w.directory)
	if err := errors.Join(err, removeFilesDurably(w.directory, slices.Concat(superseded, current)...), w.refreshSegments()); err != nil {
		return err
	}
	// The checkpoint is removed last, so that the caller finds the cause again after a crash.
	w.checkpoint.Store(nil)
	return removeFilesDurably(w.directory, checkpointName)
}

func removeFilesDurably(directory string, names ...string) error {
	return errors.Join(removeFiles(directory, names), filesystem.SyncDirectory(os.Open, directory))
}
