package provision_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

func TestLockDeletesTheTemporarySecretsOfAKilledCommand(t *testing.T) {
	root := t.TempDir()
	names := []string{"operator.token", "replica-1/signer.key", "hosts/a/var/lib/bcr/replica/peer.key"}
	for _, name := range names {
		path := filepath.Join(root, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), ".own.key2"), nil, 0o600))
		interrupted, err := filesystem.NewReplacement(path, 0o600)
		require.NoError(t, err)
		defer interrupted.Discard()
	}
	lock, err := provision.Layout(root).Lock(t.Context(), func(provision.Layout) {})
	require.NoError(t, err)
	defer lock.Close()
	for _, name := range names {
		directory := filepath.Dir(filepath.Join(root, name))
		require.FileExists(t, filepath.Join(root, name))
		hidden, err := filepath.Glob(filepath.Join(directory, ".*"))
		require.NoError(t, err)
		require.Equal(t, []string{filepath.Join(directory, ".own.key2")}, hidden)
	}
}
