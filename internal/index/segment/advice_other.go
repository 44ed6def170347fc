//go:build !linux

package segment

import "golang.org/x/sys/unix"

const mappingAdvice = unix.MADV_NORMAL
