package registry

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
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

// walletVersions is a Bloom filter of commit indexes: a change to a wallet stores its index in the wallet's two slots. So
// its size is fixed, and it misses no change however old the question is. The store's writer is its only writer.
type walletVersions [versionSlotCount][changeKindCount]atomic.Uint64

var walletSlotSeed = maphash.MakeSeed()

// WalletSlots is the hash of a wallet for View.MayHaveChanged. It is valid in one process.
type WalletSlots [2]uint32

// HashWallet returns the slots of wallet.
func HashWallet(wallet common.Address) WalletSlots {
	hash := maphash.Comparable(walletSlotSeed, wallet)
	return WalletSlots{uint32(hash % versionSlotCount), uint32(hash >> 32 % versionSlotCount)}
}

func (t *transaction) recordWalletChange(slots WalletSlots, kind ChangeKind) {
	if isSimulation := t.writes == nil; isSimulation {
		return
	}
	for _, slot := range slots {
		t.database.walletVersions[slot][kind].Store(uint64(t.counters.CommitIndex))
	}
}

// MayHaveChanged reports whether an entry after commitIndex, in v or after it, may have changed the wallet with slots.
// commitIndex must be that of a view with the same Lineage.
func (v *View) MayHaveChanged(slots WalletSlots, kind ChangeKind, commitIndex CommitIndex) bool {
	versions := v.database.walletVersions
	return versions[slots[0]][kind].Load() > uint64(commitIndex) && versions[slots[1]][kind].Load() > uint64(commitIndex)
}

// Lineage differs between two views if a snapshot, a restore or an unfreeze lies between them, and may have changed any wallet.
type Lineage struct {
	versions             *walletVersions
	epoch, unfreezeEpoch uint64
}

// GetLineage returns the lineage of v.
func (v *View) GetLineage() Lineage {
	return Lineage{v.database.walletVersions, v.Epoch(), v.UnfreezeEpoch()}
}
