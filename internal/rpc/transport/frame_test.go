package transport

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadFrame(f *testing.F) {
	for _, seed := range []frame{
		{kind: frameRequest, callID: 7, method: "method", payload: []byte("payload")},
		encodeResult(7, nil, errors.New("failure")),
	} {
		var encoded bytes.Buffer
		require.NoError(f, writeFrame(&encoded, seed))
		f.Add(encoded.Bytes())
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := readFrame(bytes.NewReader(input))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		require.NoError(t, writeFrame(&encoded, decoded))
		require.True(t, bytes.HasPrefix(input, encoded.Bytes()))
		_, err = decodeResult(decoded)
		require.Equal(t, decoded.kind == frameResponse, err == nil)
	})
}

func TestReadFrameChecksLengthBeforeAllocation(t *testing.T) {
	_, err := readFrame(bytes.NewReader(bytes.Repeat([]byte{0xff}, frameHeaderBytes)))
	require.ErrorContains(t, err, "exceeds the limit")
}
