// Package statefile stores a small value as a JSON file with a format version and a checksum.
package statefile

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

const formatVersion = 1

type envelope struct {
	FormatVersion int             `json:"format_version"`
	Checksum      uint32          `json:"checksum"`
	Content       json.RawMessage `json:"content"`
}

// Save replaces the file at path with value, atomically and durably.
func Save(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	data, err := json.Marshal(envelope{FormatVersion: formatVersion, Checksum: crc32.ChecksumIEEE(content), Content: content})
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return filesystem.ReplaceFile(path, append(data, '\n'), 0o644)
}

// Load reads into value what Save wrote. The error for a missing file wraps fs.ErrNotExist.
func Load(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var stored envelope
	if err := json.Unmarshal(data, &stored); err != nil {
		return fmt.Errorf("%s is corrupt: %w", path, err)
	}
	if stored.FormatVersion != formatVersion {
		return fmt.Errorf("%s has format version %d; expected %d", path, stored.FormatVersion, formatVersion)
	}
	if crc32.ChecksumIEEE(stored.Content) != stored.Checksum {
		return fmt.Errorf("%s is corrupt: checksum mismatch", path)
	}
	return json.Unmarshal(stored.Content, value)
}
