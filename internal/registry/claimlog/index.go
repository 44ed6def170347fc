package claimlog

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Anyone can choose a subject with a given hash, but neither an id nor a condition. The lowest bit of a key keeps the two
// apart, so that no number of claims slows the lookups that apply makes.

// HashID returns the index's key of the claim with id.
func HashID(id common.Hash) uint64 { return xxhash.Sum64(id[:]) &^ 1 }

// HashAddress returns the index's key of the claims whose account or subject is address.
func HashAddress(address common.Address) uint64 { return xxhash.Sum64(address[:]) | 1 }

// HashCondition returns the index's key of the conditional claims with the account, the filter id and the subject of record.
func HashCondition(record *registrypb.Claim) uint64 {
	var buffer [8 + 2*common.AddressLength]byte
	hash := sha256.Sum256(append(append(binary.BigEndian.AppendUint64(buffer[:0], record.GetFilterId()), record.GetAccount()...), record.GetSubject()...))
	return binary.BigEndian.Uint64(hash[:]) &^ 1
}

// claimKeys is the distinct keys of one claim: its id, its account, its subject and its condition.
type claimKeys struct {
	keys  [4]uint64
	count int
}

func (k *claimKeys) getKeys() []uint64 { return k.keys[:k.count] }

func listKeys(record *registrypb.Claim) claimKeys {
	listed := claimKeys{keys: [4]uint64{HashID(common.BytesToHash(record.GetId())), HashAddress(common.BytesToAddress(record.GetAccount()))}, count: 2}
	addKey := func(key uint64) {
		if key != listed.keys[0] && key != listed.keys[1] {
			listed.keys[listed.count], listed.count = key, listed.count+1
		}
	}
	if subject := record.GetSubject(); len(subject) == common.AddressLength {
		addKey(HashAddress(common.Address(subject)))
	}
	if record.GetIsConditional() {
		addKey(HashCondition(record))
	}
	return listed
}

// IndexEncodedClaim lists the next claim, given its value of Records, under its keys.
func (f *Files) IndexEncodedClaim(sequence uint64, value []byte) error {
	var record registrypb.Claim
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		return fmt.Errorf("%w: record of claim %d: %w", failstop.ErrCorrupt, sequence, err)
	}
	listed := listKeys(&record)
	return f.Index.Add(sequence, listed.getKeys()...)
}
