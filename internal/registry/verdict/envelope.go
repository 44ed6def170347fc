package verdict

import (
	"cmp"
	"container/heap"
	"iter"
	"math"
	"slices"
	"sort"
)

const (
	noSegment = -1
	// segmentsPerBlock is the number of segments that one element of envelope.maxRanks summarizes.
	segmentsPerBlock = 128
)

// envelope maps each height to the span of the highest rank that covers it. So the spans of at least some rank cover a
// height exactly if that span has the rank, and one envelope serves every minimum bond. It depends only on the set of
// its spans, not on the order in which they were added. It is immutable.
type envelope struct {
	layer layer
	// segments ascend by fromHeight.
	segments []segment
	maxRanks []uint64
}

// segment is the heights from fromHeight to the next segment, or to the end of span if that is lower.
type segment struct {
	fromHeight uint64
	span       *span
	// next is the segment at the height after span, or noSegment. These links form a forest, in which depth is the
	// distance to the root, and jump is a skew-binary ancestor link: any ancestor is O(log n) links away.
	next, jump, depth int32
	// jumpMinRank is the lowest rank on the path from next through jump.
	jumpMinRank uint64
}

// stretch is a path along the next links of an envelope: count distinct spans that cover adjacent heights.
type stretch struct {
	envelope     *envelope
	first, count int32
	last         *span
	minRank      uint64
}

func (e *envelope) getRank(index int32) uint64 { return e.segments[index].span.getRank(e.layer) }

// addSpans returns the envelope of e's spans and added, which ascends by FromHeight.
func (e *envelope) addSpans(added []*span) envelope {
	segments := make([]segment, 0, len(e.segments)+len(added))
	remaining, active := e.segments, spanHeap{layer: e.layer}
	for height := uint64(0); height != math.MaxUint64; {
		active.removeEnded(height)
		for ; len(remaining) > 0 && remaining[0].fromHeight <= height; remaining = remaining[1:] {
			heap.Push(&active, remaining[0].span)
		}
		for ; len(added) > 0 && added[0].FromHeight <= height; added = added[1:] {
			heap.Push(&active, added[0])
		}
		nextHeight := uint64(math.MaxUint64)
		if active.Len() > 0 {
			best := active.spans[0]
			if len(segments) == 0 || active.compareSpans(segments[len(segments)-1].span, best) != 0 {
				segments = append(segments, segment{fromHeight: height, span: best})
			}
			nextHeight = best.ThroughHeight + 1
		}
		if len(remaining) > 0 {
			nextHeight = min(nextHeight, remaining[0].fromHeight)
		}
		if len(added) > 0 {
			nextHeight = min(nextHeight, added[0].FromHeight)
		}
		height = nextHeight
	}
	merged := envelope{layer: e.layer, segments: segments}
	if len(segments) < cap(segments)/2 {
		merged.segments = slices.Clone(segments)
	}
	merged.linkSegments()
	return merged
}

// linkSegments sets the links of every segment, and maxRanks for the full blocks.
func (e *envelope) linkSegments() {
	e.maxRanks = make([]uint64, len(e.segments)/segmentsPerBlock)
	for i := int32(len(e.segments)) - 1; i >= 0; i-- {
		if block := int(i / segmentsPerBlock); block < len(e.maxRanks) {
			e.maxRanks[block] = max(e.maxRanks[block], e.getRank(i))
		}
		current := &e.segments[i]
		if current.next = i + 1; int(i+1) == len(e.segments) || e.segments[i+1].fromHeight > current.span.ThroughHeight+1 {
			current.next = noSegment
		} else if e.segments[i+1].fromHeight <= current.span.ThroughHeight {
			current.next = e.findSegment(current.span.ThroughHeight + 1)
		}
		if current.next == noSegment {
			current.jump, current.jumpMinRank = i, math.MaxUint64
			continue
		}
		parent := &e.segments[current.next]
		current.depth, current.jump, current.jumpMinRank = parent.depth+1, current.next, e.getRank(current.next)
		if middle := &e.segments[parent.jump]; parent.depth-middle.depth == middle.depth-e.segments[middle.jump].depth {
			current.jump, current.jumpMinRank = middle.jump, min(current.jumpMinRank, parent.jumpMinRank, middle.jumpMinRank)
		}
	}
}

