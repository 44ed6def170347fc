package claim_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// buildSparseClaim returns a claim with one member in each block of 50 to 150 events, and the events root of each height. The members are
// of four kinds, and have one of 100 counterparties and 1 to 4 amounts.
func buildSparseClaim(b testing.TB, memberCount int) (*claim.Claim, *memberproof.Builder, []common.Hash) {
	random := rand.New(rand.NewPCG(1, 1))
	var builder memberproof.Builder
	var roots []common.Hash
	terms := slices.Repeat([]claim.Term{topicTerm}, 4)
	for i := range terms {
		terms[i].Topic0 = sha256.Sum256([]byte{byte(i)})
	}
	for height := range uint64(memberCount) {
		kind, counterparty := min(random.IntN(6), 3), sha256.Sum256([]byte{byte(random.IntN(100))})
		template := ledger.Event{Contract: topicTerm.Contract, Topics: []common.Hash{terms[kind].Topic0, walletWord, common.BytesToHash(counterparty[12:])}}
		var data []byte
		for range kind + 1 {
			data = binary.BigEndian.AppendUint64(append(data, make([]byte, 24)...), random.Uint64()>>random.IntN(32))
		}
		template.SetData(data)
		block := ledger.Block{Height: height}
		for logIndex := range 50 + random.Uint32N(101) {
			template.Position = ledger.Position{Height: height, TxIndex: logIndex / 3, LogIndex: logIndex}
			block.Events = append(block.Events, template)
		}
		builder.AddBlock(&block, []uint32{random.Uint32N(uint32(len(block.Events)))})
		roots = append(roots, block.EventsRoot())
	}
	return &claim.Claim{
		Scope:       claim.Scope{ThroughHeight: uint64(memberCount), Subject: &wallet, Filter: newFilter(b, terms...)},
		MemberCount: uint32(memberCount),
		MembersRoot: builder.MembersRoot(),
	}, &builder, roots
}

func newRootLookup(rootsByHeight []common.Hash) claim.BatchRootLookup {
	return func(heights []uint64, roots []common.Hash) error {
		for i, height := range heights {
			roots[i] = rootsByHeight[height]
		}
		return nil
	}
}

func BenchmarkVerifyMembers(b *testing.B) {
	for _, memberCount := range []int{1, 10, 100, claim.MaxMembers} {
		statement, builder, roots := buildSparseClaim(b, memberCount)
		lookup := newRootLookup(roots)
		for form, proven := range map[string]claim.ProvenMembers{"packed": builder.ProvenMembers(), "compressed": builder.CompressedMembers()} {
			b.Run(fmt.Sprintf("%d/%s", memberCount, form), func(b *testing.B) {
				for b.Loop() {
					if _, err := statement.VerifyForSeal(proven, lookup); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*memberCount), "ns/member")
				b.ReportMetric(float64(len(proven))/float64(memberCount), "bytes/member")
			})
		}
	}
}

func BenchmarkFilterFromProto(b *testing.B) {
	filter := newFilter(b, listTerms(53)...)
	for name, message := range map[string]*bcrv1.Filter{"encoded": filter.ToEncodedProto(), "clauses": filter.ToProto()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := claim.FilterFromProto(message); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkClaimID(b *testing.B) {
	statement := newSignableClaim(b)
	for b.Loop() {
		statement.ID()
	}
}

func BenchmarkVerifySignature(b *testing.B) {
	statement := newSignableClaim(b)
	signature, err := statement.Sign(accountKey)
	require.NoError(b, err)
	for b.Loop() {
		require.NoError(b, statement.VerifySignature(signature))
	}
}
