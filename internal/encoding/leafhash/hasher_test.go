package leafhash_test

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/merkle"
)

func TestLeafHasherEqualsHashLeafForEverySize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var hasher leafhash.Hasher
	for firstSize := range 600 {
		hasher.Reset()
		var expected []common.Hash
		for i := range 1 + firstSize*7%450 {
			encoding := make([]byte, firstSize+i%3*40)
			_, _ = random.Read(encoding)
			hasher.Add(encoding)
			expected = append(expected, merkle.HashLeaf(encoding))
		}
		require.Equal(t, expected, hasher.Flush(), "first size %d", firstSize)
	}
}
