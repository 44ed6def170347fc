// Package recentclaims keeps in memory what ticks and refutations need to know about the newest claims.
package recentclaims

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
)

const (
	// DefaultClaimCount takes 128 MiB.
	DefaultClaimCount = 1 << 21
	// claimsPerChunk is the unit in which a Cache grows and shrinks.
	claimsPerChunk = 1024
)

// Terms is all that a tick needs to know about a claim outside a series. It fills a cache line.
type Terms struct {
	Account common.Address
	// HasSubject reports that WalletSlots is set.
	HasSubject, IsInSeries, IsSettled, IsRefuted bool
	WalletSlots                                  walletversions.Slots
	Bond, WindowMs                               uint64
	SealIndex                                    statemachine.CommitIndex
	// WindowStartMs is set only in a Cache, once a tick has started the window.
	WindowStartMs statemachine.ClockReading
}

// Cache holds the terms of consecutive claims through the last one, so that neither a tick nor a refutation reads them from
// a file or looks up their settlements. It forgets the claims that are settled or exceed its limit. It changes
// only the cost of an entry, never its result. The store's writer owns it.
type Cache struct {
	// chunks has the claims from first and before end.
	first, end    claimlog.Sequence
	chunks        []*[claimsPerChunk]Terms
	maxChunkCount int
}

// New returns an empty cache of about maxClaimCount claims.
func New(maxClaimCount int) Cache { return Cache{maxChunkCount: max(maxClaimCount/claimsPerChunk, 1)} }

// ReserveClaims fills the empty c with zero terms for as many of the last claims from first through last as it can hold. It returns the first of
// those, and the caller sets their terms.
func (c *Cache) ReserveClaims(first, last claimlog.Sequence) claimlog.Sequence {
	c.end = last + 1
	c.first = c.end - min(c.end-first, claimlog.Sequence(c.maxChunkCount*claimsPerChunk))
	for sequence := c.first; sequence < c.end; sequence += claimsPerChunk {
		c.chunks = append(c.chunks, new([claimsPerChunk]Terms))
	}
	return c.first
}

// FindTerms returns nil if c, which may be nil, lacks the claim with sequence.
func (c *Cache) FindTerms(sequence claimlog.Sequence) *Terms {
	if c == nil || sequence < c.first || sequence >= c.end {
		return nil
	}
	return &c.chunks[(sequence-c.first)/claimsPerChunk][(sequence-c.first)%claimsPerChunk]
}

// AppendClaim adds the claim that has just been sealed. No claim through settledThrough is open.
func (c *Cache) AppendClaim(sequence claimlog.Sequence, terms *Terms, settledThrough claimlog.Sequence) {
	if len(c.chunks) == 0 {
		c.first = sequence
	}
	if (sequence-c.first)%claimsPerChunk == 0 {
		var chunk *[claimsPerChunk]Terms
		for len(c.chunks) > 0 && (len(c.chunks) >= c.maxChunkCount || c.first+claimsPerChunk-1 <= settledThrough) {
			chunk, c.chunks[0] = c.chunks[0], nil
			c.first, c.chunks = c.first+claimsPerChunk, c.chunks[1:]
		}
		if chunk == nil {
			chunk = new([claimsPerChunk]Terms)
		}
		c.chunks = append(c.chunks, chunk)
	}
	c.end = sequence + 1
	*c.FindTerms(sequence) = *terms
}
