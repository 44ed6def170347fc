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

// IndexClaim lists the next claim under its id, its account, its subject and its condition.
func (f *Files) IndexClaim(sequence Sequence, record *registrypb.Claim) error {
	keys := append(make([]uint64, 0, 4), HashID(common.BytesToHash(record.GetId())), HashAddress(common.BytesToAddress(record.GetAccount())))
	if subject := record.GetSubject(); len(subject) == common.AddressLength {
		if key := HashAddress(common.Address(subject)); key != keys[1] {
			keys = append(keys, key)
		}
	}
	if record.GetIsConditional() {
		if key := HashCondition(record); key != keys[0] {
			keys = append(keys, key)
		}
	}
	return f.Index.Add(uint64(sequence), keys...)
}

// IndexEncodedClaim is IndexClaim for a value of Records.
func (f *Files) IndexEncodedClaim(sequence uint64, value []byte) error {
	var record registrypb.Claim
	if err := record.UnmarshalVTUnsafe(value); err != nil {
		return fmt.Errorf("%w: record of claim %d: %w", failstop.ErrCorrupt, sequence, err)
	}
	return f.IndexClaim(Sequence(sequence), &record)
}
