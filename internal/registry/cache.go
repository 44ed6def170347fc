package registry

import "github.com/ethereum/go-ethereum/common"

const (
	maxCachedBalances = 1 << 18
	// outcomeGenerationSize keeps at least the last 1.6 s of ids at 10,000 claims a second.
	outcomeGenerationSize = 1 << 14
)

// writerCache spares apply its two random reads per claim. It changes only the cost of an entry, never its result.
// It is valid for one database, whose writer owns it.
type writerCache struct {
	// balances holds committed values.
	balances map[common.Address]funds
	// Together the generations hold every id that got its outcome after previous.afterIndex.
	previous, current outcomeGeneration
}

// outcomeGeneration is a set of ids, truncated to 8 bytes, that got their outcome after afterIndex.
type outcomeGeneration struct {
	afterIndex CommitIndex
	ids        map[uint64]bool
}

// newWriterCache returns an empty cache for the state at commitIndex.
func newWriterCache(commitIndex CommitIndex) *writerCache {
	return &writerCache{
		balances: make(map[common.Address]funds),
		previous: outcomeGeneration{afterIndex: commitIndex},
		current:  outcomeGeneration{afterIndex: commitIndex, ids: make(map[uint64]bool)},
	}
}

func (c *writerCache) putBalance(account common.Address, balance funds) {
	if len(c.balances) >= maxCachedBalances {
		clear(c.balances)
	}
	c.balances[account] = balance
}

// addOutcome records that id got its outcome at commitIndex.
func (c *writerCache) addOutcome(id common.Hash, commitIndex CommitIndex) {
	c.current.ids[readNumber(id[:], 0)] = true
	if len(c.current.ids) >= outcomeGenerationSize {
		c.previous, c.current = c.current, outcomeGeneration{afterIndex: commitIndex, ids: make(map[uint64]bool, outcomeGenerationSize)}
	}
}

// isOutcomeAbsent reports whether id, which had no outcome at absentAtIndex, certainly still has none.
func (c *writerCache) isOutcomeAbsent(id common.Hash, absentAtIndex CommitIndex) bool {
	truncated := readNumber(id[:], 0)
	return absentAtIndex >= c.previous.afterIndex && !c.current.ids[truncated] && !c.previous.ids[truncated]
}
