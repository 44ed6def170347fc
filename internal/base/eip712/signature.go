package eip712

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// RecoveryOffset is what wallets and the EVM add to the recovery id to form v.
const RecoveryOffset = 27

// ErrOutOfRange marks a signature that is malformed, or has the high s of a malleated one.
var ErrOutOfRange = errors.New("signature has r, s or v out of range")

// Sign returns r, a low s, and v 27 or 28.
func Sign(digest common.Hash, key *ecdsa.PrivateKey) ([crypto.SignatureLength]byte, error) {
	signature, err := crypto.Sign(digest[:], key)
	if err != nil {
		return [crypto.SignatureLength]byte{}, fmt.Errorf("sign digest %s: %w", digest, err)
	}
	signature[crypto.RecoveryIDOffset] += RecoveryOffset
	return [crypto.SignatureLength]byte(signature), nil
}

// RecoverSigner returns the address that signed digest. It also accepts v 0 and 1.
func RecoverSigner(digest common.Hash, signature [crypto.SignatureLength]byte) (common.Address, error) {
	if signature[crypto.RecoveryIDOffset] >= RecoveryOffset {
		signature[crypto.RecoveryIDOffset] -= RecoveryOffset
	}
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
	if !crypto.ValidateSignatureValues(signature[crypto.RecoveryIDOffset], r, s, true) {
		return common.Address{}, ErrOutOfRange
	}
	publicKey, err := crypto.Ecrecover(digest[:], signature[:])
	if err != nil {
		return common.Address{}, err
	}
	return common.BytesToAddress(crypto.Keccak256(publicKey[1:])), nil
}
