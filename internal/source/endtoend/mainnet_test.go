package endtoend

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/source/evm"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// importBlocks imports the block files that match pattern into sourceDirectory.
func (c *cluster) importBlocks(sourceDirectory, pattern string) *cliv1.SourceReport {
	c.t.Helper()
	var report cliv1.SourceReport
	c.runJSONCommand(&report, append([]string{"source", "import", "--data-dir", sourceDirectory}, sourcetest.FindBlockFiles(c.t, pattern)...)...)
	return &report
}

func startImportedCluster(t *testing.T, pattern string) *cluster {
	cluster, sourceDirectory := &cluster{t: t}, t.TempDir()
	cluster.importBlocks(sourceDirectory, pattern)
	cluster.startProcesses(sourceDirectory)
	return cluster
}

func TestEveryRunOfRealBlocksImports(t *testing.T) {
	t.Parallel()
	var blockCount uint64
	for _, pattern := range []string{
		"mainnet-1000", "mainnet-483920", "mainnet-4000000", "mainnet-11098450", "mainnet-13004256", "mainnet-140000??",
		"mainnet-14736713", "mainnet-15072837", "mainnet-1553739?", "mainnet-17062257", "mainnet-1942658?", "mainnet-21773542",
		"mainnet-22869878", "sepolia-*", "base-*", "mode-*", "polygon-10000000", "polygon-40000000",
	} {
		report := (&cluster{t: t}).importBlocks(t.TempDir(), pattern)
		require.Equal(t, pattern == "polygon-10000000", report.GetExcludedLogCount() > 0)
		require.Equal(t, strings.HasPrefix(pattern, "mainnet"), report.GetSource().GetChainId() == ledger.MainnetChainID, pattern)
		blockCount += report.GetBlockCount()
	}
	require.EqualValues(t, 32, blockCount)
}

func TestMainnetLiquidationDecidesVerdicts(t *testing.T) {
	t.Parallel()
	const height = 13_004_256
	cluster := startImportedCluster(t, "mainnet-13004256")

	falseClaim := cluster.submitClaim(liquidatedWallet, "--empty")
	settlement := cluster.waitForSettlement(falseClaim, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
	omitted := ledger.PositionFromProto(settlement.GetOmission().GetEvent().GetPosition())
	require.Equal(t, ledger.Position{Height: height, TxIndex: 0, LogIndex: 48}, omitted)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, liquidatedWallet, height)

	cluster.waitForSettlement(cluster.submitClaim(unliquidatedWallet), bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unliquidatedWallet, height, "--first-height", fmt.Sprint(height))
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, unliquidatedWallet, height)
}

func TestOmissionFromLargestReceiptHasSmallProof(t *testing.T) {
	t.Parallel()
	const height, omittedLogIndex = 15_537_394, 5000
	cluster := startImportedCluster(t, "mainnet-1553739?")
	blocks, _, err := evm.ReadFiles(sourcetest.FindBlockFiles(t, "mainnet-15537394")...)
	require.NoError(t, err)

	// Transaction 25 mints 10,000 tokens of a collection to the collection itself.
	collection := common.HexToAddress("0x05f08b01971cf70bcd4e743a8906790cfb9a8fb8")
	transferTopic := crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	filter, err := claim.NewFilter([]claim.Term{{Contract: collection, Topic0: transferTopic, Slot: claim.Topic2}})
	require.NoError(t, err)
	scope := claim.Scope{SourceID: cluster.Genesis.Source.ID, FromHeight: height, ThroughHeight: height, Subject: &collection, Filter: filter}
	var logIndexes []uint32
	for _, event := range blocks[0].Events {
		if scope.Contains(&event) && event.LogIndex != omittedLogIndex {
			logIndexes = append(logIndexes, event.LogIndex)
		}
	}
	var members memberproof.Builder
	members.AddBlock(&blocks[0], logIndexes)

	key := devnettest.LoadFundedKey(t, cluster.Cluster)
	statement := claim.Claim{Scope: scope, Bond: 1000, WindowMs: uint64(time.Hour.Milliseconds()), MemberCount: 9999, MembersRoot: members.MembersRoot()}
	seal, err := client.NewAccount(cluster.registry, key).SubmitClaim(t.Context(), statement, members.ProvenMembers())
	require.NoError(t, err)

	proof := cluster.waitForSettlement(seal.GetClaimId(), bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED).GetOmission()
	require.Equal(t, ledger.Position{Height: height, TxIndex: 25, LogIndex: omittedLogIndex}, ledger.PositionFromProto(proof.GetEvent().GetPosition()))
	t.Logf("the proof has %d bytes", proto.Size(proof))
	require.Less(t, proto.Size(proof), 4096)
}
