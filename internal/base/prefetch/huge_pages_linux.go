package prefetch

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// MakeTable returns count zero elements for random access. It asks the kernel for huge pages, with which a cache miss needs no
// walk of the page table.
func MakeTable[Element any](count int) []Element {
	const hugePageBytes = 2 << 20
	table := make([]Element, count)
	if size := count * int(unsafe.Sizeof(table[0])); size >= 2*hugePageBytes {
		// Go aligns large allocations to pages. A kernel without huge pages refuses the advice, which changes nothing.
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), size), unix.MADV_HUGEPAGE)
	}
	return table
}
