package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// buildRecentChains returns two chains of three recent blocks that part at forkHeight. Only the true one liquidates
// liquidatedWallet.
func buildRecentChains(t *testing.T) (trueBlocks, falseBlocks []sourcetest.EVMBlock) {
	blocks, liquidation := sourcetest.LoadBlocks(t, runPattern), sourcetest.LoadBlocks(t, "mainnet-13004256")[0]
	liquidation.Header.Number.SetUint64(forkHeight)
	liquidation.Header.Time = uint64(time.Now().Unix())
	for _, block := range blocks {
		block.Header.Time = liquidation.Header.Time
	}
	return sourcetest.ForkBlocks([]sourcetest.EVMBlock{blocks[0], liquidation, blocks[2]}, 1), sourcetest.ForkBlocks(blocks, 1)
}

var currentPolicy = &bcrv1.Policy{Builtin: "aave-v2", FirstHeight: runStart}

// waitForCurrentVerdict waits until every replica gives liquidatedWallet the expected kind, with at least sweptHeight.
func (c *cluster) waitForCurrentVerdict(expected bcrv1.VerdictKind, sweptHeight uint64) {
	c.t.Helper()
	for _, replica := range c.ListReplicas() {
		require.Eventually(c.t, func() bool {
			response, _ := replica.Client.GetVerdict(c.t.Context(), &bcrv1.GetVerdictRequest{Wallet: liquidatedWallet, Policy: currentPolicy})
			return response.GetVerdict().GetKind() == expected && response.GetVerdict().GetSweptHeight() >= sweptHeight
		}, testTimeout, pollInterval)
	}
}

// startCleanCluster returns a cluster that follows endpoint, once liquidatedWallet is clean through its first block.
func startCleanCluster(t *testing.T, endpoint *sourcetest.Endpoint) *cluster {
	started := &cluster{t: t}
	identities, attestorFlag := started.createAttestors(2)
	sourceDirectory := started.initializeSource(len(identities), identities...)
	for _, identity := range identities {
		started.startAttestor(identity, t.TempDir(), sourceDirectory, endpoint)
	}
	started.startProcesses(sourceDirectory, attestorFlag, "--rpc-url", endpoint.URL)
	started.runCommand("series", "add", "--policy", "aave-v2", firstHeightFlag)
	started.startDaemon("keeper", "--key", started.Layout.FundedKeyPath())
	started.waitForCurrentVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, runStart)
	return started
}

// requireUnconfirmed checks the verdict and the stream of every replica, and that no clean certificate is issued.
func (c *cluster) requireUnconfirmed() {
	c.t.Helper()
	const expected = bcrv1.VerdictReason_VERDICT_REASON_SOURCE_UNCONFIRMED
	for _, replica := range c.ListReplicas() {
		response, err := replica.Client.GetVerdict(c.t.Context(), &bcrv1.GetVerdictRequest{Wallet: liquidatedWallet, Policy: currentPolicy})
		require.NoError(c.t, err)
		require.Equal(c.t, expected, response.GetVerdict().GetReason())
		stream, err := replica.Client.StreamVerdicts(c.t.Context(), &bcrv1.StreamVerdictsRequest{Wallets: []string{liquidatedWallet}, Policy: currentPolicy})
		require.NoError(c.t, err)
		require.True(c.t, stream.Receive(), stream.Err())
		require.Contains(c.t, stream.Msg().String(), expected.String())
		require.NoError(c.t, stream.Close())
	}
	path, policyFlags := filepath.Join(c.t.TempDir(), "certificate.json"), []string{"--policy", "aave-v2", firstHeightFlag, "--wallet", liquidatedWallet}
	for _, arguments := range [][]string{{"verdict", "--certificate", path}, {"certificate", "verify", path}} {
		output, err := c.newCommand(append(arguments, policyFlags...)...).Output()
		require.Error(c.t, err)
		require.Contains(c.t, string(output), "UNKNOWN")
	}
}

func TestCleanEndsWithADeadSourceButNotWithAQuietChain(t *testing.T) {
	t.Parallel()
	trueBlocks, _ := buildRecentChains(t)
	endpoint := sourcetest.NewEndpoint(t, trueBlocks[:1])
	quiet, failing := startCleanCluster(t, sourcetest.NewEndpoint(t, trueBlocks[:1])), startCleanCluster(t, endpoint)
	failing.Source.Kill()
	endpoint.SetBlocks(trueBlocks)
	time.Sleep(ledger.MaxConfirmationAge)
	failing.requireUnconfirmed()
	quiet.runCommand("verdict", "--policy", "aave-v2", firstHeightFlag, "--wallet", liquidatedWallet)

	require.NoError(t, failing.Source.Start())
	failing.waitForCurrentVerdict(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, 0)
}

func TestCleanEndsOnceTheEndpointLeavesAFalseBlock(t *testing.T) {
	t.Parallel()
	trueBlocks, falseBlocks := buildRecentChains(t)
	endpoint := sourcetest.NewEndpoint(t, falseBlocks[:2])
	cluster := startCleanCluster(t, endpoint)
	cluster.waitForCurrentVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, forkHeight)
	endpoint.SetBlocks(trueBlocks[:2]) // The finalized height stays the same.
	time.Sleep(ledger.MaxConfirmationAge)
	cluster.requireUnconfirmed()
}

func TestBlockDatedInTheFutureIsNotAttested(t *testing.T) {
	t.Parallel()
	_, falseBlocks := buildRecentChains(t)
	falseBlocks[1].Header.Time = uint64(time.Now().AddDate(50, 0, 0).Unix())
	endpoint := sourcetest.NewEndpoint(t, falseBlocks[:1])
	cluster := startCleanCluster(t, endpoint)
	endpoint.SetBlocks(falseBlocks[:2])
	time.Sleep(ledger.MaxConfirmationAge)
	cluster.requireUnconfirmed()
	cluster.waitForCheckpoint(1, runStart)
	sourceLog, err := os.ReadFile(cluster.Source.LogPath)
	require.NoError(t, err)
	require.Contains(t, string(sourceLog), fmt.Sprintf("block %d is dated in the future", forkHeight))
}
