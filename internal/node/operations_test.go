package node_test

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// newCommand returns a bcr cluster command with the operator's credentials.
func (c *testCluster) newCommand(arguments ...any) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), devnettest.BuildBinary(c.t), "cluster", "--token-file", c.Layout.OperatorTokenPath())
	if !slices.Contains(arguments, "--genesis") {
		command.Args = append(command.Args, "--genesis", c.Layout.GenesisPath())
	}
	for _, argument := range arguments {
		command.Args = append(command.Args, fmt.Sprint(argument))
	}
	return command
}

// runCommand runs the command of newCommand, which must succeed, and returns its output.
func (c *testCluster) runCommand(arguments ...any) string {
	output, err := c.newCommand(arguments...).CombinedOutput()
	require.NoError(c.t, err, "%v: %s", arguments, output)
	return string(output)
}

func TestClusterGrowsToSevenAndBackUnderLoad(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	cluster := startCluster(t)
	listMembers := func() (ids []uint64) {
		cluster.waitUntilReady()
		var status cliv1.ClusterStatus
		require.NoError(t, protojson.Unmarshal([]byte(cluster.runCommand("status", "--json")), &status))
		for _, report := range status.GetReplicas() {
			ids = append(ids, report.GetStatus().GetReplicaId())
		}
		return ids
	}
	load := cluster.startLoad()
	for range 2 {
		load.waitForProgress()
		added, err := cluster.AddReplica()
		require.NoError(t, err)
		cluster.runCommand("add", added.ID, "--peer-address", added.PeerAddress, "--client-url", added.ClientURL)
	}
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7}, listMembers())

	cluster.runCommand("transfer-leader", 2)
	for _, id := range []uint64{1, 2} {
		cluster.runCommand("remove", id)
		cluster.RemoveReplica(id)
		load.waitForProgress()
	}
	require.Equal(t, []uint64{3, 4, 5, 6, 7}, listMembers())
	load.stopAndVerify()
}

func TestRollingRestartLosesNoRequest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := cluster.startLoad()
	for _, replica := range cluster.ListReplicas() {
		_, err := cluster.admin.TransferLeader(t.Context(), &bcrv1.TransferLeaderRequest{ReplicaId: replica.ID})
		require.NoError(t, err)
		load.waitForProgress()
		replica.Stop()
		require.NoError(t, replica.Start())
		cluster.waitUntilReady()
	}
	load.stopAndVerify()
}

func TestStatusSaysWhichReplicasCanRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for stoppedCount, expected := range [][5]bool{{true, true, true, true, true}, {true, true, true, true, true}, {true, true, false, false, false}} {
		if stoppedCount > 0 {
			cluster.GetReplica(uint64(stoppedCount)).Stop()
		}
		cluster.waitUntil(func() bool {
			var status cliv1.ClusterStatus
			require.NoError(t, protojson.Unmarshal([]byte(cluster.runCommand("status", "--json")), &status))
			var actual [5]bool
			for i, report := range status.GetReplicas() {
				actual[i] = report.GetRestartable()
			}
			return actual == expected && status.GetReplicas()[4].GetStatus().GetVersion() != ""
		})
	}
}

func TestVouchedReplicaRestoresTheQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refutation := cluster.sealFalseClaim(longWindowMs)
	for _, replica := range cluster.ListReplicas()[2:] {
		replica.Kill()
	}
	waiting := cluster.GetReplica(3)
	require.NoError(t, waiting.Start())
	cluster.waitUntil(func() bool {
		stale := &bcrv1.Consistency{Level: &bcrv1.Consistency_Stale{Stale: true}}
		_, err := waiting.Client.GetSupply(t.Context(), &bcrv1.GetSupplyRequest{Consistency: stale})
		require.Error(t, err)
		return apierror.ReasonOf(err) == apierror.Recovering
	})
	output, err := cluster.newCommand("vouch", waiting.ID, "--subject", "genesis-file").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "does not ask about VOUCH_SUBJECT_GENESIS_FILE")
	require.Contains(t, cluster.runCommand("vouch", waiting.ID), "starts from its own disk")
	cluster.requireRefuted(refutation)
}

