package registry

import (
	"sort"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/outcometable"
	"github.com/wuyan-lending/bcr/internal/registry/recentclaims"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/internal/registry/statuscounts"
)

// The marks of a writerCache reach back further than the index of the claims keeps entries in memory.
const claimsPerSequenceMark, maxSequenceMarkCount = 1024, 1024

// writerCache spares apply its reads. It changes only the cost of an entry, never its result.
// It is valid for one database, whose writer owns it.
type writerCache struct {
	outcomes outcometable.RecentIDs
	// marks ascends.
	marks  []sequenceMark
	claims recentclaims.Cache
	counts *statuscounts.Writer
	// appender is nil in a simulation.
	appender   *claimlog.Appender
	pendingIDs pendingIDs

	// These are buffers.
	prefetches   prefetch.Queue
	decodedSeals []decodedSeal
	dueClaims    []recentclaims.Terms
	eventDecoder sealcodec.EventDecoder
	packedEvents []byte
	provenEvents registrypb.ProvenEvents
}

// pendingIDs has the sequence of each claim that the index may still lack, by its claimlog.HashID: first those of the current transaction,
// and then those of the previous one.
type pendingIDs [2]map[uint64]Sequence

// sequenceMark is the claim count at a commit index.
type sequenceMark struct {
	commitIndex  CommitIndex
	lastSequence Sequence
}

// newWriterCache returns an empty cache for the state with initial.
func newWriterCache(initial *counters) *writerCache {
	return &writerCache{
		outcomes: outcometable.NewRecentIDs(initial.CommitIndex),
		counts:   statuscounts.NewWriter(),
		marks:    []sequenceMark{{initial.CommitIndex, initial.LastSequence}},
	}
}

// recordCommit requires that the previous commit finishes before the next transaction.
func (c *writerCache) recordCommit(committed *counters) {
	c.pendingIDs = pendingIDs{make(map[uint64]Sequence, len(c.pendingIDs[0])), c.pendingIDs[0]}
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
