package ledger_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

func newEvent(topicCount, dataLength int) ledger.Event {
	event := ledger.Event{Contract: common.Address{9}}
	for i := range topicCount {
		event.Topics = append(event.Topics, common.Hash{byte(i + 1)})
	}
	event.SetData(bytes.Repeat([]byte{7}, dataLength))
	return event
}

func newBlock(events ...ledger.Event) *ledger.Block {
	for i := range events {
		events[i].Position = ledger.Position{Height: 5, TxIndex: uint32(i / 2), LogIndex: uint32(i)}
	}
	return &ledger.Block{Height: 5, Hash: common.Hash{1}, ParentHash: common.Hash{2}, Timestamp: 3, Events: events}
}

func TestEventsOfEveryShapeRoundTripAndHash(t *testing.T) {
	var events []ledger.Event
	for topicCount := range ledger.MaxTopics + 1 {
		for dataLength := range ledger.DataPrefixSize + 3 {
			events = append(events, newEvent(topicCount, dataLength))
		}
	}
	block := newBlock(events...)
	var decoded ledger.Block
	require.NoError(t, decoded.Decode(block.AppendPacked(nil)))
	require.Equal(t, block, &decoded)

	var leaves []common.Hash
	for _, event := range block.Events {
		converted, err := ledger.EventFromProto(event.ToProto())
		require.NoError(t, err)
		require.Equal(t, event, converted)
		leaves = append(leaves, event.LeafHash())
	}
	require.Equal(t, merkle.ComputeRoot(leaves), block.EventsRoot())
}

func TestLeafCommitsToDataPastThePrefix(t *testing.T) {
	data := make([]byte, 1<<20)
	first, second := newEvent(ledger.MaxTopics, 0), newEvent(ledger.MaxTopics, 0)
	first.SetData(data)
	data[len(data)-1]++
	second.SetData(data)
	require.NotEqual(t, first.LeafHash(), second.LeafHash())
	require.Len(t, first.AppendPacked(nil), ledger.MaxPackedEventSize)
}

func TestBlockWithAnInvalidEventIsInvalid(t *testing.T) {
	for i, modify := range []func(*ledger.Event){
		func(event *ledger.Event) { event.Height++ },
		func(event *ledger.Event) { event.LogIndex++ },
		func(event *ledger.Event) { event.TxIndex-- },
		func(event *ledger.Event) { event.DataLength++ },
		func(event *ledger.Event) { event.DataRestHash[0]++ },
		func(event *ledger.Event) { event.Topics = make([]common.Hash, ledger.MaxTopics+1) },
	} {
		block := newBlock(slices.Repeat([]ledger.Event{newEvent(1, 1)}, 4)...)
		modify(&block.Events[3])
		require.ErrorContains(t, block.Validate(), "block 5: event 3", "modification %d", i)
	}
}

func TestPackedBlockMustHaveItsDeclaredSize(t *testing.T) {
	packed := newBlock(newEvent(2, 300), newEvent(0, 0)).AppendPacked(nil)
	for size := range packed {
		require.Error(t, new(ledger.Block).Decode(packed[:size]), "size %d", size)
	}
	require.ErrorContains(t, new(ledger.Block).Decode(append(packed, 0)), "trailing")

	var block ledger.Block
	binary.BigEndian.PutUint32(packed[80:], ledger.MaxBlockEvents)
	require.Error(t, block.Decode(packed))
	require.Zero(t, cap(block.Events), "the count is checked before allocation")
}

func FuzzDecodeBlock(f *testing.F) {
	f.Add(newBlock(newEvent(2, 300), newEvent(0, 23)).AppendPacked(nil))
	f.Fuzz(func(t *testing.T, packed []byte) {
		var block ledger.Block
		if block.Decode(packed) == nil {
			require.Equal(t, packed, block.AppendPacked(nil))
		}
	})
}

func BenchmarkEventsRoot(b *testing.B) {
	shapes := []ledger.Event{newEvent(3, 32), newEvent(3, 32), newEvent(1, 64), newEvent(3, 32), newEvent(3, 128)}
	block := newBlock(slices.Repeat(shapes, 15)...)
	for b.Loop() {
		block.EventsRoot()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(block.Events)), "ns/event")
}

func BenchmarkEventToProto(b *testing.B) {
	event := newEvent(3, 32)
	for b.Loop() {
		event.ToProto()
	}
}
