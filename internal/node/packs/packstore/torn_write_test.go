package packstore

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// putBeforePowerLoss writes the packs from first to end in one group, and reopens the store with half of that group's blocks.
func (s *testStore) putBeforePowerLoss(first, end int, random *rand.Rand) {
	var records []Record
	for number := first; number < end; number++ {
		records = append(records, makeRecord(number, 1))
	}
	var crashed *vfs.MemFS
	s.setFault(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".bodies") {
			crashed = s.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
		return nil
	})
	require.NoError(s.t, s.Put(PriorityClaim, records...))
	s.clearFault()
	s.reopenFiles(crashed)
}

func TestTornGroupLosesNoEarlierPackAndCountsNoPartialOne(t *testing.T) {
	const groupSize, groupCount = 20, 40
	store, random := openStore(t), rand.New(rand.NewPCG(1, 1))
	heldCount, packCount := 0, 0
	for range groupCount {
		first := packCount + random.IntN(4)
		store.putRange(packCount, first, 1)
		if packCount = first + groupSize; random.IntN(2) == 0 {
			require.NoError(t, store.FlushIndex())
		}
		store.putBeforePowerLoss(first, packCount, random)
		store.requireHeld(0, first)
		for number := first; number < packCount; number++ {
			isHeld, err := store.IsHeld(makeName(number))
			require.NoError(t, err)
			if isHeld {
				heldCount++
				store.requireHeld(number, number+1)
			} else {
				store.putRange(number, number+1, 1)
			}
		}
		store.collectFrom(packCount, 2)
	}
	require.Positive(t, heldCount)
	require.Less(t, heldCount, groupCount*groupSize)
	store.reopenFiles(store.disk.CrashClone(vfs.CrashCloneCfg{}))
	store.requireHeld(0, packCount)
}
