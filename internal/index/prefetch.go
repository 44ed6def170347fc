package index

const (
	// stageLength is the number of scopes or lists that a searcher takes through each step together.
	stageLength   = 32
	cacheLineSize = 64
	// prefetchedSlotLines is the number of cache lines, from its home slot, within which most addresses are found.
	prefetchedSlotLines = 3
)

// prefetcher brings cache lines in with a loop of independent loads, since Go has no prefetch instruction. The loaded
// bytes are discarded, so they need no checksum.
type prefetcher struct {
	prefetchedData []byte
	offsets        []uint64
	// sink keeps the compiler from removing the loads.
	sink byte
}

// prefetch queues the load of a byte of prefetchedData.
func (p *prefetcher) prefetch(offset uint64) { p.offsets = append(p.offsets, offset) }

func (p *prefetcher) loadPrefetched() {
	var loaded byte
	data := p.prefetchedData
	for _, offset := range p.offsets {
		if offset < uint64(len(data)) {
			loaded |= data[offset]
		}
	}
	p.sink, p.offsets = loaded, p.offsets[:0]
}
