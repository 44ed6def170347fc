package claim_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

func drawPositions(positionCount int) []ledger.Position {
	random := rand.New(rand.NewPCG(5, 6))
	positions := make([]ledger.Position, positionCount)
	var height uint64
	for i := range positions {
		height += 1 + random.Uint64N(8000)
		positions[i] = ledger.Position{Height: height, TxIndex: random.Uint32N(40), LogIndex: random.Uint32N(120)}
	}
	return positions
}

func TestPositionsFindExactlyTheMembers(t *testing.T) {
	for _, positionCount := range []int{0, 1, 63, 64, 65, 128, 129, claim.MaxMembers} {
		expected := drawPositions(positionCount)
		encoded := claim.EncodePositions(expected)
		require.Equal(t, positionCount, encoded.GetCount())
		for index := 0; index < positionCount; index += 1 + positionCount/50 {
			first := slices.IndexFunc(expected, func(position ledger.Position) bool { return position.Height == expected[index].Height })
			require.Equal(t, expected[first:], slices.Collect(encoded.VisitFrom(expected[index].Height)))
		}
		require.LessOrEqual(t, len(encoded), 4+positionCount*41/10)
		decoded, err := encoded.Decode()
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		require.False(t, encoded.Contains(ledger.Position{}))
		for i, position := range expected {
			index, found := encoded.Find(position)
			require.True(t, found && index == i, "member %d", i)
			position.LogIndex++
			require.False(t, encoded.Contains(position))
		}
	}
}

func TestDecodePositionsRefusesDuplicatesTruncationAndExcess(t *testing.T) {
	valid := claim.EncodePositions(drawPositions(70))
	for _, encoded := range []claim.Positions{
		claim.EncodePositions([]ledger.Position{{Height: 1}, {Height: 1}}),
		claim.EncodePositions(drawPositions(claim.MaxMembers + 1)),
		valid[:len(valid)-1],
		slices.Concat(valid, []byte{0}),
		{0},
	} {
		_, err := encoded.Decode()
		require.Error(t, err)
	}
}

func FuzzPositions(f *testing.F) {
	f.Add([]byte(claim.EncodePositions(drawPositions(130))), uint64(1000))
	f.Fuzz(func(t *testing.T, encoded []byte, height uint64) {
		position := ledger.Position{Height: height}
		found := claim.Positions(encoded).Contains(position)
		if decoded, err := claim.Positions(encoded).Decode(); err == nil {
			require.Equal(t, slices.Contains(decoded, position), found)
		}
	})
}

var sweepRecords = []claim.SweepRecord{
	{Sequence: 18_000_000, CommitIndex: 30_000_000, FilterID: 1, ThroughHeight: 40_000_000, DeadlineClockMs: 1 << 35, HasSubject: true, Subject: wallet},
	{Sequence: 18_000_001, CommitIndex: 30_000_000, FilterID: 9, FromHeight: 5, ThroughHeight: 7, MemberCount: claim.MaxMembers},
	{Sequence: 18_000_002, FilterID: 9, FromHeight: 7, ThroughHeight: 7, FromLogIndex: 3000, EndLogIndex: 1 << 20, MemberCount: 4000},
	{Sequence: math.MaxUint64, CommitIndex: 1 << 63, FromHeight: math.MaxUint64, HasSubject: true},
}

func TestConcatenatedSweepBatchesDecodeAsOne(t *testing.T) {
	packed := claim.AppendSweepRecords(claim.AppendSweepRecords(nil, sweepRecords), sweepRecords[1:])
	decoded, err := claim.DecodeSweepRecords(nil, packed)
	require.NoError(t, err)
	require.Equal(t, slices.Concat(sweepRecords, sweepRecords[1:]), decoded)
}

func TestTruncatedSweepRecordIsRefused(t *testing.T) {
	packed := claim.AppendSweepRecords(nil, sweepRecords[:1])
	for size := 1; size < len(packed); size++ {
		_, err := claim.DecodeSweepRecords(nil, packed[:size])
		require.Error(t, err, "size %d", size)
	}
}

func FuzzDecodeSweepRecords(f *testing.F) {
	f.Add(claim.AppendSweepRecords(nil, sweepRecords))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if records, err := claim.DecodeSweepRecords(nil, packed); err == nil {
			decoded, err := claim.DecodeSweepRecords(nil, claim.AppendSweepRecords(nil, records))
			require.NoError(t, err)
			require.Equal(t, records, decoded)
		}
	})
}
