package client

import (
	"context"
	"net"
	"time"
)

// unusedConnectionTimeout is below the servers' timeout for the first request of a connection.
const unusedConnectionTimeout = 5 * time.Second

// closeIfUnused closes each connection of dial that carries no request within unusedConnectionTimeout. A call that ends
// during its dial leaves one in the pool, where a later call would race the server's close.
func closeIfUnused(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &expiringConnection{Conn: socket, expiry: time.AfterFunc(unusedConnectionTimeout, func() { socket.Close() })}, nil
	}
}

type expiringConnection struct {
	net.Conn
	expiry *time.Timer
}

func (c *expiringConnection) Write(data []byte) (int, error) {
	c.expiry.Stop()
	return c.Conn.Write(data)
}

// NetConn returns the wrapped connection.
func (c *expiringConnection) NetConn() net.Conn { return c.Conn }
