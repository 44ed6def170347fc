// Package multiplexcodec encodes the calls of a MultiplexRequest, so that bytes which they share are sent once.
package multiplexcodec

import (
	"bytes"
	"fmt"
	"slices"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Call is one encoded request, whose bytes are Remainder with SharedPart inserted at PartOffset. The part is usually a filter of 2 kB,
// which is nine tenths of a request without members. See journal/multiplexing.md.
type Call struct {
	Remainder, SharedPart []byte
	PartOffset            int
}

// SplitCall cuts part out of encoded, which it modifies. The result aliases both.
func SplitCall(encoded, part []byte) Call {
	offset := bytes.Index(encoded, part)
	if offset < 0 {
		return Call{Remainder: encoded}
	}
	return Call{slices.Delete(encoded, offset, offset+len(part)), part, offset}
}

// GetSize returns the size of the whole request.
func (c Call) GetSize() int { return len(c.Remainder) + len(c.SharedPart) }

// AppendRequest appends the whole request to dst.
func (c Call) AppendRequest(dst []byte) []byte {
	return append(append(append(slices.Grow(dst, c.GetSize()), c.Remainder[:c.PartOffset]...), c.SharedPart...), c.Remainder[c.PartOffset:]...)
}

// EncodeCalls returns the request for calls of method, with each distinct shared part once.
func EncodeCalls(method string, calls []Call) *bcrv1.MultiplexRequest {
	request := &bcrv1.MultiplexRequest{
		Method: method, Requests: make([][]byte, len(calls)), PartNumbers: make([]uint32, len(calls)), PartOffsets: make([]uint32, len(calls)),
	}
	for i, call := range calls {
		if request.Requests[i] = call.Remainder; len(call.SharedPart) == 0 {
			continue
		}
		index := slices.IndexFunc(request.GetSharedParts(), func(part []byte) bool { return bytes.Equal(part, call.SharedPart) })
		if index < 0 {
			index, request.SharedParts = len(request.GetSharedParts()), append(request.SharedParts, call.SharedPart)
		}
		request.PartNumbers[i], request.PartOffsets[i] = uint32(index+1), uint32(call.PartOffset)
	}
	return request
}

// DecodeCalls is the inverse of EncodeCalls. The calls alias request.
func DecodeCalls(request *bcrv1.MultiplexRequest) ([]Call, error) {
	calls, numbers, offsets := make([]Call, len(request.GetRequests())), request.GetPartNumbers(), request.GetPartOffsets()
	if len(numbers) != len(offsets) || len(numbers) != 0 && len(numbers) != len(calls) {
		return nil, fmt.Errorf("part_numbers has %d elements and part_offsets %d, expected 0 or %d each", len(numbers), len(offsets), len(calls))
	}
	for i, remainder := range request.GetRequests() {
		if calls[i].Remainder = remainder; len(numbers) == 0 || numbers[i] == 0 {
			continue
		}
		if uint64(numbers[i]) > uint64(len(request.GetSharedParts())) || uint64(offsets[i]) > uint64(len(remainder)) {
			return nil, fmt.Errorf("request %d of %d bytes has the part number %d of %d at offset %d",
				i, len(remainder), numbers[i], len(request.GetSharedParts()), offsets[i])
		}
		calls[i].SharedPart, calls[i].PartOffset = request.GetSharedParts()[numbers[i]-1], int(offsets[i])
	}
	return calls, nil
}
