package client_test

import (
	"crypto/tls"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// startTLSReplica starts a replica that answers after latency, and has the handshake rate of one processor.
func startTLSReplica(t *testing.T, certificate tls.Certificate, latency time.Duration) client.Config {
	const address = "127.0.0.1:443"
	network := new(memnet.Network)
	socket, err := network.Listen(address)
	require.NoError(t, err)
	processorCount := runtime.GOMAXPROCS(1)
	listener := admission.NewListener(socket, &tls.Config{Certificates: []tls.Certificate{certificate}, CurvePreferences: []tls.CurveID{tls.CurveP256}})
	runtime.GOMAXPROCS(processorCount)
	_, handler := bcrv1connect.NewRegistryServiceHandler(&fakeReplica{script: []error{nil}})
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(latency)
		handler.ServeHTTP(writer, request)
	})}
	go func() { _ = server.Serve(listener) }() // It returns ErrServerClosed.
	t.Cleanup(func() {
		server.Close()
		time.Sleep(time.Minute) // Dials and handlers must end before the simulated time stops.
	})
	return client.Config{
		ReplicaURLs: []string{"https://" + address}, DialContext: network.DialContext,
		CACertificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})),
	}
}

func TestHostRecoversUnderLoadAfterExceedingTheHandshakeRate(t *testing.T) {
	// The load needs 1,600 connections, which take 8 s at 200 handshakes a second.
	const clientCount, callsPerSecond, latency, recoverySeconds, loadSeconds = 8, 800, 2 * time.Second, 10, 13
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	synctest.Test(t, func(t *testing.T) {
		config := startTLSReplica(t, certified.TLS.Certificates[0], latency)
		config.RetryTimeout = time.Nanosecond
		var clients []*client.Client
		for range clientCount {
			registry, err := client.New(config)
			require.NoError(t, err)
			clients = append(clients, registry)
		}
		var calls sync.WaitGroup
		var failureCounts [loadSeconds]atomic.Int64
		for i := range loadSeconds * callsPerSecond {
			calls.Go(func() {
				if _, err := clients[i%clientCount].SubmitTransfer(t.Context(), &bcrv1.SubmitTransferRequest{}); err != nil {
					failureCounts[i/callsPerSecond].Add(1)
				}
			})
			time.Sleep(time.Second / callsPerSecond)
		}
		calls.Wait()
		for second := recoverySeconds; second < loadSeconds; second++ {
			assert.Zero(t, failureCounts[second].Load(), "failed calls of second %d", second)
		}
	})
}
