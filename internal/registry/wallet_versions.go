package registry

import "github.com/wuyan-lending/bcr/internal/registry/walletversions"

func (t *transaction) recordWalletChange(slots walletversions.Slots, kind walletversions.ChangeKind) {
	if isSimulation := t.writes == nil; !isSimulation {
		t.database.walletVersions.RecordChange(slots, kind, t.counters.CommitIndex)
	}
}

// MayHaveChanged reports whether an entry after commitIndex, in v or after it, may have changed the wallet with slots.
// commitIndex must be that of a view with the same Lineage.
func (v *View) MayHaveChanged(slots walletversions.Slots, kind walletversions.ChangeKind, commitIndex CommitIndex) bool {
	return v.database.walletVersions.MayHaveChanged(slots, kind, commitIndex)
}

// Lineage differs between two views if a snapshot, a restore or an unfreeze lies between them, and may have changed any wallet.
type Lineage struct {
	versions             *walletversions.Versions
	epoch, unfreezeEpoch uint64
}

// GetLineage returns the lineage of v.
func (v *View) GetLineage() Lineage {
	return Lineage{v.database.walletVersions, v.Epoch(), v.UnfreezeEpoch()}
}
