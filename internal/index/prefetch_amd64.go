//go:build !purego

package index

// prefetchBits starts to load the cache line of each bit position of data. It needs at least one, and never faults.
//
//go:noescape
func prefetchBits(data bitString, positions []uint64)
