package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryDoesNotReplaceAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o600))
	command := newRunCommand()
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	command.SetArgs([]string{path, "--history", path})
	require.ErrorContains(t, command.Execute(), "already exists")
}
