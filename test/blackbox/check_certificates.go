package main

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func hashSignerSet(set *bcrv1.SignerSet) []byte {
	var signers []byte
	for _, signer := range set.GetSigners() {
		signers = append(signers, parseWord(signer)...)
	}
	return hashStruct("SignerSet(uint64 sequence,address[] signers)", encodeWord(set.GetSequence()), crypto.Keccak256(signers))
}

func encodeCertifiedVerdict(verdict *bcrv1.CertifiedVerdict) []byte {
	return slices.Concat(parseWord(verdict.GetWallet()), encodeWord(uint64(verdict.GetKind())),
		encodeWord(verdict.GetFinalHeight()), encodeWord(verdict.GetSweptHeight()), encodeWord(verdict.GetSweptTimestamp()))
}

// hashStatement returns the hashStruct that the signers of certificate sign.
func hashStatement(certificate *bcrv1.Certificate) []byte {
	const sharedTypes = "bytes32 registryId,uint64 registryEpoch,uint64 attestorEpoch,uint64 chainId,bytes32 signerSet,bytes32 policyHash,"
	policy := certificate.GetPolicy()
	policyHash := hashStruct("Policy(bytes32 filterHash,uint64 firstHeight,uint64 minBond,uint64 minWindowMs,"+
		"uint64 maxAgeMs,uint64 maxLagMs,uint64 maxHeadAgeMs,uint64 throughHeight)",
		parseWord(policy.GetFilterHash()), encodeWord(policy.GetFirstHeight()), encodeWord(policy.GetMinBond()),
		encodeWord(policy.GetMinWindowMs()), encodeWord(policy.GetMaxAgeMs()), encodeWord(policy.GetMaxLagMs()),
		encodeWord(policy.GetMaxHeadAgeMs()), encodeWord(policy.GetThroughHeight()))
	shared := slices.Concat(parseWord(certificate.GetRegistryId()), encodeWord(certificate.GetRegistryEpoch()),
		encodeWord(certificate.GetAttestorEpoch()), encodeWord(certificate.GetChainId()), hashSignerSet(certificate.GetSignerSet()), policyHash)
	if root := certificate.GetBookRoot(); root != "" {
		return hashStruct("Book("+sharedTypes+"bytes32 root)", shared, parseWord(root))
	}
	return hashStruct("Verdict("+sharedTypes+"address wallet,uint8 kind,uint64 finalHeight,uint64 sweptHeight,uint64 sweptTimestamp)",
		shared, encodeCertifiedVerdict(certificate.GetVerdict()))
}

// isSignedByMajority requires canonical signatures by a majority of set and nobody else, in ascending order of address.
func isSignedByMajority(set *bcrv1.SignerSet, structHash []byte, signatures []string) bool {
	var previous string
	for _, text := range signatures {
		signature := common.FromHex(text)
		if len(signature) != crypto.SignatureLength {
			return false
		}
		signature[crypto.RecoveryIDOffset] -= 27
		r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:64])
		key, err := crypto.SigToPub(computeDigest(structHash), signature)
		if err != nil || !crypto.ValidateSignatureValues(signature[crypto.RecoveryIDOffset], r, s, true) {
			return false
		}
		signer := hexutil.Encode(crypto.PubkeyToAddress(*key).Bytes())
		if signer <= previous || !slices.Contains(set.GetSigners(), signer) {
			return false
		}
		previous = signer
	}
	return 2*len(signatures) > len(set.GetSigners())
}

// computeBookRoot returns the root of OpenZeppelin's tree over the unsorted hashes of leaves.
func computeBookRoot(leaves [][]byte) string {
	if len(leaves) == 0 {
		return ""
	}
	nodes := slices.Concat(leaves, make([][]byte, len(leaves)-1))
	slices.Reverse(nodes)
	for i := len(leaves) - 2; i >= 0; i-- {
		nodes[i] = crypto.Keccak256(slices.SortedFunc(slices.Values(nodes[2*i+1:2*i+3]), bytes.Compare)...)
	}
	return hexutil.Encode(nodes[0])
}

// selectCertifiedFields takes the readTimestamp 0 for an undated verdict.
func selectCertifiedFields(verdict *bcrv1.Verdict, readTimestamp uint64) *bcrv1.CertifiedVerdict {
	selected := &bcrv1.CertifiedVerdict{
		Wallet: verdict.GetWallet(), Kind: verdict.GetKind(), FinalHeight: verdict.GetFinalHeight(),
		SweptHeight: verdict.GetSweptHeight(), SweptTimestamp: verdict.GetSweptTimestamp(),
	}
	if readTimestamp != 0 && verdict.GetKind() != kindClean {
		selected.SweptTimestamp = readTimestamp
	}
	if readTimestamp != 0 && verdict.GetKind() == kindEventsFound {
		selected.FinalHeight = verdict.GetEvent().GetPosition().GetHeight()
	}
	return selected
}

