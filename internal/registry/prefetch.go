package registry

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/recentclaims"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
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

// loadSealRows reads the rows of a batch that are not in memory. decoder is a copy of that of the batch.
func (t *transaction) loadSealRows(decoder sealcodec.Decoder, sealCount int) error {
	if t.writes == nil || !t.addresses.HasOutgrownCache() {
		return nil
	}
	var record registrypb.Claim
	addresses := make([]common.Address, 0, 2*sealCount)
	for range sealCount {
		decoder.DecodeSeal(&record) // The address of a malformed seal only wastes a read.
		addresses = append(addresses, getAccount(&record))
		if subject := getSubject(&record); subject != nil && *subject != getAccount(&record) {
			addresses = append(addresses, *subject)
		}
	}
	return t.loadedRows.LoadRows(t.addresses, addresses)
}

// loadSettlementRows is loadSealRows for the finalization of claims.
func (t *transaction) loadSettlementRows(claims []recentclaims.Terms) error {
	if !t.addresses.HasOutgrownCache() {
		return nil
	}
	accounts := make([]common.Address, len(claims))
	for i := range claims {
		accounts[i] = claims[i].Account
	}
	return t.loadedRows.LoadRows(t.addresses, accounts)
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
