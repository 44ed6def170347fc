package main

import (
	"context"
	"io"
	"io/fs"
	"log"
	"maps"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

var rotationSteps = []string{"token", "signers --voters 1,2,3", "add-authority", "certificates", "retire-authority"}

// runOfflineStep runs bcr with commandLine in layout, whose registry is not running.
func runOfflineStep(t *testing.T, layout provision.Layout, commandLine string) error {
	// The connection is accepted, and the handshake fails, so that the command does not wait for a registry.
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	return executeInProcess(t.Context(), append(strings.Fields(commandLine), "--dir", string(layout), "--genesis", layout.GenesisPath(), "--registry", server.URL)...)
}

func readLayoutFiles(t *testing.T, layout provision.Layout) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(string(layout), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			contents[path] = readFileText(t, path)
		}
		return err
	}))
	return contents
}

func TestRotationThatFailsOnAHostFileChangesNoFile(t *testing.T) {
	t.Parallel()
	layout := initializeHostLayout(t)
	require.NoError(t, provision.RecordStart(layout))
	unitPath := filepath.Join(layout.HostsDirectory(), "127.0.0.3/etc/systemd/system/bcr.target")
	require.NoError(t, os.Remove(unitPath))
	// Each step fails at a check of the hosts' settings, and then at the last file of the last host.
	for _, blockedPath := range []string{layout.RPCURLPath(3), unitPath} {
		require.NoError(t, os.Mkdir(blockedPath, 0o700))
		expected := readLayoutFiles(t, layout)
		for _, step := range rotationSteps {
			require.ErrorContains(t, runOfflineStep(t, layout, "rotate "+step), blockedPath)
			require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "step %s changed a file", step)
		}
		require.NoError(t, os.Remove(blockedPath))
	}
}

func TestRotationGivesEveryHostTheNewFiles(t *testing.T) {
	t.Parallel()
	layout := initializeHostLayout(t)
	require.NoError(t, provision.AddReplica(layout, genesis.Replica{ID: 4, PeerAddress: "127.0.0.4:7501", ClientURL: "https://127.0.0.4:7401"}))
	for _, step := range rotationSteps {
		require.NoError(t, runOfflineStep(t, layout, "rotate "+step))
		expected := readLayoutFiles(t, layout)
		_, err := provision.WriteHostFiles(layout)
		require.NoError(t, err)
		require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "step %s left an outdated host file", step)
	}
}

func TestRotationRefusesWhileAReplicaDirectoryHoldsRestoredData(t *testing.T) {
	t.Parallel()
	layout := initializeHostLayout(t)
	dataDirectory := provision.GetDataDirectory(layout.ReplicaDirectory(2))
	require.NoError(t, os.MkdirAll(filepath.Join(dataDirectory, provision.StateDirectory), 0o700))
	require.NoError(t, runOfflineStep(t, layout, "init hosts"))
	expected := readLayoutFiles(t, layout)
	for _, step := range rotationSteps {
		require.ErrorContains(t, runOfflineStep(t, layout, "rotate "+step), dataDirectory+" holds restored data")
		require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "step %s changed a file", step)
	}
	require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, provision.LogDirectory), 0o700)) // The replica runs in this directory.
	require.NoError(t, runOfflineStep(t, layout, "rotate token"))
}

// cancelingWriter cancels a command once it reports that it waits for the lock.
type cancelingWriter context.CancelFunc

func (w cancelingWriter) Write(content []byte) (int, error) {
	if strings.HasPrefix(string(content), "Waiting for another command") {
		w()
	}
	return len(content), nil
}

func TestCommandsWaitForTheLockOfTheClusterDirectory(t *testing.T) {
	t.Parallel()
	layout := initializeHostLayout(t)
	lock, err := layout.Lock(t.Context(), func(provision.Layout) {})
	require.NoError(t, err)
	defer lock.Close()
	commandLines := []string{
		"init replica --id 4 --peer-address 127.0.0.4:7501 --client-url https://127.0.0.4:7401",
		"init gateway --id 1 --client-url https://127.0.0.4:7406", "init certificate 127.0.0.4 --output " + string(layout) + "/other",
		"init hosts", "init --hosts 127.0.0.1 --simulated", "init --source " + layout.SourceDirectory() + "/source.json", "restore registry.backup",
	}
	for _, step := range rotationSteps {
		commandLines = append(commandLines, "rotate "+step)
	}
	expected := readLayoutFiles(t, layout)
	for _, commandLine := range commandLines {
		ctx, cancel := context.WithCancel(t.Context())
		root := newRootCommand()
		root.SetArgs(append(strings.Fields(commandLine), "--dir", string(layout)))
		root.SetErr(cancelingWriter(cancel))
		require.ErrorIs(t, root.ExecuteContext(ctx), context.Canceled, commandLine)
		require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "%s changed a file", commandLine)
	}
}
