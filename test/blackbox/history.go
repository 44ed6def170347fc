package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// operation is one attempt of a request, or one message of a stream.
type operation struct {
	// Replica is the index of the replica in genesis, sourceIndex, or firstGatewayIndex less the index of a gateway.
	Replica int `json:"replica"`
	// Source is the index of the source that a ConfirmHead or BatchPrepareClaims request went to.
	Source int `json:"source,omitempty"`
	// Protocol is an index of protocolNames.
	Protocol int `json:"protocol,omitempty"`
	// StreamID is shared by the messages of one StreamSweep call, or of one subscriber of StreamVerdicts.
	StreamID uint64 `json:"stream_id,omitempty"`
	// Start and End are readings of one monotonic clock.
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	// Forgery names the defect of a deliberately invalid request.
	Forgery string  `json:"forgery,omitempty"`
	Request message `json:"request"`
	// Response is the response or the ErrorDetail. It is absent if neither arrived.
	Response message `json:"response,omitzero"`
	Error    string  `json:"error,omitempty"`
	// IsServerError means that the server sent Error, not the transport.
	IsServerError bool `json:"is_server_error,omitempty"`

	// line is the line number in the history file, and index that in checker.operations.
	line, index int
}

// sourceIndex is the Replica of a request to the source, and of the signers of the genesis file.
const sourceIndex = -1

// firstGatewayIndex is the Replica of a request to the first gateway.
const firstGatewayIndex = -2

func (o *operation) isSuccess() bool { return o.Error == "" }

// getErrorDetail returns nil unless the server answered with an ErrorDetail.
func (o *operation) getErrorDetail() *bcrv1.ErrorDetail {
	detail, _ := o.Response.Message.(*bcrv1.ErrorDetail)
	return detail
}

// isRefusal reports whether the server promised that this attempt never takes effect.
func (o *operation) isRefusal() bool {
	switch o.getErrorDetail().GetReason() {
	case bcrv1.Reason_REASON_UNSPECIFIED, bcrv1.Reason_REASON_OUTCOME_UNKNOWN, bcrv1.Reason_REASON_INTERNAL:
		return false
	default:
		return true
	}
}

// isDefinitive reports whether the request needs no further attempt.
func (o *operation) isDefinitive() bool {
	return o.isSuccess() || o.isRefusal() && !o.getErrorDetail().GetRetryable()
}

// getCommitIndex returns the commit index of the response or refusal, or 0.
func (o *operation) getCommitIndex() uint64 {
	if tagged, ok := o.Response.Message.(interface{ GetCommitIndex() uint64 }); ok {
		return tagged.GetCommitIndex()
	}
	return 0
}

// getConsistency reports whether the operation is a read. The consistency of a linearizable read is nil.
func (o *operation) getConsistency() (consistency *bcrv1.Consistency, isRead bool) {
	switch read := o.Request.Message.(type) {
	case interface{ GetConsistency() *bcrv1.Consistency }:
		return read.GetConsistency(), true
	case *bcrv1.CertifyVerdictRequest, *bcrv1.CertifyBookRequest:
		return nil, true
	default:
		return nil, false
	}
}

// message is a protobuf message whose JSON form names its type.
type message struct{ proto.Message }

func (m message) MarshalJSON() ([]byte, error) {
	wrapped, err := anypb.New(m.Message)
	if err != nil {
		return nil, err
	}
	return protojson.Marshal(wrapped)
}

func (m *message) UnmarshalJSON(data []byte) (err error) {
	var wrapped anypb.Any
	if err := protojson.Unmarshal(data, &wrapped); err != nil {
		return err
	}
	m.Message, err = wrapped.UnmarshalNew()
	return err
}

// writeHistory writes operations as gzip-compressed JSON Lines, with one gzip member for each processor.
func writeHistory(path string, operations []*operation) error {
	chunks := slices.Collect(slices.Chunk(operations, len(operations)/runtime.GOMAXPROCS(0)+1))
	compressed := make([][]byte, len(chunks))
	var group errgroup.Group
	for i, chunk := range chunks {
		group.Go(func() (err error) {
			compressed[i], err = compressOperations(chunk)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return os.WriteFile(path, slices.Concat(compressed...), 0o600)
}

func compressOperations(operations []*operation) ([]byte, error) {
	var buffer bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed) // The level is valid.
	encoder := json.NewEncoder(compressor)
	for _, op := range operations {
		if err := encoder.Encode(op); err != nil {
			return nil, err
		}
	}
	err := compressor.Close()
	return buffer.Bytes(), err
}

func readHistory(path string) ([]*operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	var operations []*operation
	for decoder := json.NewDecoder(decompressor); ; {
		op := new(operation)
		if err := decoder.Decode(op); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, fmt.Errorf("read line %d of %s: %w", len(operations)+1, path, err)
		}
		operations = append(operations, op)
	}
}
