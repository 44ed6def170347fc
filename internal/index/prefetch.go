package index

const cacheLineBits = 512

// prefetchBits starts to load the cache lines of size bits at a bit position, which may be out of range. Nothing is
// read, so the bits need no checksum.
func (s *segment) prefetchBits(position, size uint64) {
	prefetchLines(&s.data[0], position/8, (position+size)/8)
}
