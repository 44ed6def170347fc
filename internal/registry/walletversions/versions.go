// Package walletversions tells a stream of verdicts which wallets may have changed since a commit index.
package walletversions

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/prefetch"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// ChangeKind is the part of a wallet that an entry changed.
type ChangeKind uint8

// A proven event is an EventChange. The seal or finalization of a claim is a CoverageGain. Its other settlements, and late
// evidence against it, are a CoverageLoss.
const (
	EventChange ChangeKind = iota
	CoverageGain
	CoverageLoss
	changeKindCount
)

// versionSlotCount makes 1 in 1,300 unchanged wallets appear changed after 250 ms at 15,000 claims a second.
const versionSlotCount = 1 << 19

// Versions is a Bloom filter of commit indexes: a change to a wallet stores its index in the wallet's two slots. So
// its size is fixed, and it misses no change however old the question is. The store's writer is its only writer.
type Versions [versionSlotCount][changeKindCount]atomic.Uint64

var walletSlotSeed = maphash.MakeSeed()

// Slots is the hash of a wallet for Versions. It is valid in one process.
type Slots [2]uint32

// HashWallet returns the slots of wallet.
func HashWallet(wallet common.Address) Slots {
	hash := maphash.Comparable(walletSlotSeed, wallet)
	return Slots{uint32(hash % versionSlotCount), uint32(hash >> 32 % versionSlotCount)}
}

// RecordChange records that the entry with commitIndex changes the wallet with slots.
func (v *Versions) RecordChange(slots Slots, kind ChangeKind, commitIndex statemachine.CommitIndex) {
	for _, slot := range slots {
		v[slot][kind].Store(uint64(commitIndex))
	}
}

// PrefetchSlots queues the words that RecordChange writes for a CoverageGain.
func (v *Versions) PrefetchSlots(queue *prefetch.Queue, slots Slots) {
	for _, slot := range slots {
		queue.AddUint64(&v[slot][CoverageGain])
	}
}

// MayHaveChanged reports whether an entry after commitIndex may have changed the wallet with slots.
func (v *Versions) MayHaveChanged(slots Slots, kind ChangeKind, commitIndex statemachine.CommitIndex) bool {
	return v[slots[0]][kind].Load() > uint64(commitIndex) && v[slots[1]][kind].Load() > uint64(commitIndex)
}
