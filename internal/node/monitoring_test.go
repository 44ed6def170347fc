package node_test

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) getPage(replicaID uint64, path string) (statusCode int, content string) {
	response, err := http.Get(c.GetReplica(replicaID).ClientURL + path)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(body)
}

func (c *testCluster) getMetric(replicaID uint64, series string) float64 {
	_, page := c.getPage(replicaID, "/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(page)
	require.NotNil(c.t, match, "no series %s", series)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(c.t, err)
	return value
}

func TestReplicaWithoutAQuorumIsLiveButNotReady(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	waitForStatus := func(path string, expected int) {
		cluster.waitUntil(func() bool {
			statusCode, _ := cluster.getPage(1, path)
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
