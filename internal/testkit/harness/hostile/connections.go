// Package hostile has clients that try to starve a test cluster on loopback, and an nginx with default settings.
package hostile

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const reconnectDelay = 500 * time.Millisecond

// Host is the last two bytes of a client's address in 127.0.0.0/16. Other clients have the address of Host 1.
type Host uint16

func (h Host) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(h>>8), byte(h))}}
	return dialer.DialContext(ctx, network, address)
}

// RepeatConcurrently calls send in count loops until ctx ends. Each call follows a delay of about meanDelay.
func RepeatConcurrently(ctx context.Context, count int, meanDelay time.Duration, send func()) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for range count {
		senders.Go(func() {
			for wait.SleepWithJitter(ctx, meanDelay) == nil {
				send()
			}
		})
	}
}

// StallRefutations keeps count requests without their body open on a replica, until ctx ends.
func (h Host) StallRefutations(ctx context.Context, replicaURL string, count int) {
	RepeatConcurrently(ctx, count, reconnectDelay, func() {
		connection, err := h.dialContext(ctx, "tcp", strings.TrimPrefix(replicaURL, "http://"))
		if err != nil {
			return
		}
		defer connection.Close()
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		_ = connection.(*net.TCPConn).SetLinger(0) // Sockets in TIME_WAIT would exhaust the machine's ports.
		fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: replica\r\nConnection: close\r\nContent-Type: application/proto\r\n"+
			"Content-Length: 65536\r\n\r\n", bcrv1connect.RegistryServiceRefuteProcedure)
		_, _ = connection.Read(make([]byte, 1))
	})
}