// checkCertificates ties each certificate to the verdicts of its response, which checkReads compares with the replay.
func (c *checker) checkCertificates() {
	for _, op := range c.operations {
		var leaves [][]byte
		switch response := op.Response.Message.(type) {
		case *bcrv1.CertifyVerdictResponse:
			policy := c.resolvePolicy(op.Request.Message.(*bcrv1.CertifyVerdictRequest).GetPolicy())
			signedTimestamp := response.GetCertificate().GetVerdict().GetSweptTimestamp()
			c.checkCertificate(op, response.GetCertificate(), &bcrv1.Certificate{Policy: policy, Verdict: selectCertifiedFields(response.GetVerdict(), signedTimestamp)})
			c.checkCertifiedVerdict(op, policy, response.GetCertificate().GetVerdict())
		case *bcrv1.CertifyBookResponse:
			policy := c.resolvePolicy(op.Request.Message.(*bcrv1.CertifyBookRequest).GetPolicy())
			for _, verdict := range response.GetVerdicts() {
				leaf := selectCertifiedFields(verdict, response.GetReadTimestamp())
				leaves = append(leaves, crypto.Keccak256(crypto.Keccak256(encodeCertifiedVerdict(leaf))))
				c.checkCertifiedVerdict(op, policy, leaf)
			}
			c.checkCertificate(op, response.GetCertificate(), &bcrv1.Certificate{Policy: policy, BookRoot: computeBookRoot(leaves)})
		case *bcrv1.MergeBooksResponse:
			books := op.Request.Message.(*bcrv1.MergeBooksRequest).GetBooks()
			for _, book := range books {
				leaves = append(leaves, parseWord(book.GetBookRoot()))
			}
			c.checkCertificate(op, response.GetCertificate(), &bcrv1.Certificate{Policy: books[0].GetPolicy(), BookRoot: computeBookRoot(leaves)})
		}
	}
}

// resolvePolicy applies the defaults to a policy of pickCurrentPolicy.
func (c *checker) resolvePolicy(policy *bcrv1.Policy) *bcrv1.CertifiedPolicy {
	return &bcrv1.CertifiedPolicy{
		FilterHash:  hexutil.Encode(hashBytes(encodeFilter(buildFilter(c.chain.builtinTerms)))),
		FirstHeight: policy.GetFirstHeight(), MinBond: policy.GetMinBond(), MinWindowMs: policy.GetMinWindowMs(),
		MaxAgeMs: uint64(defaultMaxAge.Milliseconds()), MaxLagMs: uint64(getMaxLag(policy).Milliseconds()),
		MaxHeadAgeMs: uint64(defaultMaxHeadAge.Milliseconds()),
	}
}

// checkCertificate completes expected, which has the policy and either the verdict or the root.
func (c *checker) checkCertificate(op *operation, actual, expected *bcrv1.Certificate) {
	reading, set := c.readings.getLast(), actual.GetSignerSet()
	c.coverage[fmt.Sprintf("certificate of signer set %d, which has %d signers", set.GetSequence(), len(set.GetSigners()))]++
	expected.RegistryId, expected.RegistryEpoch, expected.SignerSet = reading.GetRegistryId(), reading.GetRegistryEpoch(), set
	expected.AttestorEpoch, expected.ChainId = reading.GetCheckpoint().GetAttestorEpoch(), reading.GetSource().GetChainId()
	c.expect(ruleCertificateStatement, op, bytes.Equal(hashStatement(actual), hashStatement(expected)), "got %v, expected %v", actual, expected)
	c.expect(ruleCertificateSigned, op, isSignedByMajority(set, hashStatement(actual), actual.GetSignatures()), "got %v", actual)

	trusted, isLinked := c.genesisSigners, true
	for _, succession := range actual.GetSuccessions() {
		next := succession.GetNextSet()
		structHash := hashStruct("Succession(bytes32 registryId,bytes32 previousSet,bytes32 nextSet)",
			parseWord(reading.GetRegistryId()), hashSignerSet(trusted), hashSignerSet(next))
		isLinked = isLinked && next.GetSequence() == trusted.GetSequence()+1 && isSignedByMajority(trusted, structHash, succession.GetSignatures())
		trusted = next
	}
	c.expect(ruleSignerSuccession, op, isLinked && proto.Equal(trusted, set), "%v does not follow from %v", set, c.genesisSigners)
}

// checkCertifiedVerdict compares a signed statement with the chain alone.
func (c *checker) checkCertifiedVerdict(op *operation, policy *bcrv1.CertifiedPolicy, verdict *bcrv1.CertifiedVerdict) {
	matches := c.chain.selectMatches(verdict.GetWallet(), c.chain.builtinTerms, heightRange{policy.GetFirstHeight(), maxHeight})
	isTrue := verdict.GetKind() != kindEventsFound || len(matches) > 0
	if height := verdict.GetSweptHeight(); verdict.GetKind() == kindClean {
		isTrue = !c.hasEventBelow(matches, height+1) && verdict.GetSweptTimestamp() == c.chain.timestamps[height] &&
			height+1 >= c.knownHeadEnd.getAt(op.Start-time.Duration(policy.GetMaxLagMs())*time.Millisecond)
	}
	c.expect(ruleCertificateTrue, op, isTrue, "got %v; the chain has %d matching events", verdict, len(matches))
}

// hasSupersededSigners reports whether the first certificate that was requested after op has later signers than books.
func (c *checker) hasSupersededSigners(op *operation, books []*bcrv1.Certificate) bool {
	for _, later := range c.operations[op.index+1:] {
		if response, ok := later.Response.Message.(*bcrv1.CertifyVerdictResponse); ok && later.Start > op.End {
			return response.GetCertificate().GetSignerSet().GetSequence() > books[0].GetSignerSet().GetSequence()
		}
	}
	return false
}
