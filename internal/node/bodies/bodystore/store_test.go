package bodystore

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math/big"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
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
	testBodyBytes     = 1000
	recordsPerSegment = 10
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func makeClaimID(number int) common.Hash { return common.BigToHash(big.NewInt(int64(number))) }
func makeBody(number int) []byte         { return bytes.Repeat([]byte{byte(number), 1}, testBodyBytes/2) }

// testStore is a Store on which each operation must succeed. Bodies are identified by number.
type testStore struct {
	*Store
	t *testing.T
}

func openStore(t *testing.T, fs vfs.FS) *testStore {
	store := &testStore{t: t}
	store.openFiles(fs)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func (s *testStore) openFiles(fs vfs.FS) {
	var err error
	s.Store, err = Open(Config{
		FS:           fs,
		Directory:    "/data/bodies",
		SegmentBytes: recordsPerSegment * (recordHeaderBytes + testBodyBytes),
		Logger:       slog.New(slog.DiscardHandler),
	})
	require.NoError(s.t, err)
}

func (s *testStore) reopenFiles(fs vfs.FS) {
	require.NoError(s.t, s.Close())
	s.openFiles(fs)
}

func (s *testStore) putRange(first, end int, keepUntilIndex uint64) {
	for number := first; number < end; number++ {
		require.NoError(s.t, s.Put(s.t.Context(), makeClaimID(number), makeBody(number), keepUntilIndex))
	}
}

func (s *testStore) requireRange(first, end int) {
	s.t.Helper()
	for number := first; number < end; number++ {
		body, err := s.Get(makeClaimID(number))
		require.NoError(s.t, err, "body %d", number)
		require.Equal(s.t, makeBody(number), body)
	}
}

func (s *testStore) requireError(number int, expected error) {
	s.t.Helper()
	_, err := s.Get(makeClaimID(number))
	require.ErrorIs(s.t, err, expected)
}

// deleteOrphansFrom treats the claims below firstOrphan as sealed.
func (s *testStore) deleteOrphansFrom(firstOrphan int, appliedIndex uint64) {
	require.NoError(s.t, s.DeleteOrphans(s.t.Context(), appliedIndex, func(claimID common.Hash) (bool, error) {
		return claimID.Cmp(makeClaimID(firstOrphan)) < 0, nil
	}))
}

func (s *testStore) corruptFile(path string, offset int64) {
	file, err := s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(s.t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("corrupt"), offset)
	require.NoError(s.t, err)
}

func TestAcknowledgedBodiesSurvivePowerLoss(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	store := openStore(t, fs)
	for bodyCount := 0; bodyCount < 300; {
		var writes errgroup.Group
		for range random.IntN(25) {
			number := bodyCount
			writes.Go(func() error { return store.Put(t.Context(), makeClaimID(number), makeBody(number), 1) })
			bodyCount++
		}
		store.putRange(1000, 1000+random.IntN(10), 1)
		store.deleteOrphansFrom(1000, 2)
		require.NoError(t, writes.Wait())
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random})
		store.reopenFiles(fs)
		store.requireRange(0, bodyCount)
	}
}

func TestCorruptBodyIsReportedAndReplaceable(t *testing.T) {
	for name, offset := range map[string]int64{"header": 10, "body": 100} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, vfs.NewMem())
			store.putRange(0, 2, 1)
			store.corruptFile(store.getSegmentPath(1), offset)
			store.requireError(0, ErrCorrupt)
			store.putRange(0, 1, 1)
			store.requireRange(0, 2)
		})
	}
}

func TestCorruptIndexIsRebuiltAndResetsCursor(t *testing.T) {
	for _, pattern := range []string{".sst", "MANIFEST"} {
		t.Run(pattern, func(t *testing.T) {
			fs := vfs.NewMem()
			store := openStore(t, fs)
			store.putRange(0, 25, 1)
			require.NoError(t, store.SetCursor(Cursor{Sequence: 25, Generation: 1}))
			require.NoError(t, store.index.flushUpdates())
			names, err := fs.List(store.index.directory)
			require.NoError(t, err)
			for _, name := range names {
				if strings.Contains(name, pattern) {
					store.corruptFile(fs.PathJoin(store.index.directory, name), 20)
				}
			}
			store.reopenFiles(fs)
			require.Eventually(t, func() bool {
				cursor, err := store.GetCursor()
				return err == nil && cursor.Sequence == 0
			}, 20*time.Second, time.Millisecond)
			store.requireRange(0, 25)
		})
	}
}

func TestCursorSurvivesRestart(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	expected := Cursor{Sequence: 7, Generation: 1}
	require.NoError(t, store.SetCursor(expected))
	require.Error(t, store.SetCursor(Cursor{Sequence: 8, Generation: 2}))
	require.NoError(t, store.index.flushUpdates())
	store.reopenFiles(store.config.FS)
	cursor, err := store.GetCursor()
	require.NoError(t, err)
	require.Equal(t, expected, cursor)
}

