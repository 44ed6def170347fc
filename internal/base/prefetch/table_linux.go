package prefetch

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// MakeTable returns count zero elements for random access, in huge pages if it fills some. In a virtual machine, the walk of the page tables
// for a small page takes several times as long as the cache miss. See journal/apply-without-disk-reads.md.
func MakeTable[Element any](count int) []Element {
	const hugePageBytes = 2 << 20
	table := make([]Element, count)
	if size := count * int(unsafe.Sizeof(table[0])); size >= 2*hugePageBytes {
		// Go aligns large allocations to pages. A kernel without huge pages refuses the advice, which changes nothing.
		_ = unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(&table[0])), size), unix.MADV_HUGEPAGE)
	}
	return table
}
