package migration

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/ethereum/go-ethereum/common"
)

// WatcherCursor is the cursor file of v0.1.0 and v0.2.0, which has its own checksum in place of statefile's envelope.
type WatcherCursor struct {
	RegistryID    common.Hash `json:"registry_id"`
	RegistryEpoch uint64      `json:"registry_epoch"`
	Sequence      uint64      `json:"sequence"`
	Checksum      uint32      `json:"checksum"`
}

// LoadWatcherCursor returns false if the file at path is unreadable, has another format or fails its checksum.
func LoadWatcherCursor(path string) (file WatcherCursor, isValid bool) {
	if content, err := os.ReadFile(path); err != nil || json.Unmarshal(content, &file) != nil {
		return file, false
	}
	return file, file.Checksum == crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d", file.RegistryEpoch, file.Sequence))
}
