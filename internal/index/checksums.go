package index

import (
	"fmt"
	"hash/crc32"
	"sort"
	"time"
)

const (
	// maxVerificationRecords bounds the pages of a segment whose latest verification is remembered.
	maxVerificationRecords = 1 << 16
	// A verification record has a time in milliseconds in its low verificationTimeWidth bits, and above them a tag of its page.
	verificationTimeWidth = 44
)

var processStartTime = time.Now()

// segmentReader reads a segment's data. It belongs to one goroutine.
//
// A mapped page can change at any time, so its checksum is verified after each use: every bit on which a result depends
// must pass trackBits, which readBytes and readBits call, and the result is valid only if verifyReadPages then succeeds.
// Until then values are arbitrary, so callers check err in unbounded loops.
type segmentReader struct {
	*segment
	err error
	// maxVerificationAge, unless 0, lets a page count as verified for that long after another reader verified it.
	maxVerificationAge time.Duration
	// readPages has the pages that await verification, with few repetitions: recentIndexes has, for each page number
	// modulo its length, the index at which readPages may have that page.
	readPages     []uint64
	recentIndexes [256]uint32
	isUntracked   bool
}

// trackBits fails unless size bits at a bit position are in the data, and adds their pages to r.readPages.
func (r *segmentReader) trackBits(position, size uint64) {
	if position >= r.DataSize*8 || size > r.DataSize*8-position {
		r.fail("an offset is past the end of the data")
		return
	}
	for page := position / pageBits; page*pageBits < position+size && !r.isUntracked; page++ {
		if index := &r.recentIndexes[uint8(page)]; int(*index) >= len(r.readPages) || r.readPages[*index] != page {
			*index, r.readPages = uint32(len(r.readPages)), append(r.readPages, page)
		}
	}
}

// searchTable is sort.Search over a sorted table of the segment. The two entries around the result determine it, so
// only their reads are tracked.
func (r *segmentReader) searchTable(length uint64, isAtOrAfter func(index uint64) bool) uint64 {
	r.isUntracked = true
	found := uint64(sort.Search(int(length), func(i int) bool { return isAtOrAfter(uint64(i)) }))
	r.isUntracked = false
	if found > 0 && isAtOrAfter(found-1) || found < length && !isAtOrAfter(found) {
		r.fail("a table changed while it was read")
	}
	return found
}

// verifyReadPages returns nil if the reads so far have succeeded, and their pages match their checksums.
func (r *segmentReader) verifyReadPages() error {
	pages := r.readPages
	r.readPages = pages[:0]
	if len(pages) == 0 {
		return r.err
	}
	nowMs, maxAgeMs := uint64(time.Since(processStartTime).Milliseconds()), uint64(r.maxVerificationAge.Milliseconds())
	for i := 0; i < len(pages) && r.err == nil; i++ {
		record := &r.verificationRecords[pages[i]%maxVerificationRecords]
		current := (pages[i]/maxVerificationRecords+1)<<verificationTimeWidth | truncateBits(nowMs, verificationTimeWidth)
		if current-record.Load() < maxAgeMs {
			continue
		}
		if r.err = r.verifyPage(pages[i]); r.err == nil {
			record.Store(current)
		}
	}
	return r.err
}

func (s *segment) verifyPage(page uint64) error {
	if !matchesChecksum(s.data[page*pageSize:min((page+1)*pageSize, s.DataSize)], s.data[s.DataSize+page*crc32.Size:]) {
		return s.markCorrupt(fmt.Sprintf("page %d does not match its checksum", page))
	}
	return nil
}

// verifyPagesFrom verifies the data from a byte offset on.
func (s *segment) verifyPagesFrom(offset uint64) (err error) {
	for page := offset / pageSize; page < countPages(s.DataSize) && err == nil; page++ {
		err = s.verifyPage(page)
	}
	return err
}

func (s *segment) verifyChecksums() error { return s.verifyPagesFrom(0) }
