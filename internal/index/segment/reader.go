package segment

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

// Reader reads a segment's data. It belongs to one goroutine.
//
// A mapped page can change at any time, so its checksum is verified after each use: every bit on which a result depends
// must pass TrackBits, which ReadBytes and ReadBits call, and the result is valid only if VerifyReadPages then succeeds.
// Until then values are arbitrary, so callers check err in unbounded loops.
type Reader struct {
	*Segment
	Err error
	// MaxVerificationAge, unless 0, lets a page count as verified for that long after another reader verified it.
	MaxVerificationAge time.Duration
	// ReadPages has the pages that await verification, with few repetitions: recentIndexes has, for each page number
	// modulo its length, the index at which ReadPages may have that page.
	ReadPages     []uint64
	recentIndexes [256]uint32
	isUntracked   bool
}

// TrackBits fails unless size bits at a bit position are in the data, and adds their pages to r.ReadPages.
func (r *Reader) TrackBits(position, size uint64) {
	if position >= r.DataSize*8 || size > r.DataSize*8-position {
		r.Fail("an offset is past the end of the data")
		return
	}
	for page := position / PageBits; page*PageBits < position+size && !r.isUntracked; page++ {
		if index := &r.recentIndexes[uint8(page)]; int(*index) >= len(r.ReadPages) || r.ReadPages[*index] != page {
			*index, r.ReadPages = uint32(len(r.ReadPages)), append(r.ReadPages, page)
		}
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
	pages := r.ReadPages
	r.ReadPages = pages[:0]
	if len(pages) == 0 {
		return r.Err
	}
	nowMs, maxAgeMs := uint64(time.Since(processStartTime).Milliseconds()), uint64(r.MaxVerificationAge.Milliseconds())
	for i := 0; i < len(pages) && r.Err == nil; i++ {
		record := &r.verificationRecords[pages[i]%maxVerificationRecords]
		current := (pages[i]/maxVerificationRecords+1)<<verificationTimeWidth | TruncateBits(nowMs, verificationTimeWidth)
		if current-record.Load() < maxAgeMs {
			continue
		}
		if r.Err = r.verifyPage(pages[i]); r.Err == nil {
			record.Store(current)
		}
	}
	return r.Err
}

func (s *Segment) verifyPage(page uint64) error {
	if !matchesChecksum(s.Data[page*PageSize:min((page+1)*PageSize, s.DataSize)], s.Data[s.DataSize+page*crc32.Size:]) {
		return s.markCorrupt(fmt.Sprintf("page %d does not match its checksum", page))
	}
	return nil
}

// VerifyPagesFrom verifies the data from a byte offset on.
func (s *Segment) VerifyPagesFrom(offset uint64) (err error) {
	for page := offset / PageSize; page < CountPages(s.DataSize) && err == nil; page++ {
		err = s.verifyPage(page)
	}
	return err
}

// VerifyChecksums verifies every page of the data.
func (s *Segment) VerifyChecksums() error { return s.VerifyPagesFrom(0) }
