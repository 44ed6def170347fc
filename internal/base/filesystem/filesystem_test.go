package filesystem_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// requireOnlyFile checks that path is private, has the expected content and is the only entry of its directory.
func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode())
}

func TestOnlyReplaceFileChangesAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	require.NoError(t, filesystem.CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, filesystem.CreateFile(path, []byte("second"), 0o600), fs.ErrExist)
	requireOnlyFile(t, path, "first")
	require.NoError(t, filesystem.ReplaceFile(path, []byte("third"), 0o600))
	requireOnlyFile(t, path, "third")
}

func TestDirectoryHasOneLockAtATime(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	for range 2 {
		lock, err := filesystem.LockDirectory(directory, "LOCK")
		require.NoError(t, err)
		_, err = filesystem.LockDirectory(directory, "LOCK")
		require.ErrorContains(t, err, "in use by another process")
		require.NoError(t, lock.Close())
	}
}

func TestSyncTreeAcceptsAPathRelativeToALinkedWorkingDirectory(t *testing.T) {
	root, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	for _, name := range []string{"working", "replica"} {
		require.NoError(t, os.Mkdir(filepath.Join(root, name), 0o700))
	}
	require.NoError(t, os.Symlink(filepath.Join(root, "working"), link))
	t.Chdir(link)
	require.NoError(t, filesystem.SyncTree(os.Open, "../replica"))
}

// isSyncedWithTree reports whether SyncTree of root syncs directory.
func isSyncedWithTree(t *testing.T, root, directory string) (isSynced bool) {
	expected, err := os.Stat(directory)
	require.NoError(t, err)
	require.NoError(t, filesystem.SyncTree(func(path string) (*os.File, error) {
		opened, err := os.Stat(path)
		isSynced = isSynced || err == nil && os.SameFile(opened, expected)
		return os.Open(path)
	}, root))
	return isSynced
}

func TestSyncTreeSyncsTheEntryOfALinkToItsRoot(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(t.TempDir(), link))
	require.NoError(t, os.Mkdir(filepath.Join(link, "replica"), 0o700))
	for _, root := range []string{link, filepath.Join(link, "replica")} {
		require.True(t, isSyncedWithTree(t, root, filepath.Dir(link)), root)
	}
}

func TestSyncTreeSyncsTheEntryOfALinkBehindALink(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, name := range []string{"outer", "middle/child", "inner", "disk/child", "disk/replica", "unrelated"} {
		require.NoError(t, os.MkdirAll(name, 0o700))
	}
	innerLink, err := filepath.Abs("inner/link")
	require.NoError(t, err)
	for link, target := range map[string]string{"outer/link": "../middle/child/../link/", "middle/link": innerLink + "/..", "inner/link": "../disk/child"} {
		require.NoError(t, os.Symlink(target, link))
	}
	for _, root := range []string{"outer/link", "outer/link/replica", "outer/link/replica/"} {
		for _, directory := range []string{"outer", "middle", "inner", "disk"} {
			require.True(t, isSyncedWithTree(t, root, directory), "root %s, directory %s", root, directory)
		}
		require.False(t, isSyncedWithTree(t, root, "unrelated"), root)
	}
}
