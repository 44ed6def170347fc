package bodycodec_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/ledger"
)

// drawMembers returns packed events whose words repeat, and have any number of leading zeros.
func drawMembers(random *rand.Rand) (members []byte) {
	words := make([]common.Hash, 1+random.IntN(40))
	for i := range words {
		for index := random.IntN(common.HashLength + 1); index < common.HashLength; index++ {
			words[i][index] = byte(random.IntN(8) * 36)
		}
	}
	for height := range random.Uint64N(30) {
		event := ledger.Event{Position: ledger.Position{Height: height << random.IntN(40), LogIndex: random.Uint32N(300)}, Contract: common.Address{byte(random.IntN(2))}}
		for range random.IntN(ledger.MaxTopics + 1) {
			event.Topics = append(event.Topics, words[random.IntN(len(words))])
		}
		var data []byte
		for range random.IntN(11) {
			data = append(data, words[random.IntN(len(words))][:]...)
		}
		event.SetData(data[:max(len(data)-random.IntN(2)*random.IntN(common.HashLength), 0)])
		members = event.AppendPacked(members)
	}
	return members
}

// The digest is that of the codec of earlier releases, which handled every field byte by byte. It also covers damaged bodies.
func TestBodiesAndRefusalsAreThoseOfEarlierReleases(t *testing.T) {
	random, digest := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for range 3000 {
		members := drawMembers(random)
		body := bodycodec.CompressMembers(members)
		decompressed, err := bodycodec.DecompressBody(body)
		require.NoError(t, err)
		require.True(t, slices.Equal(members, decompressed))
		digest.Write(body)
		for range 10 {
			damaged := slices.Clone(body)
			damaged[random.IntN(len(damaged))] = byte(random.IntN(256) >> random.IntN(4))
			if decompressed, err = bodycodec.DecompressBody(damaged); err == nil {
				digest.Write(bodycodec.CompressMembers(decompressed))
			}
		}
	}
	require.Equal(t, "dda0bde1cc0bb6b65715a763b6de005fae9631f90ac614389038024c82701419", hex.EncodeToString(digest.Sum(nil)))
}
