package certificate

import (
	"crypto/ecdsa"
	"encoding/json"
	"flag"
	"math"
	"math/big"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The TypeScript and Solidity verifiers are tested with the same file.
const vectorsPath = "testdata/vectors.json"

var shouldUpdate = flag.Bool("update", false, "rewrite the vector files")

var errorsByName = map[string]error{
	"": nil, "WrongRegistry": ErrRegistry, "OldEpoch": ErrEpoch, "WrongPolicy": ErrPolicy, "UntrustedSignerSet": ErrSignerSet,
	"InvalidSignatures": ErrSignatures, "WrongWallet": ErrWallet, "InvalidProof": ErrProof, "NotClean": ErrNotClean, "Expired": ErrExpired,
	"FromFuture": ErrFromFuture, "WrongChains": ErrChains,
}

type vector struct {
	Name         string             `json:"name"`
	Error        string             `json:"error"`
	Requirements vectorRequirements `json:"requirements"`
	Certificate  json.RawMessage    `json:"certificate"`
}

type vectorRequirements struct {
	RegistryID       common.Hash     `json:"registry_id"`
	ChainID          uint64          `json:"chain_id,string"`
	SignerSet        json.RawMessage `json:"signer_set"`
	PolicyHash       common.Hash     `json:"policy_hash"`
	MinRegistryEpoch uint64          `json:"min_registry_epoch,string"`
	MinAttestorEpoch uint64          `json:"min_attestor_epoch,string"`
	MaxAgeSeconds    int64           `json:"max_age_seconds,string"`
	NowTimestamp     int64           `json:"now_timestamp,string"`
	Wallet           common.Address  `json:"wallet"`
}

const sweptTimestamp = 1_800_000_000

// vectorBuilder starts as a valid certificate of five signers, with requirements that accept it.
type vectorBuilder struct {
	Certificate
	t        *testing.T
	keys     map[common.Address]*ecdsa.PrivateKey
	trusted  SignerSet
	required vectorRequirements
}

func newVectorBuilder(t *testing.T) *vectorBuilder {
	b := &vectorBuilder{t: t, keys: map[common.Address]*ecdsa.PrivateKey{}}
	b.trusted = b.makeSet(0, 1, 2, 3, 4, 5)
	b.Certificate = Certificate{
		RegistryID: common.Hash{0xaa}, RegistryEpoch: 2, AttestorEpoch: 3, ChainID: 1, SignerSet: b.trusted, Verdict: &makeVerdicts(1)[0],
		Policy: Policy{FilterHash: common.Hash{0xf1}, FirstHeight: 7, MinBond: 1000, MinWindowMs: 60_000, MaxAgeMs: 86_400_000, MaxLagMs: 10_000, MaxHeadAgeMs: 3_600_000},
	}
	b.required = vectorRequirements{
		RegistryID: b.RegistryID, ChainID: 1, PolicyHash: b.Policy.Hash(), MinRegistryEpoch: 2, MinAttestorEpoch: 3,
		MaxAgeSeconds: 3600, NowTimestamp: sweptTimestamp + 60, Wallet: b.Verdict.Wallet,
	}
	b.signStatement()
	return b
}

func makeVerdicts(count int) (verdicts []Verdict) {
	for i := range uint64(count) {
		wallet := common.BytesToAddress(crypto.Keccak256(eip712.EncodeUint(i).Bytes()))
		verdicts = append(verdicts, Verdict{wallet, bcrv1.VerdictKind_VERDICT_KIND_CLEAN, 20_000_000 - i, 20_000_300, sweptTimestamp})
	}
	return verdicts
}

func (b *vectorBuilder) makeSet(sequence uint64, seeds ...byte) SignerSet {
	set := SignerSet{Sequence: sequence}
	for _, seed := range seeds {
		key := crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{seed}))
		address := crypto.PubkeyToAddress(key.PublicKey)
		b.keys[address], set.Signers = key, append(set.Signers, address)
	}
	slices.SortFunc(set.Signers, common.Address.Cmp)
	return set
}

func (b *vectorBuilder) signDigest(digest common.Hash, signers []common.Address) (signatures []claim.Signature) {
	for _, signer := range signers {
		signature, err := eip712.Sign(digest, b.keys[signer])
		require.NoError(b.t, err)
		signatures = append(signatures, signature)
	}
	return signatures
}

func (b *vectorBuilder) listMajority() []common.Address {
	return b.SignerSet.Signers[max(len(b.SignerSet.Signers)-b.SignerSet.Threshold(), 0):]
}

func (b *vectorBuilder) signStatement() {
	b.Signatures = b.signDigest(b.ComputeDigest(), b.listMajority())
}

func (b *vectorBuilder) addSuccession(next SignerSet) {
	signatures := b.signDigest(b.SignerSet.ComputeSuccessionDigest(b.RegistryID, next), b.listMajority())
	b.Successions, b.SignerSet = append(b.Successions, Succession{next, signatures}), next
	b.signStatement()
}

