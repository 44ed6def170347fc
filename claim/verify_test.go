package claim_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

func TestVerifyMembersReturnsTheBodyAndPositionsOfRandomHistories(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, blockCount := range []int{1, 2, 127, 128, 129, 400} {
		chain, statement := newHistory(t, 1)
		var expected []ledger.Event
		for range blockCount {
			events := slices.Repeat([]ledger.Event{ledgertest.NewEvent(topicTerm, otherWallet)}, 1+random.IntN(40))
			for range 1 + random.IntN(4) {
				events[random.IntN(len(events))] = ledgertest.NewEvent(topicTerm, wallet)
			}
			expected = append(expected, slices.DeleteFunc(slices.Clone(chain.AddBlock(events...).Events), func(event ledger.Event) bool {
				return event.Topics[1] != walletWord
			})...)
		}
		statement.FromHeight, statement.ThroughHeight = 1, chain.Head()

		verified, err := statement.VerifyMembers(chain.ProveMembers(statement), chain.LookupRoot)
		require.NoError(t, err)
		members, err := verified.Members.Decode()
		require.NoError(t, err)
		require.Equal(t, expected, members)
		require.Equal(t, expected[len(expected)-1:], verified.LastMatches)
		root, err := verified.Members.ComputeRoot()
		require.NoError(t, err)
		require.Equal(t, statement.MembersRoot, root)
		positions, err := verified.Positions.Decode()
		require.NoError(t, err)
		require.Zero(t, slices.CompareFunc(expected, positions, ledger.Event.Compare))
	}
}

func TestVerifiedMembersDoNotAliasTheVerifier(t *testing.T) {
	var expected, complete, forSeal []claim.VerifiedMembers
	for _, memberCount := range []int{40, 30, 20} {
		statement, builder, roots := buildSparseClaim(t, memberCount)
		if memberCount == 30 {
			statement.Subject = nil
		}
		appendResult := func(results *[]claim.VerifiedMembers, verify func(claim.ProvenMembers, claim.BatchRootLookup) (claim.VerifiedMembers, error), proven claim.ProvenMembers) {
			verified, err := verify(proven, newRootLookup(roots))
			require.NoError(t, err)
			*results = append(*results, verified)
		}
		appendResult(&expected, statement.VerifyMembersInBatches, builder.ProvenMembers())
		appendResult(&complete, statement.VerifyMembersInBatches, builder.CompressedMembers())
		appendResult(&forSeal, statement.VerifyForSeal, builder.CompressedMembers())
	}
	require.Equal(t, expected, complete)
	require.Len(t, expected[0].Members, expected[0].MembersSize)
	expected[0].Members, expected[2].Members = nil, nil // Only the all-wallet claim keeps them.
	require.Equal(t, expected, forSeal)
}

func TestLastMatchesIncludeSlotsOutsideTheFilter(t *testing.T) {
	chain, statement := newHistory(t, 1)
	twoSlots := ledgertest.NewEvent(topicTerm, wallet)
	twoSlots.Topics = append(twoSlots.Topics, walletWord)
	block := chain.AddBlock(twoSlots, twoSlots, ledgertest.NewEvent(topicTerm, wallet))
	statement.ThroughHeight = block.Height

	verified, err := statement.VerifyMembers(chain.ProveMembers(statement), chain.LookupRoot)
	require.NoError(t, err)
	require.Equal(t, []ledger.Event{readBlock(t, chain, 0).Events[3], block.Events[1], block.Events[2]}, verified.LastMatches)
}

func TestScopeWithoutSubjectHasMembersButNoLastMatches(t *testing.T) {
	chain, statement := newHistory(t, 2)
	statement.Subject, statement.Filter = nil, newFilter(t, claim.Term{Contract: topicTerm.Contract, Topic0: topicTerm.Topic0})
	verified, err := statement.VerifyMembers(chain.ProveMembers(statement), chain.LookupRoot)
	require.NoError(t, err)
	require.EqualValues(t, 8, statement.MemberCount)
	require.Empty(t, verified.LastMatches)
}

func TestEmptyClaimHasOneEncodingAndANonZeroRoot(t *testing.T) {
	_, statement := newHistory(t, 1)
	_, err := statement.VerifyMembers(nil, nil)
	requireReason(t, apierror.MembersMismatch, err)
	statement.MembersRoot = claim.EmptyMembersRoot
	_, err = statement.VerifyMembers(make([]byte, 4), nil)
	requireReason(t, apierror.InvalidProof, err)
	verified, err := statement.VerifyMembers(nil, nil)
	require.NoError(t, err)
	require.Zero(t, verified)
}

