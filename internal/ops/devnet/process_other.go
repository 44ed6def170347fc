//go:build !linux

package devnet

import "syscall"

// newProcessAttributes leaves the child in its parent's process group, where a terminal's signals reach it.
// Only Linux can also end the child after a SIGKILL of the parent.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
