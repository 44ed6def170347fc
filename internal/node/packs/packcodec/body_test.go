package packcodec

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/ledger"
)

// packTransfers returns the transfers of one token from one wallet to a third as many recipients.
func packTransfers(memberCount int) (members []byte) {
	source := rand.NewChaCha8([32]byte{})
	random, addresses := rand.New(source), make([]common.Hash, 3+memberCount/3)
	for i := range addresses {
		_, _ = source.Read(addresses[i][common.HashLength-common.AddressLength:])
	}
	event := ledger.Event{Contract: common.BytesToAddress(addresses[0][:])}
	for range memberCount {
		event.Position = ledger.Position{Height: event.Height + 1 + random.Uint64N(100), TxIndex: random.Uint32N(50), LogIndex: random.Uint32N(150)}
		event.Topics = []common.Hash{addresses[1], addresses[2], addresses[random.IntN(len(addresses))]}
		event.SetData(common.BigToHash(big.NewInt(random.Int64())).Bytes())
		members = event.AppendPacked(members)
	}
	return members
}

func requireDecompressed(t *testing.T, expectedMembers, body []byte) {
	members, err := DecompressBody(body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expectedMembers, members))
}

func TestCompressStoresRepeatedFieldsOnce(t *testing.T) {
	members := packTransfers(claim.MaxMembers)
	body := bodycodec.CompressMembers(members)
	requireDecompressed(t, members, body)
	require.Less(t, len(body), len(members)/4)
}

func TestIncompressibleMembersFitMaxBodyBytes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	event := ledger.Event{
		Position: ledger.Position{TxIndex: math.MaxUint32, LogIndex: math.MaxUint32},
		Topics:   make([]common.Hash, ledger.MaxTopics),
	}
	event.SetData(make([]byte, ledger.DataPrefixSize+1))
	var members []byte
	for range claim.MaxMembers {
		event.Height--
		_, _ = source.Read(event.Contract[:])
		packed := event.AppendPacked(nil)
		_, _ = source.Read(packed[ledger.MinPackedEventSize:])
		members = append(members, packed...)
	}
	require.Len(t, members, bodycodec.MaxMembersSize)
	body := bodycodec.CompressMembers(members)
	requireDecompressed(t, members, body)
	require.LessOrEqual(t, len(body), bodycodec.MaxBodySize)
}

func TestDecompressReadsZstdBodies(t *testing.T) {
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	members := packTransfers(100)
	requireDecompressed(t, members, encoder.EncodeAll(members, nil))
}

// The fixture stands for bodies on disk, so never regenerate it. It has every topic count, literals of every
// length, short last words, data above the prefix size, the largest position, and copy offsets above 2^16.
func TestDecompressReadsEncoding2Fixture(t *testing.T) {
	body, err := os.ReadFile("testdata/encoding-2.body")
	require.NoError(t, err)
	require.NoError(t, VerifyBody(body, common.HexToHash("0xc299578449b5dec8986f9f7d2b6cea33118147bb9c30a7914103e116052bb52d")))
	members, err := DecompressBody(body)
	require.NoError(t, err)
	require.Equal(t, body, bodycodec.CompressMembers(members), "the canonical body is a wire format")
}

func TestDecompressRejectsOversizedContent(t *testing.T) {
	_, err := DecompressBody(bodycodec.CompressMembers(make([]byte, bodycodec.MaxMembersSize+1)))
	require.Error(t, err)
}

func TestDecompressRejectsWrongLength(t *testing.T) {
	body := bodycodec.CompressMembers(packTransfers(10))
	for length := 1; length < len(body); length++ {
		_, err := DecompressBody(body[:length])
		require.ErrorContains(t, err, "malformed", "length %d", length)
	}
	_, err := DecompressBody(append(body, 0))
	require.ErrorContains(t, err, "malformed")
}

func FuzzDecompress(f *testing.F) {
	f.Add(packTransfers(10))
	f.Add(bodycodec.CompressMembers(packTransfers(10)))
	f.Fuzz(func(t *testing.T, input []byte) {
		members, _ := DecompressBody(input)
		require.LessOrEqual(t, len(members), bodycodec.MaxMembersSize)
		requireDecompressed(t, input, bodycodec.CompressMembers(input))
	})
}

func BenchmarkCompress(b *testing.B) {
	members := packTransfers(claim.MaxMembers)
	var body []byte
	for b.Loop() {
		body = bodycodec.CompressMembers(members)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*claim.MaxMembers), "ns/member")
	b.ReportMetric(float64(len(body))/claim.MaxMembers, "bytes/member")
}

func BenchmarkDecompress(b *testing.B) {
	body := bodycodec.CompressMembers(packTransfers(claim.MaxMembers))
	for b.Loop() {
		_, err := bodycodec.DecompressBody(body)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*claim.MaxMembers), "ns/member")
}
