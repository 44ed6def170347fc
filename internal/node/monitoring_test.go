package node_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/ops/devnet"
	"github.com/wuyan-lending/bcr/internal/testkit/devnettest"
)

func getPage(t require.TestingT, url string) (statusCode int, content string) {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

// getMetric reads a series of replica 1.
func (c *testCluster) getMetric(series string) float64 {
	_, page := getPage(c.t, c.GetReplica(1).ClientURL+"/metrics")
	return parseMetric(c.t, page, series)
}

func parseMetric(t testing.TB, page, series string) float64 {
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(page)
	require.NotNil(t, match, "no series %s", series)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return value
}

func TestReplicaWithoutAQuorumIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	waitForStatus := func(path string, expected int) {
		cluster.waitUntil(func() bool {
			statusCode, _ := getPage(t, cluster.GetReplica(1).ClientURL+path)
			return statusCode == expected
		})
	}
	waitForStatus("/readyz", http.StatusOK)
	for _, replica := range cluster.ListReplicas()[2:] {
		replica.Kill()
	}
	waitForStatus("/readyz", http.StatusServiceUnavailable)
	waitForStatus("/livez", http.StatusOK)
}

func TestAlertsAndDocumentationNameRealMetrics(t *testing.T) {
	t.Parallel()
	addresses, err := devnet.FindFreeAddresses(2)
	require.NoError(t, err)
	watcherAddress, keeperAddress := addresses[0], addresses[1]
	const unlistedLiquidation = `{"height": 5, "contract": "0x00000000000000000000000000000000000000aa", "data": "0x",` +
		` "topics": ["0xe413a321e8681d831f4dbccbca790d2952b56f977908e45be37335533e005286"]}`
	eventsPath := filepath.Join(t.TempDir(), "events.jsonl")
	require.NoError(t, os.WriteFile(eventsPath, []byte(unlistedLiquidation), 0o600))
	cluster := devnettest.Start(t, devnet.Config{
		KeeperCount: 1, KeeperArgs: []string{"--listen", keeperAddress},
		WatcherCount: 1, WatcherArgs: []string{"--listen", watcherAddress}, SourceArgs: []string{"--blocks", "100", "--extra-events", eventsPath},
	})
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, replicaPage := getPage(t, cluster.GetReplica(1).ClientURL+"/metrics")
			_, watcherPage := getPage(t, "http://"+watcherAddress+"/metrics")
			_, keeperPage := getPage(t, "http://"+keeperAddress+"/metrics")
			_, sourcePage := getPage(t, cluster.SourceURL+"/metrics")
			for _, name := range regexp.MustCompile(`bcr_\w+`).FindAllString(string(content), -1) {
				assert.True(t, strings.Contains(replicaPage+watcherPage+keeperPage+sourcePage, "# TYPE "+name+" "), "%s names %s", path, name)
			}
		}, waitTimeout, pollInterval)
	}
}
