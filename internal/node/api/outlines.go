package api

import (
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// reduceToOutlines removes the fields in which the verdicts of a book mostly differ.
func reduceToOutlines(verdicts []*bcrv1.Verdict) {
	for _, verdict := range verdicts {
		verdict.Wallet, verdict.Coverage, verdict.FinalHeight = "", nil, nil
	}
}

// shareOutlines returns the distinct elements of outlines, and the index of each element among them.
func shareOutlines(outlines []*bcrv1.Verdict) (distinct []*bcrv1.Verdict, indexes []uint32, err error) {
	indexesByEncoding, encoded := map[string]uint32{}, []byte(nil)
	for _, outline := range outlines {
		if encoded, err = (proto.MarshalOptions{}).MarshalAppend(encoded[:0], outline); err != nil {
			return nil, nil, err
		}
		index, isKnown := indexesByEncoding[string(encoded)]
		if !isKnown {
			index, distinct = uint32(len(distinct)), append(distinct, outline)
			indexesByEncoding[string(encoded)] = index
		}
		indexes = append(indexes, index)
	}
	return distinct, indexes, nil
}
