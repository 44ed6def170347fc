package backup_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	shortWindowMs = 1000
	longWindowMs  = 3_600_000
	lastHeight    = 299
)

// testCluster is a running cluster with a client and the funded account.
type testCluster struct {
	*devnet.Cluster
	t        *testing.T
	config   devnet.Config
	registry *client.Client
	account  *client.Account
}

// newClusterConfig describes a cluster on a short chain, with a low limit for inline bodies.
func newClusterConfig(t *testing.T, replicaCount int) devnet.Config {
	return devnet.Config{
		Directory: t.TempDir(), SourceDirectory: t.TempDir(), ReplicaCount: replicaCount,
		SourceArgs: []string{"--blocks=300"},
	}
}

func startCluster(t *testing.T, config devnet.Config) *testCluster {
	return connectCluster(t, devnettest.Start(t, config), config)
}

func connectCluster(t *testing.T, processes *devnet.Cluster, config devnet.Config) *testCluster {
	cluster := &testCluster{Cluster: processes, t: t, config: config}
	cluster.registry = devnettest.NewClient(t, processes)
	cluster.account = client.NewAccount(cluster.registry, devnettest.LoadFundedKey(t, processes))
	return cluster
}

// runCommand runs bcr with --json, and decodes its output into report.
func runCommand(t *testing.T, report proto.Message, arguments ...string) {
	var diagnostics strings.Builder
	command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t), append(arguments, "--json")...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s%s", output, &diagnostics)
	require.NoError(t, protojson.Unmarshal(output, report))
}

func (c *testCluster) runAsOperator(report proto.Message, arguments ...string) {
	runCommand(c.t, report, append(arguments, "--genesis", c.Layout.GenesisPath(), "--token-file", c.Layout.OperatorTokenPath())...)
}

// populateRegistry commits a transfer and three claims: a final one with an inline body, an open one with an external
// body, and a refuted one.
func (c *testCluster) populateRegistry() {
	ctx := c.t.Context()
	chain, chainErr := simulated.Load(c.config.SourceDirectory)
	sources, sourcesErr := client.NewSources([]string{c.SourceURL}, "")
	require.NoError(c.t, cmp.Or(chainErr, sourcesErr))
	filter, err := claim.NewFilter([]claim.Term{{Contract: chain.Token(0), Topic0: simulated.TransferTopic, Slot: claim.Topic1}})
	require.NoError(c.t, err)
	scope := claim.Scope{SourceID: c.Genesis.Source.ID, ThroughHeight: 20, Subject: new(chain.Wallet(0)), Filter: filter}
	final, err := c.account.ClaimScope(ctx, sources[0], scope, 10, shortWindowMs)
	require.NoError(c.t, err)
	scope.ThroughHeight = lastHeight
	_, err = c.account.ClaimScope(ctx, sources[0], scope, 200, longWindowMs)
	require.NoError(c.t, err)

	refuted, err := c.account.SubmitClaim(ctx, claim.Claim{Scope: scope, Bond: 31, WindowMs: longWindowMs, MembersRoot: claim.EmptyMembersRoot}, nil)
	require.NoError(c.t, err)
	omissions, err := sources[0].FindOmissions(ctx, &bcrv1.FindOmissionsRequest{
		Scope: scope.ToProto(), CheckpointHeight: c.getClaim(refuted.GetSequence()).GetCheckpoint().GetHeight(),
	})
	require.NoError(c.t, err)
	_, refuteErr := c.registry.Refute(ctx, &bcrv1.RefuteRequest{ClaimId: refuted.GetClaimId(), Payee: common.Address{1}.Hex(), Proof: omissions.GetProofs()[0]})
	_, transferErr := c.account.Transfer(ctx, common.Address{2}, 7)
	_, waitErr := c.registry.WaitForSettlement(ctx, final[0].GetClaimId())
	require.NoError(c.t, cmp.Or(refuteErr, transferErr, waitErr))
}

func (c *testCluster) getClaim(sequence uint64) *bcrv1.SealedClaim {
	response, err := c.registry.GetClaim(c.t.Context(), &bcrv1.GetClaimRequest{Sequence: sequence})
	require.NoError(c.t, err)
	return response.GetClaim()
}

// waitForAttestorEpoch waits until a checkpoint of attestorEpoch is committed.
func (c *testCluster) waitForAttestorEpoch(attestorEpoch uint64) {
	require.Eventually(c.t, func() bool {
		state, _ := c.registry.GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
		return state.GetCheckpoint().GetAttestorEpoch() == attestorEpoch
	}, time.Minute, 25*time.Millisecond)
}

// initializeSuccessor stops the cluster, and returns the configuration of a new one with the same addresses and
// the same funded key.
func (c *testCluster) initializeSuccessor() devnet.Config {
	require.NoError(c.t, c.Close())
	config := c.config
	config.Directory = c.t.TempDir()
	layout := provision.Layout(config.Directory)
	_, err := provision.InitializeCluster(layout, provision.Config{
		Source: c.Genesis.Source, Attestors: c.Genesis.Attestors, Replicas: c.Genesis.Replicas, Limits: claim.DefaultLimits(),
	})
	require.NoError(c.t, err)
	require.NoError(c.t, os.Rename(c.Layout.FundedKeyPath(), layout.FundedKeyPath()))
	return config
}

