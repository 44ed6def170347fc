package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/oracle"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

const (
	maxDrawAttempts = 10_000
	// invalidPoolDivisor is the ratio of a class's complete member sets to its sets of each other truth.
	invalidPoolDivisor = 16
)

// memberSet is the members of any claim of one subject and filter that starts within fromHeights and ends within
// throughHeights.
type memberSet struct {
	list                        *postingList
	fromHeights, throughHeights oracle.HeightRange
	history.Members
	// positions is released, and the fields after it are set, by proveMemberSets.
	positions oracle.Positions
	root      common.Hash
	proven    []byte
}

type poolKey struct {
	minMembers, maxMembers int
	truth                  history.Truth
}

// takeMemberSet returns the member set for the useCount-th claim of a class and truth: a new one until the pool is
// full, and then the pooled ones round-robin.
func (c *Corpus) takeMemberSet(random *rand.Rand, class workload.SizeClass, truth history.Truth, useCounts map[poolKey]int) (*memberSet, error) {
	key := poolKey{class.MinMembers, class.MaxMembers, truth}
	poolSize := class.MemberSetCount
	if truth != history.Complete {
		poolSize = 1 + poolSize/invalidPoolDivisor
	}
	poolIndex := useCounts[key] % poolSize
	useCounts[key]++
	if poolIndex == len(c.pools[key]) {
		set, err := drawMemberSet(random, c.postings, class.ChooseMemberCount(poolIndex), truth)
		if err != nil {
			return nil, err
		}
		c.pools[key] = append(c.pools[key], set)
	}
	return c.pools[key][poolIndex], nil
}

// memberSetKey is equal for sets that are cut from the same events.
type memberSetKey struct {
	list                    *postingList
	firstHeight, lastHeight uint64
}

// drawUnusedMemberSet returns a member set that no other claim of the plan has.
func (d *claimDrawer) drawUnusedMemberSet(class workload.SizeClass, truth history.Truth) (*memberSet, error) {
	pool := poolKey{class.MinMembers, class.MaxMembers, truth}
	memberCount := class.ChooseMemberCount(d.useCounts[pool])
	d.useCounts[pool]++
	for range maxDrawAttempts {
		set, err := drawMemberSet(d.random, d.corpus.postings, memberCount, truth)
		if err != nil {
			return nil, err
		}
		if key := (memberSetKey{set.list, set.fromHeights.Through, set.throughHeights.From}); !d.usedMemberSets[key] {
			d.usedMemberSets[key] = true
			return set, nil
		}
	}
	return nil, fmt.Errorf("the chain has no unused scope with %d members", memberCount)
}

// drawMemberSet cuts a set with memberCount members out of one of postings, which are sorted by descending length.
func drawMemberSet(random *rand.Rand, postings []*postingList, memberCount int, truth history.Truth) (*memberSet, error) {
	eventCount := memberCount
	if truth.HasOmission() {
		eventCount++
	}
	if truth == history.OmitsMiddle && eventCount < 3 {
		truth = history.OmitsLast
	}
	candidateCount := sort.Search(len(postings), func(i int) bool { return len(postings[i].positions) < eventCount })
	for attempt := 0; attempt < maxDrawAttempts && candidateCount > 0; attempt++ {
		// Later attempts prefer longer lists, which are more likely to have two events in a transaction.
		list := postings[random.IntN(1+(candidateCount-1)/(1+attempt))]
		start := random.IntN(len(list.positions) - eventCount + 1)
		if set := list.cutWholeBlocks(start, start+eventCount); set != nil && set.applyTruth(random, truth) {
			return set, nil
		}
	}
	return nil, fmt.Errorf("the chain has no scope with %d events for a claim of the kind %v", eventCount, truth)
}

// cutWholeBlocks returns the set of positions[start:end], or nil if no range of heights selects exactly those.
func (l *postingList) cutWholeBlocks(start, end int) *memberSet {
	set := &memberSet{
		list:           l,
		positions:      l.positions[start:end],
		fromHeights:    oracle.HeightRange{From: l.heights.From, Through: l.positions[start].Height},
		throughHeights: oracle.HeightRange{From: l.positions[end-1].Height, Through: l.heights.Through},
	}
	if start > 0 {
		set.fromHeights.From = l.positions[start-1].Height + 1
	}
	if end < len(l.positions) {
		if l.positions[end].Height == set.throughHeights.From {
			return nil
		}
		set.throughHeights.Through = l.positions[end].Height - 1
	}
	if set.fromHeights.From > set.fromHeights.Through {
		return nil
	}
	return set
}

// applyTruth removes the event that truth omits, if any. It reports false if the set has no such event.
func (s *memberSet) applyTruth(random *rand.Rand, truth history.Truth) bool {
	if truth.HasOmission() {
		index := chooseOmission(random, s.positions, truth)
		if index < 0 {
			return false
		}
		s.Omission = s.positions[index]
		s.positions = slices.Concat(s.positions[:index], s.positions[index+1:])
	}
	s.Truth, s.MemberCount = truth, uint32(len(s.positions))
	if s.MemberCount > 0 {
		s.LastMemberHeight = s.positions[s.MemberCount-1].Height
	}
	return true
}

// chooseOmission returns the index of the position to omit, or -1.
func chooseOmission(random *rand.Rand, positions oracle.Positions, truth history.Truth) int {
	switch truth {
	case history.OmitsLast:
		return len(positions) - 1
	case history.OmitsMiddle:
		return 1 + random.IntN(len(positions)-2)
	case history.OmitsInMemberTransaction:
		for _, i := range random.Perm(len(positions) - 1) {
			if positions[i].Height == positions[i+1].Height && positions[i].TxIndex == positions[i+1].TxIndex {
				return i + random.IntN(2)
			}
		}
		return -1
	default:
		return 0
	}
}

// drawScope returns one of the scopes whose events are those of the set.
func (s *memberSet) drawScope(random *rand.Rand) history.Scope {
	return history.Scope{
		Subject:       s.list.subject,
		FilterIndex:   s.list.filterIndex,
		FromHeight:    drawHeight(random, s.fromHeights),
		ThroughHeight: drawHeight(random, s.throughHeights),
	}
}

func drawHeight(random *rand.Rand, heights oracle.HeightRange) uint64 {
	return heights.From + random.Uint64N(heights.Through-heights.From+1)
}
