//go:build (amd64 || arm64) && !purego

package index

// prefetchBits implements prefetchQueue.flush for at least one position. It never faults.
//
//go:noescape
func prefetchBits(target *segment, positions []uint64, size uint64)