// countSegmentsThrough returns the number of segments that start at or below height.
func (e *envelope) countSegmentsThrough(height uint64) int32 {
	return int32(sort.Search(len(e.segments), func(i int) bool { return e.segments[i].fromHeight > height }))
}

// findSegment returns the index of the segment that contains height, or noSegment.
func (e *envelope) findSegment(height uint64) int32 {
	if index := e.countSegmentsThrough(height) - 1; index >= 0 && e.segments[index].span.ThroughHeight >= height {
		return index
	}
	return noSegment
}

// findStretch returns the longest stretch from height whose ranks are accepted. Its count is 0 if there is none.
func (e *envelope) findStretch(height uint64, isAccepted rankPredicate) stretch {
	first := e.findSegment(height)
	if first == noSegment || !isAccepted(e.getRank(first)) {
		return stretch{}
	}
	current, minRank := &e.segments[first], e.getRank(first)
	for current.next != noSegment {
		index, rank := current.jump, current.jumpMinRank
		if rank < minRank && !isAccepted(rank) {
			if index, rank = current.next, e.getRank(current.next); rank < minRank && !isAccepted(rank) {
				break
			}
		}
		current, minRank = &e.segments[index], min(minRank, rank)
	}
	return stretch{envelope: e, first: first, count: e.segments[first].depth - current.depth + 1, last: current.span, minRank: minRank}
}

// findCoveredHeight returns the lowest height above uncoveredHeight with a span of at least minRank, or math.MaxUint64.
func (e *envelope) findCoveredHeight(uncoveredHeight, minRank uint64) uint64 {
	for i := e.countSegmentsThrough(uncoveredHeight); int(i) < len(e.segments); i++ {
		if block := i / segmentsPerBlock; int(block) < len(e.maxRanks) && e.maxRanks[block] < minRank {
			i = (block+1)*segmentsPerBlock - 1
		} else if e.getRank(i) >= minRank {
			return e.segments[i].fromHeight
		}
	}
	return math.MaxUint64
}

// iterateSpans yields the spans of s, up to the first that reaches throughHeight.
func (s stretch) iterateSpans(throughHeight uint64) iter.Seq[*span] {
	return func(yield func(*span) bool) {
		for index, remainingCount := s.first, s.count; remainingCount > 0; remainingCount-- {
			current := &s.envelope.segments[index]
			if !yield(current.span) || current.span.ThroughHeight >= throughHeight {
				return
			}
			index = current.next
		}
	}
}

// spanHeap implements heap.Interface, with the span that an envelope prefers on top.
type spanHeap struct {
	layer layer
	spans []*span
}

// compareSpans is a total order, in which only the open and the final span of one claim can be equal.
func (h *spanHeap) compareSpans(left, right *span) int {
	return cmp.Or(
		cmp.Compare(right.getRank(h.layer), left.getRank(h.layer)),
		cmp.Compare(right.ThroughHeight, left.ThroughHeight),
		cmp.Compare(left.Sequence, right.Sequence),
		cmp.Compare(left.seriesID, right.seriesID),
	)
}

// removeEnded removes spans until the top one reaches height.
func (h *spanHeap) removeEnded(height uint64) {
	for h.Len() > 0 && h.spans[0].ThroughHeight < height {
		heap.Pop(h)
	}
}

func (h *spanHeap) Len() int           { return len(h.spans) }
func (h *spanHeap) Less(i, j int) bool { return h.compareSpans(h.spans[i], h.spans[j]) < 0 }
func (h *spanHeap) Swap(i, j int)      { h.spans[i], h.spans[j] = h.spans[j], h.spans[i] }
func (h *spanHeap) Push(added any)     { h.spans = append(h.spans, added.(*span)) }

func (h *spanHeap) Pop() (removed any) {
	removed, h.spans = h.spans[len(h.spans)-1], h.spans[:len(h.spans)-1]
	return removed
}
