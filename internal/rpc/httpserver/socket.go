package httpserver

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the data that a connection's socket holds before sending it, so that a blocked write shows
// the client's progress. By default it resumes only after about 1 MiB, and a slow reader looks like a stalled one.
const maxUnsentBytes = 128 << 10

// listenTCP opens a socket whose connections inherit maxUnsentBytes.
func listenTCP(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		var optionErr error
		err := socket.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
		return errors.Join(err, optionErr)
	}}
	config.SetMultipathTCP(false) // Older kernels do not support the option on such a socket.
	return config.Listen(context.Background(), "tcp", address)
}