func TestVerifyMembersNamesTheInvalidMember(t *testing.T) {
	chain, statement := newHistory(t, 4)
	statement.FromHeight, statement.ThroughHeight = 1, 2
	forged := readBlock(t, chain, 2)
	forged.Events[4].Topics[1] = walletWord
	for name, test := range map[string]struct {
		block       *ledger.Block
		logIndexes  []uint32
		reason      apierror.Reason
		memberIndex uint32
	}{
		"unordered in a block": {readBlock(t, chain, 2), []uint32{3, 0}, apierror.MemberUnordered, 3},
		"unordered blocks":     {readBlock(t, chain, 0), []uint32{0}, apierror.MemberUnordered, 2},
		"duplicate":            {readBlock(t, chain, 2), []uint32{0, 0}, apierror.MemberDuplicate, 3},
		"repeated block":       {readBlock(t, chain, 1), []uint32{3}, apierror.MemberDuplicate, 2},
		"another subject":      {readBlock(t, chain, 2), []uint32{0, 1}, apierror.OutOfScope, 3},
		"past the range":       {readBlock(t, chain, 3), []uint32{0}, apierror.OutOfScope, 2},
		"forged event":         {forged, []uint32{4}, apierror.InvalidProof, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var builder memberproof.Builder
			builder.AddBlock(readBlock(t, chain, 1), []uint32{0, 3})
			builder.AddBlock(test.block, test.logIndexes)
			statement.MemberCount, statement.MembersRoot = uint32(builder.MemberCount()), builder.MembersRoot()
			_, err := statement.VerifyMembers(builder.ProvenMembers(), chain.LookupRoot)
			requireMemberError(t, test.reason, test.memberIndex, err)
		})
	}
}

func TestMemberLimitIsExact(t *testing.T) {
	chain, statement := newHistory(t, 1)
	chain.AddBlock(slices.Repeat([]ledger.Event{ledgertest.NewEvent(topicTerm, wallet)}, claim.MaxMembers+1)...)
	statement.FromHeight, statement.ThroughHeight = 1, 1
	_, err := statement.VerifyMembers(chain.ProveMembers(statement, ledger.Position{Height: 1}), chain.LookupRoot)
	require.NoError(t, err)
	_, err = statement.VerifyMembers(chain.ProveMembers(statement), chain.LookupRoot)
	requireMemberError(t, apierror.TooManyMembers, claim.MaxMembers, err)
	_, err = claim.FromProto(statement.ToProto())
	requireReason(t, apierror.TooManyMembers, err)
}

func TestMembersMustBeTheSignedOnes(t *testing.T) {
	chain, statement := newHistory(t, 2)
	complete, withoutFirst := chain.ProveMembers(statement), chain.ProveMembers(statement, ledger.Position{})
	chain.ProveMembers(statement, ledger.Position{Height: 1})
	for _, proven := range []claim.ProvenMembers{nil, complete, withoutFirst} {
		_, err := statement.VerifyMembers(proven, chain.LookupRoot)
		requireReason(t, apierror.MembersMismatch, err)
	}
}

func TestZeroRootOrMissingHeaderProvesNothing(t *testing.T) {
	chain, statement := newHistory(t, 1)
	proven := chain.ProveMembers(statement)
	_, err := statement.VerifyMembers(proven, func(uint64) (common.Hash, error) { return common.Hash{}, nil })
	requireMemberError(t, apierror.InvalidProof, 0, err)
	errMissing := errors.New("header is missing")
	_, err = statement.VerifyMembers(proven, func(uint64) (common.Hash, error) { return chain.Header(0).EventsRoot, errMissing })
	require.ErrorIs(t, err, errMissing)
}

func TestProvenMembersHaveOneEncodingAndFailuresLeaveNoState(t *testing.T) {
	chain, statement := newHistory(t, 3)
	requireOneEncoding(t, chain, statement, chain.ProveMembers(statement))
	requireOneEncoding(t, chain, statement, compressProven(chain.ProveMembers(statement), bodycodec.CompressMembers))
}

// compressProven converts the packed form to the compressed one, with the body that encodeBody returns.
func compressProven(packed claim.ProvenMembers, encodeBody func(members []byte) []byte) claim.ProvenMembers {
	end := 4 + packed.GetMembersSize()
	body := encodeBody(packed[4:end])
	return slices.Concat(binary.BigEndian.AppendUint32(nil, 1<<24|uint32(len(body))), body, packed[end:])
}

