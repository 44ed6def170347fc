package main

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/node/provision"
)

func executeInProcess(ctx context.Context, arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(io.Discard)
	return root.ExecuteContext(ctx)
}

func initializeHostLayout(t *testing.T) provision.Layout {
	directory := t.TempDir()
	require.NoError(t, executeInProcess(t.Context(), "init", "--dir", directory, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", "--simulated", "--blocks", "10"))
	return provision.Layout(directory)
}

func readFileText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestInstallationKeepsKeysThatWereReplacedOnTheHost(t *testing.T) {
	layout, root := initializeHostLayout(t), t.TempDir()
	hostDirectory := filepath.Join(layout.HostsDirectory(), "127.0.0.1")
	installFiles := func() {
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-Rp", hostDirectory+"/.", root).Run())
		// Each daemon then exits at its start.
		require.NoError(t, os.Remove(root+"/etc/bcr/genesis.json"))
		require.NoError(t, os.WriteFile(root+"/var/lib/bcr/source/source.json", nil, 0o600))
	}
	for role, name := range map[string]string{"attestor": "attestor", "source": "relay", "keeper": "keeper", "watcher": "watcher"} {
		startUnit := func() {
			unit := readFileText(t, root+"/etc/systemd/system/bcr-"+role+".service")
			line := regexp.MustCompile(`ExecStart=\S+(.*) \$`).FindStringSubmatch(unit)[1]
			line = regexp.MustCompile(`--listen \S+`).ReplaceAllString(line, "--listen 127.0.0.1:0")
			err := executeInProcess(t.Context(), strings.Fields(strings.ReplaceAll(line, " /", " "+root+"/"))...)
			require.Error(t, err)
		}
		keyPath, initialKey := "/etc/bcr/"+name+".key", readFileText(t, filepath.Join(string(layout), name+"-1.key"))
		installFiles()
		startUnit()
		require.Equal(t, initialKey, readFileText(t, root+keyPath))

		require.NoError(t, os.WriteFile(root+keyPath, []byte("replaced"), 0o600))
		require.NoError(t, os.WriteFile(hostDirectory+keyPath, []byte(initialKey), 0o600)) // As an earlier release wrote it.
		_, err := provision.WriteHostFiles(layout)
		require.NoError(t, err)
		installFiles()
		startUnit()
		require.Equal(t, "replaced", readFileText(t, root+keyPath))
	}
}

func TestHostFilesKeepNoKeyOfARemovedReplica(t *testing.T) {
	layout := initializeHostLayout(t)
	require.NoError(t, os.RemoveAll(layout.ReplicaDirectory(1)))
	_, err := provision.WriteHostFiles(layout)
	require.NoError(t, err)
	for _, name := range []string{"signer.key", "peer.key", "api.key"} {
		require.NoFileExists(t, filepath.Join(layout.HostsDirectory(), "127.0.0.1/var/lib/bcr/replica", name))
		require.FileExists(t, filepath.Join(layout.HostsDirectory(), "127.0.0.2/var/lib/bcr/replica", name))
	}
}
