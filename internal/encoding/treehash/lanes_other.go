//go:build !amd64 || purego

package treehash

import "github.com/ethereum/go-ethereum/common"

var hasLanes, hasSHAExtensions bool

func hashLanes(*[LaneCount]common.Hash, *byte, int, bool) { panic("treehash: hashLanes needs AVX-512") }

func hashTwoMessages(*common.Hash, *byte, int) {
	panic("treehash: hashTwoMessages needs the SHA extensions")
}
