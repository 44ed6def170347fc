package bodystore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// versionOffset is the position of the format version in a record header.
	versionOffset    = 4
	searchChunkBytes = 1 << 20
	pageBytes        = 4 << 10
	// maxFailedPageCount bounds the slow reads in one segment. Beyond it, a chunk with a read error is skipped whole.
	maxFailedPageCount = 256
	// searchStepBytes is the amount read after which a step of the search starts no further segment.
	searchStepBytes = 64 << 20
)

// VerifyFunc returns an error unless body has the members root of its claim.
type VerifyFunc func(body []byte) error

// candidate is a position with a valid record header. A client may have chosen those bytes, so they are never indexed, and
// one neither replaces nor skips another.
type candidate struct{ fingerprint, offset uint32 }

func computeFingerprint(claimID common.Hash) uint32 { return crc32.Checksum(claimID[:], checksumTable) }

func compareFingerprints(left, right candidate) int {
	return cmp.Compare(left.fingerprint, right.fingerprint)
}

// segmentVersion changes whenever the file of a segment is modified, replaced or closed.
type segmentVersion struct {
	segment      segmentNumber
	size         int64
	modifiedTime int64
	isMutable    bool
}

// segmentContent is the immutable result of searching a segment.
type segmentContent struct {
	version segmentVersion
	// candidates is sorted by fingerprint, and last is the one with the highest offset.
	candidates []candidate
	last       candidate
	// readErr is the first failed read, which may hide a record.
	readErr error
	// checkCount is that of segmentSearch before the reads.
	checkCount uint64
}

// segmentSearch caches a search of every byte of every segment, which does not depend on the index. Each step lists the
// files, and reads some of those that have changed.
type segmentSearch struct {
	// checkCount counts the calls of CheckSegments. The failed reads are repeated after each.
	checkCount atomic.Uint64
	stepCount  atomic.Uint64

	// mutex is held during a step, and guards the following fields. A step replaces contents, and never modifies it.
	mutex     sync.Mutex
	stepBytes int64
	contents  map[segmentNumber]segmentContent
	stepErr   error
}

// FindCopy is Get for a caller that decides whether a body is lost. It returns ErrNotFound only if no segment has an intact
// copy, whatever the index says. ErrUnreadable and ErrSearchIncomplete leave that open. It applies verify to each copy but
// the indexed one.
func (s *Store) FindCopy(claimID common.Hash, verify VerifyFunc) ([]byte, error) {
	if body, err := s.Get(claimID); err == nil {
		return body, nil
	}
	contents, stepErr := s.advanceSearch()
	expected := candidate{fingerprint: computeFingerprint(claimID)}
	var readErr error
	for segment, content := range contents {
		readErr = cmp.Or(readErr, content.readErr)
		i, _ := slices.BinarySearchFunc(content.candidates, expected, compareFingerprints)
		for ; i < len(content.candidates) && content.candidates[i].fingerprint == expected.fingerprint; i++ {
			body, err := s.readRecord(claimID, location{segment, int64(content.candidates[i].offset)})
			if err == nil && verify(body) == nil {
				return body, nil
			}
			if isDiskFailure(err) {
				readErr = err
			}
		}
	}
	body, err := s.Get(claimID) // DeleteOrphans may have moved the record after the listing.
	switch {
	case err == nil:
		return body, nil
	case errors.Is(stepErr, ErrSearchIncomplete):
		return nil, stepErr
	case readErr != nil || stepErr != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, cmp.Or(readErr, stepErr))
	}
	return nil, ErrNotFound
}

// IsSearchIncomplete reports whether err includes ErrSearchIncomplete. It compares the text, which alone survives an RPC.
func IsSearchIncomplete(err error) bool {
	return err != nil && strings.Contains(err.Error(), ErrSearchIncomplete.Error())
}

// advanceSearch returns the result of a step that began after the call. Concurrent calls share one.
func (s *Store) advanceSearch() (map[segmentNumber]segmentContent, error) {
	search := &s.search
	earlierCount := search.stepCount.Load()
	search.mutex.Lock()
	defer search.mutex.Unlock()
	if search.stepCount.CompareAndSwap(earlierCount, earlierCount+1) {
		search.contents, search.stepErr = s.runSearchStep(search.contents, cmp.Or(search.stepBytes, searchStepBytes))
	}
	return search.contents, search.stepErr
}

