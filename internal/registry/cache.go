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

// minPendingIDCount is the size of a generation of pendingIDs, unless the index lags. It is small enough for the processor's cache.
const minPendingIDCount = 1024

// pendingIDs has the sequence of each claim that the index may still lack, by its claimlog.HashID, in two generations.
type pendingIDs struct {
	newer, older map[uint64]Sequence
	// No sequence in older exceeds olderThrough.
	olderThrough Sequence
}

// addClaim forgets older claims only if they are among those through indexedThrough.
func (p *pendingIDs) addClaim(key uint64, sequence, indexedThrough Sequence) {
	if p.newer[key] = sequence; len(p.newer) >= minPendingIDCount && p.olderThrough <= indexedThrough {
		p.newer, p.older, p.olderThrough = make(map[uint64]Sequence, minPendingIDCount), p.newer, sequence
	}
}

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
