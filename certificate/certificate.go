// Package certificate verifies a registry's signed verdicts offline. It does no I/O.
//
// A certificate is evidence of what a majority of the replicas said. It cannot be revoked, so Requirements bounds its
// age and its epochs. proto/bcr/v1/certificate.proto defines what is signed.
package certificate

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	commonFields = "bytes32 registryId,uint64 registryEpoch,uint64 attestorEpoch,uint64 chainId,bytes32 signerSet,bytes32 policyHash,"
	policyFields = "bytes32 filterHash,uint64 firstHeight,uint64 minBond,uint64 minWindowMs,uint64 maxAgeMs,uint64 maxLagMs,uint64 maxHeadAgeMs,uint64 throughHeight"
)

var (
	policyType         = eip712.NewType("Policy", policyFields)
	lookbackPolicyType = eip712.NewType("Policy", policyFields+",uint64 lookbackMs")
	verdictType        = eip712.NewType("Verdict", commonFields+"address wallet,uint8 kind,uint64 finalHeight,uint64 sweptHeight,uint64 sweptTimestamp")
	bookType           = eip712.NewType("Book", commonFields+"bytes32 root")
)

// Policy is a lender's policy with its defaults resolved and without a clock. policy.ResolveCertified returns one.
type Policy struct {
	FilterHash                        common.Hash
	FirstHeight, MinBond, MinWindowMs uint64
	// MaxAgeMs is 0 if, and only if, ThroughHeight applies.
	MaxAgeMs uint64
	// Both are 0 for a policy without a tail.
	MaxLagMs, MaxHeadAgeMs uint64
	ThroughHeight          uint64
	// LookbackMs is 0 for the whole history.
	LookbackMs uint64
}

// Hash returns the policy hash.
func (p Policy) Hash() common.Hash {
	words := appendNumbers([]common.Hash{p.FilterHash}, p.FirstHeight, p.MinBond, p.MinWindowMs, p.MaxAgeMs, p.MaxLagMs, p.MaxHeadAgeMs, p.ThroughHeight)
	if p.LookbackMs != 0 {
		return lookbackPolicyType.HashStruct(appendNumbers(words, p.LookbackMs))
	}
	return policyType.HashStruct(words)
}

// Verdict has the signed fields of a verdict. An absent height is 0.
type Verdict struct {
	Wallet common.Address
	Kind   bcrv1.VerdictKind
	// For EVENTS_FOUND, FinalHeight is the height of the event.
	FinalHeight, SweptHeight uint64
	// SweptTimestamp is the time as of which the verdict holds, in Unix seconds: that of the block at SweptHeight for CLEAN, and
	// otherwise that of the replicas' read. It is 0 if the verdict is undated.
	SweptTimestamp uint64
}

func (v Verdict) appendWords(words []common.Hash) []common.Hash {
	return appendNumbers(append(words, eip712.EncodeAddress(v.Wallet)), uint64(v.Kind), v.FinalHeight, v.SweptHeight, v.SweptTimestamp)
}

// Certificate is the signed verdict or summary of a wallet, the signed root of a book, or that root with one verdict and its proof.
type Certificate struct {
	RegistryID                            common.Hash
	RegistryEpoch, AttestorEpoch, ChainID uint64
	SignerSet                             SignerSet
	Policy                                Policy
	// Verdict is nil for a whole book.
	Verdict *Verdict
	// Summary is signed only without a Verdict and a BookRoot.
	Summary *Summary
	// BookRoot is zero if Verdict itself is signed.
	BookRoot common.Hash
	Proof    []common.Hash
	// Signatures ascend by the signer's address.
	Signatures []claim.Signature
	// Successions lead from the genesis signers to SignerSet.
	Successions []Succession
}

// ComputeDigest returns the EIP-712 digest that Signatures sign. c must have a Verdict, a Summary or a BookRoot.
func (c *Certificate) ComputeDigest() common.Hash {
	words := appendNumbers([]common.Hash{c.RegistryID}, c.RegistryEpoch, c.AttestorEpoch, c.ChainID)
	words = append(words, c.SignerSet.Hash(), c.Policy.Hash())
	if c.IsSummary() {
		return summaryType.ComputeDigest(c.Summary.appendWords(words))
	}
	if c.IsBook() {
		return bookType.ComputeDigest(append(words, c.BookRoot))
	}
	return verdictType.ComputeDigest(c.Verdict.appendWords(words))
}

// IsBook reports whether the signatures are over BookRoot.
func (c *Certificate) IsBook() bool { return c.BookRoot != common.Hash{} }

func appendNumbers(words []common.Hash, numbers ...uint64) []common.Hash {
	for _, number := range numbers {
		words = append(words, eip712.EncodeUint(number))
	}
	return words
}
