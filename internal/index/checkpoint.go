package index

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/index/segment"
	"github.com/wuyan-lending/bcr/ledger"
)

// checkpointName is the file with the attested checkpoint to which the index's blocks lead. It is durable before those
// blocks are added. A downloaded index has none until it is extended.
const checkpointName = "checkpoint.json"

// boundCheckpoint is the content of checkpointName.
type boundCheckpoint struct {
	ledger.Checkpoint
	// Attestors were current when the checkpoint was accepted. An epoch does not identify them, since a restore allows its reuse.
	Attestors ledger.AttestorSet
}

func loadCheckpoint(directory string) (checkpoint *boundCheckpoint, _ error) {
	if err := statefile.Load(filepath.Join(directory, checkpointName), &checkpoint); !errors.Is(err, fs.ErrNotExist) {
		return checkpoint, err
	}
	return nil, nil
}

// loadReaderCheckpoint returns nil if the file is missing or unreadable.
func loadReaderCheckpoint(directory string) *ledger.Checkpoint {
	if bound, err := loadCheckpoint(directory); err == nil && bound != nil {
		return &bound.Checkpoint
	}
	return nil
}

func isSameCheckpoint(left, right *ledger.Checkpoint) bool {
	return left == right || left != nil && right != nil && *left == *right
}

// GetCheckpoint returns the latest argument of SetCheckpoint on the directory, or nil. The caller must not modify it.
func (w *Writer) GetCheckpoint() *ledger.Checkpoint {
	if bound := w.checkpoint.Load(); bound != nil {
		return &bound.Checkpoint
	}
	return nil
}

// SetCheckpoint records the checkpoint whose blocks are added next. The caller has checked that the indexed blocks lead to it,
// and that attestors have signed it, or that their registry has committed it.
func (w *Writer) SetCheckpoint(checkpoint ledger.Checkpoint, attestors ledger.AttestorSet) error {
	bound := &boundCheckpoint{checkpoint, attestors}
	if reflect.DeepEqual(w.checkpoint.Load(), bound) {
		return nil
	}
	if err := statefile.Save(filepath.Join(w.directory, checkpointName), bound); err != nil {
		return err
	}
	w.checkpoint.Store(bound)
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
	return errors.Join(removeFilesDurably(w.directory, checkpointName), w.ResumeBlocks())
}

// DiscardUnlinkedBlocks empties an index with a block that its checkpoint does not cover, and that so may be of any chain. It goes by
// the file names, so that no read error hides a segment.
func (w *Writer) DiscardUnlinkedBlocks() error {
	names, _, err := listSegmentFiles(w.directory)
	if err != nil || len(names) == 0 {
		return err
	}
	heights, _ := segment.ParseName(names[len(names)-1])
	if bound := w.GetCheckpoint(); bound != nil && heights.Through <= bound.Height {
		return nil
	}
	return w.DiscardBlocks(fmt.Sprintf("no checkpoint covers block %d", heights.Through))
}

func removeFilesDurably(directory string, names ...string) error {
	return errors.Join(removeFiles(directory, names), filesystem.SyncDirectory(os.Open, directory))
}
