package bodystore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// versionOffset is the position of the format version in a record header.
	versionOffset    = 4
	searchChunkBytes = 1 << 20
	pageBytes        = 4 << 10
	// maxFailedPageCount bounds the slow reads in one tail. Beyond it, a chunk with a read error is skipped whole.
	maxFailedPageCount = 256
)

// tailRange is the part of a segment that may hold records which the index lacks: all of a damaged segment, and otherwise
// what follows its indexed end.
type tailRange struct {
	start        location
	end          int64
	modifiedTime int64
}

// tailContent is the result of searching a tailRange.
type tailContent struct {
	// offsets holds every position with a valid record header. A client may have chosen those bytes, so they are never
	// indexed, and one neither replaces nor skips another.
	offsets map[common.Hash][]int64
	// readErr is the first failed read, which may hide a record.
	readErr error
}

// corruptTails caches the search of the tails. A tail remains after a corrupt or unreadable header, and in a segment that was
// absent during a replay.
type corruptTails struct {
	// isCurrent is cleared to make the next search list the segments again, and repeat the failed reads.
	isCurrent atomic.Bool
	mutex     sync.Mutex
	contents  map[tailRange]tailContent
}

// searchCorruptTails returns a body of claimID that passes verify. It fails with ErrNotFound only if it could read every tail.
func (s *Store) searchCorruptTails(claimID common.Hash, verify VerifyFunc) ([]byte, error) {
	contents, readErr := s.getTailContents()
	for tail, content := range contents {
		readErr = cmp.Or(readErr, content.readErr)
		for _, offset := range content.offsets[claimID] {
			body, err := s.readRecord(claimID, location{tail.start.Segment, offset})
			if err == nil && verify(body) == nil {
				return body, nil
			}
			if isDiskFailure(err) {
				readErr = err
			}
		}
	}
	if readErr != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, readErr)
	}
	return nil, ErrNotFound
}

// getTailContents reads an unchanged, readable tail only once. The result is immutable, and incomplete with an error.
func (s *Store) getTailContents() (map[tailRange]tailContent, error) {
	s.tails.mutex.Lock()
	defer s.tails.mutex.Unlock()
	if s.tails.isCurrent.Swap(true) {
		return s.tails.contents, nil
	}
	tails, err := s.listTails()
	if err != nil {
		s.tails.isCurrent.Store(false)
	}
	contents := make(map[tailRange]tailContent, len(tails))
	for _, tail := range tails {
		content, isCached := s.tails.contents[tail]
		if !isCached || content.readErr != nil {
			content = s.searchTail(tail)
		}
		contents[tail] = content
	}
	s.tails.contents = contents
	return contents, err
}

// listTails returns the tails that it could determine, and the first error.
func (s *Store) listTails() (tails []tailRange, firstErr error) {
	segments, firstErr := s.listSegments()
	for _, segment := range segments {
		info, err := s.config.FS.Stat(s.getSegmentPath(segment))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		start := location{Segment: segment}
		isDamaged, damageErr := s.index.isDamaged(segment)
		if err = cmp.Or(err, damageErr); err == nil && !isDamaged {
			err = s.index.readValue(segment.encodeKey(endKeyPrefix), &start.Offset)
		}
		if firstErr = cmp.Or(firstErr, err); err == nil && info.Size()-start.Offset > recordHeaderBytes {
			tails = append(tails, tailRange{start, info.Size(), info.ModTime().UnixNano()})
		}
	}
	return tails, firstErr
}

func (s *Store) searchTail(tail tailRange) tailContent {
	file, err := s.config.FS.Open(s.getSegmentPath(tail.start.Segment))
	if errors.Is(err, fs.ErrNotExist) {
		return tailContent{}
	} else if err != nil {
		return tailContent{readErr: err}
	}
	defer file.Close()
	buffer := make([]byte, tail.end-tail.start.Offset)
	content := tailContent{offsets: make(map[common.Hash][]int64), readErr: readAvailablePages(file, buffer, tail.start.Offset)}
	reader := bytes.NewReader(buffer)
	for offset := int64(0); offset+recordHeaderBytes <= reader.Size(); offset++ {
		if buffer[offset+versionOffset] != formatVersion {
			continue
		}
		if header, err := readRecordHeader(reader, offset); err == nil {
			content.offsets[header.claimID] = append(content.offsets[header.claimID], tail.start.Offset+offset)
		}
	}
	return content
}

// readAvailablePages fills buffer from the offset start, except for the unreadable pages. It returns the first read error.
func readAvailablePages(file io.ReaderAt, buffer []byte, start int64) (firstErr error) {
	end, failedPageCount := start+int64(len(buffer)), 0
	readRange := func(offset, length int64) error {
		from, to := max(offset, start), min(offset+length, end)
		if from >= to {
			return nil
		}
		if _, err := file.ReadAt(buffer[from-start:to-start], from); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}
	for chunk := start - start%searchChunkBytes; chunk < end; chunk += searchChunkBytes {
		err := readRange(chunk, searchChunkBytes)
		firstErr = cmp.Or(firstErr, err)
		for page := chunk; err != nil && page < chunk+searchChunkBytes && failedPageCount < maxFailedPageCount; page += pageBytes {
			if readRange(page, pageBytes) != nil {
				failedPageCount++
			}
		}
	}
	return firstErr
}