func (b *vectorBuilder) addTwoSuccessions() {
	b.addSuccession(b.makeSet(1, 1, 2, 3, 4, 5, 6))
	b.addSuccession(b.makeSet(2, 2, 3, 4, 5, 6))
}

func (b *vectorBuilder) signBook() {
	tree := NewBookTree(makeVerdicts(11))
	b.BookRoot, b.Proof = tree.Root(), tree.ProveLeaf(0)
	b.signStatement()
}

var vectorCases = []struct {
	name, errorName string
	edit            func(b *vectorBuilder)
}{
	{"valid wallet", "", func(*vectorBuilder) {}},
	{"valid book", "", (*vectorBuilder).signBook},
	{"valid book of two million wallets", "", func(b *vectorBuilder) {
		for depth := range byte(21) {
			b.Proof = append(b.Proof, crypto.Keccak256Hash([]byte{depth}))
		}
		b.BookRoot = computeProofRoot(b.Verdict.HashLeaf(), b.Proof)
		b.signStatement()
	}},
	{"valid book of one wallet", "", func(b *vectorBuilder) { b.BookRoot = b.Verdict.HashLeaf(); b.signStatement() }},
	{"valid with every signer", "", func(b *vectorBuilder) { b.Signatures = b.signDigest(b.ComputeDigest(), b.SignerSet.Signers) }},
	{"valid at the maximum age", "", func(b *vectorBuilder) { b.required.NowTimestamp = sweptTimestamp + 3600 }},
	{"valid after signer changes", "", (*vectorBuilder).addTwoSuccessions},
	{"valid from a later trusted set", "", func(b *vectorBuilder) { b.addTwoSuccessions(); b.trusted = b.Successions[0].NextSet }},
	{"expired", "Expired", func(b *vectorBuilder) { b.required.NowTimestamp = sweptTimestamp + 3601 }},
	{"valid at the maximum clock skew", "", func(b *vectorBuilder) { b.required.NowTimestamp = sweptTimestamp - 60 }},
	{"from the future", "FromFuture", func(b *vectorBuilder) { b.required.NowTimestamp = sweptTimestamp - 61 }},
	{"dated at the largest timestamp", "FromFuture", func(b *vectorBuilder) { b.Verdict.SweptTimestamp = math.MaxUint64; b.signStatement() }},
	{"events found", "NotClean", func(b *vectorBuilder) {
		b.Verdict = &Verdict{Wallet: b.Verdict.Wallet, Kind: bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND}
		b.signStatement()
	}},
	{"events found as of an earlier day", "NotClean", func(b *vectorBuilder) {
		b.Verdict.Kind, b.required.NowTimestamp = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, sweptTimestamp+86_400
		b.signStatement()
	}},
	{"events found in the future", "FromFuture", func(b *vectorBuilder) {
		b.Verdict.Kind, b.required.NowTimestamp = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND, sweptTimestamp-61
		b.signStatement()
	}},
	{"unknown in the future", "FromFuture", func(b *vectorBuilder) {
		b.Verdict.Kind, b.required.NowTimestamp = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, sweptTimestamp-61
		b.signStatement()
	}},
	{"forged kind", "InvalidSignatures", func(b *vectorBuilder) {
		b.Verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_PENDING
		b.signStatement()
		b.Verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_CLEAN
	}},
	{"forged timestamp", "InvalidSignatures", func(b *vectorBuilder) { b.Verdict.SweptTimestamp++ }},
	{"forged epoch", "InvalidSignatures", func(b *vectorBuilder) { b.AttestorEpoch++ }},
	{"forged with other keys", "InvalidSignatures", func(b *vectorBuilder) {
		b.Signatures = b.signDigest(b.ComputeDigest(), b.makeSet(0, 7, 8, 9).Signers)
	}},
	{"forged signer set", "UntrustedSignerSet", func(b *vectorBuilder) { b.SignerSet = b.makeSet(0, 7, 8, 9); b.signStatement() }},
	{"under-signed", "InvalidSignatures", func(b *vectorBuilder) { b.Signatures = b.Signatures[:2] }},
	{"signed by exactly half", "InvalidSignatures", func(b *vectorBuilder) {
		b.addSuccession(b.makeSet(1, 1, 2, 3, 4))
		b.Signatures = b.Signatures[:2]
	}},
	{"unsigned", "InvalidSignatures", func(b *vectorBuilder) { b.Signatures = nil }},
	{"repeated signer", "InvalidSignatures", func(b *vectorBuilder) { b.Signatures[1] = b.Signatures[0] }},
	{"signatures out of order", "InvalidSignatures", func(b *vectorBuilder) { slices.Reverse(b.Signatures) }},
	{"v below 27", "InvalidSignatures", func(b *vectorBuilder) { b.Signatures[0][64] -= 27 }},
	{"high s", "InvalidSignatures", func(b *vectorBuilder) {
		s := b.Signatures[0][32:64]
		new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(s)).FillBytes(s)
		b.Signatures[0][64] = 27 + 28 - b.Signatures[0][64]
	}},
	{"other policy", "WrongPolicy", func(b *vectorBuilder) { b.Policy.MinBond = 1; b.signStatement() }},
	{"other wallet", "WrongWallet", func(b *vectorBuilder) { b.required.Wallet = common.Address{0x77} }},
	{"other registry", "WrongRegistry", func(b *vectorBuilder) { b.RegistryID = common.Hash{0xbb}; b.signStatement() }},
	{"other chain", "WrongRegistry", func(b *vectorBuilder) { b.ChainID = 10; b.signStatement() }},
	{"old registry epoch", "OldEpoch", func(b *vectorBuilder) { b.required.MinRegistryEpoch++ }},
	{"old attestor epoch", "OldEpoch", func(b *vectorBuilder) { b.required.MinAttestorEpoch++ }},
	{"forged leaf", "InvalidProof", func(b *vectorBuilder) { b.signBook(); b.Verdict.SweptHeight++ }},
	{"truncated proof", "InvalidProof", func(b *vectorBuilder) { b.signBook(); b.Proof = b.Proof[1:] }},
	{"proof without a book", "InvalidProof", func(b *vectorBuilder) { b.Proof = []common.Hash{{1}} }},
	{"inner node as a leaf", "InvalidProof", func(b *vectorBuilder) {
		// The signed tree has a node that is hashed once, as inner nodes are, from the encoding of the verdict.
		var encoded []byte
		for _, word := range b.Verdict.appendWords(nil) {
			encoded = append(encoded, word[:]...)
		}
		b.Proof = []common.Hash{{1}, {2}}
		b.BookRoot = computeProofRoot(crypto.Keccak256Hash(encoded), b.Proof)
		b.signStatement()
	}},
	{"missing successions", "UntrustedSignerSet", func(b *vectorBuilder) { b.addTwoSuccessions(); b.Successions = nil }},
	{"skipped sequence", "UntrustedSignerSet", func(b *vectorBuilder) { b.addSuccession(b.makeSet(2, 1, 2, 3)) }},
	{"retired signer set", "UntrustedSignerSet", func(b *vectorBuilder) { b.trusted = b.makeSet(1, 1, 2, 3, 4, 5) }},
	{"empty successor", "UntrustedSignerSet", func(b *vectorBuilder) { b.addSuccession(b.makeSet(1)) }},
	{"successor with a repeated key", "UntrustedSignerSet", func(b *vectorBuilder) { b.addSuccession(b.makeSet(1, 1, 1, 2)) }},
	{"under-signed succession", "InvalidSignatures", func(b *vectorBuilder) {
		b.addTwoSuccessions()
		b.Successions[1].Signatures = b.Successions[1].Signatures[:3]
	}},
	{"self-signed succession", "InvalidSignatures", func(b *vectorBuilder) {
		b.addSuccession(b.makeSet(1, 7, 8, 9))
		b.Successions[0].Signatures = b.signDigest(b.trusted.ComputeSuccessionDigest(b.RegistryID, b.SignerSet), b.SignerSet.Signers)
	}},
}

