package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
)

// simulatedNetwork connects servers and clients in simulated time, in which a busy processor fires none of a client's timers.
type simulatedNetwork struct {
	memnet.Network
	serverCount int
}

// runOnSimulatedNetwork runs test in a synctest bubble. t must not be parallel.
func runOnSimulatedNetwork(t *testing.T, test func(*testing.T, *simulatedNetwork)) {
	defer racedetector.LimitProcessors()() // After a failure, the client sets timers that have already expired.
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Connections must end before the simulated time stops.
		test(t, new(simulatedNetwork))
	})
}

func (n *simulatedNetwork) newUnstartedServer(t *testing.T, handler http.Handler) *httptest.Server {
	n.serverCount++
	listener, err := n.Listen(fmt.Sprintf("127.0.0.1:%d", n.serverCount))
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}}
	t.Cleanup(server.Close)
	return server
}

func (n *simulatedNetwork) startServer(t *testing.T, handler http.Handler) string {
	server := n.newUnstartedServer(t, handler)
	server.Start()
	return server.URL
}

func (n *simulatedNetwork) startReplica(t *testing.T, replica *fakeReplica) string {
	return n.startServer(t, newReplicaHandler(replica))
}

func (n *simulatedNetwork) newClient(t *testing.T, config client.Config) *client.Client {
	config.DialContext = n.DialContext
	return newClient(t, config)
}
