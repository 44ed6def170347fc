package simulated

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/source/groups"
	"github.com/wuyan-lending/bcr/internal/testkit/sourcetest"
)

func TestGroupsEqualTheirBlocks(t *testing.T) {
	var extraEvents []ExtraEvent
	for height := range uint64(300) {
		for i := range height % 20 {
			extraEvents = append(extraEvents, ExtraEvent{Height: height, Data: []byte{byte(i)}})
		}
	}
	chain := newPresetChain(t, "small", extraEvents...)
	var buffer groups.Group
	for height := range uint64(5000) {
		sourcetest.RequireGroupsEqualBlock(t, chain, height, &buffer)
	}
}

func FuzzReadGroup(f *testing.F) {
	chain := newPresetChain(f, "small", ExtraEvent{Height: 1})
	f.Add(uint16(1), uint16(2), ^uint64(0))
	f.Fuzz(func(t *testing.T, height, groupIndex uint16, cursor uint64) {
		var group groups.Group
		require.NoError(t, chain.ReadGroup(groups.Location{Height: uint64(height), FirstLogIndex: 8 * int(groupIndex), Size: 8, Cursor: cursor}, &group))
		_, err := claim.Members(group.Packed).Decode()
		require.NoError(t, err)
	})
}
