package bodystore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// versionOffset is the position of the format version in a record header.
const versionOffset = 4

// corruptTails caches what looks like a record in the rest of each segment whose replay stopped at a corrupt header. A client
// may have chosen those bytes, so they are never indexed.
type corruptTails struct {
	mutex sync.Mutex
	// offsets is keyed by the location of the corrupt header, and then by claim id.
	offsets map[location]map[common.Hash]int64
}

// searchCorruptTails returns an unverified body of claimID, or ErrNotFound.
func (s *Store) searchCorruptTails(claimID common.Hash) ([]byte, error) {
	starts, err := s.index.listLocations(corruptTailKeyPrefix)
	if err != nil {
		return nil, err
	}
	s.tails.mutex.Lock()
	defer s.tails.mutex.Unlock()
	for _, start := range starts {
		var body []byte
		offsets, err := s.getTailOffsets(start)
		if offset, isFound := offsets[claimID]; isFound {
			body, err = s.readRecord(claimID, location{start.Segment, offset})
		}
		switch {
		case body != nil:
			return body, nil
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
	}
	return nil, ErrNotFound
}

// getTailOffsets reads the segment of start only once. The caller holds tails.mutex.
func (s *Store) getTailOffsets(start location) (map[common.Hash]int64, error) {
	if offsets, isCached := s.tails.offsets[start]; isCached {
		return offsets, nil
	}
	file, err := s.config.FS.Open(s.getSegmentPath(start.Segment))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, start.Offset, math.MaxInt32))
	if err != nil {
		return nil, err
	}
	offsets, tail := make(map[common.Hash]int64), bytes.NewReader(content)
	for offset := int64(0); offset+recordHeaderBytes <= tail.Size(); offset++ {
		if content[offset+versionOffset] != formatVersion {
			continue
		}
		header, err := readRecordHeader(tail, offset)
		if err == nil {
			_, err = readBody(tail, offset, header)
		}
		if err == nil {
			offsets[header.claimID] = start.Offset + offset
			offset += header.recordBytes() - 1
		}
	}
	s.tails.offsets[start] = offsets
	return offsets, nil
}
