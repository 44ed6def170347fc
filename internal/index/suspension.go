package index

import (
	"errors"
	"io/fs"
	"path/filepath"
	"reflect"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/ledger"
)

// suspensionName is the file that exists while some indexed blocks may be of another chain than the registry's. Every
// Reader of the directory refuses queries for those blocks.
const suspensionName = "suspension.json"

const conflictCause = "its checkpoint is of another chain than the registry's; rebuild it"

// suspension is the content of suspensionName. The zero value suspends no block.
type suspension struct {
	FromHeight uint64 `json:"from_height"`
	Cause      string `json:"cause"`
	// isUnreadable means that the file could not be loaded, and so may record a conflict.
	isUnreadable bool
}

// loadSuspension suspends every block if the file is unreadable.
func loadSuspension(directory string) (loaded suspension) {
	if err := statefile.Load(filepath.Join(directory, suspensionName), &loaded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return suspension{Cause: err.Error(), isUnreadable: true}
	}
	return loaded
}

func (s suspension) checkHeight(height uint64) error {
	if s.Cause == "" || height < s.FromHeight {
		return nil
	}
	return apierror.New(apierror.RangeNotCovered, "the index is suspended from height %d: %s", s.FromHeight, s.Cause)
}

func (r *Reader) getSuspension() suspension {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.suspension
}

// CheckNotSuspended returns a RangeNotCovered error if the block at height is suspended.
func (w *Writer) CheckNotSuspended(height uint64) error { return w.getSuspension().checkHeight(height) }

// SuspendBlocks makes the queries that reach fromHeight fail with cause, which is not empty. It replaces any earlier suspension.
func (w *Writer) SuspendBlocks(fromHeight uint64, cause string) error {
	w.suspensionMutex.Lock()
	defer w.suspensionMutex.Unlock()
	next := suspension{FromHeight: fromHeight, Cause: cause}
	if w.getSuspension() == next {
		return nil
	}
	w.config.Logger.Warn("suspending the index", "directory", w.directory, "from_height", fromHeight, "cause", cause)
	return errors.Join(statefile.Save(filepath.Join(w.directory, suspensionName), next), w.refreshSegments())
}

// ResumeBlocks ends any suspension.
func (w *Writer) ResumeBlocks() error {
	w.suspensionMutex.Lock()
	defer w.suspensionMutex.Unlock()
	if w.getSuspension() == (suspension{}) {
		return nil
	}
	w.config.Logger.Info("resuming the index", "directory", w.directory)
	return errors.Join(removeFilesDurably(w.directory, suspensionName), w.refreshSegments())
}

// RegistryChain is what one read of a registry says about its source's chain.
type RegistryChain struct {
	Attestors ledger.AttestorSet
	// Committed is nil if the registry has no checkpoint.
	Committed *ledger.Checkpoint
}

// CompareFunc reports whether the lower one of two checkpoints is a prefix of the higher one. An error means that this is unknown.
type CompareFunc func(bound, committed ledger.Checkpoint) (isSameChain bool, err error)

// SuspendUnconfirmedBlocks leaves in service exactly the blocks that lead to the registry's checkpoint, or to one of its current
// attestors that is not known to conflict with it. If registry is nil, those are the blocks through the index's checkpoint.
func (w *Writer) SuspendUnconfirmedBlocks(registry *RegistryChain, compare CompareFunc) error {
	nextHeight := w.NextHeight() // It is read first, because a checkpoint is stored before its blocks.
	bound := w.checkpoint.Load()
	if bound == nil {
		if len(w.getMappedCoverage().Segments) == 0 {
			return w.ResumeBlocks()
		}
		return w.SuspendBlocks(0, "its blocks have not been compared with a checkpoint of the current attestors")
	}
	confirmedHeight := bound.Height
	if registry != nil {
		current := w.getSuspension()
		isSameChain, isConflict := false, current.Cause == conflictCause // Only a proof ends a conflict.
		if registry.Committed != nil {
			if isPrefix, err := compare(bound.Checkpoint, *registry.Committed); err == nil {
				isSameChain, isConflict = isPrefix, !isPrefix
			}
		}
		if isConflict {
			return w.SuspendBlocks(0, conflictCause)
		}
		if current.isUnreadable && !isSameChain {
			return nil
		}
		if !reflect.DeepEqual(bound.Attestors, registry.Attestors) {
			if !isSameChain {
				return w.SuspendBlocks(0, "its checkpoint is of retired attestors, and no proof links it to the registry's")
			}
			confirmedHeight = min(confirmedHeight, registry.Committed.Height)
		}
	}
	if confirmedHeight < bound.Height || confirmedHeight+1 < nextHeight {
		return w.SuspendBlocks(confirmedHeight+1, "the current attestors have not signed that block")
	}
	return w.ResumeBlocks()
}
