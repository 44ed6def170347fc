//go:build !amd64 || purego

package treehash

import "github.com/ethereum/go-ethereum/common"

// HasLanes reports whether HashLanes is available.
const HasLanes = false

// HashLanes panics, because HasLanes is false.
func HashLanes(*[LaneCount]common.Hash, *byte, int, bool) {
	panic("treehash: HashLanes needs AVX-512")
}
