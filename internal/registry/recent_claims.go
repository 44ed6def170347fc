package registry

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
)

const (
	// maxRecentClaimCount takes 128 MiB.
	maxRecentClaimCount = 1 << 21
	// claimsPerChunk is the unit in which a recentClaims grows and shrinks.
	claimsPerChunk = 1024
)

// claimTerms is all that a tick needs to know about a claim outside a series. It fills a cache line.
type claimTerms struct {
	account common.Address
	// hasSubject reports that walletSlots is set.
	hasSubject, isInSeries, isSettled bool
	walletSlots                       walletversions.Slots
	bond, windowMs                    uint64
	sealIndex                         CommitIndex
	// windowStartMs is set only in a recentClaims, once a tick has started the window.
	windowStartMs ClockReading
}

func (c storedClaim) getTerms() claimTerms {
	terms := claimTerms{
		account: getAccount(c.record), isInSeries: c.isInSeries(), isSettled: c.settlement != nil,
		bond: c.record.GetBond(), windowMs: c.record.GetWindowMs(), sealIndex: getSealIndex(c.record),
	}
	if subject := getSubject(c.record); subject != nil {
		terms.hasSubject, terms.walletSlots = true, walletversions.HashWallet(*subject)
	}
	return terms
}

// recentClaims holds the terms of consecutive claims through the last one, so that neither a tick nor a refutation reads them from
// a file or looks up their settlements. It begins empty, and forgets the claims that are settled or exceed its limit. It changes
// only the cost of an entry, never its result. The store's writer owns it.
type recentClaims struct {
	// chunks has the claims from first and before end.
	first, end    Sequence
	chunks        []*[claimsPerChunk]claimTerms
	maxChunkCount int
}

// findTerms returns nil if c, which may be nil, lacks the claim with sequence.
func (c *recentClaims) findTerms(sequence Sequence) *claimTerms {
	if c == nil || sequence < c.first || sequence >= c.end {
		return nil
	}
	return &c.chunks[(sequence-c.first)/claimsPerChunk][(sequence-c.first)%claimsPerChunk]
}

// appendClaim adds the claim that has just been sealed. No claim through settledThrough is open.
func (c *recentClaims) appendClaim(sequence Sequence, terms *claimTerms, settledThrough Sequence) {
	if len(c.chunks) == 0 {
		c.first = sequence
	}
	if (sequence-c.first)%claimsPerChunk == 0 {
		var chunk *[claimsPerChunk]claimTerms
		for len(c.chunks) > 0 && (len(c.chunks) >= c.maxChunkCount || c.first+claimsPerChunk-1 <= settledThrough) {
			chunk, c.chunks[0] = c.chunks[0], nil
			c.first, c.chunks = c.first+claimsPerChunk, c.chunks[1:]
		}
		if chunk == nil {
			chunk = new([claimsPerChunk]claimTerms)
		}
		c.chunks = append(c.chunks, chunk)
	}
	c.end = sequence + 1
	*c.findTerms(sequence) = *terms
}

// loadTerms returns the terms of the claim with sequence.
func (l *claimLoader) loadTerms(sequence Sequence) (claimTerms, error) {
	if terms := l.recentClaims.findTerms(sequence); terms != nil {
		return *terms, nil
	}
	stored, err := l.loadClaim(sequence)
	return stored.getTerms(), err
}
