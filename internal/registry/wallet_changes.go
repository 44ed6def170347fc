package registry

import (
	"slices"
	"sort"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// maxWalletChanges holds about 5 s of changes at 15,000 claims a second.
const maxWalletChanges = 1 << 18

// WalletChange says that an entry changed the spans or the proven events of a wallet.
type WalletChange struct {
	Wallet      common.Address
	commitIndex CommitIndex
}

// walletChangeLog retains the latest changes of one database in memory. It is safe for concurrent use.
type walletChangeLog struct {
	mutex sync.Mutex
	// changes has every change after afterIndex, in log order. Its elements are never overwritten.
	changes    []WalletChange
	afterIndex CommitIndex
}

// WalletCursor is a position in the changes to all wallets.
type WalletCursor struct {
	log                  *walletChangeLog
	commitIndex          CommitIndex
	epoch, unfreezeEpoch uint64
}

func (t *transaction) recordWalletChange(wallet common.Address) {
	if isSimulation := t.writes == nil; isSimulation {
		return
	}
	log := t.database.walletChanges
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.changes = append(log.changes, WalletChange{wallet, t.counters.CommitIndex}); len(log.changes) > maxWalletChanges {
		log.afterIndex, log.changes = log.changes[0].commitIndex, log.changes[1:]
	}
}

// ListWalletChanges returns the cursor at v, and the changes since previous, which is the zero value or the cursor of an
// earlier view. Without isContinuous any wallet may have changed. The caller must not modify changes.
func (v *View) ListWalletChanges(previous WalletCursor) (_ WalletCursor, changes []WalletChange, isContinuous bool) {
	log := v.database.walletChanges
	log.mutex.Lock()
	changes, afterIndex := log.changes, log.afterIndex
	log.mutex.Unlock()
	current := WalletCursor{log, v.CommitIndex(), v.Epoch(), v.UnfreezeEpoch()}
	if previous.log != log || previous.commitIndex < afterIndex || previous.epoch != current.epoch || previous.unfreezeEpoch != current.unfreezeEpoch {
		return current, nil, false
	}
	countChangesThrough := func(commitIndex CommitIndex) int {
		return sort.Search(len(changes), func(i int) bool { return changes[i].commitIndex > commitIndex })
	}
	return current, slices.Clip(changes[countChangesThrough(previous.commitIndex):countChangesThrough(current.commitIndex)]), true
}
