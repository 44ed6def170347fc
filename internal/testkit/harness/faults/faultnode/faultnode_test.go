package faultnode

import (
	"io"
	"io/fs"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const dropEverythingSeed = 2

// testNode is an Environment whose files are in the working directory.
type testNode struct {
	*Environment
	t                *testing.T
	replicaDirectory string
}

func newNode(t *testing.T) testNode {
	t.Chdir(t.TempDir())
	replicaDirectory := t.TempDir()
	environment, err := NewEnvironment(replicaDirectory)
	require.NoError(t, err)
	return testNode{environment, t, replicaDirectory}
}

func (n testNode) setConditions(conditions Conditions) {
	require.NoError(n.t, WriteConditions(n.replicaDirectory, conditions))
	require.False(n.t, AreConditionsApplied(n.replicaDirectory))
	require.NoError(n.t, n.applyControlFile())
	require.True(n.t, AreConditionsApplied(n.replicaDirectory))
}

func (n testNode) appendText(file vfs.File, text string) {
	_, err := io.WriteString(file, text)
	require.NoError(n.t, err)
}

// createFile syncs the content, but not the name.
func (n testNode) createFile(name, text string) vfs.File {
	file, err := n.FS().Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { file.Close() })
	n.appendText(file, text)
	require.NoError(n.t, file.Sync())
	return file
}

func (n testNode) syncDirectory() {
	directory, err := n.FS().OpenDir(".")
	require.NoError(n.t, err)
	defer directory.Close()
	require.NoError(n.t, directory.Sync())
}

// losePower returns the content of each file that remains.
func (n testNode) losePower(seed uint64) map[string]string {
	n.journal.dropUnsynced(seed)
	names, err := fs.Glob(os.DirFS("."), "*")
	require.NoError(n.t, err)
	contents := make(map[string]string)
	for _, name := range names {
		content, err := os.ReadFile(name)
		require.NoError(n.t, err)
		contents[name] = string(content)
	}
	return contents
}

func TestPowerLossDropsUnsyncedWrites(t *testing.T) {
	node := newNode(t)
	file := node.createFile("log", "synced")
	node.syncDirectory()
	node.appendText(file, " appended")
	_, err := file.WriteAt([]byte("overwritten"), 2)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"log": "synced"}, node.losePower(dropEverythingSeed))
}

func TestPowerLossUndoesUnsyncedDirectoryChanges(t *testing.T) {
	node := newNode(t)
	node.createFile("replaced", "old")
	node.createFile("removed", "kept")
	node.syncDirectory()
	node.createFile("temporary", "new")
	require.NoError(t, node.FS().Rename("temporary", "replaced"))
	require.NoError(t, node.FS().Remove("removed"))
	require.Equal(t, map[string]string{"replaced": "old", "removed": "kept"}, node.losePower(dropEverythingSeed))
}

func TestPowerLossCanTearWrite(t *testing.T) {
	outcomes := make(map[string]bool)
	for seed := range uint64(20) {
		node := newNode(t)
		file := node.createFile("log", "synced")
		node.syncDirectory()
		node.appendText(file, " appended")
		content := node.losePower(seed)["log"]
		require.True(t, strings.HasPrefix("synced appended", content) && strings.HasPrefix(content, "synced"), content)
		outcomes[content] = true
	}
	require.Greater(t, len(outcomes), 2)
}

func TestLaterSyncDoesNotSaveWriteWhoseSyncFailed(t *testing.T) {
	node := newNode(t)
	file := node.createFile("log", "a")
	node.syncDirectory()
	node.appendText(file, "b")
	node.setConditions(Conditions{Disk: DiskFailingSync})
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	node.setConditions(Conditions{})
	node.appendText(file, "c")
	require.NoError(t, file.Sync())
	require.Equal(t, "a\x00c", node.losePower(dropEverythingSeed)["log"])
}

func TestFullDiskRefusesWrites(t *testing.T) {
	node := newNode(t)
	file := node.createFile("log", "a")
	node.setConditions(Conditions{Disk: DiskFull})
	_, err := file.Write([]byte("b"))
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestPartitionWithholdsDataAndCloseUntilItEnds(t *testing.T) {
	node := newNode(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	local, err := node.Dial(t.Context(), 2, listener.Addr().String())
	require.NoError(t, err)
	defer local.Close()
	remote, err := listener.Accept()
	require.NoError(t, err)

	node.setConditions(Conditions{BlockedPeers: []uint64{2}})
	_, err = io.WriteString(remote, "message")
	require.NoError(t, err)
	require.NoError(t, remote.Close())
	require.NoError(t, local.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	received, err := io.ReadAll(local)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Empty(t, received)

	require.NoError(t, local.SetReadDeadline(time.Time{}))
	node.setConditions(Conditions{})
	received, err = io.ReadAll(local)
	require.NoError(t, err)
	require.Equal(t, "message", string(received))
}
