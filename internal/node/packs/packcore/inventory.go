package packcore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const packNumberBytes = 8

// RequestInventory checks the store as RequestCompletion does, but copies nothing, so it needs no write of a pack. done gets the input
// of Coverage.RecordInventory: the last pack number that was checked, and those of the packs that are neither held nor archived, each as a u64.
func (c *Core) RequestInventory(commitIndex statemachine.CommitIndex, done func(inventory []byte, err error)) (cancel func()) {
	progress, err := c.config.State.GetProgress()
	pending := &pendingCompletion{Completion: Completion{CommitIndex: commitIndex}, packCount: progress.PackCount, isInventory: true}
	pending.finish = func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		inventory := binary.BigEndian.AppendUint64(nil, uint64(c.copier.scannedNumber))
		for _, pack := range c.copier.missing {
			inventory = binary.BigEndian.AppendUint64(inventory, uint64(pack.Number))
		}
		done(inventory, nil)
	}
	return c.startCompletion(pending, progress, err)
}

// Coverage decides from inventories whether a starting replica may serve without copying a pack. It may if each pack through packCount is
// on its own disk or on a majority of the voters, because no pack then depends on a copy that the replica has lost.
//
// Each pack was on a majority when it was sealed. So after a restart with an intact disk, the inventories of all voters suffice, even
// if every disk is saturated and every voter lacks some packs. See journal/catch-up.md. It is not safe for concurrent use.
type Coverage struct {
	localID   uint64
	voterIDs  []uint64
	packCount registry.PackNumber
	// missing has the ascending numbers through packCount from each replica's last inventory.
	missing map[uint64][]registry.PackNumber
}

// NewCoverage takes the pack count at the commit index of the inventories.
func NewCoverage(localID uint64, voterIDs []uint64, packCount registry.PackNumber) *Coverage {
	return &Coverage{localID: localID, voterIDs: voterIDs, packCount: packCount, missing: map[uint64][]registry.PackNumber{}}
}

// RecordInventory ignores the inventory of a replica that lacks too many packs to list them.
func (c *Coverage) RecordInventory(replicaID uint64, inventory []byte) error {
	if len(inventory) == 0 || len(inventory)%packNumberBytes != 0 {
		return fmt.Errorf("the inventory of replica %d has %d bytes, expected a positive multiple of %d", replicaID, len(inventory), packNumberBytes)
	}
	if scannedNumber := registry.PackNumber(binary.BigEndian.Uint64(inventory)); scannedNumber < c.packCount {
		delete(c.missing, replicaID)
		return nil
	}
	var missing []registry.PackNumber
	for encoded := range slices.Chunk(inventory[packNumberBytes:], packNumberBytes) {
		if number := registry.PackNumber(binary.BigEndian.Uint64(encoded)); number <= c.packCount {
			missing = append(missing, number)
		}
	}
	c.missing[replicaID] = missing
	return nil
}

// IsComplete reports whether the inventories so far let the replica serve.
func (c *Coverage) IsComplete() bool {
	localMissing, isLocalKnown := c.missing[c.localID]
	// spareCount of the other voters with an inventory may lack a pack.
	spareCount, lackingCounts := -(len(c.voterIDs)/2 + 1), map[registry.PackNumber]int{}
	for _, id := range c.voterIDs {
		if missing, isKnown := c.missing[id]; isKnown && id != c.localID {
			spareCount++
			for _, number := range missing {
				lackingCounts[number]++
			}
		}
	}
	if isLocalKnown {
		return !slices.ContainsFunc(localMissing, func(number registry.PackNumber) bool { return lackingCounts[number] > spareCount })
	}
	for _, lackingCount := range lackingCounts {
		if lackingCount > spareCount {
			return false
		}
	}
	return spareCount >= 0
}
