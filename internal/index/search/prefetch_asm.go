//go:build (amd64 || arm64) && !purego

package search

import "github.com/wuyan-lending/bcr/internal/index/segment"

// prefetchBits implements prefetchQueue.flush for at least one position. It never faults.
//
//go:noescape
func prefetchBits(data segment.BitString, positions []uint64, size uint64)
