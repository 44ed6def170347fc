package node_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/node"
	"github.com/wuyan-lending/bcr/internal/node/backup"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/internal/testkit/archivetest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const archivedPackSeries = `bcr_packs_written_total{route="archive"}`

func (c *testCluster) readMetric(httpClient *http.Client, url, series string) float64 {
	response, err := httpClient.Get(url + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return parseMetric(c.t, string(page), series)
}

// sealUntil seals the largest claims through target until isDone, and returns their ids.
func (c *testCluster) sealUntil(target bcrv1connect.RegistryServiceClient, isDone func() bool) (claimIDs []string) {
	draft := c.draftClaim(largestHistory)
	draft.Bond = 100 * testBond
	var mutex sync.Mutex
	c.waitUntil(func() bool {
		runConcurrently(4, func(int) {
			request, claimID := draft.signRequest()
			_, err := target.SubmitClaim(c.t.Context(), request)
			mutex.Lock()
			defer mutex.Unlock()
			if assert.NoError(c.t, err) {
				claimIDs = append(claimIDs, claimID)
			}
		})
		return isDone()
	})
	return claimIDs
}

func (c *testCluster) requireReadable(reader bcrv1connect.RegistryServiceClient, claimIDs []string) {
	for _, claimID := range claimIDs {
		listed, err := reader.ListMembers(c.t.Context(), &bcrv1.ListMembersRequest{ClaimId: claimID, Offset: uint32(largestHistory.eventCount - 1)})
		require.NoError(c.t, err)
		require.Len(c.t, listed.GetMembers(), 1)
	}
}

func TestGatewayUnderLoadSendsPacksToTheArchiveUntilThatFails(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		directory, target, ctx := t.TempDir(), c.startGateway(1), t.Context()
		getCount := func(series string) float64 { return c.readMetric(c.httpClient, target.url, series) }
		require.NoError(t, getError(c.admin.SetArchive(ctx, &bcrv1.SetArchiveRequest{Url: "file://" + directory, AllowsEviction: true})))
		claimIDs := c.sealUntil(target, func() bool { return getCount(archivedPackSeries) > 0 })
		initialBytes := c.countBodyBytes()
		archivedIDs := c.sealUntil(target, func() bool { return true })
		require.Less(t, c.countBodyBytes(), initialBytes+1<<20, "the replicas store none of these")
		requireReason(t, apierror.FailedPrecondition, getError(c.admin.SetArchive(ctx, &bcrv1.SetArchiveRequest{Url: "file://" + t.TempDir()})))
		require.NoError(t, getError(c.admin.RemoveReplica(ctx, &bcrv1.RemoveReplicaRequest{ReplicaId: 5})))
		c.requireReadable(c.newDirectClient(1), append(claimIDs, archivedIDs...))
		token, err := provision.ReadOperatorToken(c.Layout.OperatorTokenPath())
		require.NoError(t, err)
		require.NoError(t, getError(backup.Download(ctx, c.client, token, io.Discard, nil)))

		require.NoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "away")))
		c.requireReadable(c.newDirectClient(1), c.sealUntil(target, func() bool { return getCount("bcr_archive_write_failures_total") > 0 }))
		_, err = c.newDirectClient(1).GetBody(ctx, &bcrv1.GetBodyRequest{ClaimId: archivedIDs[0]})
		requireReason(t, apierror.Unavailable, err)
		require.ErrorContains(t, err, "archive")
		c.requireRefuted(c.sealFalseClaim(longWindowMs))
		require.NoError(t, getError(c.admin.SetArchive(ctx, &bcrv1.SetArchiveRequest{Url: "file://" + directory})), "the eviction can end while the archive is down")
	})
}

func TestHealthShowsAFailedArchiveThatBlocksNoVerdict(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		getArchiveState := func() bcrv1.LinkState {
			time.Sleep(2 * maxArchiveLag)
			response, err := c.newDirectClient(0).GetHealth(t.Context(), &bcrv1.GetHealthRequest{})
			require.NoError(t, err)
			require.NotEqual(t, "archive", response.GetHealth().GetBlockingLink())
			for _, link := range response.GetHealth().GetLinks() {
				if link.GetName() == "archive" {
					return link.GetState()
				}
			}
			return bcrv1.LinkState_LINK_STATE_UNSPECIFIED
		}
		require.Equal(t, bcrv1.LinkState_LINK_STATE_UNSPECIFIED, getArchiveState())
		directory := t.TempDir()
		require.NoError(t, c.allowEviction(directory))
		require.Equal(t, bcrv1.LinkState_LINK_STATE_OK, getArchiveState())
		mountDirectory := unmountDirectory(t, directory)
		require.Equal(t, bcrv1.LinkState_LINK_STATE_DEGRADED, getArchiveState())
		mountDirectory()
		require.Equal(t, bcrv1.LinkState_LINK_STATE_OK, getArchiveState())
	})
}

func TestSetArchiveRefusesWhatNotEveryVoterReaches(t *testing.T) {
	runOnInjectedTime(t, node.Config{}, func(t *testing.T, c *memoryCluster) {
		setArchive := func(url string) error {
			return getError(c.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: url, AllowsEviction: true}))
		}
		requireReason(t, apierror.InvalidArgument, setArchive("s3://user:password@bucket"))
		requireReason(t, apierror.InvalidArgument, setArchive(""))
		requireReason(t, apierror.FailedPrecondition, setArchive("file://"+filepath.Join(t.TempDir(), "absent")))
		c.stopReplica[4]()
		directory := t.TempDir()
		require.ErrorContains(t, setArchive("file://"+directory), "replica 5 did not")
		markers, err := filepath.Glob(filepath.Join(directory, "*", "registry"))
		require.NoError(t, err)
		require.Empty(t, markers)
	})
}

func TestClaimsInS3AreReadableFromEveryReplica(t *testing.T) {
	url, c := archivetest.RequireS3URL(t), startCluster(t)
	require.NoError(t, getError(c.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: url, AllowsEviction: true})))
	claimIDs := c.sealUntil(c.newClientFrom(0), func() bool { return c.readMetric(http.DefaultClient, c.ListClientURLs()[0], archivedPackSeries) > 1 })
	for index, replica := range c.ListReplicas() {
		c.requireReadable(c.newClientFrom(index), claimIDs)
		output, err := os.ReadFile(replica.LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(output), archivetest.SecretKey)
	}
}

func TestReplicaThatCannotReadS3StaysALearner(t *testing.T) {
	url, c := archivetest.RequireS3URL(t), startCluster(t)
	require.NoError(t, getError(c.admin.SetArchive(t.Context(), &bcrv1.SetArchiveRequest{Url: url})))
	t.Setenv("AWS_CA_BUNDLE", filepath.Join(t.TempDir(), "absent")) // TestMain resets the credentials.
	added, err := c.AddReplica()
	require.NoError(t, err)
	request := &bcrv1.AddReplicaRequest{Replica: &bcrv1.Replica{Id: added.ID, PeerAddress: added.PeerAddress, ClientUrl: added.ClientURL}}
	require.ErrorContains(t, getError(c.admin.AddReplica(t.Context(), request)), "until it can read the archive")

	added.Kill()
	t.Setenv("AWS_CA_BUNDLE", "")
	require.NoError(t, added.Start())
	require.NoError(t, getError(c.admin.AddReplica(t.Context(), request)))
}
