//go:build !purego

package treehash

import "github.com/ethereum/go-ethereum/common"

// PrefetchPath starts to load the differences in the path of a group into the processor's cache. Unlike a read, it does not wait for them.
//
//go:noescape
func PrefetchPath(differences *common.Hash, groupCount, groupIndex int)

// PrefetchBytes does the same for a positive number of bytes from start.
//
//go:noescape
func PrefetchBytes(start *byte, byteCount int)
