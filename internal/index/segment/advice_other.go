//go:build !linux

package segment

import "golang.org/x/sys/unix"

const mappingAdvice, loadingAdvice = unix.MADV_NORMAL, unix.MADV_WILLNEED
