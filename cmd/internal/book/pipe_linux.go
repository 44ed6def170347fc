package book

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wuyan-lending/bcr/internal/base/wait"
)

// waitForPipeReader returns once the buffer of pipe is empty. It returns EPIPE if the reader has closed the pipe before that.
func waitForPipeReader(ctx context.Context, pipe *os.File) error {
	backoff := wait.Backoff{Min: 100 * time.Microsecond, Max: 50 * time.Millisecond}
	for {
		descriptors := []unix.PollFd{{Fd: int32(pipe.Fd())}}
		_, pollErr := unix.Poll(descriptors, 0)
		if errors.Is(pollErr, unix.EINTR) {
			continue
		}
		unreadBytes, countErr := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
		if err := cmp.Or(pollErr, countErr); err != nil || unreadBytes == 0 {
			return err
		}
		if descriptors[0].Revents&unix.POLLERR != 0 {
			return &os.PathError{Op: "write", Path: pipe.Name(), Err: unix.EPIPE}
		}
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}
