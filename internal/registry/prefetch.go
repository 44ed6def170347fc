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
	addresses := make([]common.Address, 0, 2*prefetchedClaimCount)
	for i := range seals {
		record := &seals[i].record
		index.PrefetchKey(queue, claimlog.HashID(getID(record)))
		addresses = append(addresses, getAccount(record))
		if subject := getSubject(record); subject != nil {
			if t.prefetchVersions(HashWallet(*subject)); *subject != getAccount(record) {
				addresses = append(addresses, *subject)
			}
		}
	}
	for _, address := range addresses {
		index.PrefetchKey(queue, claimlog.HashAddress(address))
	}
	t.database.addresses.PrefetchRows(queue, addresses)
}

// prefetchSettlements is prefetchSeals for the finalization of claims.
func (t *transaction) prefetchSettlements(claims []claimTerms) {
	accounts := make([]common.Address, 0, prefetchedClaimCount)
	for i := range claims {
		accounts = append(accounts, claims[i].account)
		t.prefetchVersions(claims[i].walletSlots)
	}
	t.database.addresses.PrefetchRows(&t.cache.prefetches, accounts)
}

func (t *transaction) prefetchVersions(slots WalletSlots) {
	for _, slot := range slots {
		t.cache.prefetches.AddUint64(&t.database.walletVersions[slot][CoverageGain])
	}
}
