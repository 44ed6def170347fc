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
	// startClockMs is the time at which the process started. An empty record is long before it.
	startClockMs = 1 << (verificationTimeWidth - 2)
)

var processStartTime = time.Now()

func readClockMs() uint64 { return uint64(startClockMs + time.Since(processStartTime).Milliseconds()) }

// Reader reads a segment's data. It belongs to one goroutine.
//
// A mapped page can change at any time, so its checksum is verified after each use: every bit on which a result depends
// must pass TrackBits, which ReadBytes and ReadBits call, and the result is valid only if VerifyReadPages then succeeds.
// Until then values are arbitrary, so callers check err in unbounded loops.
type Reader struct {
	*Segment
	Err error
	// trustedFromMs, unless 0, is the time from which a verification by any reader spares this one its own.
	trustedFromMs uint64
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
	} else if position%PageBits+size > PageBits || !r.isTrusted(position/PageBits) {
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
func (r *Reader) Reset(target *Segment) { r.Segment, r.Err, r.readPages = target, nil, r.readPages[:0] }

// TrustVerifications lets a page count as verified if any reader has verified it since maxAge ago. 0 ends that.
func (r *Reader) TrustVerifications(maxAge time.Duration) {
	if r.trustedFromMs = 0; maxAge > 0 {
		r.trustedFromMs = readClockMs() - uint64(maxAge.Milliseconds())
	}
}

// PrefetchVerifications loads what TrackBits consults for the bit positions, in a loop whose cache misses overlap.
func (r *Reader) PrefetchVerifications(positions []uint64) {
	if r.trustedFromMs == 0 {
		return
	}
	records := r.verificationRecords
	for _, position := range positions {
		if index := position / PageBits % maxVerificationRecords; index < uint64(len(records)) {
			records[index].Load()
		}
	}
}

// isTrusted subtracts whole records: one of another page, or an older one, differs by more than any age.
func (r *Reader) isTrusted(page uint64) bool {
	return r.trustedFromMs != 0 &&
		r.verificationRecords[page%maxVerificationRecords].Load()-encodeVerification(page, r.trustedFromMs) < startClockMs
}

func encodeVerification(page, timeMs uint64) uint64 {
	return page/maxVerificationRecords<<verificationTimeWidth + timeMs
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
		if r.Err != nil || r.isTrusted(page) {
			continue
		}
		startMs := readClockMs()
		if r.Err = r.verifyPage(page); r.Err == nil {
			r.verificationRecords[page%maxVerificationRecords].Store(encodeVerification(page, startMs))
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
