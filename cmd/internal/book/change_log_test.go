package book_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
)

func TestOutputIsRefusedIfItsDirectoryEntryCannotBeSynced(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(t.TempDir(), link))
	file, err := os.Create(filepath.Join(link, "changes.csv"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, new(book.Follower).PrepareOutput(t.Context(), file))

	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(link, link))
	require.ErrorIs(t, new(book.Follower).PrepareOutput(t.Context(), file), syscall.ELOOP)
}