func TestRestoredClusterContinuesInANewEpoch(t *testing.T) {
	t.Parallel()
	ctx, path := t.Context(), filepath.Join(t.TempDir(), "registry.backup")
	original := startCluster(t, newClusterConfig(t, 3))
	original.populateRegistry()
	open := original.getClaim(2)
	original.GetReplica(1).Kill()
	var saved, restoredReport bcrv1.BackupReport
	original.runAsOperator(&saved, "backup", path)

	config := original.initializeSuccessor()
	runCommand(t, &restoredReport, "restore", "--dir", config.Directory, path)
	require.Equal(t, saved.GetCommitIndex(), restoredReport.GetCommitIndex())
	require.Greater(t, restoredReport.GetRegistryEpoch(), saved.GetRegistryEpoch())
	restored := startCluster(t, config)
	require.Equal(t, original.Genesis.RegistryID, restored.Genesis.RegistryID)
	require.Greater(t, restored.getClaim(2).GetDeadlineClockMs(), open.GetDeadlineClockMs())

	key := devnettest.LoadFundedKey(t, restored.Cluster)
	transfer := claim.Transfer{Recipient: common.Address{2}, Amount: 1, Authorization: claim.Authorization{
		Account: restored.account.Address(), RegistryID: restored.Genesis.RegistryID, RegistryEpoch: saved.GetRegistryEpoch(), ExpiryClockMs: longWindowMs,
	}}
	signature, err := transfer.Sign(key)
	require.NoError(t, err)
	_, err = restored.registry.SubmitTransfer(ctx, &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: signature.Hex()})
	require.Equal(t, apierror.WrongEpoch, apierror.ReasonOf(err))

	// A replica that loses its disk after the restore must get the restored state, not that of genesis.
	wiped := restored.GetReplica(1)
	wiped.Kill()
	require.NoError(t, os.RemoveAll(provision.GetDataDirectory(wiped.Directory)))
	require.NoError(t, wiped.Start())
	require.NoError(t, restored.WaitUntilReady(ctx))
	restored.populateRegistry()
	var audited cliv1.AuditReport
	restored.runAsOperator(&audited, "audit")
	require.EqualValues(t, 6, audited.GetClaimCount())
	require.EqualValues(t, 4, audited.GetBodyCount())
	require.Len(t, audited.GetStateHashes(), 3)
}

func TestBackupToThePathOfStandardOutputRestores(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, newClusterConfig(t, 1))
	output, err := os.Create(filepath.Join(t.TempDir(), "registry.backup"))
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), devnettest.BuildBinary(t),
		"backup", "--force", "/dev/stdout", "--genesis", cluster.Layout.GenesisPath(), "--token-file", cluster.Layout.OperatorTokenPath())
	command.Stdout = output
	require.NoError(t, cmp.Or(command.Run(), output.Close()))
	runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", cluster.initializeSuccessor().Directory, output.Name())
}

func TestFrozenRestoreReplacesLostAttestorKeys(t *testing.T) {
	t.Parallel()
	ctx, path := t.Context(), filepath.Join(t.TempDir(), "registry.backup")
	original := startCluster(t, newClusterConfig(t, 3))
	original.populateRegistry()
	original.runAsOperator(new(bcrv1.BackupReport), "backup", path)
	config := original.initializeSuccessor()
	keyDirectory := filepath.Join(config.SourceDirectory, "attestors")
	require.NoError(t, cmp.Or(os.RemoveAll(keyDirectory), os.Mkdir(keyDirectory, 0o700), os.Remove(filepath.Join(config.SourceDirectory, "signed.json"))))
	publicKey, err := exec.CommandContext(ctx, devnettest.BuildBinary(t), "attestor", "new-key", filepath.Join(keyDirectory, "new.key")).Output()
	require.NoError(t, err)

	runCommand(t, new(bcrv1.BackupReport), "restore", "--freeze", "--dir", config.Directory, path)
	restored := startCluster(t, config)
	state, err := restored.registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	require.NoError(t, err)
	require.True(t, state.GetFrozen())
	restored.runAsOperator(new(bcrv1.UnfreezeResponse), "cluster", "unfreeze", "--epoch=2", "--threshold=1",
		fmt.Sprint("--last-good-height=", state.GetCheckpoint().GetHeight()), strings.TrimSpace(string(publicKey)))
	restored.waitForAttestorEpoch(2)

	restored.populateRegistry()
	require.Equal(t, bcrv1.ClaimStatus_CLAIM_STATUS_OPEN, restored.getClaim(2).GetStatus())
	require.EqualValues(t, 2, restored.getClaim(6).GetCheckpoint().GetAttestorEpoch())
	var audited cliv1.AuditReport
	restored.runAsOperator(&audited, "audit")
	require.EqualValues(t, 6, audited.GetClaimCount())
}
