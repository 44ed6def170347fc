package backup_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/ops/audit"
	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/source/attestor"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Each directory in testdata holds the genesis and the data directory of a one-replica cluster that a released
// version wrote, and from v0.4.0 its backup. Add one for a release that changes a format, and never change an existing one.
var (
	fixtureBinary = flag.String("fixture-binary", "", "the bcr executable that writes a new fixture")
	fixtureName   = flag.String("fixture-name", "", "the version of that executable")
)

// firstExtendedFixture is the first release whose fixture has the content of extendRegistry.
const firstExtendedFixture = "v0.5.0"

// createFixture populates a cluster twice. A restart flushes the first half to the state, and a kill leaves the
// second half in the Raft log only.
func createFixture(t *testing.T, directory string) {
	config := newClusterConfig(t, 1)
	config.Binary = *fixtureBinary
	processes, err := devnet.StartWhenPortsAreFree(t.Context(), config)
	require.NoError(t, err)
	defer processes.Close()
	cluster, replica := connectCluster(t, processes, config), processes.GetReplica(1)
	cluster.populateRegistry()
	cluster.extendRegistry(2)
	replica.Stop()
	require.NoError(t, replica.Start())
	require.NoError(t, processes.WaitUntilReady(t.Context()))
	cluster.populateRegistry()
	cluster.extendRegistry(3)
	require.NoError(t, os.Mkdir(directory, 0o700))
	cluster.runAsOperator(new(bcrv1.BackupReport), "backup", filepath.Join(directory, "registry.backup"))
	replica.Kill()
	require.NoError(t, os.CopyFS(provision.GetDataDirectory(directory), os.DirFS(provision.GetDataDirectory(replica.Directory))))
	require.NoError(t, processes.Genesis.Save(provision.Layout(directory).GenesisPath()))
}

// extendRegistry commits a conditional seal, a stored refusal, a series with one claim, and an unfreeze that begins attestorEpoch.
func (c *testCluster) extendRegistry(attestorEpoch uint64) {
	ctx := c.t.Context()
	template, err := claim.FromProto(c.getClaim(1).GetClaim())
	require.NoError(c.t, err)
	template.Subject, template.MemberCount, template.MembersRoot = &common.Address{byte(attestorEpoch)}, 0, claim.EmptyMembersRoot
	template.WindowMs, template.ExpiryClockMs = longWindowMs, longWindowMs
	for _, expected := range []apierror.Reason{0, apierror.Superseded} {
		template.Salt[0]++
		signature, err := template.Sign(devnettest.LoadFundedKey(c.t, c.Cluster))
		require.NoError(c.t, err)
		_, err = c.registry.SubmitClaim(ctx, &bcrv1.SubmitClaimRequest{Claim: template.ToProto(), Signature: signature.Hex(), FirstUnseenSequence: 1})
		require.Equal(c.t, expected, apierror.ReasonOf(err), err)
	}

	state, err := c.registry.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	require.NoError(c.t, err)
	template.Subject, template.ThroughHeight = nil, state.GetCheckpoint().GetHeight()
	template.Filter, err = claim.NewFilter([]claim.Term{{Contract: common.Address{byte(attestorEpoch)}, Topic0: common.Hash{1}, Slot: claim.Topic1}})
	require.NoError(c.t, err)
	series := claim.SeriesDefinition{
		Name: fmt.Sprint("series-", attestorEpoch), Filter: template.Filter, Bond: template.Bond, WindowMs: template.WindowMs, FirstHeight: new(uint64(0)),
	}
	token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
	require.NoError(c.t, err)
	admin := c.registry.NewAdmin(token)
	_, err = admin.AddSeries(ctx, &bcrv1.AddSeriesRequest{Definition: series.ToProto()})
	require.NoError(c.t, err)
	_, err = c.account.SubmitClaim(ctx, template, nil)
	require.NoError(c.t, err)

	state = c.freezeRegistry()
	attestors := state.GetSource().GetAttestors()
	attestors.Epoch = attestorEpoch
	_, err = admin.Unfreeze(ctx, &bcrv1.UnfreezeRequest{Attestors: attestors, LastGoodHeight: state.GetCheckpoint().GetHeight()})
	require.NoError(c.t, err)
	c.waitForAttestorEpoch(attestorEpoch)
	c.account = client.NewAccount(c.registry, devnettest.LoadFundedKey(c.t, c.Cluster)) // An account caches the attestor epoch.
}

