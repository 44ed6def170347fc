package watcher

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/google/renameio/v2"
)

const cursorFormatVersion = 1

// cursor is a position in the sweep feed. The zero value stands for the oldest open claim.
type cursor struct {
	RegistryEpoch uint64 `json:"registry_epoch"`
	Sequence      uint64 `json:"sequence"`
}

type cursorFile struct {
	FormatVersion int         `json:"format_version"`
	RegistryID    common.Hash `json:"registry_id"`
	cursor
	Checksum uint32 `json:"checksum"`
}

func (c cursor) toFile(registryID common.Hash) cursorFile {
	checksum := crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", c.RegistryEpoch, c.Sequence))
	return cursorFile{cursorFormatVersion, registryID, c, checksum}
}

func (c cursor) save(path string, registryID common.Hash) error {
	content, err := json.Marshal(c.toFile(registryID))
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o644)
}

// loadCursor returns the zero cursor if there is no file at path, or with an error.
func loadCursor(path string, registryID common.Hash) (cursor, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cursor{}, nil
	}
	var file cursorFile
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	if err != nil {
		return cursor{}, fmt.Errorf("%s: %w", path, err)
	}
	if file != file.toFile(registryID) {
		return cursor{}, fmt.Errorf("%s has the wrong format_version, registry_id or checksum", path)
	}
	return file.cursor, nil
}
