// Package shardhash holds the functions on which the shards of a source and its clients must agree.
package shardhash

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
)

// StripeLength is the number of consecutive blocks that one shard stores. journal/source-shards.md has the alternatives.
const StripeLength = 1 << 13

// SelectStripeOwner returns the shard that stores the block at blockIndex, which counts from the source's first height.
func SelectStripeOwner(blockIndex, stripeLength uint64, shardCount uint32) uint32 {
	return uint32(blockIndex / stripeLength % uint64(shardCount))
}

// HashAddress returns the hash that selects an address's shard, and its partition and slot in an index segment.
func HashAddress(address *common.Address) uint64 { return xxhash.Sum64(address[:]) }

// SelectShard returns the shard of the scopes of subject, which is nil for scopes without one. It uses the low bits of the hash,
// because the high bits select the partition and the slot.
func SelectShard(subject *common.Address, shardCount uint32) uint32 {
	if subject == nil || shardCount <= 1 {
		return 0
	}
	return uint32(HashAddress(subject)) % shardCount
}

// HashURL identifies a URL to whoever has it, without publishing it.
func HashURL(url string) uint64 {
	digest := sha256.Sum256([]byte(strings.TrimSuffix(url, "/")))
	return binary.BigEndian.Uint64(digest[:])
}
