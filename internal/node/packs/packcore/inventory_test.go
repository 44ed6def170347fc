package packcore

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeInventory(scannedNumber uint64, missingNumbers ...uint64) []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, append([]uint64{scannedNumber}, missingNumbers...))
	return encoded
}

func (r *testReplica) requestInventory() (inventory []byte, _ error) {
	err := r.waitForResult(func(done func(error)) {
		r.RequestInventory(r.cluster.getAppliedIndex(), func(encoded []byte, err error) {
			inventory = encoded
			done(err)
		})
	})
	return inventory, err
}

func TestInventoryListsMissingAndDeletedPacksWithoutFetching(t *testing.T) {
	c := newCluster(t)
	r := c.replicas[1]
	c.sealPack(1, 2)
	c.sealPack(2, 3)
	inventory, err := r.requestInventory()
	require.NoError(t, err)
	require.Equal(t, encodeInventory(2, 2), inventory)

	require.NoError(t, r.disk.Remove(firstSegmentPath))
	inventory, err = r.requestInventory()
	require.NoError(t, err)
	require.Equal(t, encodeInventory(2, 1, 2), inventory)
	require.Zero(t, c.replicas[2].servedCount+c.replicas[3].servedCount)

	r.isRecovering = true
	_, err = r.requestInventory()
	require.ErrorContains(t, err, "recovering")
}

// Each of five voters and a non-voter has no inventory, or one that lacks any subset of two packs.
func TestCoverageIsCompleteExactlyIfEachPackIsLocalOrOnAMajority(t *testing.T) {
	const replicaCount, stateCount, combinationCount = 6, 5, 5 * 5 * 5 * 5 * 5 * 5
	voterIDs := []uint64{1, 2, 3, 4, 5}
	for _, localID := range []uint64{1, replicaCount} {
		for combination := range combinationCount {
			coverage, states := NewCoverage(localID, voterIDs, 2), combination
			var isLocal [2]bool
			var voterCounts [2]int
			for id := uint64(1); id <= replicaCount; id, states = id+1, states/stateCount {
				heldMask, missingNumbers := states%stateCount, []uint64(nil)
				if heldMask == stateCount-1 {
					continue
				}
				for i := range 2 {
					if heldMask&(1<<i) == 0 {
						missingNumbers = append(missingNumbers, uint64(i+1))
					} else if isLocal[i] = isLocal[i] || id == localID; id < replicaCount {
						voterCounts[i]++
					}
				}
				require.NoError(t, coverage.RecordInventory(id, encodeInventory(3, append(missingNumbers, 3)...)))
			}
			expected := (isLocal[0] || voterCounts[0] >= 3) && (isLocal[1] || voterCounts[1] >= 3)
			require.Equal(t, expected, coverage.IsComplete(), "replica %d, combination %d", localID, combination)
		}
	}
}

func TestCoverageRefusesAMalformedInventoryAndIgnoresAPartialOne(t *testing.T) {
	coverage := NewCoverage(1, allIDs, 2)
	require.Error(t, coverage.RecordInventory(1, nil))
	require.Error(t, coverage.RecordInventory(1, encodeInventory(2, 1)[:15]))
	require.NoError(t, coverage.RecordInventory(1, encodeInventory(1)))
	require.False(t, coverage.IsComplete())
}
