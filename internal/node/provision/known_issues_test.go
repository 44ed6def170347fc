package provision_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected to fail: a genesis file with edited limits does not count as the original, even if the data directory was copied later.
func TestKnownIssueGenesisEditedBeforeDataWasCopiedIsTrusted(t *testing.T) {
	layout := initializeLayout(t)
	replica, editTime := loadReplica(t, layout, 1), time.Now().Add(-time.Hour)
	genesisPath := filepath.Join(layout.ReplicaDirectory(1), "genesis.json")
	replica.Genesis.Limits.MinBond++
	require.NoError(t, replica.Genesis.Save(genesisPath))
	require.NoError(t, os.Chtimes(genesisPath, editTime, editTime))
	require.NoError(t, os.MkdirAll(replica.DataDirectory, 0o700))
	require.True(t, loadReplica(t, layout, 1).IsGenesisOriginal)
}