func injectErrors(fs vfs.FS, kind errorfs.OpKind, isFailing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == kind {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func TestStoreOpensOnFullDiskAndRecovers(t *testing.T) {
	var isFull atomic.Bool
	store := openStore(t, injectErrors(vfs.NewMem(), errorfs.OpFileWrite, &isFull))
	store.putRange(0, 3, 1)
	isFull.Store(true)
	require.ErrorIs(t, store.index.flushUpdates(), syscall.ENOSPC)
	store.reopenFiles(store.config.FS)
	isFull.Store(false)
	require.Eventually(t, func() bool {
		healthErr := store.index.checkHealth()
		_, err := store.GetCursor() // Waits for the replay.
		return healthErr == nil && err == nil
	}, 20*time.Second, time.Millisecond)
	store.putRange(3, 6, 1)
	store.requireRange(0, 6)
}

func TestDiskErrorIsNeverAcknowledged(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"write": errorfs.OpFileWrite, "fsync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			fs := vfs.NewCrashableMem()
			store := openStore(t, injectErrors(fs, kind, &isFailing))
			store.putRange(0, 3, 1)
			isFailing.Store(true)
			for range 3 {
				require.ErrorIs(t, store.Put(t.Context(), makeClaimID(3), makeBody(3), 1), syscall.ENOSPC)
			}
			store.requireError(3, ErrNotFound)
			isFailing.Store(false)
			store.putRange(3, 6, 1)
			store.reopenFiles(fs.CrashClone(vfs.CrashCloneCfg{}))
			store.requireRange(0, 6)
		})
	}
}

func TestOrphanIsKeptThroughItsKeepUntilIndex(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.putRange(0, recordsPerSegment, 100)
	store.deleteOrphansFrom(0, 100)
	store.requireRange(0, recordsPerSegment)
	store.deleteOrphansFrom(0, 101)
	store.requireError(0, ErrNotFound)
}

func TestSecondWriteNeverShortensRetention(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.putRange(0, recordsPerSegment, 100)
	store.reopenFiles(store.config.FS)
	store.putRange(0, recordsPerSegment, 5)
	store.deleteOrphansFrom(0, 50)
	store.requireRange(0, recordsPerSegment)
}

func TestOnlySegmentsWithMuchGarbageAreRewritten(t *testing.T) {
	for sealedCount, expected := range map[int][]segmentNumber{0: nil, 5: {2}, 9: {1}} {
		store := openStore(t, vfs.NewMem())
		store.putRange(0, recordsPerSegment, 1)
		store.deleteOrphansFrom(sealedCount, 2)
		segments, err := store.listSegments()
		require.NoError(t, err)
		require.Equal(t, expected, segments)
		store.requireRange(0, sealedCount)
		store.requireError(sealedCount, ErrNotFound)
	}
}

func TestDamagedSegmentDoesNotBlockOrphanDeletion(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	store.putRange(0, 2*recordsPerSegment, 1)
	store.corruptFile(store.getSegmentPath(1), 100)
	store.deleteOrphansFrom(2, 2)
	store.requireRange(1, 2)
	store.requireError(recordsPerSegment, ErrNotFound)
}

func TestRetriedWriteSurvivesConcurrentOrphanDeletion(t *testing.T) {
	const bodyCount = 3 * recordsPerSegment
	store := openStore(t, vfs.NewMem())
	for appliedIndex := range uint64(50) {
		var deletion errgroup.Group
		deletion.Go(func() error {
			return store.DeleteOrphans(t.Context(), appliedIndex, func(common.Hash) (bool, error) { return false, nil })
		})
		store.putRange(0, bodyCount, appliedIndex)
		require.NoError(t, deletion.Wait())
		store.requireRange(0, bodyCount)
	}
}

func TestOpenFailsWhileDirectoryIsInUse(t *testing.T) {
	_, err := Open(openStore(t, vfs.NewMem()).config)
	require.ErrorContains(t, err, "lock the body store")
}

func TestWaitForBacklogEndsWithTheQueuedWrites(t *testing.T) {
	var diskMutex sync.Mutex
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		diskMutex.Lock()
		defer diskMutex.Unlock()
		return nil
	})))
	cancelledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	diskMutex.Lock()
	err := store.Put(cancelledCtx, makeClaimID(1), makeBody(1), 0)
	time.AfterFunc(10*time.Millisecond, diskMutex.Unlock)
	require.ErrorIs(t, err, context.Canceled)

	store.WaitForBacklog(t.Context())
	_, err = store.Get(makeClaimID(1))
	require.NoError(t, err)
}

func FuzzScanRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, makeClaimID(1), []byte("first"), 5), makeClaimID(2), []byte("second"), 6))
	f.Fuzz(func(t *testing.T, input []byte) {
		segment := bytes.NewReader(input)
		_ = scanRecords(segment, 0, func(offset int64, header recordHeader) error {
			body, err := readBody(segment, offset, header)
			if err == nil {
				require.True(t, bytes.HasPrefix(input[offset:], appendRecord(nil, header.claimID, body, header.keepUntilIndex)))
			}
			return err
		})
	})
}

// BenchmarkPut also reports the time to open the store that it wrote.
func BenchmarkPut(b *testing.B) {
	for _, size := range []int{16, 27_000, 370_000} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			config := Config{FS: vfs.Default, Directory: b.TempDir()}
			store, err := Open(config)
			require.NoError(b, err)
			body := make([]byte, size)
			b.SetBytes(int64(size))
			b.SetParallelism(max(1, min(4000, 16<<20/size)/runtime.GOMAXPROCS(0)))
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					var claimID common.Hash
					cryptorand.Read(claimID[:])
					if err := store.Put(b.Context(), claimID, body, 1); err != nil {
						b.Error(err)
					}
				}
			})
			b.StopTimer()
			require.NoError(b, store.Close())
			start := time.Now()
			store, err = Open(config)
			require.NoError(b, err)
			b.ReportMetric(time.Since(start).Seconds(), "s/open")
			require.NoError(b, store.Close())
		})
	}
}
