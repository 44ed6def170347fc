// Package claim defines scopes, claims and the other signed requests of a registry, with the verifiers for
// members, omissions and absence. It does no I/O. Decoders and verifiers return an *apierror.Error.
package claim

import (
	"cmp"
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const claimFields = authorizationFields +
	",bytes32 sourceId,uint64 fromHeight,uint64 throughHeight,bool hasSubject,address subject,bytes32 filterHash" +
	",uint64 bond,uint64 windowMs,uint32 memberCount,bytes32 membersRoot"

var (
	claimType = eip712.NewType("Claim", claimFields)
	// A program that ignores the log indexes computes another digest for a split claim, and so rejects its signature.
	splitClaimType = eip712.NewType("SplitClaim", claimFields+",uint32 fromLogIndex,uint32 endLogIndex")
)

// Claim is the statement that the members under MembersRoot are all the events of a scope.
type Claim struct {
	Authorization
	Scope
	Bond uint64
	// WindowMs is the length of the challenge window on the challenge clock.
	WindowMs    uint64
	MemberCount uint32
	MembersRoot common.Hash
}

// SplitBond returns the parts of a refuted claim's bond that go to the refuter and to the burn account.
func SplitBond(bond uint64) (paid, burned uint64) { return bond / 2, bond - bond/2 }

func (c *Claim) getType() *eip712.Type {
	if c.IsSplit() {
		return splitClaimType
	}
	return claimType
}

func (c *Claim) encodeWords() []common.Hash {
	var hasSubject, subject common.Hash
	if c.Subject != nil {
		hasSubject, subject = eip712.EncodeUint(1), eip712.EncodeAddress(*c.Subject)
	}
	words := c.Authorization.encodeWords(
		c.SourceID, eip712.EncodeUint(c.FromHeight), eip712.EncodeUint(c.ThroughHeight), hasSubject, subject, c.Filter.Hash(),
		eip712.EncodeUint(c.Bond), eip712.EncodeUint(c.WindowMs), eip712.EncodeUint(uint64(c.MemberCount)), c.MembersRoot,
	)
	if c.IsSplit() {
		words = append(words, eip712.EncodeUint(uint64(c.FromLogIndex)), eip712.EncodeUint(uint64(c.EndLogIndex)))
	}
	return words
}

// ID returns the claim's EIP-712 digest.
func (c *Claim) ID() common.Hash { return c.getType().ComputeDigest(c.encodeWords()) }

// TypedDataJSON returns the claim as the argument of eth_signTypedData_v4.
func (c *Claim) TypedDataJSON() string { return c.getType().FormatJSON(c.encodeWords()) }

// Sign signs the claim with the key of c.Account.
func (c *Claim) Sign(key *ecdsa.PrivateKey) (Signature, error) { return signDigest(c.ID(), key) }

// VerifySignature checks that c.Account signed the claim.
func (c *Claim) VerifySignature(signature Signature) error {
	return signature.VerifySigner(c.ID(), c.Account)
}

// ToProto returns the API form of c, with the filter as clauses.
func (c *Claim) ToProto() *bcrv1.Claim { return c.buildProto(c.Scope.ToProto()) }

// ToEncodedProto returns the API form of c, with the filter as its encoding.
func (c *Claim) ToEncodedProto() *bcrv1.Claim { return c.buildProto(c.Scope.ToEncodedProto()) }

func (c *Claim) buildProto(scope *bcrv1.Scope) *bcrv1.Claim {
	return &bcrv1.Claim{
		Authorization: c.Authorization.ToProto(),
		Scope:         scope,
		Bond:          c.Bond,
		WindowMs:      c.WindowMs,
		MemberCount:   c.MemberCount,
		MembersRoot:   c.MembersRoot.Hex(),
	}
}

// FromProto is the inverse of Claim.ToProto. The result has a valid scope and at most MaxMembers members.
func FromProto(message *bcrv1.Claim) (Claim, error) {
	authorization, authorizationErr := AuthorizationFromProto(message.GetAuthorization())
	scope, scopeErr := ScopeFromProto(message.GetScope())
	membersRoot, rootErr := hexfield.ParseHash("members_root", message.GetMembersRoot())
	return Claim{
		Authorization: authorization,
		Scope:         scope,
		Bond:          message.GetBond(),
		WindowMs:      message.GetWindowMs(),
		MemberCount:   message.GetMemberCount(),
		MembersRoot:   membersRoot,
	}, cmp.Or(authorizationErr, scopeErr, rootErr, checkMemberCount(message.GetMemberCount()))
}
