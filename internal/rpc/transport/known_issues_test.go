package transport_test

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wuyan-lending/bcr/internal/rpc/lanes"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
	"github.com/wuyan-lending/bcr/internal/testkit/memnet"
	"github.com/wuyan-lending/bcr/internal/testkit/racedetector"
	"github.com/wuyan-lending/bcr/internal/testkit/transporttest"
)

// packetOverheadBytes is the size of the Ethernet, IP and TCP headers of a packet and of its acknowledgment.
const packetOverheadBytes = 2 * 66

// throttledConnection delays each read until a downlink, which several connections share, has carried it.
type throttledConnection struct {
	net.Conn
	downlink *rate.Limiter
}

func (c throttledConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.downlink.Burst()-packetOverheadBytes)])
	if count > 0 {
		time.Sleep(c.downlink.ReserveN(time.Now(), count+packetOverheadBytes).Delay())
	}
	return count, err
}

type throttledListener struct {
	net.Listener
	downlink *rate.Limiter
}

func (l throttledListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return throttledConnection{connection, l.downlink}, nil
}

// countConnectedLanes returns how many lanes to replica 4 of 4 are connected after 20 s, if it receives bitsPerSecond.
func countConnectedLanes(t *testing.T, bitsPerSecond rate.Limit) (laneCount int) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The delayed reads must end inside the bubble.
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		var network memnet.Network
		var endpoints []*transport.Transport
		addresses := map[uint64]string{}
		for index, downlinkRate := range []rate.Limit{rate.Inf, rate.Inf, rate.Inf, bitsPerSecond / 8} {
			id, downlink := uint64(index+1), rate.NewLimiter(downlinkRate, 1500)
			addresses[id] = fmt.Sprint("127.0.0.1:", id)
			config := transporttest.NewConfig(t, authority, id)
			require.NoError(t, config.Listener.Close())
			listener, err := network.Listen(addresses[id])
			require.NoError(t, err)
			config.Listener, config.Address = throttledListener{listener, downlink}, addresses[id]
			config.Dial = func(ctx context.Context, _ uint64, address string) (net.Conn, error) {
				connection, err := network.DialContext(ctx, "tcp", address)
				return throttledConnection{connection, downlink}, err
			}
			endpoints = append(endpoints, transporttest.Start(t, config))
		}
		for _, endpoint := range endpoints {
			endpoint.SetPeers(addresses)
		}
		time.Sleep(20 * time.Second)
		for _, endpoint := range endpoints[:3] {
			for lane := range lanes.Count {
				if endpoint.IsConnected(4, lane) {
					laneCount++
				}
			}
		}
	})
	return laneCount
}

// Expected to fail: a replica on a link of 100 kbit/s connects to its peers. Their handshakes share the link, time out and start again.
func TestKnownIssueHandshakesTimeOutOnAVerySlowLink(t *testing.T) {
	const expectedCount = 3 * int(lanes.Count)
	defer racedetector.LimitProcessors()()
	require.Equal(t, expectedCount, countConnectedLanes(t, 1_000_000))
	require.Less(t, countConnectedLanes(t, 100_000), expectedCount)
}
