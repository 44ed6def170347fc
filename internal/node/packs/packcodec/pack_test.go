package packcodec

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

const testEntryBytes = EntryHeaderBytes + 3

func buildPack(entryCount byte) []byte {
	pack := AppendHeader(nil)
	for i := range entryCount {
		pack = AppendEntry(pack, common.Hash{i}, []byte{i, i, i})
	}
	return pack
}

func flipBit(pack []byte, offset int) []byte {
	damaged := bytes.Clone(pack)
	damaged[offset] ^= 1
	return damaged
}

func TestPackEncodingIsStable(t *testing.T) {
	require.Equal(t, "051c08b7a000000003aa00000000000000000000000000000000000000000000000000000000000000010203", hex.EncodeToString(AppendEntry(AppendHeader(nil), common.Hash{0xaa}, []byte{1, 2, 3})))
}

func TestDecodeEntryRefusesAnyOtherBytes(t *testing.T) {
	entry := buildPack(2)[1+testEntryBytes:]
	body, err := DecodeEntry(entry, common.Hash{1})
	require.NoError(t, err)
	require.Equal(t, []byte{1, 1, 1}, body)

	_, err = DecodeEntry(entry, common.Hash{2})
	require.ErrorContains(t, err, "belongs to claim")
	for offset := range entry {
		for _, damaged := range [][]byte{flipBit(entry, offset), entry[:offset], append(bytes.Clone(entry), 0)} {
			_, err = DecodeEntry(damaged, common.Hash{1})
			require.Error(t, err, "offset %d", offset)
		}
	}
}

func TestMergeCopiesNeedsOneIntactCopyOfEachEntry(t *testing.T) {
	pack := buildPack(3)
	for first := range pack {
		for second := range pack {
			merged := MergeCopies(ComputeName(pack), len(pack), [][]byte{pack[:testEntryBytes], flipBit(pack, first), flipBit(pack, second)})
			if isSameEntry := first > 0 && second > 0 && (first-1)/testEntryBytes == (second-1)/testEntryBytes; isSameEntry {
				require.Nil(t, merged, "offsets %d and %d", first, second)
			} else {
				require.Equal(t, pack, merged, "offsets %d and %d", first, second)
			}
		}
	}
}

func TestMergeCopiesRefusesAnotherPack(t *testing.T) {
	pack := buildPack(1)
	require.Nil(t, MergeCopies(ComputeName(pack), len(pack), [][]byte{AppendEntry(AppendHeader(nil), common.Hash{}, []byte{9, 9, 9})}))
}
