package segment

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// encodeList writes values from bit position start as the comment of PostingList describes, without its arithmetic. The bits
// around the list are random.
func encodeList(random *rand.Rand, start uint64, values []uint64, heightCount uint64) (data BitString, end uint64) {
	count, lowWidth := uint64(len(values)), uint64(0)
	for count<<(lowWidth+1) <= heightCount {
		lowWidth++
	}
	appendBits := func(value, width uint64) {
		for bit := range width {
			if end%8 == 0 {
				data = append(data, 0)
			}
			data[end/8] |= byte(value>>bit&1) << (end % 8)
			end++
		}
	}
	appendBits(random.Uint64(), start)
	lastBucket := (heightCount - 1) >> lowWidth
	for bucket := uint64(SampleInterval); bucket <= lastBucket; bucket += SampleInterval {
		sample, _ := slices.BinarySearch(values, bucket<<lowWidth)
		appendBits(uint64(sample), uint64(bits.Len64(count)))
	}
	bucket := uint64(0)
	for _, value := range values {
		appendBits(0, value>>lowWidth-bucket)
		appendBits(1, 1)
		bucket = value >> lowWidth
	}
	appendBits(0, lastBucket-bucket)
	for _, value := range values {
		appendBits(value, lowWidth)
	}
	listEnd := end
	for range 3 {
		appendBits([]uint64{0, 1<<64 - 1, random.Uint64()}[random.IntN(3)], 64)
	}
	return data, listEnd
}

// drawValues returns ascending values below heightCount, which can be so clustered that a bucket spans several words.
func drawValues(random *rand.Rand, heightCount uint64) []uint64 {
	values := make([]uint64, 1+random.IntN(1<<random.IntN(12)))
	centers := []uint64{0, heightCount - 1, random.Uint64N(heightCount)}[random.IntN(3):]
	spread := max(heightCount>>(random.IntN(2)*random.IntN(24)), 1)
	for i := range values {
		values[i] = (centers[random.IntN(len(centers))] + random.Uint64N(spread)) % heightCount
	}
	slices.Sort(values)
	return values
}

func TestRanksAndCursorsMatchTheValuesOfAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		heightCount := max(1<<random.IntN(33)+random.Uint64N(3)-1, 1)
		if random.IntN(2) == 0 {
			heightCount = 1 + random.Uint64N(heightCount)
		}
		values, start := drawValues(random, heightCount), 1+random.Uint64N(64)
		data, end := encodeList(random, start, values, heightCount)
		list := LayOutList(start, uint64(len(values)), heightCount)
		require.Equal(t, end, list.LocateEnd())
		require.Equal(t, end-start, ComputeListSize(list.Count, heightCount))
		reader := &Reader{Segment: new(Segment)}
		reader.Data, reader.DataSize, reader.HeightCount = data, uint64(len(data)), heightCount
		for range 100 {
			value := values[random.IntN(len(values))]
			for _, limit := range []uint64{0, heightCount - 1, random.Uint64N(heightCount), value, min(value+1, heightCount-1)} {
				expected, _ := slices.BinarySearch(values, limit)
				tracked, untracked := reader.CountBelow(&list, limit), list.CountBelowUntracked(data, limit)
				if tracked != uint64(expected) || untracked != tracked {
					t.Fatalf("%d values below %d: limit %d has the ranks %d and %d, expected %d", len(values), heightCount, limit, tracked, untracked, expected)
				}
			}
		}
		cursor, from := ListCursor{PostingList: list}, values[random.IntN(len(values))]
		cursor.Seek(reader, from, reader.CountBelow(&list, from))
		expected := values[cursor.Index:]
		var decoded []uint64
		for range expected {
			decoded = append(decoded, cursor.ReadValue(reader))
		}
		require.True(t, slices.Equal(expected, decoded), "%d values below %d", len(values), heightCount)
		require.NoError(t, reader.Err)
	}
}
