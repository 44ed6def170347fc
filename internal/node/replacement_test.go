package node_test

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/gateway"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/load"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestRemovalIsRepeatableAndRecordsTheSigners(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	earlier := cluster.certifyWallet(pastPolicy)
	cluster.runCommand("remove", 5)
	cluster.RemoveReplica(5)
	require.Contains(t, cluster.runCommand("remove", 5), "is not a member")
	var err error
	cluster.Genesis, err = genesis.Load(cluster.Layout.GenesisPath())
	require.NoError(t, err)
	require.Len(t, cluster.buildRequirements().SignerChanges, 1)
	cluster.requireCertified(1, 4)
	require.NoError(t, earlier.Verify(cluster.buildRequirements(), emptyHistory.wallet))
}

func TestRotationNeedsTheGenesisFileOfARemoval(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	cluster.runCommand("remove", 5)
	cluster.RemoveReplica(5)
	require.Len(t, cluster.rotateWithPublishedGenesis("lacks the removal of signer").SignerChanges, 1)
}

func TestWrongClientURLIsReportedAndCanBeCorrected(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	last := cluster.GetReplica(5)
	cluster.waitUntil(func() bool {
		_, err := cluster.admin.TransferLeader(t.Context(), &bcrv1.TransferLeaderRequest{ReplicaId: last.ID})
		return err == nil
	})
	for _, url := range []string{cluster.GetReplica(4).ClientURL, last.ClientURL} {
		cluster.runCommand("add", last.ID, "--peer-address", last.PeerAddress, "--client-url", url)
		cluster.waitUntil(func() bool {
			output, _ := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), "cluster", "status", "--genesis", cluster.Layout.GenesisPath()).Output()
			return strings.Contains(string(output), url) && strings.Contains(string(output), "replica 4 answers at this URL") == (url != last.ClientURL)
		})
	}
}

