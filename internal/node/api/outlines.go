package api

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// shareOutlines returns the distinct elements of outlines, and the index of each element among them.
func shareOutlines(outlines []*bcrv1.Verdict) (distinct []*bcrv1.Verdict, indexes []uint32, err error) {
	indexesByEncoding, encoded := map[string]uint32{}, []byte(nil)
	indexesByMessage, indexes := map[*bcrv1.Verdict]uint32{}, make([]uint32, 0, len(outlines))
	for _, outline := range outlines {
		if index, isKnown := indexesByMessage[outline]; isKnown {
			indexes = append(indexes, index)
			continue
		}
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded[:0], outline); err != nil {
			return nil, nil, err
		}
		index, isKnown := indexesByEncoding[string(encoded)]
		if !isKnown {
			index, distinct = uint32(len(distinct)), append(distinct, outline)
			indexesByEncoding[string(encoded)] = index
		}
		indexes, indexesByMessage[outline] = append(indexes, index), index
	}
	return distinct, indexes, nil
}

// packOutlineIndexes requires at most maxPackedOutlines indexes.
func packOutlineIndexes(indexes []uint32) []byte {
	packed := make([]byte, 0, 2*len(indexes))
	for _, index := range indexes {
		packed = binary.LittleEndian.AppendUint16(packed, uint16(index))
	}
	return packed
}
