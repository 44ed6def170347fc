// Package protosize bounds the memory that an untrusted Protocol Buffers message takes once it is decoded. An empty
// element of a list has 2 bytes on the wire and over 100 in memory, so a limit on the wire size is not enough.
package protosize

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// A generated struct and the pointer to it take structBytes, and at most fieldBytes for each field. The largest field is a slice.
	structBytes, fieldBytes, stringBytes = 48, 24, 16
	// jsonObjectBytes is the size of the largest struct that a request can repeat.
	jsonObjectBytes = 256
)

// Estimate returns about how many bytes the message of descriptor in encoded takes once it is decoded. It stops early with a
// result above maxBytes, and at a malformed field, where decoding stops too.
func Estimate(encoded []byte, descriptor protoreflect.MessageDescriptor, maxBytes int) int {
	fields := descriptor.Fields()
	totalBytes := structBytes + fieldBytes*fields.Len()
	for len(encoded) > 0 && totalBytes <= maxBytes {
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			break
		}
		switch field := fields.ByNumber(number); {
		case field != nil && wireType == protowire.BytesType:
			_, _, tagLength := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagLength:])
			totalBytes += estimateValue(value, field, maxBytes-totalBytes)
		case field != nil && field.IsList():
			totalBytes += max(length, getNumberSize(field))
		default:
			totalBytes += length
		}
		encoded = encoded[length:]
	}
	return totalBytes
}

// estimateValue is Estimate for one length-delimited value of field.
func estimateValue(value []byte, field protoreflect.FieldDescriptor, maxBytes int) int {
	switch kind := field.Kind(); {
	case kind == protoreflect.MessageKind:
		return Estimate(value, field.Message(), maxBytes)
	case !field.IsList():
		return len(value)
	case kind == protoreflect.StringKind:
		return stringBytes + len(value)
	case kind == protoreflect.BytesKind:
		return fieldBytes + len(value)
	}
	varintCount := 0
	for _, next := range value {
		if next < 0x80 {
			varintCount++
		}
	}
	return max(len(value), varintCount*getNumberSize(field))
}

func getNumberSize(field protoreflect.FieldDescriptor) int {
	if field.Kind() == protoreflect.Uint32Kind {
		return 4
	}
	return 8
}

// estimateJSON is Estimate for the JSON of any request. A number of 8 bytes takes at least a digit and a comma.
func estimateJSON(text []byte) int {
	countByte := func(value byte) int { return bytes.Count(text, []byte{value}) }
	return len(text) + jsonObjectBytes*countByte('{') + stringBytes*countByte('"')/2 + 6*countByte(',')
}
