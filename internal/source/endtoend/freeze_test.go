package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// forkHeight is where the false and the true chain part. Only the true block liquidates liquidatedWallet.
const forkHeight = runStart + 1

// forkedCluster is a cluster whose only attestor has signed a false chain through forkHeight.
type forkedCluster struct {
	cluster
	sourceDirectory, secondSourceDirectory string
	compromised, replacement               attestorIdentity
	sourceEndpoint, trueEndpoint           *sourcetest.Endpoint
	trueBlocks                             []sourcetest.EVMBlock
}

func startForkedCluster(t *testing.T) *forkedCluster {
	blocks, liquidation := sourcetest.LoadBlocks(t, runPattern), sourcetest.LoadBlocks(t, "mainnet-13004256")[0]
	liquidation.Header.Number.SetUint64(forkHeight)
	forked := &forkedCluster{
		cluster:               cluster{t: t},
		secondSourceDirectory: t.TempDir(),
		sourceEndpoint:        sourcetest.NewEndpoint(t, blocks[:1]),
		trueBlocks:            sourcetest.ForkBlocks([]sourcetest.EVMBlock{blocks[0], liquidation, blocks[2]}, 1),
	}
	forked.trueEndpoint = sourcetest.NewEndpoint(t, forked.trueBlocks)
	identities, attestorFlag := forked.createAttestors(2)
	forked.compromised, forked.replacement = identities[0], identities[1]
	forked.sourceDirectory = forked.initializeSource(1, forked.compromised)
	sourcetest.CopyDirectory(t, forked.secondSourceDirectory, forked.sourceDirectory)
	forked.startAttestor(forked.compromised, t.TempDir(), forked.sourceDirectory, forked.sourceEndpoint)
	forked.startProcesses(forked.sourceDirectory, attestorFlag, "--rpc-url", forked.sourceEndpoint.URL)
	forked.sourceEndpoint.SetBlocks(blocks[:2])
	forked.waitForCheckpoint(1, forkHeight)
	return forked
}

// freezeRegistry lets the same key, with an empty data directory, sign the true chain for a second source.
func (c *forkedCluster) freezeRegistry() {
	c.compromised.address = devnettest.FindFreeAddress(c.t)
	c.startAttestor(c.compromised, c.t.TempDir(), c.sourceDirectory, c.trueEndpoint)
	c.startDaemon("source", "serve", "--data-dir", c.secondSourceDirectory, "--listen", "127.0.0.1:0",
		"--rpc-url", c.trueEndpoint.URL, "--attestor", "http://"+c.compromised.address)
	c.waitForRegistry((*bcrv1.GetRegistryResponse).GetFrozen)
}

// unfreezeRegistry follows the operator's procedure in docs/evm.md, except for the watchers.
func (c *forkedCluster) unfreezeRegistry() {
	c.Source.Stop()
	for _, name := range []string{"blocks", "headers", "index"} {
		require.NoError(c.t, os.RemoveAll(filepath.Join(c.sourceDirectory, name)))
	}
	c.sourceEndpoint.SetBlocks(c.trueBlocks)
	c.startAttestor(c.replacement, c.t.TempDir(), c.sourceDirectory, c.trueEndpoint)
	require.NoError(c.t, c.Source.Start())
	c.runCommand("cluster", "unfreeze", "--last-good-height", fmt.Sprint(forkHeight-1), "--epoch", "2", "--threshold", "1", c.replacement.publicKey)
	c.waitForCheckpoint(2, forkHeight+1)
}

