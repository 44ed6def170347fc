package certificate

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
)

var (
	signerSetType  = eip712.NewType("SignerSet", "uint64 sequence,address[] signers")
	successionType = eip712.NewType("Succession", "bytes32 registryId,bytes32 previousSet,bytes32 nextSet")
)

// SignerSet is the replicas' signing keys, of which a majority signs.
type SignerSet struct {
	// Sequence is 0 for the signers of genesis, and one more for each successor.
	Sequence uint64
	// Signers is in strictly ascending order.
	Signers []common.Address
}

// Hash returns the hash by which statements name s.
func (s SignerSet) Hash() common.Hash {
	var encoded []byte
	for _, signer := range s.Signers {
		encoded = append(encoded, eip712.EncodeAddress(signer).Bytes()...)
	}
	return signerSetType.HashStruct([]common.Hash{eip712.EncodeUint(s.Sequence), crypto.Keccak256Hash(encoded)})
}

// Threshold returns the size of a majority.
func (s SignerSet) Threshold() int { return len(s.Signers)/2 + 1 }

// Validate returns ErrSignerSet if s is empty, or its addresses are not nonzero and strictly ascending.
func (s SignerSet) Validate() error {
	if len(s.Signers) == 0 {
		return fmt.Errorf("%w: set %d is empty", ErrSignerSet, s.Sequence)
	}
	var previous common.Address
	for _, signer := range s.Signers {
		if signer.Cmp(previous) <= 0 {
			return fmt.Errorf("%w: signer %s of set %d is zero, repeated or out of order", ErrSignerSet, signer, s.Sequence)
		}
		previous = signer
	}
	return nil
}

// VerifySignatures returns ErrSignatures unless a majority of s, and nobody else, signed digest, in ascending order.
func (s SignerSet) VerifySignatures(digest common.Hash, signatures []claim.Signature) error {
	if len(signatures) < s.Threshold() {
		return fmt.Errorf("%w: there are %d, but %d of %d signers must sign", ErrSignatures, len(signatures), s.Threshold(), len(s.Signers))
	}
	remaining := s.Signers
	for i, signature := range signatures {
		signer, err := eip712.RecoverSigner(digest, signature)
		index := slices.Index(remaining, signer)
		// The EVM refuses v 0 and 1.
		if err != nil || index < 0 || signature[crypto.RecoveryIDOffset] < eip712.RecoveryOffset {
			return fmt.Errorf("%w: signature %d is not by a member of set %d over this content, or is repeated or out of order", ErrSignatures, i, s.Sequence)
		}
		remaining = remaining[index+1:]
	}
	return nil
}

// Succession is a signer set with the signatures of its predecessor.
type Succession struct {
	NextSet    SignerSet
	Signatures []claim.Signature
}

// ComputeSuccessionDigest returns what s signs to make next its successor.
func (s SignerSet) ComputeSuccessionDigest(registryID common.Hash, next SignerSet) common.Hash {
	return successionType.ComputeDigest([]common.Hash{registryID, s.Hash(), next.Hash()})
}

// ApplySuccessions verifies the successions that follow s, and returns the last set. It ignores the earlier ones.
func (s SignerSet) ApplySuccessions(registryID common.Hash, successions []Succession) (SignerSet, error) {
	current := s
	for _, succession := range successions {
		next := succession.NextSet
		if next.Sequence <= s.Sequence {
			continue
		}
		if next.Sequence != current.Sequence+1 {
			return SignerSet{}, fmt.Errorf("%w: set %d cannot succeed set %d", ErrSignerSet, next.Sequence, current.Sequence)
		}
		if err := next.Validate(); err != nil {
			return SignerSet{}, err
		}
		if err := current.VerifySignatures(current.ComputeSuccessionDigest(registryID, next), succession.Signatures); err != nil {
			return SignerSet{}, fmt.Errorf("succession %d: %w", next.Sequence, err)
		}
		current = next
	}
	return current, nil
}

// SignerChange is the operator's record that NextSet had replaced every earlier set by Timestamp, in Unix seconds.
type SignerChange struct {
	NextSet   SignerSet
	Timestamp uint64
}
