package watcher

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/statefile"
	"github.com/wuyan-lending/bcr/internal/migration"
)

// cursor is a watcher's position in the sweep feed. The zero value stands for the oldest open claim.
type cursor struct {
	RegistryEpoch uint64 `json:"registry_epoch"`
	// Sequence is the oldest settled or deferred claim that may need work, and OpenSequence the oldest open one.
	Sequence     uint64 `json:"sequence"`
	OpenSequence uint64 `json:"open_sequence"`
}

// firstClaimCursor replaces a cursor that is lost, since any claim may then be unchecked.
var firstClaimCursor = cursor{Sequence: 1, OpenSequence: 1}

type cursorFile struct {
	RegistryID common.Hash `json:"registry_id"`
	// SigningIndex is the result of Watcher.hashSigningIndex for the watcher that wrote the file.
	SigningIndex common.Hash `json:"signing_index"`
	cursor
}

// hashSigningIndex identifies the index on which w's watermarks rest, whose name may hold a password. It is zero without a key.
func (w *Watcher) hashSigningIndex() common.Hash {
	if w.Key == nil {
		return common.Hash{}
	}
	return sha256.Sum256([]byte(w.Indexes.indexes[0].name))
}

// loadCursor returns the zero cursor if there is no file, and firstClaimCursor with an error.
func (w *Watcher) loadCursor() (cursor, error) {
	var file cursorFile
	err := statefile.Load(w.CursorPath, &file)
	if err != nil {
		if earlier, isValid := migration.LoadWatcherCursor(w.CursorPath); isValid {
			file, err = cursorFile{RegistryID: earlier.RegistryID, cursor: cursor{earlier.RegistryEpoch, earlier.Sequence, earlier.Sequence}}, nil
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return cursor{}, nil
	case err != nil:
		return firstClaimCursor, err
	case file.RegistryID != w.Genesis.RegistryID:
		return firstClaimCursor, fmt.Errorf("%s has registry_id %s; expected %s", w.CursorPath, file.RegistryID, w.Genesis.RegistryID)
	case w.Key != nil && file.SigningIndex != w.hashSigningIndex():
		// The file's writer may have deferred open claims, or passed them with another index.
		file.OpenSequence = 1
	}
	return file.cursor, nil
}

// saveCursor reports whether the cursor file, if there is one, holds position.
func (w *Watcher) saveCursor(position cursor) (isSaved bool) {
	if w.CursorPath == "" {
		return true
	}
	err := statefile.Save(w.CursorPath, cursorFile{w.Genesis.RegistryID, w.hashSigningIndex(), position})
	if err != nil {
		w.logWarning("the cursor could not be saved", err)
	}
	return err == nil
}
