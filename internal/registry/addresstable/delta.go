package addresstable

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
)

const (
	// A slot of a delta has a link in its low linkBits, and more bits of the address's hash above them.
	linkBits = 21
	linkMask = 1<<linkBits - 1
	// maxDeltaCapacity bounds Config.MaxDeltaCapacity.
	maxDeltaCapacity = 1 << (linkBits - 1)
)

// hashSeed is random, so that nobody can choose addresses that collide.
var hashSeed = maphash.MakeSeed()

func hashAddress(address common.Address) uint64 { return maphash.Comparable(hashSeed, address) }

// change is one version of a row. It fills a cache line.
type change struct {
	address common.Address
	// previous links the address's preceding change in the delta. A link is an index plus 1, or 0 for none.
	previous uint32
	row      Row
}

// delta is an append-only list of changes, with a hash table of each address's latest one. It has no pointers for the garbage
// collector to follow.
//
// Readers need no lock: a change is complete before a slot links it, and only the row of an uncommitted change is ever
// overwritten, which no reader's Version includes.
type delta struct {
	// ordinal numbers the deltas since Open.
	ordinal uint32
	changes []change
	slots   []atomic.Uint32

	// The writer owns the remaining fields until the delta is full and committed.
	count, committedCount int
	// The values of the change log through lastLogNumber have no change of a later delta. It is 0 if no value ends in this delta.
	lastLogNumber uint64
	// waitForCommit is that of the Table.WaitForFolds that starts the fold.
	waitForCommit func()
}

func newDelta(ordinal uint32, capacity int) *delta {
	capacity = min(capacity, maxDeltaCapacity)
	return &delta{ordinal: ordinal, changes: prefetch.MakeTable[change](capacity), slots: prefetch.MakeTable[atomic.Uint32](2 * capacity)}
}

func (d *delta) isFull() bool { return d.count == len(d.changes) }

func getTag(hash uint64) uint32 { return uint32(hash>>32) &^ linkMask }

func (d *delta) getSlot(index uint64) *atomic.Uint32 { return &d.slots[index&uint64(len(d.slots)-1)] }

// findSlot returns the slot of address with its link, or else the empty slot that it would take.
func (d *delta) findSlot(hash uint64, address common.Address) (slot *atomic.Uint32, link uint32) {
	for index := hash; ; index++ {
		slot = d.getSlot(index)
		content := slot.Load()
		if link = content & linkMask; link == 0 || content-link == getTag(hash) && d.changes[link-1].address == address {
			return slot, link
		}
	}
}

// findChange returns the last of the first changeCount changes that is for address, or nil.
func (d *delta) findChange(hash uint64, address common.Address, changeCount int) *change {
	_, link := d.findSlot(hash, address)
	for int(link) > changeCount {
		link = d.changes[link-1].previous
	}
	if link == 0 {
		return nil
	}
	return &d.changes[link-1]
}

// putRow requires that d is not full.
func (d *delta) putRow(hash uint64, address common.Address, row Row) {
	slot, link := d.findSlot(hash, address)
	if int(link) > d.committedCount {
		d.changes[link-1].row = row
		return
	}
	d.changes[d.count] = change{address, link, row}
	d.count++
	slot.Store(getTag(hash) | uint32(d.count))
}

// listLatestChanges returns the last change of each address in deltas, in ascending order of the addresses. Only the first
// changeCount changes of the last delta count.
func listLatestChanges(deltas []*delta, changeCount int) []*change {
	type sortedChange struct {
		// prefix is the start of the address, which decides most comparisons without a cache miss.
		prefix uint64
		change *change
		// age is higher for a change of an earlier delta.
		age int
	}
	sorted := make([]sortedChange, 0, changeCount)
	for age := range deltas {
		changes := deltas[len(deltas)-1-age].changes
		if age == 0 {
			changes = changes[:changeCount]
		}
		isReplaced := make([]bool, len(changes)+1)
		for i := len(changes) - 1; i >= 0; i-- {
			if isReplaced[changes[i].previous] = true; !isReplaced[i+1] {
				sorted = append(sorted, sortedChange{binary.BigEndian.Uint64(changes[i].address[:]), &changes[i], age})
			}
		}
	}
	slices.SortFunc(sorted, func(left, right sortedChange) int {
		if left.prefix != right.prefix {
			return cmp.Compare(left.prefix, right.prefix)
		}
		return cmp.Or(left.change.address.Cmp(right.change.address), left.age-right.age)
	})
	latest := make([]*change, 0, len(sorted))
	for i, next := range sorted {
		if i == 0 || next.prefix != sorted[i-1].prefix || next.change.address != sorted[i-1].change.address {
			latest = append(latest, next.change)
		}
	}
	return latest
}
