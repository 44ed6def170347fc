package packstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (s *testStore) evictSegments(archivedNumber, maxBytes uint64) {
	_, generation, err := s.GetCursor()
	for hasAdvanced := true; hasAdvanced && err == nil; {
		hasAdvanced, err = s.EvictNextSegment(generation, archivedNumber, maxBytes, func(uint64) bool { return false })
	}
	require.NoError(s.t, err)
}

func TestEvictionDeletesOnlyArchivedPacksBeyondTheLimit(t *testing.T) {
	const packCount, segmentBytes = 5 * recordsPerSegment, recordsPerSegment * testRecordBytes
	store := openStore(t)
	store.putRange(0, packCount, 1)
	store.markSealed(packCount)
	store.evictSegments(packCount, 0)
	store.requireHeld(0, packCount) // Before the collection, any of them could be sealed again under a later number.

	store.collectFrom(packCount, 2)
	store.evictSegments(2*recordsPerSegment-1, 0)
	store.requireNotHeld(0, recordsPerSegment)
	store.requireHeld(recordsPerSegment, packCount)

	store.evictSegments(packCount, 3*segmentBytes)
	store.reopenFiles(store.disk.CrashClone(vfs.CrashCloneCfg{}))
	store.indexSegments()
	store.requireNotHeld(0, 2*recordsPerSegment)
	store.requireHeld(2*recordsPerSegment, packCount)
	require.Len(t, store.listSegments(), 3)
	require.Equal(t, packCount, store.getHeldNumber(), "an evicted segment is not a lost one")
}

func TestEvictionSkipsASegmentWithADamagedHeader(t *testing.T) {
	store := openStore(t)
	store.putRange(0, 3*recordsPerSegment, 1)
	store.collectFrom(3*recordsPerSegment, 2)
	store.overwriteFirstSegment(testRecordBytes, make([]byte, recordHeaderBytes))
	store.evictSegments(2*recordsPerSegment, 0)
	store.requireHeld(2, recordsPerSegment)
	store.requireNotHeld(recordsPerSegment, 2*recordsPerSegment)
}

// A pack with one damaged body never reaches the archive, and then counts as archived. Only this segment may have its other bodies.
func TestEvictionKeepsADamagedPackUnlessItIsRepaired(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		store := openStore(t)
		store.putRange(0, 3*recordsPerSegment, 1)
		store.collectFrom(3*recordsPerSegment, 2)
		store.overwriteFirstSegment(testRecordBytes+100, []byte("corrupt"))
		_, err := store.Read(makeName(1), Range{})
		require.ErrorIs(t, err, errChecksum)
		if isRepaired {
			store.putRange(1, 2, 1)
		}
		store.evictSegments(2*recordsPerSegment, 0)
		store.requireNotHeld(recordsPerSegment, 2*recordsPerSegment)
		copies, err := store.ReadCopies(makeName(1), Range{Offset: 200, Size: 10})
		require.NoError(t, err)
		require.Equal(t, [][]byte{makePack(1)[200:210]}, copies)
		if isRepaired {
			store.requireNotHeld(2, recordsPerSegment)
		}
	}
}
