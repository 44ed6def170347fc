package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestFollowerKeepsItsOutputWhileTheCursorCannotBeLookedUp(t *testing.T) {
	flags := verdictFlags{cursorPath: filepath.Join(t.TempDir(), "cursor"), lenderFlags: lenderFlags{outputPath: filepath.Join(t.TempDir(), "changes.csv")}}
	require.NoError(t, os.Symlink(flags.cursorPath, flags.cursorPath))
	require.NoError(t, os.WriteFile(flags.outputPath, []byte("row\n"), 0o600))
	command := new(cobra.Command)
	command.Flags().Bool("force", true, "")
	_, err := flags.openChangeLog(command)
	require.ErrorIs(t, err, syscall.ELOOP)
	content, err := os.ReadFile(flags.outputPath)
	require.NoError(t, err)
	require.Equal(t, "row\n", string(content))
}