func TestSetLimitsKeepsTheLimitsThatAreNotNamed(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.runCommand("set-limits", "--min-window", "2s")
	limits, err := claim.LimitsFromProto(cluster.getRegistry().GetLimits())
	require.NoError(t, err)
	require.Equal(t, claim.Limits{MinBond: 2, MinWindowMs: 2000, MaxWindowMs: longWindowMs}, limits)
}

func TestClaimWaitsForANewlyDesignatedWatcher(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	watcher := crypto.PubkeyToAddress(cluster.key.PublicKey)
	cluster.runCommand("set-watchers", "--threshold", 1, watcher)
	draft := cluster.draftClaim(emptyHistory)
	draft.WindowMs = minWindowMs
	sealed := cluster.sealClaim(draft)
	cluster.waitForClock(10 * minWindowMs)
	require.EqualValues(t, 1, cluster.getRegistry().GetOpenClaimCount())

	watermark := claim.Watermark{Watcher: watcher, RegistryID: cluster.Genesis.RegistryID, RegistryEpoch: 1, CommitIndex: sealed.GetCommitIndex()}
	signature, err := watermark.Sign(cluster.key)
	require.NoError(t, err)
	_, err = cluster.client.ReportSweep(t.Context(), &bcrv1.ReportSweepRequest{Watermark: watermark.ToProto(), Signature: signature.Hex()})
	require.NoError(t, err)
	cluster.waitUntil(func() bool { return cluster.getRegistry().GetOpenClaimCount() == 0 })
}

func freezeRegistry(t *testing.T, cluster *testCluster) {
	canonical := getChain().SignCheckpoint(externalHistory.eventCount)
	forked := ledger.SignedCheckpoint{Checkpoint: canonical.Checkpoint}
	forked.HeaderHash[0] ^= 1
	for _, key := range getChain().Keys {
		forked.Attestations = append(forked.Attestations, forked.Sign(key))
	}
	_, err := cluster.client.SubmitConflict(t.Context(), &bcrv1.SubmitConflictRequest{First: canonical.ToProto(), Second: forked.ToProto()})
	require.NoError(t, err)
}

func unfreezeRegistry(cluster *testCluster, lastGoodHeight int) {
	cluster.runCommand("unfreeze", "--last-good-height", lastGoodHeight, "--epoch", 2, "--threshold", 1, getChain().Attestors.ToProto().GetPublicKeys()[0])
}

func TestVerdictAfterAnUnfreezeReportsTheLastUnrevokedMember(t *testing.T) {
	t.Parallel()
	cluster, subjects := startCluster(t), []history{inlineHistory, externalHistory}
	for _, subject := range subjects {
		cluster.sealClaim(cluster.draftClaim(subject))
	}
	freezeRegistry(t, cluster)
	unfreezeRegistry(cluster, 2)
	for _, subject := range subjects {
		response, err := cluster.client.GetVerdict(t.Context(), newVerdictRequest(subject))
		require.NoError(t, err)
		require.EqualValues(t, 2, response.GetVerdict().GetEvent().GetPosition().GetHeight())
	}
}

func TestConflictFreezesTheRegistryUntilTheOperatorUnfreezesIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	refutation := cluster.sealFalseClaim(longWindowMs)
	freezeRegistry(t, cluster)
	request, _ := cluster.draftClaim(emptyHistory).signRequest()
	_, err := cluster.GetReplica(1).Client.SubmitClaim(t.Context(), request)
	requireReason(t, apierror.Frozen, err)
	_, err = cluster.GetReplica(1).Client.Refute(t.Context(), refutation)
	requireReason(t, apierror.Frozen, err)

	require.Contains(t, cluster.runCommand("status"), "FROZEN")
	unfreezeRegistry(cluster, 100)
	settled, err := cluster.client.WaitForSettlement(t.Context(), refutation.GetClaimId())
	require.NoError(t, err)
	require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_VOID, settled.GetStatus(), "its checkpoint is above the last good height")
}
