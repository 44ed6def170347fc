package client_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
)

func TestCreateKeyWritesAPrivateFileOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.key")
	created, err := client.CreateKey(path)
	require.NoError(t, err)
	_, err = client.CreateKey(path)
	require.ErrorIs(t, err, fs.ErrExist)

	loaded, err := client.LoadKey(path)
	require.NoError(t, err)
	require.True(t, created.Equal(loaded))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
}

func TestLoadKeyAcceptsAWalletExport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.key")
	require.NoError(t, os.WriteFile(path, []byte("0x"+strings.Repeat("1A", 32)+"\r\n"), 0o600))
	_, err := client.LoadKey(path)
	require.NoError(t, err)
}

func TestLoadKeyDoesNotEchoAKeyGivenAsThePath(t *testing.T) {
	_, err := client.LoadKey(strings.Repeat("1a", 32))
	require.ErrorContains(t, err, "expected the path")
	require.NotContains(t, err.Error(), "1a1a")
}
