//go:build !purego

package treehash

import "github.com/ethereum/go-ethereum/common"

// PrefetchPath starts to load the nodes that SumPath reads into the processor's cache. Unlike a read, it does not wait for them.
//
//go:noescape
func PrefetchPath(upperNodes *common.Hash, groupCount, groupIndex int)
