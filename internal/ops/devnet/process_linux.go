package devnet

import "syscall"

// newProcessAttributes makes the kernel kill the child when its parent exits. The separate process group keeps
// a terminal's interrupt from the child, so that the parent can stop the processes in order.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
