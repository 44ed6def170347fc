package index

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/wuyan-lending/bcr/internal/base/statefile"
)

// epochName is the file that holds an index's attestor epoch: attestors of that epoch or a later one have attested the
// chain of its blocks. After an unfreeze, an index of an earlier epoch may hold a false chain. Without the file, the
// epoch is 0.
const epochName = "attestor-epoch.json"

func loadAttestorEpoch(directory string) (epoch uint64, err error) {
	if err := statefile.Load(filepath.Join(directory, epochName), &epoch); !errors.Is(err, fs.ErrNotExist) {
		return epoch, err
	}
	return 0, nil
}

func saveAttestorEpoch(directory string, epoch uint64) error {
	return statefile.Save(filepath.Join(directory, epochName), epoch)
}

// SetAttestorEpoch records that a checkpoint of epoch attests every block that the index has now.
func (w *Writer) SetAttestorEpoch(epoch uint64) error {
	if w.getMappedCoverage().AttestorEpoch == epoch {
		return nil
	}
	return errors.Join(saveAttestorEpoch(w.directory, epoch), w.refreshSegments())
}

// CheckAttestorEpoch returns an error if blocks of addedEpoch must not enter an index of indexEpoch.
func CheckAttestorEpoch(indexEpoch, addedEpoch uint64) error {
	if addedEpoch < indexEpoch {
		return fmt.Errorf("the index is of attestor epoch %d, and takes no blocks of the earlier epoch %d", indexEpoch, addedEpoch)
	}
	return nil
}
