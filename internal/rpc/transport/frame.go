package transport

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"

	"github.com/wuyan-lending/bcr/apierror"
)

// MaxPayloadBytes is the size limit of a message, request or response.
const MaxPayloadBytes = 64 << 20

const (
	maxMethodBytes   = math.MaxUint8
	frameHeaderBytes = 14
)

type frameKind uint8

const (
	// frameOpenLane starts the connection of the lane that its method names. Its payload is the sender's advertised address.
	frameOpenLane frameKind = iota + 1
	// frameOpenStream starts a stream connection, which is unframed after the response.
	frameOpenStream
	frameHeartbeat
	frameMessage
	frameRequest
	frameResponse
	// frameFailure replaces a response. Its payload is an apierror.Error in JSON.
	frameFailure
	// frameFingerprint precedes the opening frame. Its payload is Config.Fingerprint.
	frameFingerprint
)

// frame is the unit of a lane connection. Its encoding is big-endian:
//
//	kind (1) | method length (1) | payload length (4) | call id (8) | method | payload
type frame struct {
	kind    frameKind
	callID  uint64
	method  string
	payload []byte
	// tail continues the payload of an outgoing frame.
	tail []byte
}

func (f frame) getPayloadBytes() int { return len(f.payload) + len(f.tail) }

func (f frame) checkLimits() error {
	if len(f.method) > maxMethodBytes || f.getPayloadBytes() > MaxPayloadBytes {
		return fmt.Errorf("method %q with a payload of %d bytes exceeds the frame limits", f.method, f.getPayloadBytes())
	}
	return nil
}

func writeFrame(writer io.Writer, outgoing frame) error {
	header := make([]byte, 0, frameHeaderBytes+len(outgoing.method))
	header = append(header, byte(outgoing.kind), byte(len(outgoing.method)))
	header = binary.BigEndian.AppendUint32(header, uint32(outgoing.getPayloadBytes()))
	header = binary.BigEndian.AppendUint64(header, outgoing.callID)
	for _, part := range [...][]byte{append(header, outgoing.method...), outgoing.payload, outgoing.tail} {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func readFrame(reader io.Reader) (frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frame{}, err
	}
	methodBytes, payloadBytes := uint32(header[1]), binary.BigEndian.Uint32(header[2:])
	if payloadBytes > MaxPayloadBytes {
		return frame{}, fmt.Errorf("payload of %d bytes exceeds the limit of %d", payloadBytes, MaxPayloadBytes)
	}
	content := make([]byte, methodBytes+payloadBytes)
	if _, err := io.ReadFull(reader, content); err != nil {
		return frame{}, err
	}
	return frame{
		kind:    frameKind(header[0]),
		callID:  binary.BigEndian.Uint64(header[6:]),
		method:  string(content[:methodBytes]),
		payload: content[methodBytes:],
	}, nil
}

// encodeResult returns the frame that answers a call.
func encodeResult(callID uint64, payload []byte, err error) frame {
	if err == nil {
		return frame{kind: frameResponse, callID: callID, payload: payload}
	}
	payload, _ = json.Marshal(apierror.From(err)) // Marshaling a struct of scalars cannot fail.
	return frame{kind: frameFailure, callID: callID, payload: payload}
}

// decodeResult is the inverse of encodeResult.
func decodeResult(result frame) ([]byte, error) {
	if result.kind == frameResponse {
		return result.payload, nil
	}
	failure := new(apierror.Error)
	if err := json.Unmarshal(result.payload, failure); err != nil {
		return nil, fmt.Errorf("decode the result in a frame of kind %d: %w", result.kind, err)
	}
	return nil, failure
}
