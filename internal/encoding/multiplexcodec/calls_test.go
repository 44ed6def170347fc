package multiplexcodec_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/internal/encoding/multiplexcodec"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func TestEachSharedPartIsSentOnce(t *testing.T) {
	first, second := bytes.Repeat([]byte{1}, 1000), bytes.Repeat([]byte{2}, 1000)
	requests := [][]byte{slices.Concat([]byte("a"), first, []byte("b")), first, slices.Concat(second, []byte("c")), []byte("no part"), nil, slices.Concat([]byte("d"), first)}
	var calls []multiplexcodec.Call
	for i, part := range [][]byte{first, first, second, second, nil, first} {
		calls = append(calls, multiplexcodec.SplitCall(slices.Clone(requests[i]), part))
	}
	message := multiplexcodec.EncodeCalls("GetVerdict", calls)
	require.Less(t, proto.Size(message), len(first)+len(second)+100)
	decoded, err := multiplexcodec.DecodeCalls(message)
	require.NoError(t, err)
	require.Len(t, decoded, len(requests))
	for i, call := range decoded {
		require.Equal(t, string(requests[i]), string(call.AppendRequest(nil)))
		require.Equal(t, len(requests[i]), call.GetSize())
	}
}

func TestInvalidPartsAreRefused(t *testing.T) {
	for name, lists := range map[string][2][]uint32{
		"unknown part":          {{2}, {0}},
		"offset beyond the end": {{1}, {3}},
		"no offset":             {{1}, nil},
		"no number":             {nil, {0}},
		"too many elements":     {{1, 1}, {0, 0}},
	} {
		_, err := multiplexcodec.DecodeCalls(&bcrv1.MultiplexRequest{Requests: [][]byte{{1, 2}}, SharedParts: [][]byte{{3}}, PartNumbers: lists[0], PartOffsets: lists[1]})
		require.Error(t, err, name)
	}
}
