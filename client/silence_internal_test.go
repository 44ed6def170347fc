package client

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDataFromAReplicaCountsForEveryClientWithTheDefaultDialer(t *testing.T) {
	createDetector := func(dial dialFunc, urls ...string) *silenceDetector {
		created, err := New(Config{ReplicaURLs: urls, DialContext: dial})
		require.NoError(t, err)
		return &created.replicas.silence
	}
	const answeringURL, silentURL = "http://127.0.0.1:1/answering", "http://127.0.0.1:1/silent"
	startTime := time.Now()
	createDetector(nil, answeringURL).recordData(0)
	other := createDetector(nil, silentURL, answeringURL)
	require.False(t, other.isHeardSince(0, startTime))
	require.True(t, other.isHeardSince(1, startTime))
	require.False(t, createDetector(new(net.Dialer).DialContext, answeringURL).isHeardSince(0, startTime))
}
