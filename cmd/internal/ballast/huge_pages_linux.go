package ballast

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// The heap reuses the addresses of region, which keep the advice.
func init() {
	if os.Getenv("BCR_HUGE_PAGES") != "" {
		region := make([]byte, 3<<30)
		_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
		runtime.GC()
		runtime.GC()
	}
}
