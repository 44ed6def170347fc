package prefetch

import "golang.org/x/sys/unix"

func requestHugePages(memory []byte) {
	const minBytes = 16 << 20
	if len(memory) >= minBytes { // Go aligns such an allocation to a page.
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A hint that is refused changes no result.
	}
}
