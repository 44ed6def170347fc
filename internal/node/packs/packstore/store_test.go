package packstore

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
)

const (
	testPackBytes     = 1000
	testRecordBytes   = recordHeaderBytes + testPackBytes
	recordsPerSegment = 10
	testDirectory     = "/data/bodies"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func makeName(number int) common.Hash { return common.BigToHash(big.NewInt(int64(number))) }
func makePack(number int) []byte      { return bytes.Repeat([]byte{byte(number), 2}, testPackBytes/2) }

func makeRecord(number int, keepUntilIndex uint64) Record {
	return Record{Name: makeName(number), Content: makePack(number), KeepUntilIndex: keepUntilIndex}
}

// testStore is a Store on which each operation must succeed. Packs are identified by their number in the table, less 1.
type testStore struct {
	*Store
	t    *testing.T
	disk *vfs.MemFS
	// injectError, if set, sees each operation.
	injectError atomic.Pointer[errorfs.InjectorFunc]
}

func openStore(t *testing.T) *testStore {
	store := &testStore{t: t}
	store.openFiles(vfs.NewCrashableMem())
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func (s *testStore) openFiles(disk *vfs.MemFS) {
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := s.injectError.Load(); inject != nil {
			return (*inject)(operation)
		}
		return nil
	}))
	var err error
	s.disk = disk
	s.Store, err = Open(Config{FS: fs, Directory: testDirectory, SegmentBytes: recordsPerSegment * testRecordBytes, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(s.t, err)
}

func (s *testStore) setFault(inject errorfs.InjectorFunc) { s.injectError.Store(&inject) }
func (s *testStore) clearFault()                          { s.injectError.Store(nil) }

func (s *testStore) failSegments(kind errorfs.OpKind, failure error) {
	s.setFault(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.HasSuffix(operation.Path, ".bodies") {
			return failure
		}
		return nil
	})
}

func (s *testStore) reopenFiles(disk *vfs.MemFS) {
	require.NoError(s.t, s.Close())
	s.openFiles(disk)
	s.indexSegments()
}

func (s *testStore) reopenWithoutIndex() {
	require.NoError(s.t, s.Close())
	require.NoError(s.t, s.disk.RemoveAll(testDirectory+"/"+indexDirectory))
	s.openFiles(s.disk)
}

func (s *testStore) indexSegments() {
	require.NoError(s.t, s.CheckSegments())
	for remainingCount := 1; remainingCount > 0; {
		var err error
		remainingCount, err = s.IndexNextSegment()
		require.NoError(s.t, err)
	}
}

func (s *testStore) putRange(first, end int, keepUntilIndex uint64) {
	for number := first; number < end; number++ {
		require.NoError(s.t, s.Put(PriorityClaim, makeRecord(number, keepUntilIndex)))
	}
}

func (s *testStore) requireHeld(first, end int) {
	s.t.Helper()
	for number := first; number < end; number++ {
		pack, err := s.Read(makeName(number), Range{})
		require.NoError(s.t, err, "pack %d", number)
		require.Equal(s.t, makePack(number), pack, "pack %d", number)
	}
}

func (s *testStore) requireNotHeld(first, end int) {
	s.t.Helper()
	for number := first; number < end; number++ {
		isHeld, err := s.IsHeld(makeName(number))
		require.NoError(s.t, err)
		require.False(s.t, isHeld, "pack %d", number)
	}
}

func (s *testStore) requireOffered(first, end int) {
	s.t.Helper()
	for number := first; number < end; number++ {
		copies, _ := s.ReadCopies(makeName(number), Range{})
		require.Contains(s.t, copies, makePack(number), "pack %d", number)
	}
}

// markSealed seals the packs below end, and saves that as the cursor.
func (s *testStore) markSealed(end int) Generation {
	_, generation, err := s.GetCursor()
	require.NoError(s.t, err)
	for number := range end {
		_, err := s.MarkSealed(generation, uint64(number+1), []common.Hash{makeName(number)})
		require.NoError(s.t, err)
	}
	require.NoError(s.t, s.SetCursor(generation, Cursor{HeldNumber: uint64(end)}))
	return generation
}

func (s *testStore) getHeldNumber() int {
	cursor, _, err := s.GetCursor()
	require.NoError(s.t, err)
	return int(cursor.HeldNumber)
}

func (s *testStore) collectFrom(firstUnsealed int, markedIndex uint64) {
	for generation, hasCollected := s.markSealed(firstUnsealed), true; hasCollected; {
		var err error
		hasCollected, err = s.CollectNextSegment(generation, markedIndex)
		require.NoError(s.t, err)
	}
}

