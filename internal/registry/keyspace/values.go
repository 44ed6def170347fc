package keyspace

import (
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// AppendMessage appends the encoding of message, all of whose strings must be valid UTF-8.
func AppendMessage(dst []byte, message proto.Message) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(dst, message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}

// EncodeFixed returns the big-endian encoding of value, which has a fixed size.
func EncodeFixed(value any) []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}
