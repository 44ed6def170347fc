package fullbook

import (
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/internal/base/parallel"
)

const (
	// minBond suffices for a claim of any size under the default limits.
	minBond, bondCount = 3002, 1000
	// accountBalance pays for two bonds, so that only the client and the conditional seal prevent a second claim.
	accountBalance = 2 * (minBond + bondCount)
)

func getBond(claimIndex int) uint64 { return minBond + uint64(claimIndex%bondCount) }

// accountKey is a key pair without pointers, so that millions of them cost the garbage collector nothing.
type accountKey struct {
	private [32]byte
	public  [64]byte
}

// deriveKeys returns the keys of count claims. Anyone who knows seed can derive them, so fund them only in a test registry.
func deriveKeys(ctx context.Context, seed uint64, count int) ([]accountKey, error) {
	keys := make([]accountKey, count)
	return keys, parallel.ForEach(ctx, count, func(i int) error {
		keys[i].private = sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, seed), uint64(i)))
		keys[i].public = [64]byte(secp256k1.PrivKeyFromBytes(keys[i].private[:]).PubKey().SerializeUncompressed()[1:])
		return nil
	})
}

func (k *accountKey) computeAddress() common.Address {
	return common.BytesToAddress(crypto.Keccak256(k.public[:]))
}

//nolint:staticcheck // crypto/ecdsa parses no key of this curve, and crypto.ToECDSA would derive the public key again.
func (k *accountKey) toECDSA() *ecdsa.PrivateKey {
	return &ecdsa.PrivateKey{
		PublicKey: ecdsa.PublicKey{Curve: crypto.S256(), X: new(big.Int).SetBytes(k.public[:32]), Y: new(big.Int).SetBytes(k.public[32:])},
		D:         new(big.Int).SetBytes(k.private[:]),
	}
}

// ListBalances returns what genesis must give the book's accounts. A replica accepts only 100 transfers a second from a host.
func (b *Book) ListBalances() map[common.Address]uint64 {
	balances := make(map[common.Address]uint64, len(b.Accounts))
	for _, account := range b.Accounts {
		balances[account] = accountBalance
	}
	return balances
}
