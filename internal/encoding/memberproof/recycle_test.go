package memberproof

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecycledBuffersChangeNoProofInUse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var expected, inUse [8][]byte
	for round := range 2000 {
		index := random.IntN(len(inUse))
		require.True(t, bytes.Equal(expected[index], inUse[index]), "round %d", round)
		Recycle(inUse[index])
		sections := [][]byte{bytes.Repeat([]byte{byte(round)}, random.IntN(8*minRecycledBytes)), nil, {byte(index)}}
		expected[index], inUse[index] = bytes.Join(sections, nil), joinSections(sections)
	}
}
