package replica

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
)

// raftFieldNumber is that of Message.raft, which carries the whole log to every follower. Encoding and decoding share its memory.
const raftFieldNumber = 1

// encodeMessage returns the encoding of message in two consecutive parts. No other goroutine may use message meanwhile.
func encodeMessage(message *pb.Message) (head, tail []byte, err error) {
	body, isRaft := message.GetBody().(*pb.Message_Raft)
	if !isRaft {
		head, err = proto.Marshal(message)
		return head, nil, err
	}
	message.Body = nil
	head, err = proto.Marshal(message)
	message.Body = body
	return protowire.AppendVarint(protowire.AppendTag(head, raftFieldNumber, protowire.BytesType), uint64(len(body.Raft))), body.Raft, err
}

// decodeMessage is like proto.Unmarshal. The result may share the memory of encoded.
func decodeMessage(encoded []byte) (*pb.Message, error) {
	message := &pb.Message{}
	for rest := encoded; len(rest) > 0; {
		number, wireType, fieldBytes := protowire.ConsumeField(rest)
		if fieldBytes < 0 {
			break
		}
		if number == raftFieldNumber && wireType == protowire.BytesType && fieldBytes == len(rest) {
			_, _, tagBytes := protowire.ConsumeTag(rest)
			raft, _ := protowire.ConsumeBytes(rest[tagBytes:])
			err := proto.Unmarshal(encoded[:len(encoded)-len(rest)], message)
			message.Body = &pb.Message_Raft{Raft: raft}
			return message, err
		}
		rest = rest[fieldBytes:]
	}
	return message, proto.Unmarshal(encoded, message)
}
