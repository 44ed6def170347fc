package prefetch

import "unsafe"

// MakeTable returns count zero elements, which must hold no pointers, for a hash table. Their memory is already mapped, in huge pages if
// the kernel has them. A new page that is first read and then written would fault twice, and interrupt the other processors.
func MakeTable[Element any](count int) []Element {
	const pageBytes = 4 << 10
	table := make([]Element, count)
	memory := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(table))), count*int(unsafe.Sizeof(table[0])))
	requestHugePages(memory)
	for offset := 0; offset < len(memory); offset += pageBytes {
		memory[offset] = 0
	}
	return table
}
