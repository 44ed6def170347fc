package claim

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// walletRecoveryOffset is what wallets add to the recovery id to form v.
const walletRecoveryOffset = 27

// Signature is a secp256k1 signature r, s, v. s is in the lower half of the group order, and v is 0, 1, 27
// or 28.
type Signature [crypto.SignatureLength]byte

// ParseSignature is the inverse of Signature.Hex.
func ParseSignature(text string) (Signature, error) {
	var signature Signature
	if err := ledger.ParseHex("signature", text, signature[:]); err != nil {
		return Signature{}, apierror.New(apierror.InvalidSignature, "%v", err)
	}
	return signature, nil
}

// Hex returns the signature in 0x-prefixed hex.
func (s Signature) Hex() string { return hexutil.Encode(s[:]) }

func signDigest(digest common.Hash, key *ecdsa.PrivateKey) (Signature, error) {
	signature, err := crypto.Sign(digest[:], key)
	if err != nil {
		return Signature{}, fmt.Errorf("sign digest %s: %w", digest, err)
	}
	signature[crypto.RecoveryIDOffset] += walletRecoveryOffset
	return Signature(signature), nil
}

func (s Signature) verifySigner(digest common.Hash, signer common.Address) error {
	if s[crypto.RecoveryIDOffset] >= walletRecoveryOffset {
		s[crypto.RecoveryIDOffset] -= walletRecoveryOffset
	}
	if !crypto.ValidateSignatureValues(s[crypto.RecoveryIDOffset], new(big.Int).SetBytes(s[:32]), new(big.Int).SetBytes(s[32:64]), true) {
		return apierror.New(apierror.InvalidSignature, "signature has r, s or v out of range")
	}
	publicKey, err := crypto.Ecrecover(digest[:], s[:])
	if err != nil || common.BytesToAddress(crypto.Keccak256(publicKey[1:])) != signer {
		return apierror.New(apierror.InvalidSignature,
			"signature is not by %s over digest %s (a contract wallet cannot sign, but any other account can bond a claim about it)", signer, digest)
	}
	return nil
}