func encodeMessage(t *testing.T, message proto.Message) json.RawMessage {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func TestVectorFileIsCurrent(t *testing.T) {
	var vectors []any
	for _, testCase := range vectorCases {
		b := newVectorBuilder(t)
		testCase.edit(b)
		b.required.SignerSet = encodeMessage(t, b.trusted.ToProto())
		vectors = append(vectors, vector{testCase.name, testCase.errorName, b.required, encodeMessage(t, b.ToProto())})
	}
	requireVectorFile(t, vectorsPath, vectors)
}

func requireVectorFile(t *testing.T, path string, vectors []any) {
	var generated []byte
	for _, vector := range vectors {
		line, err := json.Marshal(vector)
		require.NoError(t, err)
		generated = append(append(generated, ",\n"...), line...)
	}
	expected := "[" + string(generated[1:]) + "\n]\n"
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
	}
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(stored))
}

func (r vectorRequirements) toRequirements(t *testing.T) Requirements {
	trusted := new(bcrv1.SignerSet)
	require.NoError(t, protojson.Unmarshal(r.SignerSet, trusted))
	return Requirements{
		RegistryID: r.RegistryID, ChainID: r.ChainID, PolicyHash: r.PolicyHash, SignerSet: parseSignerSet(new(hexfield.FieldParser), trusted),
		MinRegistryEpoch: r.MinRegistryEpoch, MinAttestorEpoch: r.MinAttestorEpoch,
		MaxAge: time.Duration(r.MaxAgeSeconds) * time.Second, Now: time.Unix(r.NowTimestamp, 0),
	}
}

func TestVerifyMatchesVectors(t *testing.T) {
	stored, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	var vectors []vector
	require.NoError(t, json.Unmarshal(stored, &vectors))
	for _, vector := range vectors {
		t.Run(vector.Name, func(t *testing.T) {
			message := new(bcrv1.Certificate)
			require.NoError(t, protojson.Unmarshal(vector.Certificate, message))
			parsed, err := FromProto(message)
			require.NoError(t, err)
			require.ErrorIs(t, parsed.Verify(vector.Requirements.toRequirements(t), vector.Requirements.Wallet), errorsByName[vector.Error])
		})
	}
}
