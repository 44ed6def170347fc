package search

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wuyan-lending/bcr/internal/index/segment"
)

func TestMain(m *testing.M) {
	_ = flag.Set("rapid.seed", "1") // A default, which the command line overrides.
	m.Run()
}

// newRandomSearcher returns a searcher of a segment whose data is two pages of random bytes.
func newRandomSearcher(t *testing.T) *Searcher {
	data := make([]byte, 2*segment.PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	fields := segment.Footer{Summary: segment.Summary{Shard: segment.Shard{Count: 1}}, DataSize: uint64(len(data)), Magic: segment.Magic, Version: segment.FormatVersion}
	data = segment.AppendChecksum(segment.AppendChecksum(data, data[:segment.PageSize]), data[segment.PageSize:])
	encodedFooter, err := binary.Append(nil, binary.LittleEndian, &fields)
	require.NoError(t, err)
	decoded, err := segment.Decode("random", segment.AppendChecksum(append(data, encodedFooter...), encodedFooter))
	require.NoError(t, err)
	return &Searcher{Reader: segment.Reader{Segment: decoded}}
}

func TestSparseTagsOnACorruptPageFail(t *testing.T) {
	reader := newRandomSearcher(t)
	reader.Data[segment.PageSize] ^= 1
	keys, _ := newKeyRange([]uint64{0})
	reader.matchPostings(&segment.PostingGroup{Start: segment.PageBits - 8, Count: 2, TagWidth: 8}, &keys)
	require.ErrorContains(t, reader.VerifyReadPages(), "page 1 does not match its checksum")
}

func TestSparseTagsOfEveryWidthMatchAtEveryBitOffset(t *testing.T) {
	reader := newRandomSearcher(t)
	rapid.Check(t, func(t *rapid.T) {
		group := segment.PostingGroup{
			Start: rapid.Uint64Range(8000, 9000).Draw(t, "start"), Count: rapid.Uint64Range(1, segment.MaxSparseCount).Draw(t, "count"),
			FirstKeyID: rapid.Uint64Range(0, 1<<20).Draw(t, "firstKeyID"), TagWidth: rapid.Uint64Range(1, segment.MaxSparseTagWidth).Draw(t, "tagWidth"),
		}
		keyIDs := make([]uint64, group.Count)
		for i := range group.Count {
			keyIDs[i] = group.FirstKeyID + reader.ReadBits(group.Start+i*group.TagWidth, group.TagWidth)
		}
		for _, keyID := range keyIDs {
			var expected uint32
			for i := range keyIDs {
				if keyIDs[i] == keyID {
					expected |= 1 << i
				}
			}
			keys, _ := newKeyRange([]uint64{keyID})
			require.Equal(t, expected, reader.matchPostings(&group, &keys))
		}
	})
}
