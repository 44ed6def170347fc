package protosize

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// MaxExpansion is the largest ratio of decoded size to wire size that a Codec accepts in a large message. No valid message
// reaches it, because each element of a long list holds an address, a hash or a number.
const MaxExpansion = 4

// Codec is Connect's binary codec, except that it refuses a message that would expand too much, before it allocates anything.
type Codec struct {
	// Decoding may add baseBytes to what MaxExpansion allows, and at most maxAddedBytes to the wire size.
	baseBytes, maxAddedBytes int
}

var (
	// Requests decodes what clients send to a daemon.
	Requests = Codec{baseBytes: 8 << 10, maxAddedBytes: 3 << 20}
	// Responses decodes what sources and index servers answer.
	Responses = Codec{baseBytes: 1 << 20, maxAddedBytes: 16 << 20}
)

// Name implements connect.Codec.
func (Codec) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Codec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect supply a pooled buffer.
func (Codec) MarshalAppend(dst []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(dst, message.(proto.Message))
}

// Unmarshal implements connect.Codec.
func (c Codec) Unmarshal(encoded []byte, message any) error {
	target := message.(proto.Message)
	if err := c.checkSize(len(encoded), Estimate(encoded, target.ProtoReflect().Descriptor(), c.getLimit(len(encoded)))); err != nil {
		return err
	}
	return proto.Unmarshal(encoded, target)
}

// CheckJSON applies the limit of Unmarshal to a message in JSON.
func (c Codec) CheckJSON(text []byte) error { return c.checkSize(len(text), estimateJSON(text)) }

func (c Codec) getLimit(wireBytes int) int {
	return min(c.baseBytes+MaxExpansion*wireBytes, wireBytes+c.maxAddedBytes)
}

func (c Codec) checkSize(wireBytes, decodedBytes int) error {
	if limit := c.getLimit(wireBytes); decodedBytes > limit {
		return fmt.Errorf("the message has too many elements: its %d bytes would exceed the limit of %d once decoded", wireBytes, limit)
	}
	return nil
}
