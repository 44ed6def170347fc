package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// startTwoChains starts ethereum and base on one host, whose attestor, relay, watcher and keeper keys they share.
func startTwoChains(t *testing.T) (*devnet.Deployment, *operator) {
	deployment := devnettest.StartChains(t, devnet.Config{
		HasHosts: true, ReplicaCount: 1, WatcherCount: 1, DesignatedCount: 1, SweepThreshold: 1, KeeperCount: 1, SourceArgs: []string{"--blocks=300"},
	}, "ethereum", "base")
	root := deployment.Clusters[0].Layout
	for _, cluster := range deployment.Clusters {
		require.NoError(t, cluster.WaitForSourceIndexes(t.Context()))
	}
	return deployment, &operator{t, t.TempDir(), []string{"BCR_GENESIS=" + deployment.Path, "BCR_TOKEN_FILE=" + root.OperatorTokenPath(), "BCR_KEY=" + root.FundedKeyPath()}}
}

func fetchCheckpoint(t *testing.T, cluster *devnet.Cluster) ledger.SignedCheckpoint {
	registry := devnettest.NewClient(t, cluster)
	state, err := registry.GetRegistry(t.Context(), &bcrv1.GetRegistryRequest{})
	require.NoError(t, err)
	response, err := registry.GetCheckpoint(t.Context(), &bcrv1.GetCheckpointRequest{AttestorEpoch: state.GetCheckpoint().GetAttestorEpoch(), Height: state.GetCheckpoint().GetHeight()})
	require.NoError(t, err)
	checkpoint, err := ledger.SignedCheckpointFromProto(response.GetCheckpoint())
	require.NoError(t, err)
	return checkpoint
}

// freezeChain submits a checkpoint that conflicts with the newest committed one.
func freezeChain(t *testing.T, cluster *devnet.Cluster) {
	keys, err := attestor.LoadKeys(cluster.Hosts[0].AttestorKey)
	require.NoError(t, err)
	committed := fetchCheckpoint(t, cluster)
	forked := ledger.SignedCheckpoint{Checkpoint: committed.Checkpoint}
	forked.HeaderHash = common.Hash{1}
	forked.Attestations = []ledger.Attestation{forked.Sign(keys[0])}
	_, err = devnettest.NewClient(t, cluster).SubmitConflict(t.Context(), &bcrv1.SubmitConflictRequest{First: committed.ToProto(), Second: forked.ToProto()})
	require.NoError(t, err)
}

func TestFrozenChainEndsCombinedCleanAndHidesNoEventOfAnother(t *testing.T) {
	t.Parallel()
	deployment, operator := startTwoChains(t)
	const cleanWallet, liquidatedWallet = "0x1111111111111111111111111111111111111111", "0x2222222222222222222222222222222222222222"
	for _, name := range deployment.Names {
		operator.runCommand("series add --chain %s --first-height 0", name)
	}
	require.NoError(t, liquidateOnChain(t, deployment.Clusters[1], common.HexToAddress(liquidatedWallet)))
	operator.waitForOutput(`Verdict +EVENTS_FOUND`, "verdict --wallet %s", liquidatedWallet)
	operator.waitForOutput(`Verdict +CLEAN`, "verdict --wallet %s", cleanWallet)

	freezeChain(t, deployment.Clusters[0])
	output, exitCode := operator.tryCommand("verdict --wallet %s", cleanWallet)
	require.Regexp(t, `^Verdict +UNKNOWN\n(.+\n)*Reason +FROZEN on ethereum\n`, output)
	require.Equal(t, 4, exitCode)
	output, exitCode = operator.tryCommand("verdict --wallet %s", liquidatedWallet)
	require.Regexp(t, `^Verdict +EVENTS_FOUND\n(.+\n)*Reason +EVENT_PROVEN on base\n`, output)
	require.Equal(t, 2, exitCode)
}

func TestFrozenOrStoppedChainDoesNotHoldUpAnother(t *testing.T) {
	t.Parallel()
	deployment, operator := startTwoChains(t)
	ethereum := deployment.Clusters[0]
	freezeChain(t, ethereum)

	const firstWallet, secondWallet = "0x1111111111111111111111111111111111111111", "0x2222222222222222222222222222222222222222"
	operator.requireRefusal(`frozen`, "claim submit --chain ethereum --wallet %s", firstWallet)
	require.Regexp(t, `Status +FINAL`, operator.runCommand("claim submit --chain base --wallet %s --wait", firstWallet))
	operator.requireRefusal(`(?s)== ethereum ==.*FROZEN.*== base ==.*exit code 1 for ethereum`, "cluster status --require-clean")
	operator.waitForOutput(`CLEAN is available`, "cluster status --chain base")

	require.NoError(t, ethereum.Hosts[0].Pause())
	require.Regexp(t, `Status +FINAL`, operator.runCommand("claim submit --chain base --wallet %s --wait", secondWallet))
	operator.waitForOutput(`Verdict +CLEAN`, "verdict --chain base --wallet %s", secondWallet)
}

