package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/recentclaims"
	"github.com/wuyan-lending/bcr/internal/registry/walletversions"
)

// prefetchedClaimCount is the number of the claims whose cache misses overlap. See journal/apply-without-disk-reads.md.
const prefetchedClaimCount = 32

// prefetchSeals loads the first words of the tables that applying seals will read and write.
func (t *transaction) prefetchSeals(seals []decodedSeal) {
	queue, index := &t.cache.prefetches, t.database.claims.Index
	addresses := make([]common.Address, 0, 2*prefetchedClaimCount)
	for i := range seals {
		record := &seals[i].record
		index.PrefetchKeys(queue, claimlog.HashID(getID(record)))
		addresses = append(addresses, getAccount(record))
		if subject := getSubject(record); subject != nil {
			if t.database.walletVersions.PrefetchSlots(&t.cache.prefetches, walletversions.HashWallet(*subject)); *subject != getAccount(record) {
				addresses = append(addresses, *subject)
			}
		}
	}
	t.addresses.PrefetchRows(queue, addresses)
}

// prefetchSettlements is prefetchSeals for the finalization of claims.
func (t *transaction) prefetchSettlements(claims []recentclaims.Terms) {
	accounts := make([]common.Address, 0, prefetchedClaimCount)
	for i := range claims {
		accounts = append(accounts, claims[i].Account)
		t.database.walletVersions.PrefetchSlots(&t.cache.prefetches, claims[i].WalletSlots)
	}
	t.addresses.PrefetchRows(&t.cache.prefetches, accounts)
}
