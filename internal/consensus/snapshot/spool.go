package snapshot

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

const spoolFileBytes = 1 << 20

var errSpoolDrained = errors.New("the spool is drained")

// spool is a queue of consecutive entries for one producer and one consumer. All but the newest spoolFileBytes are in
// files, which no later run reads, so they are not synced.
type spool struct {
	fs        vfs.FS
	directory string

	mutex     sync.Mutex
	files     []spoolFile // oldest first
	tail      *pb.LogChunk
	tailBytes int
	// isDrained is set when the consumer takes tail. Under steady writes the queue would otherwise never stay empty.
	isDrained bool
}

type spoolFile struct {
	path     string
	checksum uint32
}

// pushChunk appends the entries of chunk. It must not be called again after an error.
func (s *spool) pushChunk(chunk *pb.LogChunk) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDrained {
		return errSpoolDrained
	}
	if s.tail == nil {
		s.tail = &pb.LogChunk{AfterIndex: chunk.GetAfterIndex()}
	}
	s.tail.Entries = append(s.tail.Entries, chunk.GetEntries()...)
	if s.tailBytes += proto.Size(chunk); s.tailBytes < spoolFileBytes {
		return nil
	}
	content, err := proto.Marshal(s.tail)
	if err != nil {
		return err
	}
	path := s.fs.PathJoin(s.directory, strconv.FormatUint(s.tail.GetAfterIndex(), 10))
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	checksum := crc32.ChecksumIEEE(content) // A vfs.File may modify the slice that it writes.
	_, err = file.Write(content)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	s.files, s.tail, s.tailBytes = append(s.files, spoolFile{path, checksum}), nil, 0
	return nil
}

// popChunk removes and returns the oldest entries, or nil if there are none.
func (s *spool) popChunk() (*pb.LogChunk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 {
		tail := s.tail
		s.tail, s.isDrained = nil, true
		return tail, nil
	}
	oldest := s.files[0]
	file, err := s.fs.Open(oldest.path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close(), s.fs.Remove(oldest.path)); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(content) != oldest.checksum {
		return nil, fmt.Errorf("%s has a wrong checksum", oldest.path)
	}
	s.files = s.files[1:]
	chunk := &pb.LogChunk{}
	return chunk, proto.Unmarshal(content, chunk)
}
