//go:build !amd64 || purego

package merkle

import "github.com/ethereum/go-ethereum/common"

const hasLanes = false

func hashLanes(*[laneCount]common.Hash, *byte, int, bool) {
	panic("merkle: hashLanes needs AVX-512")
}
