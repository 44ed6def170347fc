package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// prefetchedClaimCount is the number of the claims whose cache misses overlap. See journal/apply-without-disk-reads.md.
const prefetchedClaimCount = 32

// prefetchSeals loads the first words of the tables that applying seals will read and write.
func (t *transaction) prefetchSeals(seals []decodedSeal) {
	queue, index := &t.cache.prefetches, t.database.claims.Index
	for i := range seals {
		record := &seals[i].record
		account := getAccount(record)
		index.PrefetchKey(queue, claimlog.HashID(getID(record)))
		t.prefetchAddress(account)
		if subject := getSubject(record); subject != nil {
			if t.prefetchVersions(HashWallet(*subject)); *subject != account {
				t.prefetchAddress(*subject)
			}
		}
	}
	queue.LoadWords()
}

func (t *transaction) prefetchAddress(address common.Address) {
	t.addresses.PrefetchRow(&t.cache.prefetches, address)
	t.database.claims.Index.PrefetchKey(&t.cache.prefetches, claimlog.HashAddress(address))
}

func (t *transaction) prefetchVersions(slots WalletSlots) {
	for _, slot := range slots {
		t.cache.prefetches.AddUint64(&t.database.walletVersions[slot][CoverageGain])
	}
}

// prefetchSettlements is prefetchSeals for the finalization of claims.
func (t *transaction) prefetchSettlements(claims []claimTerms) {
	for i := range claims {
		t.addresses.PrefetchRow(&t.cache.prefetches, claims[i].account)
		t.prefetchVersions(claims[i].walletSlots)
	}
	t.cache.prefetches.LoadWords()
}
