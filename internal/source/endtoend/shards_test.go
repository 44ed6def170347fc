package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/source/stripe"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// writeLiquidations returns a file of extra events that liquidates liquidatedWallet on Aave v2 at each of heights.
func writeLiquidations(t *testing.T, heights ...int) (path string) {
	const format = `{"height": %d, "contract": "0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9", "data": "0x", "topics": [` +
		`"0xe413a321e8681d831f4dbccbca790d2952b56f977908e45be37335533e005286", "0x%064x", "0x%064x", "0x%024x%s"]}` + "\n"
	var lines []byte
	for _, height := range heights {
		lines = fmt.Appendf(lines, format, height, 1, 2, 0, liquidatedWallet[2:])
	}
	path = filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	return path
}

func TestShardedSourceServesClaimsAndRefutationsThroughKills(t *testing.T) {
	t.Parallel()
	const shardCount, blockCount = 3, 5 * stripe.DefaultLength
	cluster, seedDirectory := &cluster{t: t}, t.TempDir()
	cluster.runCommand("source", "init", "--data-dir", seedDirectory, "--blocks", fmt.Sprint(blockCount), "--events-per-block", "1",
		"--extra-events", writeLiquidations(t, 7, stripe.DefaultLength+7, 2*stripe.DefaultLength+7))
	var urls, directories []string
	for range 2 * shardCount {
		urls, directories = append(urls, "http://"+devnettest.FindFreeAddress(t)), append(directories, t.TempDir())
		sourcetest.CopyDirectory(t, directories[len(directories)-1], seedDirectory)
	}
	listArguments := func(i int) []string {
		return []string{"--shard", fmt.Sprintf("%d/%d", i%shardCount, shardCount), "--peers", strings.Join(urls, ",")}
	}
	startShard := func(i int) (killShard func()) {
		return cluster.startDaemon(append([]string{"source", "serve", "--data-dir", directories[i], "--listen", urls[i][len("http://"):]}, listArguments(i)...)...)
	}
	// Without shard 0, the builds of the others wait.
	killFirst, killSecond := startShard(1), startShard(2)
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(directories[2], "groups"))
		return err == nil
	}, testTimeout, pollInterval)
	killSecond()
	startShard(2)
	startShard(0)
	startShard(1 + shardCount)
	// The cluster's source, through which every other role calls, is a further replica of shard 0.
	cluster.startProcesses(directories[shardCount], listArguments(0)...)
	cluster.Watchers[0].Stop() // It reads the index directory of that one shard. Its successor counts through the source's URL.
	cluster.startDaemon("watcher", "--key", cluster.Layout.WatcherKeyPath(1), "--index", cluster.SourceURL, "--data-dir", t.TempDir(), "--listen", "127.0.0.1:0")

	requireOmissionRefuted := func(throughHeight, omittedHeight uint64) {
		falseClaim := cluster.submitClaim(liquidatedWallet, "--empty", "--first-height", fmt.Sprint(omittedHeight-1), "--through-height", fmt.Sprint(throughHeight))
		settlement := cluster.waitForSettlement(falseClaim, bcrv1.ClaimStatus_CLAIM_STATUS_REFUTED)
		require.Equal(t, omittedHeight, settlement.GetOmission().GetEvent().GetPosition().GetHeight())
	}
	requireOmissionRefuted(blockCount-1, 2*stripe.DefaultLength+7)
	killFirst()
	requireOmissionRefuted(2*stripe.DefaultLength, stripe.DefaultLength+7)

	trueClaim := cluster.submitClaim(liquidatedWallet)
	cluster.waitForSettlement(trueClaim, bcrv1.ClaimStatus_CLAIM_STATUS_FINAL)
	sealed, err := cluster.registry.GetClaim(t.Context(), &bcrv1.GetClaimRequest{ClaimId: trueClaim})
	require.NoError(t, err)
	require.EqualValues(t, 3, sealed.GetClaim().GetClaim().GetMemberCount())
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, liquidatedWallet, blockCount-1)

	cluster.runCommand("series", "add", "--policy", "aave-v2", "--first-height", "0")
	cluster.startDaemon("keeper", "--key", cluster.Layout.FundedKeyPath())
	require.Eventually(t, func() bool {
		listed, err := cluster.registry.ListSeries(t.Context(), &bcrv1.ListSeriesRequest{})
		return err == nil && listed.GetSeries()[0].GetFinalHeight() >= blockCount && len(listed.GetSeries()[0].GetGaps()) == 0
	}, testTimeout, pollInterval)
	cluster.requireVerdict(bcrv1.VerdictKind_VERDICT_KIND_CLEAN, unliquidatedWallet, blockCount-1)
}
