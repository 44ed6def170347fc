package certificate

import (
	"crypto/sha256"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The TypeScript and Solidity verifiers are tested with the same file.
const combinedVectorsPath = "testdata/combined-vectors.json"

type combinedVector struct {
	Name         string               `json:"name"`
	Error        string               `json:"error"`
	Requirements []vectorRequirements `json:"requirements"`
	Certificate  json.RawMessage      `json:"certificate"`
}

// newChainBuilders returns valid certificates of one wallet on three chains. They have the same signers and policy, so that only the
// registry and chain in the digest tell them apart.
func newChainBuilders(t *testing.T) (builders []*vectorBuilder) {
	for index, chainID := range []uint64{1, 8453, 10} {
		b := newVectorBuilder(t)
		b.RegistryID, b.ChainID, b.Policy.FilterHash = common.Hash{0xa0 + byte(index)}, chainID, sha256.Sum256([]byte("filter"))
		b.required.RegistryID, b.required.ChainID, b.required.PolicyHash = b.RegistryID, chainID, b.Policy.Hash()
		b.required.SignerSet = encodeMessage(t, b.trusted.ToProto())
		b.signStatement()
		builders = append(builders, b)
	}
	return builders
}

var combinedCases = []struct {
	name, errorName string
	// partIndexes selects the certificate's parts. The first two chains are required.
	partIndexes []int
	// editSecond changes the second chain's part, which is then signed again.
	editSecond func(b *vectorBuilder)
}{
	{"valid", "", []int{0, 1}, nil},
	{"valid in another order", "", []int{1, 0}, nil},
	{"valid with a part from a book", "", []int{0, 1}, (*vectorBuilder).signBook},
	{"valid after one chain's signer changes", "", []int{0, 1}, (*vectorBuilder).addTwoSuccessions},
	{"no parts", "WrongChains", nil, nil},
	{"missing first chain", "WrongChains", []int{1}, nil},
	{"missing last chain", "WrongChains", []int{0}, nil},
	{"repeated in place of another", "WrongChains", []int{0, 0}, nil},
	{"repeated beside all others", "WrongChains", []int{0, 1, 1}, nil},
	{"another chain in place of a required one", "WrongChains", []int{0, 2}, nil},
	{"a chain that is not required", "WrongChains", []int{0, 1, 2}, nil},
	{"one chain too old", "Expired", []int{0, 1}, func(b *vectorBuilder) { b.Verdict.SweptTimestamp -= 3541 }},
	{"one chain from the future", "FromFuture", []int{0, 1}, func(b *vectorBuilder) { b.Verdict.SweptTimestamp += 121 }},
	{"one chain about another wallet", "WrongWallet", []int{0, 1}, func(b *vectorBuilder) { b.Verdict.Wallet = common.Address{0x77} }},
	{"one chain under another policy", "WrongPolicy", []int{0, 1}, func(b *vectorBuilder) { b.Policy.MinBond = 1 }},
	{"one chain of an old epoch", "OldEpoch", []int{0, 1}, func(b *vectorBuilder) { b.AttestorEpoch-- }},
	{"events on one chain", "NotClean", []int{0, 1}, func(b *vectorBuilder) { b.Verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND }},
	{"one chain unknown", "NotClean", []int{0, 1}, func(b *vectorBuilder) { b.Verdict.Kind = bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN }},
	{"one chain's signatures relabeled as another's", "InvalidSignatures", []int{0, 1}, nil},
}

func TestCombinedVectorFileIsCurrent(t *testing.T) {
	var vectors []any
	for _, testCase := range combinedCases {
		builders, combined := newChainBuilders(t), new(Combined)
		if testCase.editSecond != nil {
			testCase.editSecond(builders[1])
			builders[1].signStatement()
		} else if testCase.errorName == "InvalidSignatures" {
			builders[1].Signatures = builders[0].Signatures
		}
		for _, index := range testCase.partIndexes {
			combined.Parts = append(combined.Parts, &builders[index].Certificate)
		}
		required := []vectorRequirements{builders[0].required, builders[1].required}
		vectors = append(vectors, combinedVector{testCase.name, testCase.errorName, required, encodeMessage(t, combined.ToProto())})
	}
	requireVectorFile(t, combinedVectorsPath, vectors)
}

func TestCombinedVerifyMatchesVectors(t *testing.T) {
	stored, err := os.ReadFile(combinedVectorsPath)
	require.NoError(t, err)
	var vectors []combinedVector
	require.NoError(t, json.Unmarshal(stored, &vectors))
	for _, vector := range vectors {
		t.Run(vector.Name, func(t *testing.T) {
			message := new(bcrv1.CombinedCertificate)
			require.NoError(t, protojson.Unmarshal(vector.Certificate, message))
			parsed, err := CombinedFromProto(message)
			require.NoError(t, err)
			required := []Requirements{vector.Requirements[0].toRequirements(t), vector.Requirements[1].toRequirements(t)}
			require.ErrorIs(t, parsed.Verify(required, vector.Requirements[0].Wallet), errorsByName[vector.Error])
		})
	}
}

func TestCombinedRefusesEmptyOrRepeatedRequirements(t *testing.T) {
	b := newChainBuilders(t)[0]
	required := b.required.toRequirements(t)
	require.ErrorIs(t, new(Combined).Verify(nil, b.Verdict.Wallet), ErrChains)
	combined := Combined{Parts: []*Certificate{&b.Certificate}}
	require.ErrorIs(t, combined.Verify([]Requirements{required, required}, b.Verdict.Wallet), ErrChains)
}

func TestCombinedBookNeedsTheSameWalletsOnEveryChain(t *testing.T) {
	book := makeVerdicts(5)
	reversed := slices.Clone(book)
	slices.Reverse(reversed)
	for name, testCase := range map[string]struct {
		second   []Verdict
		expected error
	}{"same": {book, nil}, "reordered": {reversed, ErrWallet}, "shorter": {book[:4], ErrWallet}} {
		var combined Combined
		var required []Requirements
		verdicts := [][]Verdict{book, testCase.second}
		for i, b := range newChainBuilders(t)[:2] {
			b.Verdict, b.BookRoot = nil, NewBookTree(verdicts[i]).Root()
			b.signStatement()
			combined.Parts, required = append(combined.Parts, &b.Certificate), append(required, b.required.toRequirements(t))
		}
		require.ErrorIs(t, combined.VerifyVerdicts(required, verdicts), testCase.expected, name)
	}
}
