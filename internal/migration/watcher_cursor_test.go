package migration_test

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/migration"
)

func TestWatcherCursorIsValidOnlyWithItsChecksum(t *testing.T) {
	path, registryID, checksum := filepath.Join(t.TempDir(), "cursor"), common.Hash{7}, crc32.ChecksumIEEE([]byte("2 41"))
	for sequence, expectsValid := range map[uint64]bool{41: true, 42: false} {
		content := fmt.Appendf(nil, `{"format_version":1,"registry_id":%q,"registry_epoch":2,"sequence":%d,"checksum":%d}`, registryID.Hex(), sequence, checksum)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		loaded, isValid := migration.LoadWatcherCursor(path)
		require.Equal(t, expectsValid, isValid)
		require.Equal(t, migration.WatcherCursor{RegistryID: registryID, RegistryEpoch: 2, Sequence: sequence, Checksum: checksum}, loaded)
	}
}
