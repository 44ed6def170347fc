package segment

import (
	"fmt"
	"hash/crc32"
	"sort"
	"time"
)

// Reader reads a segment's data. It belongs to one goroutine.
//
// A mapped page can change at any time, so its checksum is verified after each use: every bit on which a result depends
// must pass TrackBits, which ReadBytes and ReadBits call, and the result is valid only if VerifyReadPages then succeeds.
// Until then values are arbitrary, so callers check err in unbounded loops.
type Reader struct {
	*Segment
	Err error
	// MaxVerificationAge, unless 0, lets a page count as verified if such a reader has verified it within that time. It takes
	// effect at the next Reset.
	MaxVerificationAge time.Duration
	// trustedPages is nil, or has the pages that need no verification.
	trustedPages pageSet
	// readPages has the pages that await verification, with few repetitions: recentIndexes has, for each page number
	// modulo its length, the index at which readPages may have that page.
	readPages     []uint64
	recentIndexes [256]uint32
	isUntracked   bool
}

// TrackBits fails unless size bits at a bit position are in the data, and adds their pages to r.readPages.
func (r *Reader) TrackBits(position, size uint64) {
	if position >= r.DataSize*8 || size > r.DataSize*8-position {
		r.Fail("an offset is past the end of the data")
	} else if position%PageBits+size > PageBits || !r.trustedPages.hasPage(position/PageBits) {
		r.trackPages(position/PageBits, CountPages((position+size+7)/8))
	}
}

func (r *Reader) trackPages(page, endPage uint64) {
	for ; page < endPage && !r.isUntracked; page++ {
		if index := &r.recentIndexes[uint8(page)]; int(*index) >= len(r.readPages) || r.readPages[*index] != page {
			*index, r.readPages = uint32(len(r.readPages)), append(r.readPages, page)
		}
	}
}

// Reset makes r a reader of target that has read nothing.
func (r *Reader) Reset(target *Segment) {
	r.Segment, r.Err, r.readPages, r.trustedPages = target, nil, r.readPages[:0], nil
	if r.MaxVerificationAge > 0 {
		r.trustedPages = target.getVerifiedPages(r.MaxVerificationAge)
	}
}

// SearchTable is sort.Search over a sorted table of the segment. The two entries around the result determine it, so
// only their reads are tracked.
func (r *Reader) SearchTable(length uint64, isAtOrAfter func(index uint64) bool) uint64 {
	r.isUntracked = true
	found := uint64(sort.Search(int(length), func(i int) bool { return isAtOrAfter(uint64(i)) }))
	r.isUntracked = false
	if found > 0 && isAtOrAfter(found-1) || found < length && !isAtOrAfter(found) {
		r.Fail("a table changed while it was read")
	}
	return found
}

// VerifyReadPages returns nil if the reads so far have succeeded, and their pages match their checksums.
func (r *Reader) VerifyReadPages() error {
	for _, page := range r.readPages {
		if r.Err != nil || r.trustedPages.hasPage(page) {
			continue
		}
		if r.Err = r.verifyPage(page); r.Err == nil {
			r.trustedPages.addPage(page)
		}
	}
	r.readPages = r.readPages[:0]
	return r.Err
}

func (s *Segment) verifyPage(page uint64) error {
	if !matchesChecksum(s.Data[page*PageSize:min((page+1)*PageSize, s.DataSize)], s.Data[s.DataSize+page*crc32.Size:]) {
		return s.markCorrupt(fmt.Sprintf("page %d does not match its checksum", page))
	}
	return nil
}

// VerifyPagesFrom verifies the data from a byte offset on.
func (s *Segment) VerifyPagesFrom(offset uint64) error {
	return CatchPageFaults(func() (err error) {
		for page := offset / PageSize; page < CountPages(s.DataSize) && err == nil; page++ {
			err = s.verifyPage(page)
		}
		return err
	}, s)
}

// VerifyChecksums verifies every page of the data.
func (s *Segment) VerifyChecksums() error { return s.VerifyPagesFrom(0) }
