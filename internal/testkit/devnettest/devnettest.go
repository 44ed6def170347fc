// Package devnettest starts clusters of real processes for end-to-end tests.
package devnettest

import (
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
)

const startTimeout = 2 * time.Minute

var (
	buildProductOnce = sync.OnceValues(func() (string, error) { return buildCached("bcr") })
	buildHarnessOnce = sync.OnceValues(func() (string, error) { return buildCached("bcr-harness") })
)

// BuildBinary returns the path of an up-to-date bcr executable.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildProductOnce()
	require.NoError(t, err)
	return path
}

// BuildHarnessBinary returns the path of an up-to-date bcr-harness executable.
func BuildHarnessBinary(t testing.TB) string {
	t.Helper()
	path, err := buildHarnessOnce()
	require.NoError(t, err)
	return path
}

// Start starts a cluster that is stopped when the test ends. It fills in config.Binary and, unless it is set,
// config.Directory. If the test fails, it logs the end of each process's output.
func Start(t testing.TB, config devnet.Config) *devnet.Cluster {
	t.Helper()
	config.Binary = BuildBinary(t)
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	cluster, err := devnet.StartWhenPortsAreFree(ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			logOutput(t, cluster)
		}
		cluster.Close()
	})
	return cluster
}

// StartChains is Start for several simulated chains, each named ethereum, optimism, base or arbitrum.
func StartChains(t testing.TB, config devnet.Config, names ...string) *devnet.Deployment {
	t.Helper()
	config.Binary = BuildBinary(t)
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	var chains []devnet.Chain
	for _, name := range names {
		chains = append(chains, devnet.Chain{Name: name, ID: genesis.FindChainID(name)})
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	deployment, err := devnet.StartChains(ctx, config, chains...)
	require.NoError(t, err)
	t.Cleanup(func() {
		for i := 0; i < len(deployment.Clusters) && t.Failed(); i++ {
			logOutput(t, deployment.Clusters[i])
		}
		deployment.Close()
	})
	return deployment
}

// ListClientVariables returns the environment variables that `bcr dev` prints for cluster.
func ListClientVariables(cluster *devnet.Cluster) []string {
	return []string{"BCR_GENESIS=" + cluster.Layout.GenesisPath(), "BCR_SOURCE=" + strings.Join(cluster.SourceURLs, ","), "BCR_KEY=" + cluster.Layout.FundedKeyPath()}
}

// NewClient returns a client of cluster that is closed when the test ends.
func NewClient(t testing.TB, cluster *devnet.Cluster) *client.Client {
	t.Helper()
	registry, err := client.New(client.Config{ReplicaURLs: cluster.ListClientURLs(), RegistryID: cluster.Genesis.RegistryID})
	require.NoError(t, err)
	t.Cleanup(registry.Close)
	return registry
}

// LoadFundedKey returns the key of the account that cluster funds at genesis.
func LoadFundedKey(t testing.TB, cluster *devnet.Cluster) *ecdsa.PrivateKey {
	t.Helper()
	key, err := client.LoadKey(cluster.Layout.FundedKeyPath())
	require.NoError(t, err)
	return key
}

// FindFreeAddress returns a loopback address on which nothing listens.
func FindFreeAddress(t testing.TB) string {
	t.Helper()
	addresses, err := devnet.FindFreeAddresses(1)
	require.NoError(t, err)
	return addresses[0]
}

func logOutput(t testing.TB, cluster *devnet.Cluster) {
	processes := cluster.ListDaemons()
	for _, replica := range cluster.ListReplicas() {
		processes = append(processes, replica.Process)
	}
	for _, process := range processes {
		t.Logf("output of %s:\n%s", process.Name, process.ReadLogTail())
	}
}

// buildCached builds into a directory that the test processes of one checkout share, so that only the first
// of them links the executable.
func buildCached(name string) (string, error) {
	output, err := exec.Command("go", "env", "GOMOD", "GOCACHE").Output()
	if err != nil {
		return "", fmt.Errorf("run go env: %w", err)
	}
	modulePath, cacheDirectory, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	if err := registerTestInputs(filepath.Dir(modulePath)); err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, fmt.Sprintf("bcr-devnettest-%.8x", sha256.Sum256([]byte(modulePath))))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	lock := flock.New(filepath.Join(directory, name+".lock"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	return devnet.BuildBinary(context.Background(), name, directory)
}

// registerTestInputs lists the module's directories. The go command then treats their files as inputs of the
// test, and does not reuse a cached result after a change to code that only the executable contains.
func registerTestInputs(moduleDirectory string) error {
	return fs.WalkDir(os.DirFS(moduleDirectory), ".", func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == ".git" || entry.Name() == "node_modules") {
			return fs.SkipDir
		}
		return err
	})
}
