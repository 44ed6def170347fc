package verdict

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
)

// maxBlockSegments balances the steps of a stretch between blocks against those within one.
const maxBlockSegments = 512

// addSpans returns the envelope of e's spans and added, which ascends by FromHeight. It rebuilds only the blocks that
// added overlaps.
func (e *envelope) addSpans(added []*span) envelope {
	merged, remaining := envelope{layer: e.layer, blocks: make(blockList, 0, len(e.blocks)+1)}, e.blocks
	for len(added) > 0 {
		unchangedCount := max(remaining.countBlocksThrough(added[0].FromHeight)-1, 0)
		merged.blocks, remaining = append(merged.blocks, remaining[:unchangedCount]...), remaining[unchangedCount:]
		blockCount, spanCount, endHeight := remaining.measureOverlap(added)
		var segments []segment
		for i := range blockCount {
			segments = append(segments, remaining[i].segments...)
		}
		merged.appendBlocks(mergeSegments(e.layer, segments, added[:spanCount], endHeight), endHeight)
		remaining, added = remaining[blockCount:], added[spanCount:]
	}
	merged.blocks = append(merged.blocks, remaining...)
	return merged
}

// measureOverlap returns the shortest prefixes of l and added, not empty unless l is, that end below endHeight, where
// the rest of both begins.
func (l blockList) measureOverlap(added []*span) (blockCount, spanCount int, endHeight uint64) {
	for ; spanCount == 0 || spanCount < len(added) && added[spanCount].FromHeight < endHeight; spanCount++ {
		if added[spanCount].ThroughHeight < endHeight {
			continue
		}
		if blockCount = max(l.countBlocksThrough(added[spanCount].ThroughHeight), 1); blockCount >= len(l) {
			return len(l), len(added), math.MaxUint64
		}
		endHeight = l[blockCount].segments[0].fromHeight
	}
	return blockCount, spanCount, endHeight
}

// mergeSegments returns the segments below endHeight of the spans of existing and added, without shortcuts.
func mergeSegments(selected layer, existing []segment, added []*span, endHeight uint64) []segment {
	merged := make([]segment, 0, len(existing)+len(added))
	active := spanHeap{layer: selected}
	for height := uint64(0); height < endHeight; {
		active.removeEnded(height)
		for ; len(existing) > 0 && existing[0].fromHeight <= height; existing = existing[1:] {
			active.addSpan(existing[0].span)
		}
		for ; len(added) > 0 && added[0].FromHeight <= height; added = added[1:] {
			active.addSpan(added[0])
		}
		nextHeight := endHeight
		if active.Len() > 0 {
			best := active.spans[0]
			if len(merged) == 0 || merged[len(merged)-1].span != best {
				merged = append(merged, segment{fromHeight: height, span: best})
			}
			nextHeight = best.ThroughHeight + 1
		}
		if len(existing) > 0 {
			nextHeight = min(nextHeight, existing[0].fromHeight)
		}
		if len(added) > 0 {
			nextHeight = min(nextHeight, added[0].FromHeight)
		}
		height = nextHeight
	}
	return merged
}

// appendBlocks appends segments in blocks of equal size. The following block starts at endHeight.
func (e *envelope) appendBlocks(segments []segment, endHeight uint64) {
	capacity := cap(segments)
	for blockCount := (len(segments)-1)/maxBlockSegments + 1; blockCount > 0; blockCount-- {
		chunk, chunkEndHeight := segments[:len(segments)/blockCount], endHeight
		if segments = segments[len(chunk):]; len(segments) > 0 {
			chunkEndHeight = segments[0].fromHeight
		}
		if len(chunk) < capacity {
			chunk = slices.Clone(chunk) // A block must not retain the memory of others.
		}
		e.blocks = append(e.blocks, newBlock(e.layer, chunk, chunkEndHeight))
	}
}

// newBlock sets the shortcuts of segments, which end below endHeight.
func newBlock(selected layer, segments []segment, endHeight uint64) block {
	single := blockList{{segments: segments}}
	for i := len(segments) - 1; i >= 0; i-- {
		current, rank := &segments[i], segments[i].span.getRank(selected)
		single[0].maxRank = max(single[0].maxRank, rank)
		current.shortcutIndex, current.shortcutMinRank = int32(i), rank
		if at, exists := single.findSuccessor(position{0, i}); exists && current.span.ThroughHeight+1 < endHeight {
			next := single.getSegment(at)
			current.shortcutIndex, current.shortcutLength, current.shortcutMinRank = next.shortcutIndex, next.shortcutLength+1, min(rank, next.shortcutMinRank)
		}
	}
	return single[0]
}

// spanHeap implements heap.Interface, with the span that an envelope prefers on top.
type spanHeap struct {
	layer layer
	spans []*span
}

// isPreferred is a total order, except between the open and the final span of one claim.
func (h *spanHeap) isPreferred(left, right *span) bool {
	if leftRank, rightRank := left.getRank(h.layer), right.getRank(h.layer); leftRank != rightRank {
		return leftRank > rightRank
	}
	return cmp.Or(cmp.Compare(right.ThroughHeight, left.ThroughHeight), cmp.Compare(left.Sequence, right.Sequence), cmp.Compare(left.seriesID, right.seriesID)) < 0
}

// addSpan adds a span that has started, unless the top span hides it to its end.
func (h *spanHeap) addSpan(added *span) {
	if h.Len() == 0 || added.ThroughHeight > h.spans[0].ThroughHeight || h.isPreferred(added, h.spans[0]) {
		heap.Push(h, added)
	}
}

// removeEnded removes spans until the top one reaches height.
func (h *spanHeap) removeEnded(height uint64) {
	for h.Len() > 0 && h.spans[0].ThroughHeight < height {
		heap.Pop(h)
	}
}

func (h *spanHeap) Len() int           { return len(h.spans) }
func (h *spanHeap) Less(i, j int) bool { return h.isPreferred(h.spans[i], h.spans[j]) }
func (h *spanHeap) Swap(i, j int)      { h.spans[i], h.spans[j] = h.spans[j], h.spans[i] }
func (h *spanHeap) Push(added any)     { h.spans = append(h.spans, added.(*span)) }

func (h *spanHeap) Pop() (removed any) {
	removed, h.spans = h.spans[len(h.spans)-1], h.spans[:len(h.spans)-1]
	return removed
}
