package watcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/statefile"
)

// cursor is a watcher's position in the sweep feed. The zero value stands for the oldest open claim.
type cursor struct {
	RegistryEpoch uint64 `json:"registry_epoch"`
	// Sequence is the oldest claim that may need work, and OpenSequence the oldest open one.
	Sequence     uint64 `json:"sequence"`
	OpenSequence uint64 `json:"open_sequence"`
}

type cursorFile struct {
	RegistryID common.Hash `json:"registry_id"`
	cursor
}

// loadCursor returns the zero cursor if there is no file at path, or with an error.
func loadCursor(path string, registryID common.Hash) (cursor, error) {
	var file cursorFile
	switch err := statefile.Load(path, &file); {
	case errors.Is(err, fs.ErrNotExist):
		return cursor{}, nil
	case err != nil && !file.loadUnwrapped(path):
		return cursor{}, err
	case file.RegistryID != registryID:
		return cursor{}, fmt.Errorf("%s has registry_id %s; expected %s", path, file.RegistryID, registryID)
	}
	return file.cursor, nil
}

// loadUnwrapped loads the file of v0.1.0 and v0.2.0, which has its own checksum in place of statefile's envelope.
func (f *cursorFile) loadUnwrapped(path string) (isValid bool) {
	var file struct {
		cursorFile
		Checksum uint32 `json:"checksum"`
	}
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &file) != nil {
		return false
	}
	*f = file.cursorFile
	f.OpenSequence = f.Sequence
	return file.Checksum == crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", f.RegistryEpoch, f.Sequence))
}
