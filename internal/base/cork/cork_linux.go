package cork

import "golang.org/x/sys/unix"

func setCork(descriptor uintptr, value int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, value)
}