func TestGatewayStartsAfterEveryReplicaOfGenesisIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	added, err := cluster.AddReplica()
	require.NoError(t, err)
	cluster.runCommand("add", added.ID, "--peer-address", added.PeerAddress, "--client-url", added.ClientURL)
	for _, initial := range cluster.Genesis.Replicas {
		cluster.runCommand("remove", initial.ID, "--registry", added.ClientURL)
		cluster.RemoveReplica(initial.ID)
	}
	url := "http://" + devnettest.FindFreeAddress(t)
	require.NoError(t, provision.AddGateway(cluster.Layout, 1, url))
	config := gateway.Config{DataDirectory: cluster.Layout.GatewayDirectory(1), RegistryURLs: []string{added.ClientURL}}
	t.Cleanup(load.StartTask(t.Context(), func(ctx context.Context) { assert.NoError(t, gateway.Run(ctx, config)) }))
	cluster.waitUntil(func() bool {
		response, err := http.Get(url + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func TestRotationNeedsTheGenesisFileOfAnUnfreeze(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	freezeRegistry(t, cluster)
	unfreezeRegistry(cluster, 2)
	require.Len(t, cluster.rotateWithPublishedGenesis("lacks the unfreeze to attestor epoch 2").Unfreezes, 1)
}

func TestEveryUnfreezeReachesTheGenesisFile(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	freezeRegistry(t, cluster)
	unfreezeRegistry(cluster, 2)
	var conflicting [2]ledger.SignedCheckpoint
	for index := range conflicting {
		signed := &conflicting[index]
		signed.Checkpoint = getChain().SignCheckpoint(externalHistory.eventCount).Checkpoint
		signed.AttestorEpoch, signed.HeaderHash[0] = 2, byte(index)
		signed.Attestations = []ledger.Attestation{signed.Sign(getChain().Keys[0])}
	}
	_, err := cluster.client.SubmitConflict(t.Context(), &bcrv1.SubmitConflictRequest{First: conflicting[0].ToProto(), Second: conflicting[1].ToProto()})
	require.NoError(t, err)
	require.NoError(t, cluster.Genesis.Save(cluster.Layout.GenesisPath())) // It has no unfreeze.
	cluster.runCommand("unfreeze", "--last-good-height", 3, "--epoch", 3, "--threshold", 1, getChain().Attestors.ToProto().GetPublicKeys()[0])
	incomplete, err := genesis.Load(cluster.Layout.GenesisPath())
	require.NoError(t, err)
	require.Len(t, incomplete.Unfreezes, 2)

	require.NoError(t, cluster.Genesis.Save(cluster.Layout.GenesisPath()))
	cluster.runCommand("remove", 3)
	afterRemoval, err := genesis.Load(cluster.Layout.GenesisPath())
	require.NoError(t, err)
	require.Equal(t, incomplete.Unfreezes, afterRemoval.Unfreezes)

	incomplete.Unfreezes, incomplete.SignerChanges = incomplete.Unfreezes[1:], afterRemoval.SignerChanges
	cluster.Genesis = incomplete
	require.Len(t, cluster.rotateWithPublishedGenesis("lacks the unfreeze to attestor epoch 2").Unfreezes, 2)
}

func TestUnfreezeApprovesNoGenesisFileWithRetiredSigners(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	cluster.runCommand("remove", 5)
	cluster.RemoveReplica(5)
	freezeRegistry(t, cluster)
	unfreezeRegistry(cluster, 2)
	beforeRotation := *cluster.Genesis
	beforeRotation.Signers = genesis.Signers{1: {1}}
	for expected, outdated := range map[string]*genesis.Genesis{"lacks the removal of signer": cluster.Genesis, "has other signers": &beforeRotation} {
		require.NoError(t, outdated.Save(cluster.Layout.GenesisPath()))
		output, err := cluster.newCommand("unfreeze", "--last-good-height", 2, "--epoch", 2, "--threshold", 1, getChain().Attestors.ToProto().GetPublicKeys()[0]).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), expected)
	}
}

// rotateWithPublishedGenesis moves the updated genesis file away, and expects a rotation to need it. It returns the rotated genesis.
func (c *testCluster) rotateWithPublishedGenesis(expectedRefusal string) *genesis.Genesis {
	t := c.t
	publishedPath := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.Rename(c.Layout.GenesisPath(), publishedPath))
	require.NoError(t, c.Genesis.Save(c.Layout.GenesisPath()))
	rotateToken := func(arguments ...string) (string, error) {
		arguments = append([]string{"rotate", "token", "--dir", string(c.Layout)}, arguments...)
		output, err := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), arguments...).CombinedOutput()
		return string(output), err
	}
	c.waitUntil(func() bool { // The command gives the registry only 5 s.
		output, err := rotateToken()
		return err != nil && strings.Contains(output, expectedRefusal)
	})
	output, err := rotateToken("--genesis", publishedPath)
	require.NoError(t, err, output)
	rotated, err := genesis.Load(c.Layout.GenesisPath())
	require.NoError(t, err)
	return rotated
}

func TestKeepersLinkFailsWithoutASeriesOfTheDefaultPolicy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	definition := claim.SeriesDefinition{Name: "other", Filter: testFilter, Bond: 2, WindowMs: minWindowMs, FirstHeight: new(getChain().Head() + 1)}
	_, err := cluster.admin.AddSeries(t.Context(), &bcrv1.AddSeriesRequest{Definition: definition.ToProto()})
	require.NoError(t, err)
	cluster.waitUntil(func() bool {
		response, _ := cluster.client.GetHealth(t.Context(), &bcrv1.GetHealthRequest{})
		return slices.ContainsFunc(response.GetHealth().GetLinks(), func(link *bcrv1.Link) bool {
			return link.GetState() == bcrv1.LinkState_LINK_STATE_FAILED && strings.Contains(link.GetDetail(), "lack terms of never-liquidated")
		})
	})
}

func TestRotationNeedsTheGenesisFileOfTheRemovalOfAnAddedSigner(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	added, err := cluster.AddReplica()
	require.NoError(t, err)
	cluster.runCommand("add", added.ID, "--peer-address", added.PeerAddress, "--client-url", added.ClientURL)
	cluster.runCommand("remove", added.ID)
	cluster.RemoveReplica(added.ID)
	require.Len(t, cluster.rotateWithPublishedGenesis("lacks the removal of signer").SignerChanges, 1)
}

func TestRotationWithoutRegistryNeedsThePublishedGenesisFile(t *testing.T) {
	t.Parallel()
	cluster := startCertifyingCluster(t)
	cluster.runCommand("remove", 5)
	cluster.RemoveReplica(5)
	for _, replica := range cluster.ListReplicas() {
		replica.Kill()
	}
	require.Len(t, cluster.rotateWithPublishedGenesis("did not report its revocations").SignerChanges, 1)
}
