package claim

import (
	"crypto/ecdsa"
	"errors"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

// Signature is a secp256k1 signature r, s, v. s is in the lower half of the group order, and v is 0, 1, 27
// or 28.
type Signature [crypto.SignatureLength]byte

const contractWalletHint = "(a contract wallet cannot sign, but any other account can bond a claim about it)"

// ParseSignature is the inverse of Signature.Hex.
func ParseSignature(text string) (Signature, error) {
	var signature Signature
	// A contract wallet's signature has any length. It is empty if the wallet has approved the digest on its chain.
	if digits, isHex := strings.CutPrefix(text, "0x"); isHex && (digits == "" || len(digits) > 2*len(signature)) {
		return Signature{}, apierror.New(apierror.InvalidSignature, "signature has %d bytes, expected %d %s", (len(digits)+1)/2, len(signature), contractWalletHint)
	}
	if err := hexfield.ParseHex("signature", text, signature[:]); err != nil {
		return Signature{}, apierror.New(apierror.InvalidSignature, "%v", err)
	}
	return signature, nil
}

// Hex returns the signature in 0x-prefixed hex.
func (s Signature) Hex() string { return hexutil.Encode(s[:]) }

func signDigest(digest common.Hash, key *ecdsa.PrivateKey) (Signature, error) {
	return eip712.Sign(digest, key)
}

// VerifySigner checks that signer signed digest, which is the ID of a request.
func (s Signature) VerifySigner(digest common.Hash, signer common.Address) error {
	recovered, err := eip712.RecoverSigner(digest, s)
	if errors.Is(err, eip712.ErrOutOfRange) {
		return apierror.New(apierror.InvalidSignature, "%v", err)
	}
	if err != nil || recovered != signer {
		return apierror.New(apierror.InvalidSignature, "signature is not by %s over digest %s %s", signer, digest, contractWalletHint)
	}
	return nil
}
