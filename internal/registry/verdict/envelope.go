package verdict

import (
	"iter"
	"math"
	"sort"
)

// envelope maps each height to the span of the highest rank that covers it. So the spans of at least some rank cover a
// height exactly if that span has the rank, and one envelope serves every minimum bond. The map depends only on the set
// of spans, not on the order in which they were added. An envelope is immutable, and shares blocks with its successors.
type envelope struct {
	layer  layer
	blocks blockList
}

// blockList ascends by height.
type blockList []block

// block is between 1 and maxBlockSegments segments that ascend by height.
type block struct {
	segments []segment
	maxRank  uint64
}

// segment is the heights from fromHeight to the next segment, or to the end of span if that is lower.
//
// Its successor is the segment that contains the height after span. Its shortcut is the last segment of the same block
// on the path of successors: shortcutLength steps away, with no rank below shortcutMinRank from here to there.
type segment struct {
	fromHeight                    uint64
	span                          *span
	shortcutIndex, shortcutLength int32
	shortcutMinRank               uint64
}

// position identifies a segment of a blockList.
type position struct{ blockIndex, segmentIndex int }

// stretch is a path of successors in an envelope: count distinct spans that cover adjacent heights.
type stretch struct {
	blocks  blockList
	first   position
	count   int32
	last    *span
	minRank uint64
}

func (l blockList) getSegment(at position) *segment {
	return &l[at.blockIndex].segments[at.segmentIndex]
}

// countBlocksThrough returns the number of blocks that start at or below height.
func (l blockList) countBlocksThrough(height uint64) int {
	return sort.Search(len(l), func(i int) bool { return l[i].segments[0].fromHeight > height })
}

// findSegment returns the last segment that starts at or below height, and whether it contains height. If there is no
// such segment, the position precedes the first one.
func (l blockList) findSegment(height uint64) (at position, containsHeight bool) {
	if at.blockIndex = l.countBlocksThrough(height) - 1; at.blockIndex < 0 {
		return position{0, -1}, false
	}
	segments := l[at.blockIndex].segments
	at.segmentIndex = sort.Search(len(segments), func(i int) bool { return segments[i].fromHeight > height }) - 1
	return at, segments[at.segmentIndex].span.ThroughHeight >= height
}

// findSuccessor returns the successor of a segment. That is usually the next segment, which needs no search.
func (l blockList) findSuccessor(at position) (next position, exists bool) {
	height := l.getSegment(at).span.ThroughHeight + 1
	if next = (position{at.blockIndex, at.segmentIndex + 1}); next.segmentIndex == len(l[at.blockIndex].segments) {
		next = position{at.blockIndex + 1, 0}
	}
	if next.blockIndex == len(l) {
		return next, false
	}
	if fromHeight := l.getSegment(next).fromHeight; fromHeight >= height {
		return next, fromHeight == height
	}
	return l.findSegment(height)
}

// findStretch returns the longest stretch from height without a rank below minRank. Its count is 0 if there is none.
func (e *envelope) findStretch(height, minRank uint64) stretch {
	at, exists := e.blocks.findSegment(height)
	found := stretch{blocks: e.blocks, first: at, minRank: math.MaxUint64}
	for ; exists; at, exists = e.blocks.findSuccessor(at) {
		current := e.blocks.getSegment(at)
		rank := current.shortcutMinRank
		if rank >= minRank {
			at.segmentIndex, found.count = int(current.shortcutIndex), found.count+current.shortcutLength
		} else if rank = current.span.getRank(e.layer); rank < minRank {
			break
		}
		found.count, found.last, found.minRank = found.count+1, e.blocks.getSegment(at).span, min(found.minRank, rank)
	}
	return found
}

// findCoveredHeight returns the lowest height above uncoveredHeight with a span of at least minRank, or math.MaxUint64.
func (e *envelope) findCoveredHeight(uncoveredHeight, minRank uint64) uint64 {
	at, _ := e.blocks.findSegment(uncoveredHeight)
	for ; at.blockIndex < len(e.blocks); at = (position{at.blockIndex + 1, -1}) {
		if e.blocks[at.blockIndex].maxRank < minRank {
			continue
		}
		for _, next := range e.blocks[at.blockIndex].segments[at.segmentIndex+1:] {
			if next.span.getRank(e.layer) >= minRank {
				return next.fromHeight
			}
		}
	}
	return math.MaxUint64
}

func (e *envelope) countSegments() (segmentCount int) {
	for i := range e.blocks {
		segmentCount += len(e.blocks[i].segments)
	}
	return segmentCount
}

// iterateSpans yields the spans of s, up to the first that reaches throughHeight.
func (s *stretch) iterateSpans(throughHeight uint64) iter.Seq[*span] {
	return func(yield func(*span) bool) {
		for at, remainingCount := s.first, s.count; remainingCount > 0; remainingCount-- {
			if current := s.blocks.getSegment(at).span; !yield(current) || current.ThroughHeight >= throughHeight {
				return
			}
			at, _ = s.blocks.findSuccessor(at)
		}
	}
}
