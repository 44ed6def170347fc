// Package stripe divides the heights of a source among its shards.
package stripe

import (
	"fmt"
	"math/bits"

	"github.com/wuyan-lending/bcr/internal/base/shardhash"
)

const (
	// DefaultLength is the stripe length of every deployment.
	DefaultLength = shardhash.StripeLength
	// MinLength is the shortest stripe. Tests use it.
	MinLength = 32
)

// Layout is one shard's view of the division. A stripe is Length consecutive heights, counted from FirstHeight, and the shards own
// the stripes in round-robin order. Length is a power of two, so a stripe is a subtree of the header log.
//
// A shard also holds the recent blocks of every owner, so that it follows, attests and relays the head without another shard.
// The zero value is an undivided source, which owns every height. A Layout is a stored format.
type Layout struct {
	FirstHeight uint64 `json:"first_height"`
	Length      uint64 `json:"length"`
	ShardIndex  uint32 `json:"shard_index"`
	ShardCount  uint32 `json:"shard_count"`
}

// Validate returns an error unless l is the layout of a divided source.
func (l Layout) Validate() error {
	if bits.OnesCount64(l.Length) != 1 || l.Length < MinLength || l.ShardIndex >= l.ShardCount {
		return fmt.Errorf("the layout is %s; expected an index below the count, and a power of two from %d as the length", l, MinLength)
	}
	return nil
}

// String describes l for error messages.
func (l Layout) String() string {
	return fmt.Sprintf("shard %d/%d with stripes of %d blocks", l.ShardIndex, l.ShardCount, l.Length)
}

// IsDivided reports whether l is not the zero value. Only IsOwned and GetRecentHeight accept that value.
func (l Layout) IsDivided() bool { return l.Length != 0 }

// SelectOwner returns the index of the shard that owns height.
func (l Layout) SelectOwner(height uint64) uint32 {
	return shardhash.SelectStripeOwner(height-l.FirstHeight, l.Length, l.ShardCount)
}

// IsOwned reports whether this shard owns height.
func (l Layout) IsOwned(height uint64) bool {
	return !l.IsDivided() || l.SelectOwner(height) == l.ShardIndex
}

// GetStart returns the first height of the stripe of height.
func (l Layout) GetStart(height uint64) uint64 { return height - (height-l.FirstHeight)%l.Length }

// GetEnd returns the first height after the stripe of height.
func (l Layout) GetEnd(height uint64) uint64 { return l.GetStart(height) + l.Length }

// GetRecentHeight returns the lowest recent height of a chain that ends before nextHeight: the start of its last complete stripe.
func (l Layout) GetRecentHeight(nextHeight uint64) uint64 {
	if !l.IsDivided() || nextHeight < l.FirstHeight+l.Length {
		return l.FirstHeight
	}
	return l.GetStart(nextHeight) - l.Length
}
