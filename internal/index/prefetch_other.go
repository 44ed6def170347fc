//go:build !amd64 || purego

package index

import "runtime"

// prefetchBits uses independent loads, since Go has no prefetch instruction.
func prefetchBits(data bitString, positions []uint64) {
	var loaded uint64
	for _, position := range positions {
		loaded |= data.loadBits(position)
	}
	runtime.KeepAlive(loaded)
}
