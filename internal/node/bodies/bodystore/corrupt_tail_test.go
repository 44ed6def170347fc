package bodystore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFindCopyReturnsTheBodiesAfterACorruptRecordHeader(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 3, 1)
	store.corruptFile(store.getSegmentPath(1), 0)
	store.requireRange(1, 3)
	require.NoError(t, store.Close())
	require.NoError(t, disk.RemoveAll(store.index.directory))
	store.openFiles(disk)
	store.deleteOrphansFrom(3, 2)
	for number := 1; number < 3; number++ {
		store.requireError(number, ErrNotFound) // Only a copy that was verified against its members root is indexed.
		body, err := store.FindCopy(makeClaimID(number), acceptBody)
		require.NoError(t, err)
		require.Equal(t, makeBody(number), body)
	}
	_, err := store.FindCopy(makeClaimID(0), acceptBody)
	require.ErrorIs(t, err, ErrNotFound)
}

func acceptBody([]byte) error { return nil }

// findBody is FindCopy with a verification that only the body with number passes.
func (s *testStore) findBody(number int) error {
	verify := func(body []byte) error {
		if !bytes.Equal(body, makeBody(number)) {
			return fmt.Errorf("expected body %d", number)
		}
		return nil
	}
	body, err := s.FindCopy(makeClaimID(number), verify)
	return cmp.Or(err, verify(body))
}

// rebuildIndex reopens the store on disk without its index.
func (s *testStore) rebuildIndex(disk vfs.FS) {
	require.NoError(s.t, s.Close())
	require.NoError(s.t, disk.RemoveAll(s.index.directory))
	s.openFiles(disk)
}

func TestFindCopySearchesASegmentThatAnEarlierReleaseReplayed(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	store.putRange(0, 25, 1)
	store.corruptFile(store.getSegmentPath(1), 2*(recordHeaderBytes+testBodyBytes))
	store.rebuildIndex(disk)
	// An earlier release's index has only the bodies, the progress and the uncollected segments.
	var deletions []indexUpdate
	for prefix := byte('a'); prefix <= 'z'; prefix++ {
		if prefix != bodyKeyPrefix && prefix != progressKey[0] && prefix != segmentKeyPrefix {
			require.NoError(t, store.index.scanPrefix(prefix, func(key, _ []byte) {
				deletions = append(deletions, indexUpdate{key: append([]byte{prefix}, key...)})
			}))
		}
	}
	require.NoError(t, errors.Join(store.index.writeUpdates(deletions...), store.index.flushUpdates()))
	store.reopenFiles(disk)
	require.ErrorIs(t, store.findBody(2), ErrNotFound)
	for number := 3; number < 25; number++ {
		require.NoError(t, store.findBody(number), "body %d", number)
	}
}

func TestForgedRecordInATailHidesNoBody(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk)
	// The first body has records of claims 1 and 9, and ends in the header of a record whose body is the real record of claim 1.
	enclosing := appendRecord(nil, makeClaimID(8), appendRecord(nil, makeClaimID(1), makeBody(1), 1), 1)
	forged := appendRecord(appendRecord(nil, makeClaimID(1), []byte("forged"), 1), makeClaimID(9), []byte("forged"), 1)
	require.NoError(t, store.Put(t.Context(), makeClaimID(0), append(forged, enclosing[:recordHeaderBytes]...), 1))
	store.putRange(1, 2, 1)
	store.corruptFile(store.getSegmentPath(1), 0)
	store.rebuildIndex(disk)
	require.NoError(t, store.findBody(1))
	require.ErrorIs(t, store.findBody(9), ErrNotFound)
}

// readFailure fails each read of the first segment that includes offset, while isFailing is set.
type readFailure struct {
	vfs.FS
	offset    int64
	errno     syscall.Errno
	isFailing atomic.Bool
}

type readFailureFile struct {
	vfs.File
	failure *readFailure
}

func (p *readFailure) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(path, "00000001.bodies") {
		return file, err
	}
	return readFailureFile{file, p}, nil
}

func (p *readFailure) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.Open(path, options...)
	return p.wrapFile(path, file, err)
}

func (p *readFailure) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := p.FS.OpenReadWrite(path, category, options...)
	return p.wrapFile(path, file, err)
}

func (f readFailureFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.failure.isFailing.Load() && offset <= f.failure.offset && f.failure.offset < offset+int64(len(buffer)) {
		return 0, &fs.PathError{Op: "read", Path: "00000001.bodies", Err: f.failure.errno}
	}
	return f.File.ReadAt(buffer, offset)
}

func TestBadSectorHidesNoOtherBody(t *testing.T) {
	const recordBytes = recordHeaderBytes + testBodyBytes
	for name, isAfterCorruptHeader := range map[string]bool{"after a corrupt header": true, "in the first bad header": false} {
		t.Run(name, func(t *testing.T) {
			disk := &readFailure{FS: vfs.NewMem(), offset: 5 * recordBytes, errno: syscall.EIO}
			store := openStore(t, disk)
			store.putRange(0, 25, 1)
			if isAfterCorruptHeader {
				store.corruptFile(store.getSegmentPath(1), 0)
			}
			disk.isFailing.Store(true)
			store.rebuildIndex(disk)
			require.NoError(t, errors.Join(store.findBody(1), store.findBody(9)))
			require.ErrorIs(t, store.findBody(5), ErrUnreadable)

			disk.isFailing.Store(false)
			require.NoError(t, errors.Join(store.CheckSegments(), store.findBody(5)))
			require.ErrorIs(t, store.findBody(25), ErrNotFound)
		})
	}
}

func TestEveryReadErrorOfAReplayIsRecorded(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EBADMSG, syscall.ENOMEM, syscall.ESTALE} {
		for _, offset := range []int64{0, recordHeaderBytes} { // A header, and a body.
			disk := &readFailure{FS: vfs.NewMem(), offset: offset, errno: errno}
			store := openStore(t, disk)
			store.putRange(0, 25, 1)
			disk.isFailing.Store(true)
			store.rebuildIndex(disk)
			require.ErrorIs(t, store.findBody(0), ErrUnreadable, "%v at offset %d", errno, offset)
			store.requireRange(recordsPerSegment, 25)

			disk.isFailing.Store(false)
			require.NoError(t, store.CheckSegments())
			store.requireRange(0, 25)
		}
	}
}

func TestSearchFindsAHeaderAtAnyPositionOfAChunkBoundary(t *testing.T) {
	for _, overlap := range []int{0, 1, recordHeaderBytes - 1, recordHeaderBytes} {
		disk := vfs.NewMem()
		store := openStore(t, disk)
		store.putRange(0, 1, 1)
		file, err := disk.Create(store.getSegmentPath(0), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(appendRecord(make([]byte, searchChunkBytes-overlap), makeClaimID(7), makeBody(7), 1))
		require.NoError(t, errors.Join(err, file.Close()))
		require.NoError(t, store.findBody(7), "%d bytes of the header are in the first chunk", overlap)
	}
}
