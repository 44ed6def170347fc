package admission

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testHandshakeRate = 100

type fakeConnection struct {
	net.Conn
	hostNumber byte
}

func (c fakeConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.hostNumber)}
}

// startHandshakeFlood starts ten seconds' worth of handshakes from one host. Its result waits for them.
func startHandshakeFlood(admitHandshake func(*tls.ClientHelloInfo) (*tls.Config, error)) (countAdmitted func() int64) {
	var admittedCount atomic.Int64
	var group sync.WaitGroup
	for range 10 * testHandshakeRate {
		group.Go(func() {
			if _, err := admitHandshake(&tls.ClientHelloInfo{Conn: fakeConnection{hostNumber: 2}}); err == nil {
				admittedCount.Add(1)
			}
		})
	}
	synctest.Wait()
	return func() int64 {
		group.Wait()
		return admittedCount.Load()
	}
}

func TestHandshakesPastTheRateAreRefusedAfterTheMaximumDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		countAdmitted := startHandshakeFlood(limitHandshakes(newPacer(testHandshakeRate, 1)))
		require.InDelta(t, testHandshakeRate*queueTimeout.Seconds(), countAdmitted(), 1)
		require.LessOrEqual(t, time.Since(start), queueTimeout)
	})
}

func TestHandshakeOfAnotherHostPassesAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admitHandshake, start := limitHandshakes(newPacer(testHandshakeRate, 1)), time.Now()
		defer startHandshakeFlood(admitHandshake)()
		_, err := admitHandshake(&tls.ClientHelloInfo{Conn: fakeConnection{hostNumber: 3}})
		require.NoError(t, err)
		require.Less(t, time.Since(start), 4*time.Second/testHandshakeRate)
	})
}