func TestConflictFreezesRegistryUntilOperatorUnfreezesIt(t *testing.T) {
	t.Parallel()
	cluster := startForkedCluster(t)
	cluster.waitForSettlement(cluster.submitClaim(liquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, liquidatedWallet, forkHeight, firstHeightFlag)
	openClaim := cluster.submitClaim(unliquidatedWallet, "--window", "1h")

	cluster.freezeRegistry()
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, liquidatedWallet, forkHeight, firstHeightFlag)

	cluster.Watchers[0].Stop()
	cluster.unfreezeRegistry()
	require.NoError(t, cluster.Watchers[0].Start())
	cluster.waitForSettlement(openClaim, bcrv1.ClaimStatus_CLAIM_STATUS_VOID)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, liquidatedWallet, forkHeight, firstHeightFlag)
	cluster.waitForSettlement(cluster.submitClaim(liquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, liquidatedWallet, forkHeight, firstHeightFlag)
	cluster.waitForSettlement(cluster.submitClaim(unliquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unliquidatedWallet, forkHeight+1, firstHeightFlag)
}

func TestOfflineVerifiersRefuseWhatAnUnfreezeRevoked(t *testing.T) {
	t.Parallel()
	cluster, directory := startForkedCluster(t), t.TempDir()
	// sender transfers token in the false block.
	const sender, token = "0x8b104f98c8cc55f0a90a620e3e4c9ba81735d823", "0x95ad61b0a150d79219dcf64e1e6cc01f0b64c4ce"
	policyPath, evidencePath, certificatePath := filepath.Join(directory, "policy.yaml"), filepath.Join(directory, "evidence.json"), filepath.Join(directory, "certificate.json")
	require.NoError(t, os.WriteFile(policyPath, []byte(`clauses: [{contracts: `+token+`, events: "Transfer(address,address,uint256)", slots: topic1}]`), 0o600))
	falseClaim := cluster.submitClaim(sender, "--policy", policyPath, "--empty")
	cluster.waitForSettlement(falseClaim, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
	cluster.waitForSettlement(cluster.submitClaim(liquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	policyFlags := []string{"--policy", "aave-v2", "--wallet", liquidatedWallet, firstHeightFlag, "--through-height", fmt.Sprint(forkHeight)}
	verifyEvidence := []string{"evidence", "verify", evidencePath}
	verifyCertificate := append([]string{"certificate", "verify", certificatePath, "--max-certificate-age", "1000000h"}, policyFlags...)
	cluster.runCommand("evidence", "export", falseClaim, "--output", evidencePath)
	cluster.runCommand(append([]string{"verdict", "--certificate", certificatePath}, policyFlags...)...)
	cluster.runCommand(verifyEvidence...)
	cluster.runCommand(verifyCertificate...)

	cluster.freezeRegistry()
	cluster.Watchers[0].Stop()
	cluster.unfreezeRegistry()
	require.NoError(t, cluster.Watchers[0].Start())
	for expectedError, arguments := range map[string][]string{
		"an unfreeze revoked checkpoint":           {"evidence", "export", falseClaim},
		"the unfreeze to attestor epoch 2 revoked": verifyEvidence,
		"old epoch": verifyCertificate,
	} {
		command := cluster.newCommand(arguments...)
		command.Stderr = nil
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expectedError)
	}
	falseClaim = cluster.submitClaim(liquidatedWallet, "--empty")
	cluster.waitForSettlement(falseClaim, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
	cluster.runCommand("evidence", "export", falseClaim, "--output", evidencePath, "--force")
	cluster.runCommand(verifyEvidence...)
}

func TestWatcherWithIndexOfFalseChainPassesNoFalseClaim(t *testing.T) {
	t.Parallel()
	// observationTime exceeds the claim's window and the watcher's interval between watermarks.
	const observationTime = 3 * time.Second
	cluster := startForkedCluster(t)
	// Counting this claim makes the watcher map the false block, which it keeps after the files are deleted.
	cluster.waitForSettlement(cluster.submitClaim(unliquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.freezeRegistry()
	cluster.unfreezeRegistry()

	falseClaim := cluster.submitClaim(liquidatedWallet, "--empty", "--window", "1s", "--through-height", fmt.Sprint(forkHeight))
	time.Sleep(observationTime)
	cluster.Watchers[0].Stop()
	require.NoError(t, cluster.Watchers[0].Start())
	cluster.waitForSettlement(falseClaim, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
}
