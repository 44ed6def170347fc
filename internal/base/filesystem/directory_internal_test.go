package filesystem

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateDirectorySyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "blocks", "format-2")
	for _, expected := range [][]string{{filepath.Dir(path), root}, {filepath.Dir(path)}} {
		var synced []string
		require.NoError(t, createDirectory(path, 0o700, func(parent string) error {
			synced = append(synced, parent)
			return syscall.EACCES
		}))
		require.DirExists(t, path)
		require.Equal(t, expected, synced)
	}
	require.ErrorIs(t, createDirectory(path, 0o700, func(string) error { return syscall.EIO }), syscall.EIO)
	require.NoError(t, CreateDirectory(root+"/missing/../other", 0o700))
	require.DirExists(t, root+"/missing/../other")
}

func TestCreateNewDirectoryKeepsAndRefusesAnExistingOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "replica-6")
	require.NoError(t, CreateNewDirectory(path, 0o700))
	require.ErrorIs(t, CreateNewDirectory(path, 0o700), syscall.EEXIST)
	require.DirExists(t, path)
}
