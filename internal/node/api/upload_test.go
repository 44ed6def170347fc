package api

import (
	"encoding/base64"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/rpc/admission"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func wrapInEnvelope(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// Splitting a request must not change whether it decodes, or what it decodes to.
func FuzzDetachProvenMembers(f *testing.F) {
	valid, err := proto.Marshal(&bcrv1.SubmitClaimRequest{Claim: &bcrv1.Claim{Bond: 2}, Signature: "0x", ProvenMembers: []byte("members")})
	require.NoError(f, err)
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add([]byte("\x1a\x01a\x18\x01\x1a\x01b"))
	f.Fuzz(func(t *testing.T, message []byte) {
		var expected, actual bcrv1.SubmitClaimRequest
		expectedErr := proto.Unmarshal(message, &expected)
		remainder, proven, err := detachProvenMembers("application/grpc", wrapInEnvelope(message))
		if err == nil {
			require.Equal(t, wrapInEnvelope(remainder[grpcPrefixBytes:]), remainder)
			err = proto.Unmarshal(remainder[grpcPrefixBytes:], &actual)
		}
		require.Equal(t, expectedErr == nil, err == nil)
		if err == nil {
			require.Empty(t, actual.GetProvenMembers())
			actual.ProvenMembers = proven
			require.True(t, proto.Equal(&expected, &actual))
		}
	})
}

func TestEnvelopeMustHoldOneUncompressedMessage(t *testing.T) {
	for name, envelope := range map[string][]byte{
		"short prefix": {0, 0}, "compressed": {1, 0, 0, 0, 0}, "truncated": {0, 0, 0, 0, 1}, "two messages": make([]byte, 10),
	} {
		_, _, err := detachProvenMembers("application/grpc+proto", envelope)
		require.ErrorIs(t, err, errMalformedUpload, name)
	}
}

func TestLargestClaimFitsARequestInJSON(t *testing.T) {
	require.LessOrEqual(t, base64.StdEncoding.EncodedLen(claim.MaxProvenMembersSize)+admission.MaxMessageBytes, admission.MaxRequestBytes)
}
