//go:build !amd64 || purego

package treehash

import "github.com/ethereum/go-ethereum/common"

// PrefetchPath does nothing on this processor.
func PrefetchPath(*common.Hash, int, int) {}

// PrefetchBytes does nothing on this processor.
func PrefetchBytes(*byte, int) {}
