package index

const (
	// stageLength is the number of scopes, keys or lists that a query takes through each step together.
	stageLength   = 32
	cacheLineSize = 64
	// minPrefetchedSize is the segment size below which the slots are likely to be cached already.
	minPrefetchedSize = 4 << 20
)

// prefetcher overlaps cache misses, which are most of the cost of a query. Each step of a lookup needs the result of
// the previous load, so a query takes many lookups through one step at a time, and before each step loads the cache
// lines of all of them in a loop without dependencies. The loaded bytes are discarded, so they need no checksum.
type prefetcher struct {
	offsets [4 * stageLength]uint64
	count   int
	// sink keeps the compiler from removing the loads.
	sink byte
}

func (p *prefetcher) addOffset(offset uint64) {
	p.offsets[p.count] = offset
	p.count++
}

func (p *prefetcher) loadOffsets(data []byte) {
	var loaded byte
	for _, offset := range p.offsets[:p.count] {
		if offset < uint64(len(data)) {
			loaded |= data[offset]
		}
	}
	p.sink, p.count = loaded, 0
}
