package provision_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
)

func newConfig() provision.Config {
	chain := ledgertest.NewChain(0)
	return provision.Config{
		Source:    chain.Source,
		Attestors: chain.Attestors,
		Replicas: []genesis.Replica{
			{ID: 1, PeerAddress: "one.test:7501", ClientURL: "https://one.test:7401"},
			{ID: 2, PeerAddress: "two.test:7501", ClientURL: "https://two.test:7401"},
		},
		Limits:         claim.DefaultLimits(),
		WatcherCount:   1,
		SweepThreshold: 1,
	}
}

func initializeLayout(t *testing.T) provision.Layout {
	layout := provision.Layout(t.TempDir())
	_, err := provision.InitializeCluster(layout, newConfig())
	require.NoError(t, err)
	return layout
}

func TestReplicaDirectoryIsSelfContained(t *testing.T) {
	layout, moved := initializeLayout(t), filepath.Join(t.TempDir(), "replica")
	require.NoError(t, os.Rename(layout.ReplicaDirectory(2), moved))
	require.NoError(t, os.RemoveAll(string(layout)))
	replica, err := provision.LoadReplica(moved)
	require.NoError(t, err)
	require.Equal(t, newConfig().Replicas[1], replica.Replica)
	require.NoFileExists(t, filepath.Join(moved, "ca.key"))
}

func TestReadOperatorTokenRejectsOtherFiles(t *testing.T) {
	layout := initializeLayout(t)
	_, err := provision.ReadOperatorToken(layout.OperatorTokenPath())
	require.NoError(t, err)
	for _, path := range []string{layout.FundedKeyPath(), layout.GenesisPath(), os.DevNull} {
		_, err := provision.ReadOperatorToken(path)
		require.ErrorContains(t, err, "operator.token file that bcr init wrote")
	}
}

func TestSecretsArePrivate(t *testing.T) {
	directory := os.DirFS(string(initializeLayout(t)))
	for _, pattern := range []string{"*.key", "*.token", "*/*.key"} {
		names, err := fs.Glob(directory, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, names)
		for _, name := range names {
			info, err := fs.Stat(directory, name)
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0o600), info.Mode(), name)
		}
	}
}

func TestInvalidConfigLeavesDirectoryUsable(t *testing.T) {
	layout, invalid := provision.Layout(t.TempDir()), newConfig()
	invalid.SweepThreshold++
	_, err := provision.InitializeCluster(layout, invalid)
	require.Error(t, err)
	_, err = provision.InitializeCluster(layout, newConfig())
	require.NoError(t, err)
}

func TestLoadReplicaRejectsFileFromAnotherDirectory(t *testing.T) {
	for name, expected := range map[string]string{
		"replica.json": "names replica 2, but the peer certificate names replica 1",
		"genesis.json": "verify the peer certificate",
		"peer.key":     "private key does not match",
	} {
		target, other := initializeLayout(t).ReplicaDirectory(1), initializeLayout(t).ReplicaDirectory(2)
		require.NoError(t, os.Rename(filepath.Join(other, name), filepath.Join(target, name)))
		_, err := provision.LoadReplica(target)
		require.ErrorContains(t, err, expected)
	}
}
