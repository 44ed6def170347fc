package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

func TestMessageEncodingAgreesWithProtobufOnEveryPrefix(t *testing.T) {
	for _, message := range []*pb.Message{
		{AppliedIndex: 7},
		{Body: &pb.Message_Raft{}},
		{Body: &pb.Message_Raft{Raft: make([]byte, 300)}, AppliedIndex: 1 << 40, HeardIds: []uint64{1, 2}},
		{Body: &pb.Message_Forward{Forward: &pb.Forward{Term: 3, Payloads: [][]byte{{1}}}}},
	} {
		expectedEncoding, err := proto.Marshal(message)
		require.NoError(t, err)
		original := proto.Clone(message)
		head, tail, err := encodeMessage(message)
		require.NoError(t, err)
		require.True(t, proto.Equal(original, message))
		require.Equal(t, expectedEncoding, slices.Concat(head, tail))
		for length := range len(expectedEncoding) + 1 {
			expected := &pb.Message{}
			expectedErr := proto.Unmarshal(expectedEncoding[:length], expected)
			actual, err := decodeMessage(expectedEncoding[:length])
			require.Equal(t, expectedErr != nil, err != nil, "length %d", length)
			require.True(t, err != nil || proto.Equal(expected, actual), "length %d", length)
		}
	}
}