func (s *testStore) overwriteFirstSegment(offset int64, content []byte) {
	file, err := s.disk.OpenReadWrite(s.getSegmentPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(s.t, err)
	_, err = file.WriteAt(content, offset)
	require.NoError(s.t, errors.Join(err, file.Close()))
}

func (s *testStore) listSegments() (segments []segmentNumber) {
	sizes, err := s.listSegmentSizes()
	require.NoError(s.t, err)
	for segment := range sizes {
		segments = append(segments, segment)
	}
	slices.Sort(segments)
	return segments
}

func TestAcknowledgedPacksSurvivePowerLoss(t *testing.T) {
	store, random := openStore(t), rand.New(rand.NewPCG(1, 1))
	for packCount := 0; packCount < 300; {
		var writes errgroup.Group
		for range random.IntN(25) {
			record, priority := makeRecord(packCount, 1), Priority(random.IntN(int(priorityCount)))
			writes.Go(func() error { return store.Put(priority, record) })
			packCount++
		}
		store.putRange(1000, 1000+random.IntN(10), 1)
		store.collectFrom(packCount, 2)
		require.NoError(t, writes.Wait())
		if random.IntN(2) == 0 {
			require.NoError(t, store.FlushIndex())
		}
		store.reopenFiles(store.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}))
		store.requireHeld(0, packCount)
	}
}

func TestRangeReadsOnlyItsBytes(t *testing.T) {
	store := openStore(t)
	require.NoError(t, store.Put(PriorityClaim, Record{Name: makeName(0), Content: []byte("abcdef")}, makeRecord(1, 0)))
	for selected, expected := range map[Range]string{{2, 3}: "cde", {4, 100}: "ef", {100, 1}: ""} {
		content, err := store.Read(makeName(0), selected)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
}

func TestDamagedPackLowersTheCursorUntilItIsReplaced(t *testing.T) {
	for name, offset := range map[string]int64{"header": 10, "content": 100} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t)
			store.putRange(0, 3, 1)
			generation := store.markSealed(3)
			store.overwriteFirstSegment(testRecordBytes+offset, []byte("corrupt"))
			_, err := store.Read(makeName(1), Range{})
			require.ErrorIs(t, err, errChecksum)
			store.requireNotHeld(1, 2)
			require.Equal(t, []uint64{2}, store.ListDamaged())
			require.Equal(t, 1, store.getHeldNumber())
			require.NoError(t, store.SetCursor(generation, Cursor{HeldNumber: 3}))
			require.Equal(t, 1, store.getHeldNumber())
			copies, err := store.ReadCopies(makeName(1), Range{})
			require.NoError(t, err)
			require.Equal(t, makePack(1)[200:], copies[0][200:], "the rest of the pack is still offered")

			store.putRange(1, 2, 1)
			store.requireHeld(0, 3)
			require.Empty(t, store.ListDamaged())
		})
	}
}

func TestOlderCopyReplacesADamagedOne(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 1, 1)
	store.putRange(0, 1, 1)
	store.overwriteFirstSegment(testRecordBytes+100, []byte("corrupt"))
	store.requireHeld(0, 1)
}

func TestCursorSurvivesARestartButNotACorruptIndex(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 25, 1)
	store.markSealed(25)
	require.NoError(t, store.FlushIndex())
	store.putRange(25, 28, 1)
	store.reopenFiles(store.disk)
	require.Equal(t, 25, store.getHeldNumber(), "a segment that has only grown keeps the cursor")

	require.NoError(t, store.Close())
	names, err := store.disk.List(testDirectory + "/" + indexDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasPrefix(name, "MANIFEST") || strings.HasSuffix(name, ".sst") {
			file, err := store.disk.OpenReadWrite(testDirectory+"/"+indexDirectory+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), 10)
			require.NoError(t, errors.Join(err, file.Close()))
		}
	}
	store.openFiles(store.disk)
	store.indexSegments()
	require.Zero(t, store.getHeldNumber())
	store.requireHeld(0, 28)
}

func TestAbsenceIsUncertainUntilEverySegmentIsIndexed(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 25, 1)
	store.reopenWithoutIndex()
	for range 3 {
		_, err := store.ReadCopies(makeName(0), Range{})
		require.ErrorIs(t, err, ErrIndexing)
		_, err = store.IndexNextSegment()
		require.NoError(t, err)
	}
	store.requireHeld(0, 25)
	copies, err := store.ReadCopies(makeName(99), Range{})
	require.NoError(t, err)
	require.Empty(t, copies)
}

