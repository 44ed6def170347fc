package outcometable

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
)

// generationSize keeps at least the last 1.6 s of transfers and refusals at 10,000 a second.
const generationSize = 1 << 14

// RecentIDs spares apply the lookup of an id that a proposer has recently found absent. Together its generations hold every id that
// got an outcome after previous.afterIndex. One goroutine owns it.
type RecentIDs struct{ previous, current generation }

// generation is a set of ids, truncated to 8 bytes, that got their outcome after afterIndex.
type generation struct {
	afterIndex statemachine.CommitIndex
	ids        map[uint64]bool
}

// NewRecentIDs returns the empty set of the state at commitIndex.
func NewRecentIDs(commitIndex statemachine.CommitIndex) RecentIDs {
	return RecentIDs{previous: generation{afterIndex: commitIndex}, current: generation{afterIndex: commitIndex, ids: make(map[uint64]bool)}}
}

// AddID records that id got its outcome at commitIndex.
func (r *RecentIDs) AddID(id common.Hash, commitIndex statemachine.CommitIndex) {
	r.current.ids[keyspace.ReadNumber(id[:], 0)] = true
	if len(r.current.ids) >= generationSize {
		r.previous, r.current = r.current, generation{afterIndex: commitIndex, ids: make(map[uint64]bool, generationSize)}
	}
}

// IsAbsent reports whether id, which had no outcome at absentAtIndex, certainly still has none.
func (r *RecentIDs) IsAbsent(id common.Hash, absentAtIndex statemachine.CommitIndex) bool {
	truncated := keyspace.ReadNumber(id[:], 0)
	return absentAtIndex >= r.previous.afterIndex && !r.current.ids[truncated] && !r.previous.ids[truncated]
}