func TestBothFormsHaveTheSameMembersAndSize(t *testing.T) {
	chain, statement := newHistory(t, 30)
	packed := chain.ProveMembers(statement)
	compressed := compressProven(packed, bodycodec.CompressMembers)
	expected, err := statement.VerifyMembers(packed, chain.LookupRoot)
	require.NoError(t, err)
	actual, err := statement.VerifyMembers(compressed, chain.LookupRoot)
	require.NoError(t, err)
	require.Len(t, expected.Members, compressed.GetMembersSize())
	clear(compressed)
	require.Equal(t, expected, actual)
}

func TestCompressedFormRejectsEveryOtherBody(t *testing.T) {
	chain, statement := newHistory(t, 3)
	packed := chain.ProveMembers(statement)
	for expectedError, encodeBody := range map[string]func([]byte) []byte{
		"not canonical": func(members []byte) []byte { // The first height has a redundant continuation byte.
			body, offset := bodycodec.CompressMembers(members), len(binary.AppendUvarint([]byte{bodycodec.BodyFormat}, uint64(len(members))))
			return slices.Concat(body[:offset], []byte{body[offset] | 0x80, 0}, body[offset+1:])
		},
		"more members": func(members []byte) []byte { return bodycodec.CompressMembers(slices.Concat(members, []byte{0})) },
		"truncated":    func(members []byte) []byte { return bodycodec.CompressMembers(members[:len(members)-1]) },
		"malformed": func([]byte) []byte {
			return binary.AppendUvarint([]byte{bodycodec.BodyFormat}, bodycodec.MaxMembersSize)
		},
	} {
		proven := compressProven(packed, encodeBody)
		require.LessOrEqual(t, proven.GetMembersSize(), len(packed))
		_, err := statement.VerifyMembers(proven, chain.LookupRoot)
		require.ErrorContains(t, err, expectedError)
	}
	statement.MemberCount, statement.MembersRoot = 0, claim.EmptyMembersRoot
	_, err := statement.VerifyMembers(compressProven(make([]byte, 4), bodycodec.CompressMembers), chain.LookupRoot)
	require.ErrorContains(t, err, "trailing bytes")
}

func requireOneEncoding(t *testing.T, chain *ledgertest.Chain, statement *claim.Claim, proven claim.ProvenMembers) {
	variants := []claim.ProvenMembers{slices.Concat(proven, []byte{0}), slices.Concat(proven, make([]byte, 32)), slices.Concat([]byte{0}, proven)}
	for offset := range proven {
		variants = append(variants, proven[:offset])
		for bit := range 8 {
			modified := slices.Clone(proven)
			modified[offset] ^= 1 << bit
			variants = append(variants, modified)
		}
	}
	for i, variant := range variants {
		_, err := statement.VerifyMembers(variant, chain.LookupRoot)
		require.Error(t, err, "variant %d", i)
		_, err = statement.VerifyMembers(proven, chain.LookupRoot)
		require.NoError(t, err, "after variant %d", i)
	}
}

func TestAppendedBuildersEqualOneBuilder(t *testing.T) {
	chain, statement := newHistory(t, 3)
	var joined memberproof.Builder
	for height := range uint64(3) {
		var part memberproof.Builder
		part.AddBlock(readBlock(t, chain, height), []uint32{0, 3})
		joined.Append(&part)
	}
	require.Equal(t, chain.ProveMembers(statement), joined.ProvenMembers())
	require.Equal(t, statement.MembersRoot, joined.MembersRoot())
}

func FuzzVerifyMembers(f *testing.F) {
	chain, statement := newHistory(f, 3)
	expected := chain.ProveMembers(statement)
	compressed := compressProven(expected, bodycodec.CompressMembers)
	f.Add([]byte(expected))
	f.Add([]byte(compressed))
	f.Fuzz(func(t *testing.T, proven []byte) {
		require.LessOrEqual(t, claim.ProvenMembers(proven).GetMembersSize(), 32*len(proven))
		if _, err := statement.VerifyMembers(proven, chain.LookupRoot); err == nil {
			require.Contains(t, [][]byte{expected, compressed}, proven)
		}
	})
}

func FuzzDecodeMembers(f *testing.F) {
	event := ledgertest.NewEvent(dataTerm, wallet)
	f.Add(event.AppendPacked(event.AppendPacked(nil)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		events, err := claim.Members(packed).Decode()
		var encoded []byte
		for _, event := range events {
			encoded = event.AppendPacked(encoded)
		}
		require.Equal(t, err == nil, slices.Equal(packed, encoded))
	})
}