func TestSegmentsOfAnEarlierReleaseSurviveAPowerLossAtEachStepOfTheUpgrade(t *testing.T) {
	store, legacyIndex := openStore(t), testDirectory+"/"+legacyIndexDirectory
	store.putRange(0, 3*recordsPerSegment, 1)
	require.NoError(t, store.disk.MkdirAll(legacyIndex, 0o700))
	store.reopenWithoutIndex()
	for stepCount := range 4 {
		for range stepCount {
			_, err := store.IndexNextSegment()
			require.NoError(t, errors.Join(err, store.FlushIndex()))
		}
		crashed := store.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(stepCount), 0))})
		require.NoError(t, store.Close())
		store.openFiles(crashed)
	}
	store.indexSegments()
	store.collectFrom(3*recordsPerSegment, 2)
	store.requireHeld(0, 3*recordsPerSegment)
	_, err := store.disk.Stat(legacyIndex)
	require.Error(t, err)
}

func TestPacksAfterACorruptHeaderAreOfferedButNotCounted(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 2, 1)
	// A client's bytes imitate a record that has the name of pack 3, and would cover it.
	forged := recordHeader{contentBytes: 3 * testRecordBytes, name: makeName(3)}.appendEncoding(nil)
	forged = append(newRecordHeader(makeName(9), []byte{1}, 0).appendEncoding(forged), 1)
	require.NoError(t, store.Put(PriorityClaim, Record{Name: makeName(2), Content: forged}))
	store.putRange(3, 5, 1)
	store.overwriteFirstSegment(testRecordBytes+10, []byte("corrupt"))
	store.reopenWithoutIndex()
	store.indexSegments()
	store.requireHeld(0, 1)
	store.requireNotHeld(1, 10)
	store.requireOffered(3, 5)
}

func TestScanFindsAHeaderAtAnyOffsetOfAChunkBoundary(t *testing.T) {
	for shift := int64(0); shift <= recordHeaderBytes; shift += recordHeaderBytes / 4 {
		store := openStore(t)
		store.overwriteFirstSegment(scanChunkBytes-shift, append(newRecordHeader(makeName(0), makePack(0), 0).appendEncoding(nil), makePack(0)...))
		store.indexSegments()
		store.requireOffered(0, 1)
	}
}

func TestMissingSegmentRevertsTheCursorAndCountsOnceItIsBack(t *testing.T) {
	for name, packCount := range map[string]int{"closed": 15, "active": 5} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t)
			store.putRange(0, packCount, 1)
			for range 2 {
				generation := store.markSealed(packCount)
				require.NoError(t, store.disk.Rename(store.getSegmentPath(1), store.getSegmentPath(1)+".away"))
				store.indexSegments()
				store.requireNotHeld(0, 5)
				require.Zero(t, store.getHeldNumber())
				require.ErrorIs(t, store.SetCursor(generation, Cursor{}), ErrOutdated)
				store.markSealed(packCount)
				store.indexSegments()
				require.Equal(t, packCount, store.getHeldNumber(), "one loss reverts the cursor once")
				store.putRange(100, 101, 1)

				require.NoError(t, store.disk.Rename(store.getSegmentPath(1)+".away", store.getSegmentPath(1)))
				store.indexSegments()
				store.requireHeld(0, packCount)
				store.requireHeld(100, 101)
			}
		})
	}
}

func TestNoPackIsWrittenToADeletedSegment(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 1, 1)
	require.NoError(t, store.disk.Remove(store.getSegmentPath(1)))
	store.putRange(1, 2, 1)
	store.requireHeld(1, 2)
}

func TestReturnedSegmentIsIndexedAlthoughItsNumberWasReused(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 3, 1)
	require.NoError(t, store.disk.Rename(store.getSegmentPath(1), "/away"))
	store.reopenWithoutIndex()
	store.putRange(3, 6, 1)
	require.NoError(t, store.disk.Rename("/away", store.getSegmentPath(1)))
	_, err := store.Read(makeName(3), Range{})
	require.ErrorIs(t, err, errOtherPack)
	store.indexSegments()
	store.requireHeld(0, 3)
	store.requireNotHeld(3, 6)
}

func TestWriterKeepsAFileThatWasPutBackAfterTheLastCheck(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 3, 1)
	require.NoError(t, store.disk.Rename(store.getSegmentPath(1), "/away"))
	store.reopenWithoutIndex()
	require.NoError(t, store.disk.Rename("/away", store.getSegmentPath(1)))
	store.putRange(3, 6, 1)
	store.indexSegments()
	store.requireHeld(0, 6)
}

