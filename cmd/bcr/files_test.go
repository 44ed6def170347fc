package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputThroughSymbolicLinkIsReplacedOnlyWhenComplete(t *testing.T) {
	targetPath, linkPath := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	relativePath, err := filepath.Rel(filepath.Dir(linkPath), targetPath)
	require.NoError(t, err)
	require.NoError(t, os.Symlink(relativePath, linkPath))
	for _, step := range []struct {
		written, expected string
		failure           error
	}{{"first", "first", nil}, {"partial", "first", io.ErrUnexpectedEOF}, {"third", "third", nil}} {
		err := replaceOutput(linkPath, func(output io.Writer) error {
			_, err := io.WriteString(output, step.written)
			require.NoError(t, err)
			return step.failure
		})
		require.ErrorIs(t, err, step.failure)
		content, err := os.ReadFile(targetPath)
		require.NoError(t, err)
		require.Equal(t, step.expected, string(content))
		entries, err := os.ReadDir(filepath.Dir(targetPath))
		require.NoError(t, err)
		require.Len(t, entries, 1)
	}
}
