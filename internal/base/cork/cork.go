// Package cork joins consecutive writes to a TCP connection into full packets. crypto/tls writes each record of 16 KiB by itself,
// and on a virtual network a packet costs far more than its bytes. See journal/fewer-packets.md.
package cork

import (
	"net"
	"syscall"
)

// RecordBytes is the most plaintext that crypto/tls sends with one write.
const RecordBytes = 16 << 10

// wrapper is a connection on top of another, such as a *tls.Conn.
type wrapper interface{ NetConn() net.Conn }

// JoinWrites calls write, during which connection sends only full packets, and then sends the rest. write must wait for nothing but
// the connection. It changes no result, so a connection that cannot do this is left as it is.
func JoinWrites(connection net.Conn, write func()) {
	for wrapped, isWrapped := connection.(wrapper); isWrapped; wrapped, isWrapped = connection.(wrapper) {
		connection = wrapped.NetConn()
	}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { setCork(descriptor, 1) })
			defer func() { _ = raw.Control(func(descriptor uintptr) { setCork(descriptor, 0) }) }()
		}
	}
	write()
}