func TestReadErrorShowsNoAbsenceAndDeletesNothing(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.EBADMSG, syscall.ESTALE} {
		for _, kind := range []errorfs.OpKind{errorfs.OpFileReadAt, errorfs.OpOpen} {
			store := openStore(t)
			store.putRange(0, 15, 1)
			store.failSegments(kind, failure)
			_, err := store.ReadCopies(makeName(0), Range{})
			require.ErrorIs(t, err, ErrUnreadable)
			store.reopenWithoutIndex()
			store.indexSegments()
			_, err = store.ReadCopies(makeName(0), Range{})
			require.ErrorIs(t, err, ErrUnreadable)
			require.ErrorContains(t, err, failure.Error())
			store.collectFrom(0, 100)

			store.clearFault()
			store.indexSegments()
			store.requireHeld(0, 15)
			_, err = store.ReadCopies(makeName(99), Range{})
			require.NoError(t, err)
		}
	}
}

// badSectorFile fails each read that touches the page at offset.
type badSectorFile struct {
	vfs.File
	offset int64
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.offset+pageBytes && offset+int64(len(buffer)) > f.offset {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

type badSectorFS struct{ vfs.FS }

func (fs badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	return badSectorFile{file, pageBytes}, err
}

func TestBadSectorHidesNoOtherPack(t *testing.T) {
	store := openStore(t)
	store.putRange(0, recordsPerSegment, 1)
	store.reopenWithoutIndex()
	store.config.FS = badSectorFS{store.disk}
	store.indexSegments()
	store.requireHeld(0, pageBytes/testRecordBytes)
	store.requireOffered(2*pageBytes/testRecordBytes+1, recordsPerSegment)
}

func TestFailedWriteIsNeverAcknowledgedOrCounted(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		store := openStore(t)
		store.putRange(0, 1, 1)
		store.failSegments(kind, syscall.EIO)
		for range 20 {
			require.ErrorIs(t, store.Put(PriorityClaim, makeRecord(1, 1)), syscall.EIO)
		}
		store.clearFault()
		store.indexSegments()
		store.requireNotHeld(1, 2)
		store.putRange(1, 2, 1)
		store.requireHeld(0, 2)
		require.Equal(t, []segmentNumber{1, 2}, store.listSegments(), "failed writes use no segment numbers")
	}
}

func TestStoreOpensOnAFullDiskAndRecovers(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 5, 1)
	store.setFault(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	store.reopenFiles(store.disk)
	store.requireHeld(0, 5)
	require.ErrorIs(t, store.Put(PriorityClaim, makeRecord(5, 1)), syscall.ENOSPC)
	require.Error(t, store.CheckIndex())

	store.clearFault()
	store.indexSegments()
	require.NoError(t, store.CheckIndex())
	store.putRange(5, 6, 1)
	store.requireHeld(0, 6)
}

func TestOpenFailsWhileTheDirectoryIsInUse(t *testing.T) {
	_, err := Open(openStore(t).config)
	require.ErrorContains(t, err, "lock the pack store")
}

func TestUnsealedPackIsKeptThroughItsKeepUntilIndex(t *testing.T) {
	store := openStore(t)
	store.putRange(0, recordsPerSegment, 50)
	store.putRange(9, 10+recordsPerSegment-1, 80) // The seal of pack 9 is retried.
	store.collectFrom(5, 50)
	store.requireHeld(0, 19)
	store.collectFrom(5, 51)
	store.requireHeld(0, 5)
	store.requireNotHeld(5, 9)
	store.requireHeld(9, 19)
	store.collectFrom(5, 81)
	store.requireNotHeld(5, 19)
	require.Equal(t, []segmentNumber{3}, store.listSegments())
}

func TestRetriedWriteSurvivesAConcurrentCollection(t *testing.T) {
	for range 20 {
		store := openStore(t)
		store.putRange(0, recordsPerSegment, 1)
		var retries errgroup.Group
		for number := range recordsPerSegment {
			retries.Go(func() error { return store.Put(PriorityClaim, makeRecord(number, 100)) })
		}
		store.collectFrom(0, 2)
		require.NoError(t, retries.Wait())
		store.requireHeld(0, recordsPerSegment)
	}
}

func TestUnreadableIndexIsRebuilt(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 15, 1)
	store.markSealed(15)
	require.NoError(t, store.FlushIndex())
	manifests, err := store.disk.List(testDirectory + "/" + indexDirectory)
	require.NoError(t, err)
	manifest := slices.Max(slices.DeleteFunc(manifests, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	store.setFault(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemoveAll && strings.HasSuffix(operation.Path, indexDirectory) {
			store.clearFault() // The bad sector goes with its file.
		} else if operation.Kind == errorfs.OpFileRead && strings.HasSuffix(operation.Path, manifest) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	})
	store.reopenFiles(store.disk)
	require.Zero(t, store.getHeldNumber())
	store.requireHeld(0, 15)
}

func TestOnlyIntactSegmentsWithMuchGarbageAreRewritten(t *testing.T) {
	for _, test := range []struct {
		sealedCount   int
		damagedOffset int64
		isKept        bool
	}{{9, -1, true}, {8, -1, false}, {5, 100, true}, {5, 2 * testRecordBytes, true}} {
		store := openStore(t)
		store.putRange(0, recordsPerSegment, 1)
		if test.damagedOffset >= 0 {
			store.overwriteFirstSegment(test.damagedOffset, []byte("corrupt"))
		}
		store.collectFrom(test.sealedCount, 2)
		require.Equal(t, test.isKept, slices.Contains(store.listSegments(), 1), "%+v", test)
		store.requireHeld(3, test.sealedCount)
	}
}

func TestCollectionNeedsTheMarksOfTheCurrentIndex(t *testing.T) {
	store := openStore(t)
	store.putRange(0, recordsPerSegment, 1)
	generation := store.markSealed(recordsPerSegment)
	store.index.guard.Fail(syscall.EIO)
	store.indexSegments()
	_, err := store.CollectNextSegment(generation, 2)
	require.ErrorIs(t, err, ErrOutdated)
	store.requireHeld(0, recordsPerSegment)
}

func TestMovedPackOutlastsTheLossOfTheIndexAndTheState(t *testing.T) {
	store := openStore(t)
	store.putRange(0, recordsPerSegment, 1)
	store.collectFrom(5, 100)
	store.reopenWithoutIndex()
	store.indexSegments()
	store.collectFrom(0, 50) // A state that is being rebuilt has not reached the seals yet.
	store.requireHeld(0, 5)
}

func TestLostMarkEndsOnceThePackIsStored(t *testing.T) {
	store := openStore(t)
	generation := store.markSealed(1)
	getStatus := func() Status {
		statuses, err := store.MarkSealed(generation, 1, []common.Hash{makeName(0)})
		require.NoError(t, err)
		return statuses[0]
	}
	require.NoError(t, store.MarkLost(makeName(0)))
	require.Equal(t, Status{IsLost: true}, getStatus())
	store.putRange(0, 1, 1)
	require.Equal(t, Status{IsHeld: true}, getStatus())
}

func TestSeriesAndAwaitedRepairPassAFullQueue(t *testing.T) {
	var queue writer
	large := &pendingWrite{byteCount: maxGroupBytes}
	for range maxQueuedBytes / maxGroupBytes {
		_, err := queue.queueWrite(PriorityClaim, large)
		require.NoError(t, err)
	}
	for _, priority := range []Priority{PriorityClaim, PrioritySpare, PriorityRepair} {
		_, err := queue.queueWrite(priority, large)
		require.ErrorIs(t, err, ErrBacklog)
	}
	series := &pendingWrite{byteCount: 1}
	_, err := queue.queueWrite(PrioritySeries, series)
	require.NoError(t, err)
	awaited := &pendingWrite{byteCount: 2}
	_, err = queue.queueWrite(PriorityAwaitedRepair, awaited)
	require.NoError(t, err)
	require.Equal(t, []*pendingWrite{series, large, awaited}, queue.takeGroup())
}

func TestConcurrentWritesShareAnFsync(t *testing.T) {
	const writeCount = 9
	store := openStore(t)
	var syncCount atomic.Int64
	store.setFault(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".bodies") {
			syncCount.Add(1)
		}
		return nil
	})
	resume := store.writer.pauseWrites()
	var writes errgroup.Group
	for number := range writeCount {
		writes.Go(func() error { return store.Put(Priority(number)%priorityCount, makeRecord(number, 1)) })
	}
	require.Eventually(t, func() bool {
		store.writer.queueMutex.Lock()
		defer store.writer.queueMutex.Unlock()
		return store.writer.queuedBytes == writeCount*minWriteBytes
	}, time.Minute, time.Millisecond)
	resume()
	require.NoError(t, writes.Wait())
	require.EqualValues(t, 1, syncCount.Load())
	store.requireHeld(0, writeCount)
}
