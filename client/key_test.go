package client_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/crypto"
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

func TestLoadKeyRefusesAFileThatOthersCanRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.key")
	_, err := client.CreateKey(path)
	require.NoError(t, err)
	for _, mode := range []fs.FileMode{0o644, 0o640, 0o604, 0o620} {
		require.NoError(t, os.Chmod(path, mode))
		_, err = client.LoadKey(path)
		require.ErrorContains(t, err, "chmod 600")
	}
}

func TestLoadKeyDecryptsAKeystore(t *testing.T) {
	account, err := keystore.StoreKey(t.TempDir(), "pass word", keystore.LightScryptN, keystore.LightScryptP)
	require.NoError(t, err)
	passwordPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordPath, []byte("wrong"), 0o600))
	for value, expected := range map[string]string{"": "set BCR_KEY_PASSWORD_FILE", "pass word": "path of a file", passwordPath: "could not decrypt"} {
		t.Setenv("BCR_KEY_PASSWORD_FILE", value)
		_, err = client.LoadKey(account.URL.Path)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "pass word")
	}

	t.Setenv("BCR_KEY_PASSWORD_FILE", passwordPath)
	require.NoError(t, os.WriteFile(passwordPath, []byte("pass word\r\n"), 0o600))
	key, err := client.LoadKey(account.URL.Path)
	require.NoError(t, err)
	require.Equal(t, account.Address, crypto.PubkeyToAddress(key.PublicKey))

	require.NoError(t, os.WriteFile(account.URL.Path, []byte(`{"version":3,"id":"3198bc9c-6672-5ab3-d995-4942343ae5b6","crypto":{"cipher":"aes-128-ctr"}}`), 0o600))
	_, err = client.LoadKey(account.URL.Path)
	require.Error(t, err)
}
