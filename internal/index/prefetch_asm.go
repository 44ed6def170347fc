//go:build (amd64 || arm64) && !purego

package index

// prefetchLines starts to load the cache lines from byte offset first through last of base. It never faults.
//
//go:noescape
func prefetchLines(base *byte, first, last uint64)
