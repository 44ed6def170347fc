//go:build !(amd64 || arm64) || purego

package index

import "runtime"

// prefetchBits uses independent loads, since Go has no prefetch instruction.
func prefetchBits(target *segment, positions []uint64, size uint64) {
	var loaded uint64
	for _, position := range positions {
		for distance := uint64(0); distance < size; distance += cacheLineSize {
			loaded |= target.data.loadBits(position + 8*distance)
		}
	}
	runtime.KeepAlive(loaded)
}
