package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestCredentialsRotateUnderLoad(t *testing.T) {
	t.Parallel()
	binary := devnettest.BuildBinary(t)
	cluster := startCluster(t)
	load := cluster.startLoad()
	rotateAndRestart := func(steps ...string) {
		for _, step := range steps {
			output, err := exec.CommandContext(t.Context(), binary, "rotate", step, "--dir", string(cluster.Layout)).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		for _, replica := range cluster.ListReplicas() {
			replica.Stop()
			load.waitForProgress()
			require.NoError(t, replica.Start())
			cluster.waitUntilReady()
		}
	}
	const peerExpiry = `bcr_tls_expiry_timestamp_seconds{certificate="peer"}`
	firstExpiry := cluster.getMetric(peerExpiry)
	require.WithinDuration(t, time.Now().AddDate(10, 0, 0), time.Unix(int64(firstExpiry), 0), 48*time.Hour)

	rotateAndRestart("add-authority")
	staleFiles := map[string][]byte{} // They trust both authorities, so only the other replicas can refuse them.
	for _, name := range []string{"genesis.json", "peer.crt", "peer.key"} {
		path := filepath.Join(cluster.Layout.ReplicaDirectory(5), name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		staleFiles[path] = content
	}
	rotateAndRestart("certificates", "token")
	rotateAndRestart("retire-authority")
	load.stopAndVerify()
	require.Greater(t, cluster.getMetric(peerExpiry), firstExpiry)

	cluster.runCommand("transfer-leader", 2)
	_, err := cluster.admin.TransferLeader(t.Context(), &bcrv1.TransferLeaderRequest{ReplicaId: 1})
	requireReason(t, apierror.PermissionDenied, err)

	cluster.GetReplica(5).Stop()
	for path, content := range staleFiles {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	failureCount := cluster.getMetric("bcr_peer_failed_handshakes_total")
	require.NoError(t, cluster.GetReplica(5).Start())
	cluster.waitUntil(func() bool { return cluster.getMetric("bcr_peer_failed_handshakes_total") > failureCount+20 })
}