func (s *Store) runSearchStep(previous map[segmentNumber]segmentContent, remainingBytes int64) (map[segmentNumber]segmentContent, error) {
	checkCount := s.search.checkCount.Load()
	versions, err := s.listSegmentVersions()
	if len(versions) == 0 && err != nil {
		return previous, err
	}
	contents := make(map[segmentNumber]segmentContent, len(versions))
	var closed, mutable, failed []segmentVersion
	for _, version := range versions {
		content, isCached := previous[version.segment]
		if isCached {
			contents[version.segment] = content
		}
		switch {
		case content.version == version && (content.readErr == nil || content.checkCount == checkCount):
		case content.version == version:
			failed = append(failed, version)
		case version.isMutable:
			mutable = append(mutable, version)
		default:
			closed = append(closed, version)
		}
	}
	// The mutable and the failed segments need reads again and again, so they must not precede the others.
	for i, version := range slices.Concat(closed, mutable, failed) {
		if remainingBytes <= 0 {
			if i >= len(closed)+len(mutable) {
				break // The remaining segments keep their readErr.
			}
			return contents, cmp.Or(err, ErrSearchIncomplete)
		}
		content, readBytes := s.searchSegment(version, previous[version.segment])
		content.checkCount = checkCount
		contents[version.segment], remainingBytes = content, remainingBytes-readBytes
	}
	return contents, err
}

// listSegmentVersions returns the versions that it could determine, and the first error.
func (s *Store) listSegmentVersions() (versions []segmentVersion, firstErr error) {
	segments, firstErr := s.listSegments()
	for _, segment := range segments {
		isMutable := uint32(segment) >= s.firstMutableSegment.Load()
		if info, err := s.config.FS.Stat(s.getSegmentPath(segment)); err == nil {
			versions = append(versions, segmentVersion{segment, info.Size(), info.ModTime().UnixNano(), isMutable})
		} else if !errors.Is(err, fs.ErrNotExist) {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	return versions, firstErr
}

// searchSegment reads the whole file, unless the writer has only appended to it since previous.
func (s *Store) searchSegment(version segmentVersion, previous segmentContent) (content segmentContent, readBytes int64) {
	file, err := s.config.FS.Open(s.getSegmentPath(version.segment))
	if errors.Is(err, fs.ErrNotExist) {
		return content, 0
	}
	content = segmentContent{version: version, readErr: err}
	if err != nil {
		return content, 0
	}
	defer file.Close()
	var start int64
	if previous.isPrefixOf(file, version) {
		content.candidates, content.last = slices.Clone(previous.candidates), previous.last
		start = previous.version.size - recordHeaderBytes + 1
	}
	// Each chunk is read with the start of the next, so that it has every header that begins in it.
	buffer, failedPageCount := make([]byte, searchChunkBytes+recordHeaderBytes-1), 0
	for chunkStart := start; chunkStart < version.size; chunkStart += searchChunkBytes {
		chunk := buffer[:min(int64(len(buffer)), version.size-chunkStart)]
		content.readErr = cmp.Or(content.readErr, readAvailablePages(file, chunk, chunkStart, &failedPageCount))
		content.addCandidates(chunk, chunkStart)
	}
	slices.SortFunc(content.candidates, compareFingerprints)
	return content, version.size - start
}

// addCandidates adds each header that lies within chunk, which begins at the offset start.
func (c *segmentContent) addCandidates(chunk []byte, start int64) {
	reader := bytes.NewReader(chunk)
	for offset := int64(0); offset+recordHeaderBytes <= reader.Size(); offset++ {
		// readRecordHeader allocates, and one offset in 256 of a compressed body matches formatVersion.
		if chunk[offset+versionOffset] != formatVersion || !hasValidChecksum(chunk[offset:]) {
			continue
		}
		if header, err := readRecordHeader(reader, offset); err == nil {
			c.last = candidate{computeFingerprint(header.claimID), uint32(start + offset)}
			c.candidates = append(c.candidates, c.last)
		}
	}
}

// isPrefixOf reports whether file is the mutable segment that c describes, with more records. The last header of c
// distinguishes it from a file that has replaced it.
func (c segmentContent) isPrefixOf(file io.ReaderAt, version segmentVersion) bool {
	if !c.version.isMutable || !version.isMutable || c.readErr != nil || len(c.candidates) == 0 || version.size <= c.version.size {
		return false
	}
	header, err := readRecordHeader(file, int64(c.last.offset))
	return err == nil && computeFingerprint(header.claimID) == c.last.fingerprint
}

// readAvailablePages fills buffer from the offset start, with zeros for the unreadable pages, which it adds to failedPageCount.
// It returns the first read error.
func readAvailablePages(file io.ReaderAt, buffer []byte, start int64, failedPageCount *int) error {
	end := start + int64(len(buffer))
	readRange := func(from, to int64) error {
		part := buffer[from-start : to-start]
		count, err := file.ReadAt(part, from)
		if clear(part[max(count, 0):]); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	err := readRange(start, end)
	for page := start - start%pageBytes; err != nil && page < end && *failedPageCount < maxFailedPageCount; page += pageBytes {
		if readRange(max(page, start), min(page+pageBytes, end)) != nil {
			*failedPageCount++
		}
	}
	return err
}
