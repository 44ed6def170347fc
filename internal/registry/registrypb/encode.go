// Package registrypb has the messages of the log's commands and of the stored state.
package registrypb

import (
	"fmt"
	"slices"
)

// AppendEncoded appends the deterministic encoding of message, which has generated code for it. That is several times as fast
// as package proto.
func AppendEncoded(dst []byte, message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
},
) []byte {
	size := message.SizeVT()
	extended := slices.Grow(dst, size)[:len(dst)+size]
	if _, err := message.MarshalToSizedBufferVT(extended); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return extended
}
