package filesystem

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateDirectorySyncsTheParentOfEachNewDirectory(t *testing.T) {
	root := t.TempDir()
	path := filepath.Join(root, "blocks", "format-2")
	for _, expected := range [][]string{{root, filepath.Dir(path)}, nil} {
		var synced []string
		require.NoError(t, createDirectory(path, 0o700, func(parent string) error {
			synced = append(synced, parent)
			return nil
		}))
		require.DirExists(t, path)
		require.Equal(t, expected, synced)
	}
}
