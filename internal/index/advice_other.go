//go:build !linux

package index

import "golang.org/x/sys/unix"

const mappingAdvice = unix.MADV_NORMAL
