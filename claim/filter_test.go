package claim_test

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// The expected matches come from the rule as arithmetic on 256-bit integers.
func TestIndexKeysAndFiltersAgreeOnEverySlot(t *testing.T) {
	words := []common.Hash{{}, {31: 1}, {20: 0xff}, {19: 1}, {12: 0x80}, {11: 1}, walletWord, {0: 1, 12: 0xaa, 31: 1}}
	random := rand.New(rand.NewPCG(3, 4))
	var terms []claim.Term
	for slot := claim.Topic1; slot <= claim.Data7; slot++ {
		terms = append(terms, claim.Term{Topic0: walletWord, Slot: slot})
	}
	filter := newFilter(t, terms...)
	for range 2000 {
		event := ledger.Event{Topics: []common.Hash{walletWord}}
		expected := make(map[common.Address]claim.SlotMask)
		drawWord := func(slot claim.Slot, minBitLength int) common.Hash {
			word := words[random.IntN(len(words))]
			if bitLength := new(big.Int).SetBytes(word[:]).BitLen(); slot <= claim.Data7 && minBitLength <= bitLength && bitLength <= 160 {
				expected[common.BytesToAddress(word[:])] |= slot.Mask()
			}
			return word
		}
		for i := range claim.Slot(random.IntN(4)) {
			event.Topics = append(event.Topics, drawWord(claim.Topic1+i, 0))
		}
		var data []byte
		for i := range claim.Slot(random.IntN(11)) {
			data = append(data, drawWord(claim.Data0+i, 97).Bytes()...)
		}
		event.SetData(append(data, walletWord[:random.IntN(32)]...))

		matches := claim.AppendMatches([]claim.Match{{Subject: wallet}}, &event)[1:]
		require.Len(t, matches, len(expected))
		for _, match := range matches {
			require.Equal(t, expected[match.Subject], match.Slots)
		}
		for _, word := range words {
			subject := common.BytesToAddress(word[:])
			require.Equal(t, expected[subject], claim.MatchSubject(&event, subject))
			require.Equal(t, expected[subject] != 0, filter.Matches(&event, &subject))
			var slots claim.SlotMask
			for _, index := range filter.AppendMatchingTerms(nil, &event, &subject) {
				slots |= filter.Terms()[index].Slot.Mask()
			}
			require.Equal(t, expected[subject], slots)
		}
	}
}

func TestEventWithoutTopicsMatchesNothing(t *testing.T) {
	var event ledger.Event
	event.SetData(walletWord[:])
	require.Empty(t, claim.AppendMatches(nil, &event))
	require.False(t, newFilter(t, claim.Term{Slot: claim.Data0}).Matches(&event, &wallet))
	require.False(t, newFilter(t, claim.Term{}).Matches(&event, nil))
}

func TestFilterHasOneCanonicalForm(t *testing.T) {
	terms := listTerms(claim.MaxTerms)
	expected := newFilter(t, terms...)
	slices.Reverse(terms)
	require.Equal(t, expected.Encode(), newFilter(t, append(terms, terms...)...).Encode())
	for _, message := range []*bcrv1.Filter{expected.ToProto(), expected.ToEncodedProto()} {
		decoded, err := claim.FilterFromProto(message)
		require.NoError(t, err)
		require.Equal(t, expected.Terms(), decoded.Terms())
	}

	first, second := newFilter(t, topicTerm).Encode(), newFilter(t, dataTerm).Encode()
	for _, encoded := range [][]byte{nil, first[1:], slices.Concat(second, first), slices.Concat(first, first), slices.Concat(first, []byte{0})} {
		_, err := claim.DecodeFilter(encoded)
		requireReason(t, apierror.InvalidScope, err)
	}
}

func TestInvalidTermSetsAreRefused(t *testing.T) {
	for _, terms := range [][]claim.Term{nil, listTerms(claim.MaxTerms + 1), {topicTerm, {}}, {{Slot: claim.Data7 + 1}}} {
		_, err := claim.NewFilter(terms)
		requireReason(t, apierror.InvalidScope, err)
	}
}

func TestInvalidClausesAreRefused(t *testing.T) {
	contracts, topics := []string{wallet.Hex()}, []string{walletWord.Hex()}
	for expected, clause := range map[string]*bcrv1.Clause{
		"without contracts":    {Topic0S: topics},
		"filter.contracts":     {Contracts: topics, Topic0S: topics},
		"filter.topic0s":       {Contracts: contracts, Topic0S: contracts},
		`unknown slot "none"`:  {Contracts: contracts, Topic0S: topics, Slots: []string{"none"}},
		"more than 1024 terms": {Contracts: slices.Repeat(contracts, 4000), Topic0S: slices.Repeat(topics, 100_000)},
	} {
		_, err := claim.FilterFromProto(&bcrv1.Filter{Clauses: []*bcrv1.Clause{clause}})
		require.ErrorContains(t, err, expected)
	}
}

func FuzzFilterFromProto(f *testing.F) {
	filter := newFilter(f, topicTerm, dataTerm)
	for _, message := range []*bcrv1.Filter{filter.ToProto(), filter.ToEncodedProto()} {
		encoded, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message bcrv1.Filter
		if proto.Unmarshal(encoded, &message) != nil {
			return
		}
		if filter, err := claim.FilterFromProto(&message); err == nil {
			decoded, err := claim.FilterFromProto(filter.ToProto())
			require.NoError(t, err)
			require.Equal(t, filter.Encode(), decoded.Encode())
			require.True(t, len(message.GetEncoded()) == 0 || slices.Equal(message.GetEncoded(), filter.Encode()))
		}
	})
}

func TestFindSharedTermsReturnsTheIntersection(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	drawFilter := func() *claim.Filter {
		terms := make([]claim.Term, 1+random.IntN(60))
		for i := range terms {
			terms[i].Contract[0], terms[i].Topic0[0] = byte(random.IntN(3)), byte(random.IntN(3))
			terms[i].Slot = claim.Topic1 + claim.Slot(random.IntN(int(claim.Data7)))
		}
		return newFilter(t, terms...)
	}
	for range 200 {
		filter, other := drawFilter(), drawFilter()
		var expected []int
		for index, term := range filter.Terms() {
			if slices.Contains(other.Terms(), term) {
				expected = append(expected, index)
			}
		}
		require.Equal(t, expected, slices.Sorted(filter.FindSharedTerms(other.Encode())))
	}
}
