package registry

import (
	"sort"

	"github.com/ethereum/go-ethereum/common"
	"github.com/wuyan-lending/bcr/internal/base/prefetch"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/statuscounts"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	// outcomeGenerationSize keeps at least the last 1.6 s of transfers and refusals at 10,000 a second.
	outcomeGenerationSize = 1 << 14
	// The marks of a writerCache reach back further than the index of the claims keeps entries in memory.
	claimsPerSequenceMark, maxSequenceMarkCount = 1024, 1024
)

// writerCache spares apply its reads. It changes only the cost of an entry, never its result.
// It is valid for one database, whose writer owns it.
type writerCache struct {
	// Together the generations hold every id that got a key in keyspace.OutcomeTable after previous.afterIndex.
	previous, current outcomeGeneration
	// marks ascends.
	marks  []sequenceMark
	claims recentClaims
	counts *statuscounts.Writer

	// These are buffers.
	prefetches   prefetch.Queue
	sealBatch    registrypb.SealBatch
	decodedSeals []decodedSeal
	dueClaims    []claimTerms
	events       []ledger.Event
	provenEvents registrypb.ProvenEvents
}

// outcomeGeneration is a set of ids, truncated to 8 bytes, that got their outcome after afterIndex.
type outcomeGeneration struct {
	afterIndex CommitIndex
	ids        map[uint64]bool
}

// sequenceMark is the claim count at a commit index.
type sequenceMark struct {
	commitIndex  CommitIndex
	lastSequence Sequence
}

// newWriterCache returns an empty cache for the state with initial.
func newWriterCache(initial *counters) *writerCache {
	return &writerCache{
		previous: outcomeGeneration{afterIndex: initial.CommitIndex},
		current:  outcomeGeneration{afterIndex: initial.CommitIndex, ids: make(map[uint64]bool)},
		counts:   statuscounts.NewWriter(),
		marks:    []sequenceMark{{initial.CommitIndex, initial.LastSequence}},
	}
}

func (c *writerCache) recordCommit(committed *counters) {
	if committed.LastSequence >= c.marks[len(c.marks)-1].lastSequence+claimsPerSequenceMark {
		c.marks = append(c.marks[max(len(c.marks)-maxSequenceMarkCount, 0):], sequenceMark{committed.CommitIndex, committed.LastSequence})
	}
}

// getFirstSequenceAfter returns a sequence that no claim sealed after commitIndex precedes.
func (c *writerCache) getFirstSequenceAfter(commitIndex CommitIndex) Sequence {
	count := sort.Search(len(c.marks), func(i int) bool { return c.marks[i].commitIndex > commitIndex })
	if count == 0 {
		return 1
	}
	return c.marks[count-1].lastSequence + 1
}

// addOutcome records that id got its outcome at commitIndex.
func (c *writerCache) addOutcome(id common.Hash, commitIndex CommitIndex) {
	c.current.ids[keyspace.ReadNumber(id[:], 0)] = true
	if len(c.current.ids) >= outcomeGenerationSize {
		c.previous, c.current = c.current, outcomeGeneration{afterIndex: commitIndex, ids: make(map[uint64]bool, outcomeGenerationSize)}
	}
}

// isOutcomeAbsent reports whether id, which had no outcome at absentAtIndex, certainly still has none.
func (c *writerCache) isOutcomeAbsent(id common.Hash, absentAtIndex CommitIndex) bool {
	truncated := keyspace.ReadNumber(id[:], 0)
	return absentAtIndex >= c.previous.afterIndex && !c.current.ids[truncated] && !c.previous.ids[truncated]
}
