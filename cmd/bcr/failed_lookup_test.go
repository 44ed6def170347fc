package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/source/evm"
)

// A link to itself makes stat fail with ELOOP, as a failing disk does with EIO.
func TestFailedLookupIsNotTakenForAMissingFile(t *testing.T) {
	layout := provision.Layout(t.TempDir())
	createLoop := func(path string) string {
		require.NoError(t, os.Symlink(filepath.Base(path), path))
		return path
	}
	joinPath := func(name string) string { return filepath.Join(string(layout), name) }

	assert.ErrorIs(t, cliflag.CheckOutputPath(new(cobra.Command), createLoop(joinPath("book.csv"))), syscall.ELOOP)
	createLoop(joinPath("blocks"))
	assert.True(t, evm.HasChain(string(layout)))
	createLoop(joinPath("cursor.outage"))
	assert.True(t, book.Follower{CursorPath: joinPath("cursor")}.IsInOutage())
	expectedPath := createLoop(layout.RPCURLPath(1))
	assert.Equal(t, expectedPath, layout.GetHostPaths(1).RPCURL)
}
