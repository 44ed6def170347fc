//go:build !(amd64 || arm64) || purego

package search

import (
	"runtime"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// prefetchBits uses independent loads, since Go has no prefetch instruction.
func prefetchBits(data segment.BitString, positions []uint64, size uint64) {
	var loaded uint64
	for _, position := range positions {
		for distance := uint64(0); distance < size; distance += cacheLineSize {
			loaded |= data.LoadBits(position + 8*distance)
		}
	}
	runtime.KeepAlive(loaded)
}