func TestCommandsOnEveryChainResumeAfterAPartialFailure(t *testing.T) {
	t.Parallel()
	deployment, operator := startTwoChains(t)
	const oneFailed = `failed on 1 of 2 chains: base`
	// Base refuses the token of this file, so each command fails there at once.
	tokenPath, wrongPath := deployment.Clusters[0].Layout.OperatorTokenPath(), filepath.Join(operator.directory, "wrong.token")
	require.NoError(t, os.WriteFile(wrongPath, []byte(strings.TrimSpace(readFileText(t, tokenPath))+"A"), 0o600))
	operator.requireRefusal(`(?s)== ethereum ==\nThe limits are set.*`+oneFailed, "cluster set-limits --min-bond 2 --token-file wrong.token")
	operator.runCommand("cluster set-limits --min-bond 2")

	operator.requireRefusal(oneFailed, "backup backups --token-file wrong.token")
	savedPath := filepath.Join(operator.directory, "backups/ethereum.backup")
	saved := readFileText(t, savedPath)
	require.Regexp(t, `^== base ==\nSaved [^=]*$`, operator.runCommand("backup backups"))
	require.Equal(t, saved, readFileText(t, savedPath))
	operator.requireRefusal(`already has base.backup`, "backup backups")
	operator.requireRefusal(`not a directory`, "backup wrong.token --force")
	operator.requireRefusal(`not a directory`, "backup -")
	operator.runCommand("backup backups --force")

	var audited struct {
		Chains []struct {
			Name   string
			Result map[string]any
		}
	}
	require.NoError(t, json.Unmarshal([]byte(operator.runCommand("audit --json")), &audited))
	require.Len(t, audited.Chains, 2)
	require.Equal(t, "base", audited.Chains[1].Name)
	require.Len(t, audited.Chains[1].Result["state_hashes"], 1)

	// The rotation keeps the one attestor, and is committed on base first.
	keyPath, publicKey := deployment.Clusters[0].Hosts[0].AttestorKey, hexutil.Encode(deployment.Clusters[0].Genesis.Attestors.PublicKeys[0])
	for range 2 {
		operator.runCommand("attestor propose-rotation rotation %s", publicKey)
	}
	operator.runCommand("attestor sign-rotation rotation %s", keyPath)
	operator.runCommand("attestor submit-rotation rotation --chain base")
	require.Equal(t, 2, strings.Count(operator.runCommand("attestor submit-rotation rotation"), "Attestor epoch 2 starts"))

	operator.requireRefusal(`set --chain or BCR_CHAIN to one of: ethereum, base`, "cluster revoke-gateway 1")
	operator.requireRefusal(`no chain "optimism"`, "cluster status --chain optimism")
	operator.requireRefusal(`names the replicas of one chain`, "cluster status --registry %s", deployment.Clusters[0].ListClientURLs()[0])
}

func TestBorrowerAndWatcherNeedOnlyTheAddressOfOneReplica(t *testing.T) {
	t.Parallel()
	cluster := devnettest.Start(t, devnet.Config{ReplicaCount: 1, UsesTLS: true, SourceArgs: []string{"--blocks=3000"}})
	require.NoError(t, cluster.WaitForSourceIndexes(t.Context()))
	// The variable stands in for a replica's certificate from a public authority. The source's is not trusted by it.
	borrower := &operator{t, t.TempDir(), []string{
		"BCR_REGISTRY=" + cluster.ListClientURLs()[0], "BCR_KEY=" + cluster.Layout.FundedKeyPath(), "SSL_CERT_FILE=" + filepath.Join(cluster.Layout.ReplicaDirectory(1), "api.crt"),
	}}
	const liquidatedWallet = "0x5eeb8dcdb81d6e40fce82bceb8b16ab6f44075ec"
	require.Regexp(t, `Status +FINAL`, borrower.runCommand("claim submit --wallet %s --wait", liquidatedWallet))

	watcher := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), "watcher", "--payee", "0x1111111111111111111111111111111111111111")
	watcher.Env = borrower.variables
	require.NoError(t, watcher.Start())
	t.Cleanup(func() { _ = watcher.Wait() })
	output, _ := borrower.tryCommand("claim submit --wallet %s --empty --window 2m --wait", liquidatedWallet)
	require.Regexp(t, `Status +REFUTED`, output)
	borrower.requireRefusal(`--key needs --genesis`, "watcher --key %s --index index", cluster.Layout.FundedKeyPath())
}
