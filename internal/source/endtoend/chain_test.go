package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestAaveV1LiquidationIsFound(t *testing.T) {
	t.Parallel()
	const wallet = "0x3989320ca79af40c59eae82b0f546b203973a804"
	cluster := startImportedCluster(t, "../evm-additions/mainnet-12972264")
	cluster.waitForSettlement(cluster.submitClaim(wallet, "--policy", policy.NeverLiquidated, "--bond", "1000000000"), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, wallet, 12_972_264, "--policy", policy.NeverLiquidated)
	require.Regexp(t, "Aave v1 LiquidationCall +topic3 +1 +height 12972264, "+wallet, cluster.runCommand("policy", "check", "aave-v1"))
}

func TestSourceFromTheMergeSufficesForYoungerContracts(t *testing.T) {
	t.Parallel()
	const height = 15_537_394
	cluster := startImportedCluster(t, "mainnet-15537394")
	cluster.runCommand("claim", "submit", "--wallet", unliquidatedWallet, "--wait")
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unliquidatedWallet, height, "--policy", "aave-v3")
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, unliquidatedWallet, height, "--policy", policy.NeverLiquidated)
}

func TestRegistryOfAnotherChainRefusesMainnetPolicies(t *testing.T) {
	t.Parallel()
	const height = 2_000_000
	cluster, sourceDirectory := &cluster{t: t}, t.TempDir()
	cluster.runCommand("source", "init", "--data-dir", sourceDirectory, "--first-height", fmt.Sprint(height), "--chain-id", "8453")
	cluster.importBlocks(sourceDirectory, "base-*")
	cluster.startProcesses(sourceDirectory)
	cluster.runCommand("claim", "submit", "--wallet", unliquidatedWallet, "--wait")
	var response bcrv1.GetVerdictResponse
	cluster.runJSONCommand(&response, "verdict", "--wallet", unliquidatedWallet, "--first-height", fmt.Sprint(height), "--through-height", fmt.Sprint(height))
	require.EqualValues(t, 8453, response.GetVerdict().GetChainId())

	mainnetPolicy, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	for _, mainnetPolicy.ChainID = range []uint64{0, 1} {
		_, err = cluster.registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{Wallet: unliquidatedWallet, Policy: mainnetPolicy.ToProtoAtHeight(height)})
		require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err))
	}
}

func TestPolicyCheckReportsAnUnlistedEmitter(t *testing.T) {
	t.Parallel()
	const wrappedEther, tether = "0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2", "0xdac17f958d2ee523a2206206994597c13d831ec7"
	path := filepath.Join(t.TempDir(), "policy.yaml")
	content := fmt.Sprintf(`clauses: [{contracts: %s, events: "Transfer(address,address,uint256)", slots: topic1}]`, wrappedEther)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	output, err := startImportedCluster(t, "mainnet-13004256").newCommand("policy", "check", path).Output()
	require.EqualError(t, err, "exit status 2")
	_, unlisted, _ := strings.Cut(string(output), "Unlisted emitters")
	require.Contains(t, unlisted, tether)
	require.NotContains(t, unlisted, wrappedEther)
}

func TestPolicyCheckReportsASlotWithoutAnAddress(t *testing.T) {
	t.Parallel()
	const wrappedEther = "0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2"
	cluster, path := startImportedCluster(t, "mainnet-13004256"), filepath.Join(t.TempDir(), "policy.yaml")
	topic0 := crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)")) // With the signature, the policy itself is refused.
	checkSlot := func(slot string) error {
		content := fmt.Sprintf(`clauses: [{contracts: %s, events: "%s", slots: %s}]`, wrappedEther, topic0.Hex(), slot)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return cluster.newCommand("policy", "check", path, "--scan-blocks", "0").Run()
	}
	require.NoError(t, checkSlot("topic2"))
	require.EqualError(t, checkSlot("topic3"), "exit status 2")
}
