package statefile

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadReturnsSavedValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state.json")
	var loaded []string
	require.ErrorIs(t, Load(path, &loaded), fs.ErrNotExist)
	require.NoError(t, Save(path, []string{"<first>", "second"}))
	require.NoError(t, Load(path, &loaded))
	require.Equal(t, []string{"<first>", "second"}, loaded)
}

func TestLoadRejectsAlteredFile(t *testing.T) {
	for expectedError, edit := range map[string][2]string{
		"checksum mismatch": {"first", "frost"},
		"format version 2":  {`"format_version":1`, `"format_version":2`},
		"is corrupt":        {"}", ""},
	} {
		path := filepath.Join(t.TempDir(), "state.json")
		require.NoError(t, Save(path, "first"))
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, bytes.Replace(data, []byte(edit[0]), []byte(edit[1]), 1), 0o644))
		require.ErrorContains(t, Load(path, new(string)), expectedError)
	}
}
