package main

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func TestBuiltinScopeFitsOneClaim(t *testing.T) {
	// Each term of the busy wallet has few enough events for pickMatch, but the three together exceed one claim.
	const termEventCount = maxMemberCount/2 - 1
	busyWallet, otherWallet := common.Address{1}, common.Address{2}
	s := &scenario{load: &load{chain: newChain()}, random: rand.New(rand.NewPCG(1, 1))}
	block := make([]byte, blockHeaderSize)
	for termIndex, wallet := range []common.Address{busyWallet, busyWallet, busyWallet, otherWallet} {
		added := term{contract: common.Address{byte(termIndex)}, slot: 1}
		s.chain.builtinTerms = append(s.chain.builtinTerms, added)
		for i := range termEventCount {
			position := binary.BigEndian.AppendUint32(make([]byte, 12), uint32(termIndex*termEventCount+i))
			block = append(block, slices.Concat(position, added.contract[:], []byte{2, 0, 0, 0, 0}, added.topic0[:], make([]byte, 12), wallet[:])...)
		}
	}
	require.NoError(t, s.chain.addBlock(block))

	var eventCounts []int
	for range 50 {
		eventCounts = append(eventCounts, len(s.chain.selectEvents(s.pickBuiltinScope())))
	}
	require.Equal(t, termEventCount, slices.Max(eventCounts))
}