// freezeRegistry submits a checkpoint that conflicts with the latest one, and returns the registry before that.
func (c *testCluster) freezeRegistry() *bcrv1.GetRegistryResponse {
	state, stateErr := c.registry.GetRegistry(c.t.Context(), &bcrv1.GetRegistryRequest{})
	latest, latestErr := ledger.CheckpointFromProto(state.GetCheckpoint())
	paths, globErr := filepath.Glob(filepath.Join(c.config.SourceDirectory, "attestors", "*.key"))
	keys, keysErr := attestor.LoadKeys(paths...)
	require.NoError(c.t, cmp.Or(stateErr, latestErr, globErr, keysErr))
	fork := ledger.SignedCheckpoint{Checkpoint: latest}
	fork.HeadersRoot[0]++
	for _, key := range keys {
		fork.Attestations = append(fork.Attestations, fork.Sign(key))
	}
	response, err := c.registry.SubmitCheckpoint(c.t.Context(), &bcrv1.SubmitCheckpointRequest{Checkpoint: fork.ToProto()})
	require.NoError(c.t, err)
	require.True(c.t, response.GetFrozen())
	return state
}

// startFixture starts a cluster with new keys on a copy of the fixture's data. Its source is not the fixture's.
func startFixture(t *testing.T, directory string) *testCluster {
	empty := startCluster(t, newClusterConfig(t, 1))
	require.NoError(t, empty.Close())
	document, err := genesis.Load(provision.Layout(directory).GenesisPath())
	require.NoError(t, err)
	document.Replicas, document.CACertificate, document.OperatorTokenHash = empty.Genesis.Replicas, empty.Genesis.CACertificate, empty.Genesis.OperatorTokenHash
	require.NoError(t, provision.ReplaceGenesis(empty.Layout, document))
	data := provision.GetDataDirectory(empty.Layout.ReplicaDirectory(1))
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(provision.GetDataDirectory(directory))))
	return startCluster(t, empty.config)
}

func TestDataDirectoryOfEachReleaseOpens(t *testing.T) {
	t.Parallel()
	if *fixtureBinary != "" {
		createFixture(t, filepath.Join("testdata", *fixtureName))
	}
	directories, err := filepath.Glob("testdata/v*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		t.Run(filepath.Base(directory), func(t *testing.T) {
			requireFixtureContent(t, filepath.Base(directory), startFixture(t, directory))
		})
	}
}

func TestBackupOfEachReleaseRestores(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/v*/registry.backup")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) {
			config := startCluster(t, newClusterConfig(t, 1)).initializeSuccessor()
			runCommand(t, new(bcrv1.BackupReport), "restore", "--dir", config.Directory, path)
			require.NoError(t, backup.AcceptRestoredFiles(vfs.Default, provision.Layout(config.Directory).ReplicaDirectory(1)))
			// A backup has no headers, and the fixture's source is not running.
			getHeaderPath := func(directory string) string { return filepath.Join(provision.GetDataDirectory(directory), "headers") }
			require.NoError(t, os.CopyFS(getHeaderPath(provision.Layout(config.Directory).ReplicaDirectory(1)), os.DirFS(getHeaderPath(filepath.Dir(path)))))
			requireFixtureContent(t, filepath.Base(filepath.Dir(path)), startCluster(t, config))
		})
	}
}

func requireFixtureContent(t *testing.T, release string, cluster *testCluster) {
	// A backup reads every key and every external body.
	cluster.runAsOperator(&bcrv1.BackupReport{}, "backup", filepath.Join(t.TempDir(), "registry.backup"))
	// The fixture's membership names a port that another test may be using.
	dialReplica := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, strings.TrimPrefix(cluster.GetReplica(1).ClientURL, "http://"))
	}
	audited, err := audit.Run(t.Context(), audit.Config{Client: client.Config{ReplicaURLs: cluster.ListClientURLs(), DialContext: dialReplica}})
	require.NoError(t, err)
	require.Empty(t, audited.GetViolations())
	if release < firstExtendedFixture {
		require.EqualValues(t, 6, audited.GetClaimCount())
	} else {
		require.EqualValues(t, 10, audited.GetClaimCount())
		listed, err := cluster.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 3, listed.GetUnfreezeEpoch())
		require.Len(t, listed.GetSeries(), 2)
		for _, series := range listed.GetSeries() {
			require.GreaterOrEqual(t, series.GetTipHeight(), uint64(lastHeight))
		}
	}
	require.EqualValues(t, 4, audited.GetSettlementCount())
	require.EqualValues(t, 4, audited.GetBodyCount())
	// A replica can rebuild an unreadable state from its log, which must not hide an incompatibility.
	require.NoDirExists(t, filepath.Join(provision.GetDataDirectory(cluster.Layout.ReplicaDirectory(1)), provision.StateDirectory, "quarantine"))

	scope := cluster.getClaim(1).GetClaim().GetScope()
	response, err := cluster.registry.GetVerdict(t.Context(), &bcrv1.GetVerdictRequest{
		Wallet: scope.GetSubject(), Policy: &bcrv1.Policy{Filter: scope.GetFilter(), Target: &bcrv1.Policy_ThroughHeight{}},
	})
	require.NoError(t, err)
	require.Equal(t, bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, response.GetVerdict().GetKind())
}
