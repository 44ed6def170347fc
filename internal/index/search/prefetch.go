package search

import "github.com/wuyan-lending/bcr/internal/index/segment"

const (
	cacheLineSize = 64
	cacheLineBits = 8 * cacheLineSize
)

// prefetchQueue collects bit positions of a segment, to prefetch them in one tight loop. A prefetch that misses the TLB
// retires only after its page walk, so only prefetches that are a few instructions apart overlap.
type prefetchQueue []uint64

// addPosition queues the cache line of a bit position, which may be out of range.
func (q *prefetchQueue) addPosition(position uint64) { *q = append(*q, position) }

// addEnds is addRange for a size that seldom exceeds a cache line.
func (q *prefetchQueue) addEnds(position, size uint64) { *q = append(*q, position, position+size) }

// addRange queues the cache lines of size bits at a bit position.
func (q *prefetchQueue) addRange(position, size uint64) {
	queue := *q
	for distance := uint64(0); distance < size; distance += cacheLineBits {
		queue = append(queue, position+distance)
	}
	*q = append(queue, position+size)
}

// prefetchLines starts to load a line for every cacheLineSize of size bytes from each queued position. Nothing is read, so
// the lines need no checksum.
func (q *prefetchQueue) prefetchLines(target *segment.Reader, size uint64) {
	if len(*q) > 0 {
		prefetchBits(target.Data, *q, size)
		*q = (*q)[:0]
	}
}

// addCountedTags queues what CountTags reads.
func (q *prefetchQueue) addCountedTags(rows segment.CountRows, first, end uint64) {
	if rows.IsShort(end - first) {
		q.addTags(rows, first, end)
		return
	}
	for _, index := range [...]uint64{first, end} {
		rowIndex := rows.SelectRow(index)
		if rowIndex < rows.RowCount {
			q.addRange(rows.LocateRow(rowIndex), rows.GetRowSize())
		}
		rowFirst := rows.GetFirstPosting(rowIndex)
		q.addTags(rows, min(index, rowFirst), max(index, rowFirst))
	}
}

func (q *prefetchQueue) addTags(rows segment.CountRows, first, end uint64) {
	if first < end {
		q.addRange(rows.LocateTags()+first*rows.TagWidth, (end-first)*rows.TagWidth)
	}
}
