package main

import (
	"context"
	"crypto/sha256"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

const threeHosts = "127.0.0.1,127.0.0.2,127.0.0.3"

func initializeChainLayout(t *testing.T, names ...string) provision.Layout {
	directory := t.TempDir()
	commandLine := "init --simulated --blocks 10 --hosts " + threeHosts + " --chain " + strings.Join(names, " --chain ")
	require.NoError(t, executeInProcess(t.Context(), append(strings.Fields(commandLine), "--dir", directory)...))
	return provision.Layout(directory)
}

func listSecretFiles(t *testing.T, layout provision.Layout) (paths []string) {
	for _, path := range slices.Sorted(maps.Keys(readLayoutFiles(t, layout))) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Mode().Perm()&0o077 == 0 && info.Size() > 0 {
			paths = append(paths, strings.TrimPrefix(path, string(layout)))
		}
	}
	return paths
}

func TestFourChainsHaveTheSecretFilesOfOne(t *testing.T) {
	t.Parallel()
	expected := listSecretFiles(t, initializeHostLayout(t))
	require.Contains(t, expected, "/operator.token")
	require.Equal(t, expected, listSecretFiles(t, initializeChainLayout(t, "ethereum", "base", "optimism", "arbitrum")))
}

func TestInvalidChainChangesNoFile(t *testing.T) {
	t.Parallel()
	layout := initializeChainLayout(t, "ethereum", "base")
	endpointsPath := filepath.Join(t.TempDir(), "endpoints.txt")
	require.NoError(t, os.WriteFile(endpointsPath, []byte("https://one.test/secret\nhttps://two.test/secret\n"), 0o600))
	expected := readLayoutFiles(t, layout)
	for arguments, expectedError := range map[string]string{
		"--simulated ../up,id=5":                   "must have the form NAME",
		"--simulated polygon":                      "set id=ID",
		"--simulated optimism,id=5":                "that name means chain 10",
		"--simulated other,id=8453":                "already has chain base with the id 8453",
		"--simulated one,id=5 two,id=5":            "name or id of an earlier one",
		"--simulated one,id=5,id=6":                "id is set twice",
		"--simulated one,id=0x5":                   "decimal number",
		"--simulated optimism,height=5":            "expected the form",
		"--simulated optimism,first-height=5":      "do not apply to a simulated chain",
		"--simulated optimism --sweep-threshold 4": "threshold",
		"optimism": "set rpc-urls-file",
		"optimism,rpc-urls-file=https://one.test/secret":   "not a URL",
		"optimism,rpc-urls-file=" + endpointsPath:          "has 2 URLs; expected 3",
		"optimism,rpc-urls-file=" + endpointsPath + ".old": "no such file",
	} {
		err := executeOffline(t, layout, "init chain "+arguments)
		require.ErrorContains(t, err, expectedError, arguments)
		require.NotContains(t, err.Error(), "secret")
		require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "%s changed a file", arguments)
	}
	require.NoError(t, executeOffline(t, layout, "init chain --simulated base"))
	require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "the repetition changed a file")
	require.ErrorContains(t, executeOffline(t, layout+"/chains/base", "rotate token"), "is one chain of a cluster directory")
	require.ErrorContains(t, executeOffline(t, layout, "rotate certificates --chain base"), "the chains share the keys")
}

// executeOffline runs a command in a directory of several chains whose registries do not run.
func executeOffline(t *testing.T, layout provision.Layout, commandLine string) error {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No registry is asked.
	return executeInProcess(ctx, append(strings.Fields(commandLine), "--dir", string(layout), "--genesis", layout.ChainsPath())...)
}

func TestRotationKeepsEveryChainConsistentAndItsRevocations(t *testing.T) {
	t.Parallel()
	layout := initializeChainLayout(t, "ethereum", "base")
	unfreeze := genesis.Unfreeze{LastGoodHeight: 5}
	require.NoError(t, provision.EditGenesis(t.Context(), layout.ChainsPath(), "base", nil, func(document *genesis.Genesis) error {
		unfreeze.Attestors, unfreeze.Attestors.Epoch = document.Attestors, 2
		document.AddUnfreeze(unfreeze)
		return nil
	}))
	for _, step := range append([]string{"token --chain base"}, rotationSteps...) {
		earlier, err := genesis.LoadChains(layout.ChainsPath())
		require.NoError(t, err)
		require.NoError(t, executeOffline(t, layout, "rotate "+step))
		expected := readLayoutFiles(t, layout)
		_, err = provision.WriteHostFiles(layout)
		require.NoError(t, err)
		require.True(t, maps.Equal(expected, readLayoutFiles(t, layout)), "step %s left an outdated file", step)

		hostRoot := filepath.Join(layout.HostsDirectory(), "127.0.0.2")
		chains, err := genesis.LoadChains(hostRoot + "/etc/bcr/chains.json")
		require.NoError(t, err)
		require.Empty(t, chains[0].Genesis.Unfreezes)
		require.Equal(t, []genesis.Unfreeze{unfreeze}, chains[1].Genesis.Unfreezes)
		require.Equal(t, step == "token", earlier[0].Genesis.OperatorTokenHash != chains[0].Genesis.OperatorTokenHash)
		for i, directory := range []string{"/var/lib/bcr/replica", "/var/lib/bcr/chains/base/replica"} {
			replica, err := provision.LoadReplica(hostRoot + directory)
			require.NoError(t, err, step)
			published, err := chains[i].Genesis.Encode()
			require.NoError(t, err)
			require.JSONEq(t, string(published), readFileText(t, hostRoot+directory+"/genesis.json"))
			require.Equal(t, replica.Genesis.Signers[2], crypto.PubkeyToAddress(replica.SignerKey.PublicKey))
			token, err := provision.ReadChainToken(layout.OperatorTokenPath(), replica.Genesis.RegistryID)
			require.NoError(t, err)
			require.EqualValues(t, sha256.Sum256([]byte(token)), replica.Genesis.OperatorTokenHash)
		}
	}
}
